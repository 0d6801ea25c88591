package api

import (
	"context"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// acquireReadSlot waits until the client of ctx may occupy a core with reading or describing blocks.
// Without this limit, its calls would all build their responses at once, before any is charged.
func acquireReadSlot(ctx context.Context) (release func(), err error) {
	c, isRemote := ctx.Value(callKey{}).(*call)
	if !isRemote {
		return func() {}, ctx.Err()
	}
	release, err = c.budgets.readSlots.Acquire(ctx, c.client)
	if err != nil || !c.budgets.isArchiveLagging() {
		return release, err
	}
	release()
	return c.budgets.laggingReadSlots.Acquire(ctx, c.client)
}

// isArchiveLagging reports whether the node is an archive that has a backlog of batches to apply.
func (s *Server) isArchiveLagging() bool {
	for _, p := range s.partitions {
		if s.config.Self.Archive && p.replica.Status().Lag > maxStreamLag {
			return true
		}
	}
	return false
}

// lazyReadSlot is a read slot that a call keeps from its first use until releaseSlot.
type lazyReadSlot struct {
	release  func()
	waitTime time.Duration
}

func (s *lazyReadSlot) acquireSlot(ctx context.Context) (err error) {
	if s.release == nil {
		start := time.Now()
		s.release, err = acquireReadSlot(ctx)
		s.waitTime = time.Since(start)
	}
	return err
}

func (s *lazyReadSlot) releaseSlot() {
	if s.release != nil {
		s.release()
	}
}

// renewSlot lets the client's other calls run, and then acquires the slot.
func (s *lazyReadSlot) renewSlot(ctx context.Context) error {
	s.releaseSlot()
	s.release = nil
	return s.acquireSlot(ctx)
}

// streamSlotDuration is how long a stream keeps its read slot over several steps. A turn for each
// step would give a stream with a backlog one step for every round of the client's other streams.
const streamSlotDuration = 2 * time.Millisecond

// renewStreamSlot is acquireReadSlot for the next step of a stream, which first lets the client's other calls run
// if its turn is over. The stream keeps the slot until it has encoded a response, or until releaseStreamSlot.
func renewStreamSlot(ctx context.Context) error {
	writer := getCall(ctx).writer
	if time.Now().Before(writer.slotDeadline) {
		return ctx.Err()
	}
	writer.releaseReadSlot()
	release, err := acquireReadSlot(ctx)
	if err == nil {
		writer.slotDeadline = time.Now().Add(streamSlotDuration)
		writer.releaseReadSlot = func() {
			writer.slotDeadline = time.Time{}
			release()
		}
	}
	return err
}

// releaseStreamSlot must precede any wait of a stream that may have a slot.
func releaseStreamSlot(ctx context.Context) { getCall(ctx).writer.releaseReadSlot() }

// needsReadSlot reports false for what a verifying client reads after each payment, which is cheap and must not queue.
func (p *partition) needsReadSlot(batchHeight uint64, encoding cairnv1.Encoding) bool {
	return includesDecoded(encoding) || p.findRecentBatch(protocol.BatchHeight(batchHeight)) == nil
}
