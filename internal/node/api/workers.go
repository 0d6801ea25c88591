package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// acquireWorker waits until the client of ctx may occupy a core with reading or describing blocks.
// Without this limit, its calls would all build their responses at once, before any is charged.
func acquireWorker(ctx context.Context) (release func(), err error) {
	c, isRemote := ctx.Value(callKey{}).(*call)
	if !isRemote {
		return func() {}, ctx.Err()
	}
	return c.budgets.historyWorkers.Acquire(ctx, c.client)
}

// renewStreamWorker is acquireWorker for the next step of a stream, which first lets the client's other calls run.
// The stream keeps the worker until it has encoded a response, or until releaseStreamWorker.
func renewStreamWorker(ctx context.Context) error {
	writer := getCall(ctx).writer
	writer.releaseWorker()
	release, err := acquireWorker(ctx)
	if err == nil {
		writer.releaseWorker = release
	}
	return err
}

// releaseStreamWorker must precede any wait of a stream that may have a worker.
func releaseStreamWorker(ctx context.Context) { getCall(ctx).writer.releaseWorker() }

// needsWorker reports false for what a verifying client reads after each payment, which is cheap and must not queue.
func (p *partition) needsWorker(batchHeight uint64, encoding cairnv1.Encoding) bool {
	return includesDecoded(encoding) || p.findRecentBatch(protocol.BatchHeight(batchHeight)) == nil
}
