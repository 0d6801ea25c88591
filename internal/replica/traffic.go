package replica

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// LatencyBoundsMs holds the inclusive upper bounds of the buckets of Traffic.LatencyCounts.
var LatencyBoundsMs = [...]uint64{10, 25, 50, 75, 100, 125, 150, 200, 250, 300, 400, 500, 750, 1000, 1500, 2500, 5000, 10_000, 30_000, 60_000}

// Traffic counts the content of the batches that a replica applied while serving.
// Replayed batches are not counted.
type Traffic struct {
	AppliedOperations, DeclinedOperations uint64
	// Credits counts the payments that their final recipient's chain consumed.
	Credits, Refunds uint64
	Checkpoints      uint64
	// LatencyCounts is the histogram of the times from the timestamp in a credit's
	// operation ID until its batch was applied. The last bucket has no upper bound.
	LatencyCounts [len(LatencyBoundsMs) + 1]uint64
	LatencySumMs  uint64
}

func (t *Traffic) recordBatch(body engine.Body, now time.Time) {
	t.Checkpoints += uint64(body.CountItems().Checkpoints)
	for _, result := range body.IterateOperations {
		if result == protocol.ResultApplied {
			t.AppliedOperations++
		} else {
			t.DeclinedOperations++
		}
	}
	nowMs := now.UnixMilli()
	for message := range body.IterateConsumed {
		t.recordMessage(message.Message, nowMs)
	}
}

func (t *Traffic) recordMessage(message *protocol.Message, nowMs int64) {
	switch {
	case message.Kind == protocol.MessageRefund:
		t.Refunds++
	case message.Kind == protocol.MessageCredit && !message.HasFinalRecipient:
		// The payer's clock can be ahead of this node's.
		latencyMs := uint64(max(0, nowMs-int64(message.OperationID.Timestamp())))
		bucket, _ := slices.BinarySearch(LatencyBoundsMs[:], latencyMs)
		t.Credits++
		t.LatencyCounts[bucket]++
		t.LatencySumMs += latencyMs
	}
}
