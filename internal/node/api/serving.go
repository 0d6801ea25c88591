package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// checkServing refuses work, without occupying its loop, for a replica that is restoring, stale or stopped.
func (p *partition) checkServing() error {
	status := p.replica.Status()
	if status.Serving {
		return p.checkFreshness(nil)
	}
	reason := cairnv1.ErrorReason_ERROR_REASON_NOT_READY
	if status.Phase == replica.PhaseStopped {
		reason = cairnv1.ErrorReason_ERROR_REASON_STOPPED
	}
	return cairnv1.NewError(reason, "partition %d is %s", p.id, explainPhase(status))
}

// checkFreshness refuses a read of a stale or draining replica, unless options allow stale data.
func (p *partition) checkFreshness(options *cairnv1.ReadOptions) error {
	if cause := p.replica.Status().Staleness; cause != nil && !options.GetAllowStale() {
		return p.newStaleError(cause)
	}
	if p.isDraining != nil && p.isDraining() && !options.GetAllowStale() {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "%s is drained for maintenance", p.validator)
	}
	return nil
}

func (p *partition) newStaleError(cause error) error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "partition %d is stale: %v", p.id, cause)
}

// newHistoryOptions returns the options for a read of certified history, which is the same on a stale node.
func newHistoryOptions(minBatchHeight uint64) *cairnv1.ReadOptions {
	return &cairnv1.ReadOptions{MinBatchHeight: minBatchHeight, AllowStale: true}
}

// watchInterruption returns a context that is canceled, with the error of checkServing, once that fails.
// Every wait for the replica must also end with it.
func (p *partition) watchInterruption() context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.interruption
}

// monitorServing cancels the contexts of watchInterruption until ctx ends.
func (p *partition) monitorServing(ctx context.Context) {
	for async.Sleep(ctx, heartbeatInterval) == nil {
		if err := p.checkServing(); err != nil {
			p.mutex.Lock()
			p.interrupt(err)
			p.interruption, p.interrupt = context.WithCancelCause(context.WithoutCancel(ctx))
			p.mutex.Unlock()
		}
	}
}
