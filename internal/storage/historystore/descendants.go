package historystore

import (
	"context"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxConcurrentDescendantReads bounds the segments that FindDescendant is reading from each store.
const maxConcurrentDescendantReads = 8

// FindDescendant follows the parent hashes from tip through one group of segments, until it reaches the batch at last or one of
// epoch. It returns the header at which the fastest store ends, or nil if none has a child of tip. FindChildSegment then gives the cause.
func FindDescendant(ctx context.Context, stores []*Store, tip *protocol.Header, last protocol.BatchHeight, epoch protocol.Epoch) *protocol.Header {
	var searches sync.WaitGroup
	defer searches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *protocol.Header, len(stores))
	for _, store := range stores {
		searches.Go(func() { results <- store.findDescendant(ctx, tip, last, epoch) })
	}
	for range stores {
		if descendant := <-results; descendant != tip {
			return descendant
		}
	}
	return nil
}

// findDescendant returns the header before the first failure, gap or batch of another history, which can be tip.
func (s *Store) findDescendant(ctx context.Context, tip *protocol.Header, last protocol.BatchHeight, epoch protocol.Epoch) *protocol.Header {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listed, _ := s.listGroupSegments(ctx, tip.Partition, tip.Height+1)
	listed = slices.DeleteFunc(listed, func(heights protocol.BatchRange) bool { return heights.Last <= tip.Height || heights.First > last })
	var pending []chan *Segment
	for index := 0; index < len(listed) && listed[index].First <= tip.Height+1 && tip.Height < last && tip.Epoch < epoch; index++ {
		// The window grows from 1, so that a committee change soon after tip costs few reads.
		for len(pending) < min(len(listed), index+min(index+1, maxConcurrentDescendantReads)) {
			partition, heights, result := tip.Partition, listed[len(pending)], make(chan *Segment, 1)
			pending = append(pending, result)
			reads.Go(func() {
				segment, _ := s.readSegment(ctx, partition, heights, false)
				result <- segment
			})
		}
		segment := <-pending[index]
		if segment != nil && containsHeight(segment.Heights, tip.Height+1) && segment.GetHeader(tip.Height+1).Parent == tip.ComputeHash() {
			tip = segment.GetHeader(min(segment.Heights.Last, last))
		}
	}
	return tip
}
