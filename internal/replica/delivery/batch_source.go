package delivery

import (
	"sort"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// sourceBatch is the part of a certified batch that proves its messages.
type sourceBatch struct {
	certificate  *protocol.Certificate
	bundles      []protocol.Bundle
	bundleHashes []protocol.Hash
	// tree is nil until the first proof.
	tree *merkle.ListTree
}

func newSourceBatch(batch *protocol.CertifiedBatch) *sourceBatch {
	return &sourceBatch{certificate: batch.Certificate, bundles: batch.Summary.Bundles, bundleHashes: batch.Summary.BundleHashes}
}

// findBundles returns the range of the bundles for destination.
func (b *sourceBatch) findBundles(destination protocol.PartitionID) (start, end int) {
	return sort.Search(len(b.bundles), func(index int) bool { return b.bundles[index].Destination >= destination }),
		sort.Search(len(b.bundles), func(index int) bool { return b.bundles[index].Destination > destination })
}

func (b *sourceBatch) proveBundles(start, end int) Delivery {
	if b.tree == nil {
		b.tree = new(merkle.NewListTree(b.bundleHashes))
	}
	return Delivery{Certificate: *b.certificate, Bundles: b.bundles[start:end], Path: b.tree.ProveRange(start, end)}
}

// batchSource holds the batches from which a node proves messages.
type batchSource struct {
	// recent is in height order, and ends at the tip.
	recent []*sourceBatch
	// readers lets the streams to all destinations share one read of the log.
	readers map[protocol.BatchHeight]func() *sourceBatch
	// unprovableHeight is the highest batch found to be unusable as a proof.
	unprovableHeight protocol.BatchHeight
}

// addBatch also removes the batches from before expiry.
func (b *batchSource) addBatch(batch *protocol.CertifiedBatch, expiry protocol.Timestamp) {
	for len(b.recent) > 0 && b.recent[0].certificate.Header.Timestamp < expiry {
		b.recent[0], b.recent = nil, b.recent[1:]
	}
	b.recent = append(b.recent, newSourceBatch(batch))
}

// findRecent returns the first batch in memory that satisfies the ascending condition, or nil.
func (b *batchSource) findRecent(condition func(*protocol.Header) bool) *sourceBatch {
	if index := sort.Search(len(b.recent), func(index int) bool { return condition(&b.recent[index].certificate.Header) }); index < len(b.recent) {
		return b.recent[index]
	}
	return nil
}

func (b *batchSource) findRecentFrom(height protocol.BatchHeight) *sourceBatch {
	return b.findRecent(func(header *protocol.Header) bool { return header.Height >= height })
}

// getBatchReader returns a function, to call outside the loop, that returns the batch
// at height, or nil if the log has no valid certificate for it.
func (s *Service) getBatchReader(height protocol.BatchHeight) func() *sourceBatch {
	source := &s.batches
	if reader := source.readers[height]; reader != nil {
		return reader
	}
	if source.readers == nil || len(source.readers) == maxCachedBatches {
		source.readers = map[protocol.BatchHeight]func() *sourceBatch{}
	}
	source.readers[height] = sync.OnceValue(func() *sourceBatch {
		batch, err := s.config.ReadBatch(height)
		if err != nil || s.config.Verifier.VerifyCertificate(batch.Certificate) != nil {
			return nil
		}
		return newSourceBatch(batch)
	})
	return source.readers[height]
}

// canProveFrom reports whether voters will accept certificate as a source. The log holds fetched
// certificates whose votes were never checked, and a leader trusts those of its own validator.
func (s *Service) canProveFrom(certificate *protocol.Certificate) bool {
	return s.network.IsEpochAccepted(certificate.Header.Epoch, s.describeNextBatch()) && s.config.Verifier.VerifyCertificate(certificate) == nil
}
