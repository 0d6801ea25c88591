package api

import (
	"context"
	"log/slog"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// indexInterval is short enough that new batches are still in memory.
	indexInterval   = 100 * time.Millisecond
	indexRetryDelay = time.Second
)

// maintainIndex adds the applied batches to index until ctx ends. Reads do not
// depend on it: they take unindexed batches from the log.
func (p *partition) maintainIndex(ctx context.Context, index *history.Index, logger *slog.Logger) {
	p.index.Store(index)
	for isFailing := false; ctx.Err() == nil; {
		applied := protocol.NewBatchRanges(1, p.replica.Status().AppliedHeight)
		hasAdvanced, err := index.Advance(ctx, history.Source{Readable: p.replica.ListReadableRanges().Intersect(applied), ReadBatch: p.readDecodedBatch})
		if err != nil && !isFailing && ctx.Err() == nil {
			logger.Warn("cannot extend the history index; retrying", "partition", p.id, "error", err)
		}
		if isFailing = err != nil; isFailing {
			async.Sleep(ctx, indexRetryDelay)
		} else if !hasAdvanced {
			async.Sleep(ctx, indexInterval)
		}
	}
}

// newHistoryReader returns a reader of the batches up to position.
func (p *partition) newHistoryReader(ctx context.Context, position *cairnv1.Position, reportProgress func() error) *history.Reader {
	readTimestamp := func(height protocol.BatchHeight) (protocol.Timestamp, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		return p.readTimestamp(height)
	}
	return &history.Reader{
		Context: ctx, Index: p.index.Load(), Readable: p.replica.ListReadableRanges(), LastHeight: protocol.BatchHeight(position.BatchHeight),
		ReadBatch: p.readDecodedBatch, ReadTimestamp: readTimestamp, ReportProgress: reportProgress,
	}
}
