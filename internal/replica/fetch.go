package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// maxUnwrittenResponses bounds the certified batches that wait for the log, in units of FetchBytes.
	maxUnwrittenResponses = 2
	// maxLagIntervals is the lag, in checkpoint intervals, beyond which a restore
	// replays fewer batches than catching up does.
	maxLagIntervals = 3
)

// errBeforeTrustRoot reports votes that the node can never verify. Like a pruned batch, it leads to a restore.
var errBeforeTrustRoot = errors.New("the epoch is before the trust root")

// fetcher downloads the batches between the log and the highest known
// certificate. It keeps one source until that source fails.
type fetcher struct {
	source protocol.PublicKey
	// untried lists the peers that have not been asked since the last progress.
	untried []protocol.PublicKey
	// requested holds the peers whose next response with batches may be verified.
	// A response of any other peer could postpone the source's timeout indefinitely.
	requested map[protocol.PublicKey]bool
	// hint is a peer that is known to have the next batch.
	hint protocol.PublicKey
	// deadline is when the request, or the pause after a pass over all peers,
	// ends. It is zero if neither is under way.
	deadline    time.Time
	isVerifying bool
	// sawPruned reports that a peer has pruned the next batch. failedPasses
	// counts the passes over all peers that did not yield it.
	sawPruned    bool
	failedPasses int
}

func (r *Replica) getTargetCertificate() *protocol.Certificate {
	return selectHighest(r.machine.HighestCertificate(), r.startup.pivot)
}

func (r *Replica) fetchMissingBatches() {
	fetcher, now := &r.fetcher, r.config.Loop.Now()
	if r.startup.pivot == nil || r.follower.nextHeight > r.getTargetCertificate().Header.Height {
		fetcher.recordProgress()
		if r.startup.isRestoring && r.ledger != nil {
			r.stateSync.CancelRestore()
			r.startup.isRestoring = false
		}
		return
	}
	if now.Before(fetcher.deadline) {
		return
	}
	if !fetcher.deadline.IsZero() {
		r.abandonFetchSource(fetcher.source)
	}
	if !fetcher.deadline.IsZero() || fetcher.isVerifying || r.isLogQueueFull() {
		return
	}
	if r.isRestoreBetter() {
		r.startRestore()
	}
	if fetcher.source.IsZero() {
		fetcher.source = r.chooseFetchSource()
	}
	fetcher.deadline, fetcher.requested[fetcher.source] = now.Add(r.options.FetchTimeout), true
	r.sendMessage(fetcher.source, peer.LaneReplica, encodeMessage(kindBatchRequest, &batchRequest{r.follower.nextHeight}))
}

func (f *fetcher) recordProgress() {
	f.untried, f.deadline, f.sawPruned, f.failedPasses = nil, time.Time{}, false, 0
}

// isRestoreBetter reports whether to give up the log for a newer savepoint. A
// log that holds unarchived history is given up only if no peer can extend it.
func (r *Replica) isRestoreBetter() bool {
	if r.config.Archive || r.ledger == nil {
		return false
	}
	fetcher, tip := &r.fetcher, selectHighest(r.follower.tip, r.startup.pivot)
	isFarBehind := r.getTargetCertificate().Header.Timestamp.Sub(tip.Header.Timestamp) > maxLagIntervals*r.network.CheckpointInterval
	isLogArchived := r.findArchivedHeight() >= r.follower.nextHeight-1
	return isLogArchived && (isFarBehind || fetcher.sawPruned) || fetcher.sawPruned && fetcher.failedPasses > 0
}

func (r *Replica) chooseFetchSource() protocol.PublicKey {
	fetcher := &r.fetcher
	if fetcher.untried == nil {
		fetcher.untried = r.listPeerKeys()
	}
	if len(fetcher.untried) == 0 {
		return protocol.PublicKey{}
	}
	index := slices.Index(fetcher.untried, fetcher.hint)
	if index < 0 || r.follower.nextHeight < r.getTargetCertificate().Header.Height {
		index = r.config.Rand.IntN(len(fetcher.untried))
	}
	source := fetcher.untried[index]
	fetcher.untried = slices.Delete(fetcher.untried, index, index+1)
	return source
}

// abandonFetchSource ends the request to source, and pauses if every peer has failed.
func (r *Replica) abandonFetchSource(source protocol.PublicKey) {
	fetcher := &r.fetcher
	if source != fetcher.source {
		return
	}
	fetcher.source, fetcher.deadline = protocol.PublicKey{}, time.Time{}
	if fetcher.untried != nil && len(fetcher.untried) == 0 {
		fetcher.untried, fetcher.deadline = nil, r.config.Loop.Now().Add(r.options.FetchTimeout/10)
		// A restore that has yet to search may make the batch unnecessary, so this is no halt.
		if !r.stateSync.IsAwaitingSlot() {
			fetcher.failedPasses++
		}
	}
}

// handleBatchResponse accepts a late response too, so that a slow network still makes progress.
func (r *Replica) handleBatchResponse(from protocol.PublicKey, response *batchResponse, payload []byte) {
	fetcher, next := &r.fetcher, r.follower.nextHeight
	end := response.from + protocol.BatchHeight(len(response.batches))
	switch {
	case !fetcher.requested[from] || fetcher.isVerifying:
		return
	case response.from == next && end == next:
		fetcher.sawPruned = fetcher.sawPruned || response.pruned && from == fetcher.source
		r.abandonFetchSource(from)
		return
	case response.from > next || end <= next:
		if from == fetcher.source {
			fetcher.source, fetcher.deadline = protocol.PublicKey{}, time.Time{}
		}
		return
	}
	delete(fetcher.requested, from)
	fetcher.isVerifying, fetcher.deadline = true, time.Time{}
	tip := r.follower.tip
	var certificates []*protocol.Certificate
	var err error
	r.offloadTask(func() { certificates, err = r.verifyBatches(response, tip) }, func() {
		fetcher.isVerifying = false
		if err != nil {
			r.reportInvalidMessage(from, err)
			fetcher.sawPruned = fetcher.sawPruned || errors.Is(err, errBeforeTrustRoot) && from == fetcher.source
		}
		next := r.follower.nextHeight
		for index, certificate := range certificates {
			if certificate.Header.Height == r.follower.nextHeight && !r.appendBatch(certificate, certificate.Header.ComputeHash(), response.batches[index]) {
				break
			}
		}
		// The log retains no body whose certificate it has.
		r.writer.runWhenDurable(func() { peer.ReleasePayload(payload) })
		if r.failure != nil || r.follower.nextHeight <= next {
			r.abandonFetchSource(from)
			return
		}
		fetcher.recordProgress()
		r.appendBufferedBatches()
		if r.follower.nextHeight+maxBufferedBatches < r.getTargetCertificate().Header.Height {
			fetcher.source = protocol.PublicKey{} // A long download is spread over the peers.
		}
	})
}

// verifyBatches authenticates consecutive batches by the last one's votes and by
// parent hashes. An archive serves every certificate as a proof, so it checks all votes.
// A validator checks those of savepoints, which it offers as pivots. tip ends the log, and may be nil.
func (r *Replica) verifyBatches(response *batchResponse, tip *protocol.Certificate) ([]*protocol.Certificate, error) {
	certificates := make([]*protocol.Certificate, len(response.batches))
	for index, batch := range response.batches {
		certificate, err := codec.Decode[protocol.Certificate](slices.Clone(batch.certificate)) // It outlives the payload.
		if err != nil {
			return nil, err
		}
		header, height := &certificate.Header, response.from+protocol.BatchHeight(index)
		if header.Partition != r.config.Partition || header.Height != height || header.BodyHash != protocol.ComputeBodyHash(batch.body) ||
			index > 0 && header.Parent != certificates[index-1].Header.ComputeHash() {
			return nil, fmt.Errorf("%w: fetched batch %d does not match its position, body or parent", protocol.ErrInvalidCertificate, height)
		}
		// Otherwise a retired committee's votes could authenticate a parent that names the current epoch.
		if index > 0 && header.Epoch != certificates[index-1].Header.NextEpoch() {
			return nil, fmt.Errorf("%w: fetched batch %d has epoch %d, expected %d",
				protocol.ErrInvalidCertificate, height, header.Epoch, certificates[index-1].Header.NextEpoch())
		}
		if r.config.Archive || index == len(certificates)-1 {
			if r.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
				return nil, fmt.Errorf("fetched batch %d has epoch %d: %w", height, header.Epoch, errBeforeTrustRoot)
			}
			if err := r.config.Verifier.VerifyCertificate(certificate); err != nil {
				return nil, err
			}
		} else if tip != nil && r.config.Verifier.Network().IsSavepoint(header, tip.Header.Timestamp) {
			// Only parent hashes can authenticate a batch that precedes the trust root.
			if err := r.config.Verifier.VerifyCertificate(certificate); err != nil && !errors.Is(err, protocol.ErrUnknownEpoch) {
				return nil, err
			}
		}
		certificates[index], tip = certificate, certificate
	}
	return certificates, nil
}
