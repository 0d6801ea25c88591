package replica

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// A batch is endorsed if a quorum of the latest committee has voted for its descendants, in any epoch. Retired keys cannot forge that:
// at most f of those members are faulty, and at most f can have lagged behind the committee change and so have been misled.

// maxEndorsementBatches bounds the batches below one gap whose votes are read.
const maxEndorsementBatches = 256

// endorsementCache holds the results of findEndorsedHeight for one committee. It is safe for concurrent use.
type endorsementCache struct {
	mutex     sync.Mutex
	committee *protocol.EpochRecord
	// heights is indexed by the header hash of the last batch below a gap.
	heights map[protocol.Hash]protocol.BatchHeight
}

// findEndorsedHeight returns the highest ancestor of the logged batch last that the logged votes endorse, or 0. It blocks.
func (r *Replica) findEndorsedHeight(last *protocol.Header) protocol.BatchHeight {
	cache, lastHash := &r.endorsements, last.ComputeHash()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if latest := r.config.Verifier.LatestEpoch(); cache.committee != latest {
		cache.committee, cache.heights = latest, map[protocol.Hash]protocol.BatchHeight{}
	}
	height, isCached := cache.heights[lastHash]
	if isCached {
		return height
	}
	searched := protocol.NewBatchRanges(last.Height-min(last.Height-1, maxEndorsementBatches), last.Height)
	mayBeRefilled := len(r.refiller.storedVotes.untrusted.Load().Intersect(searched)) > 0
	height, err := r.searchEndorsedHeight(cache.committee, last)
	if err == nil || !storage.IsTransient(err) && !mayBeRefilled {
		cache.heights[lastHash] = height
	}
	return height
}

// searchEndorsedHeight is findEndorsedHeight without the cache. Its error is that of the read or the verification which has ended the search.
func (r *Replica) searchEndorsedHeight(committee *protocol.EpochRecord, last *protocol.Header) (protocol.BatchHeight, error) {
	voters, expectedHash := map[protocol.PublicKey]bool{}, last.ComputeHash()
	for height := last.Height; height > 1 && last.Height-height < maxEndorsementBatches; height-- {
		encoded, _, err := r.config.Log.ReadBatch(height)
		if err != nil {
			return 0, err
		}
		certificate, err := r.decodeLoggedCertificate(height, encoded)
		if err == nil {
			err = r.config.Verifier.VerifyOldCertificate(certificate)
		}
		if err != nil || certificate.Header.ComputeHash() != expectedHash {
			return 0, err
		}
		record, _ := r.config.Verifier.FindEpoch(certificate.Header.Epoch) // It has verified the votes.
		for _, vote := range certificate.Votes {
			key := record.Members[vote.Member].Key
			if _, isMember := committee.FindMember(key); isMember {
				voters[key] = true
			}
		}
		if len(voters) >= committee.Quorum() {
			return height - 1, nil
		}
		expectedHash = certificate.Header.Parent
	}
	return 0, nil
}
