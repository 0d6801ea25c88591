package api

import (
	"context"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maintainIndex adds each applied batch to the history index until ctx ends or a
// write fails. Reads do not depend on it: they take unindexed batches from the log.
func (p *partition) maintainIndex(ctx context.Context, engine storage.Engine) error {
	index, err := history.OpenIndex(engine, p.id)
	if err != nil {
		return err
	}
	p.index.Store(index)
	for ctx.Err() == nil {
		nextBatch := p.watchNextBatch()
		if index.NextHeight() > p.replica.Status().AppliedHeight {
			select {
			case <-ctx.Done():
			case <-nextBatch:
			case <-time.After(cursorInterval): // A replica that is catching up announces no batches.
			}
			continue
		}
		batch, err := p.readBatch(index.NextHeight())
		if err != nil && (storage.IsTransient(err) || isNodeFailure(convertError(err))) {
			_ = async.Sleep(ctx, cursorInterval) // The replica refills the batch, and reports it until then.
			continue
		}
		if err == nil {
			err = index.AddBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newHistoryReader returns a reader of the batches up to position.
func (p *partition) newHistoryReader(position *cairnv1.Position, reportProgress func() error) *history.Reader {
	return &history.Reader{
		Index: p.index.Load(), Readable: p.replica.ListReadableRanges(), LastHeight: protocol.BatchHeight(position.BatchHeight),
		ReadBatch: p.readBatch, ReadTimestamp: p.readTimestamp, ReportProgress: reportProgress,
	}
}
