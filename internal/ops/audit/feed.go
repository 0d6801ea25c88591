package audit

import (
	"context"
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// feed receives a partition's verified batches ahead of the replay.
type feed struct {
	receiver sync.WaitGroup
	batches  chan *protocol.CertifiedBatch
	// err is set before batches is closed.
	err error
	// next is the batch after height, if it has been received.
	next   *protocol.CertifiedBatch
	height protocol.BatchHeight
}

// startFeed buffers up to capacity batches of the range in options, until ctx ends.
func (p *partition) startFeed(ctx context.Context, options client.StreamOptions, capacity int) {
	f := &p.feed
	f.batches, f.height = make(chan *protocol.CertifiedBatch, capacity), options.After
	f.receiver.Go(func() {
		defer close(f.batches)
		f.err = p.source.StreamBatches(ctx, p.id, options, func(batch *protocol.CertifiedBatch) error {
			select {
			case f.batches <- batch:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
}

// peekBatch returns the next batch without removing it, or nil if limit does not contain it.
func (f *feed) peekBatch(limit cut) (*protocol.CertifiedBatch, error) {
	if f.height >= limit.height {
		return nil, nil
	}
	if f.next == nil {
		if f.next = <-f.batches; f.next == nil {
			return nil, fmt.Errorf("read batch %d: %w", f.height+1, f.err)
		}
	}
	if f.next.Certificate.Header.Timestamp > limit.timestamp {
		return nil, nil
	}
	return f.next, nil
}

func (f *feed) removeBatch() {
	f.next = nil
	f.height++
}
