package api

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var fingerprintSeed = maphash.MakeSeed()

// fingerprintRing keeps a 16-bit hash of each message that a recent batch consumed,
// so that a lookup reads from the log only the batch that holds its message. It is
// a hint: it has false positives, and lacks the batches that a restore replayed.
type fingerprintRing [fingerprintBatchCount]atomic.Pointer[batchFingerprints]

type batchFingerprints struct {
	batchTimestamp
	// Each message has a hash of its position in its channel, and one of its operation ID.
	fingerprints, idFingerprints []uint16
}

// computeIDFingerprint returns two of the random bytes of id.
func computeIDFingerprint(id protocol.OperationID) uint16 {
	return binary.BigEndian.Uint16(id[len(id)-2:])
}

func computeFingerprint(hop receipt.Hop) uint16 {
	return uint16(maphash.Comparable(fingerprintSeed, hop))
}

func (r *fingerprintRing) addBatch(batch *engine.Batch) {
	header := &batch.Certificate.Header
	added := &batchFingerprints{batchTimestamp: batchTimestamp{header.Height, header.Timestamp}}
	for consumed := range batch.Body.IterateConsumed {
		added.fingerprints = append(added.fingerprints, computeFingerprint(receipt.GetHop(consumed.Message)))
		added.idFingerprints = append(added.idFingerprints, computeIDFingerprint(consumed.OperationID))
	}
	r[header.Height%fingerprintBatchCount].Store(added)
}

// findBatch returns the zero value for a batch that the ring lacks.
func (r *fingerprintRing) findBatch(height protocol.BatchHeight) batchFingerprints {
	if found := r[height%fingerprintBatchCount].Load(); found != nil && found.height == height {
		return *found
	}
	return batchFingerprints{}
}

// iterateCandidates yields, in order, the batches up to last that may have consumed hop.
// It yields none for a hop that was sent before the ring begins: the whole ring would
// give many false positives, and each costs a read from the log.
func (r *fingerprintRing) iterateCandidates(hop receipt.PendingHop, last protocol.BatchHeight) iter.Seq[protocol.BatchHeight] {
	return func(yield func(protocol.BatchHeight) bool) {
		laterCount := sort.Search(int(min(last, fingerprintBatchCount)), func(age int) bool {
			return r.findBatch(last-protocol.BatchHeight(age)).timestamp < hop.SentAt
		})
		first := last + 1 - protocol.BatchHeight(laterCount)
		if hop.SentAt != 0 && r.findBatch(first-1).height != first-1 {
			return
		}
		fingerprint := computeFingerprint(hop.Hop)
		for height := first; height <= last; height++ {
			if slices.Contains(r.findBatch(height).fingerprints, fingerprint) && !yield(height) {
				return
			}
		}
	}
}
