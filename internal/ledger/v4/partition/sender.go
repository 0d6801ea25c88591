package partition

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// messageTotals is what the limits on a batch's outgoing messages count.
type messageTotals struct{ count, dataBytes int }

// addMessages returns t with messages, and whether that is within the limits.
func (t messageTotals) addMessages(messages []v4.Message) (_ messageTotals, isWithinLimits bool) {
	t.count += len(messages)
	for index := range messages {
		t.dataBytes += len(messages[index].Data)
	}
	return t, t.count <= v4.MaxBatchMessages && t.dataBytes <= v4.MaxBatchDataBytes
}

// messageSender appends what blocks send to the streams, their outcomes to the log, and their idempotency keys to the table. It reads no chain.
type messageSender struct {
	streams      *stream.Update
	outcomes     *outcomes.Update
	keys         *idempotency.Update
	backpressure *backpressure
	totals       messageTotals

	// messages holds those of the current input, and outcome its outcome.
	messages []v4.Message
	outcome  v4.Outcome
	// destinations holds the partition of each of outcome.Targets.
	destinations []protocol.PartitionID
}

// sendBlock sends the messages of block, whose operations have digests, and returns their number.
func (s *messageSender) sendBlock(block *v4.Block, digests []v4.Hash) (messageCount int, err error) {
	previousCount := s.totals.count
	for index := range block.Consumed {
		consumed := &block.Consumed[index]
		if s.messages = consumed.AppendOutgoing(s.messages[:0], block.Height); len(s.messages) == 0 {
			continue
		}
		key := v4.OutcomeKey{Kind: v4.OutcomeRefunded, Payer: consumed.Payer, ID: consumed.OperationID, Leg: consumed.Leg}
		if consumed.Action == v4.ActionForward {
			key.Kind = v4.OutcomeForwarded
		}
		s.startOutcome(key, block)
		if err := s.sendMessages(1); err != nil {
			return 0, err
		}
	}
	for index := range block.Operations {
		executed := &block.Operations[index]
		s.messages = executed.AppendOutgoing(s.messages[:0], block.Height)
		if err := s.backpressure.checkMessages(s.messages); err != nil {
			return 0, newBatchError("operation %s: %w", executed.Operation.ID, err)
		}
		s.startOutcome(newOperationKey(block.Chain, executed.Operation.ID), block)
		s.outcome.Result, s.outcome.ShortDigest = executed.Result, [v4.ShortDigestBytes]byte(digests[index][:])
		s.outcome.FirstID = executed.FirstID
		if executed.Operation.Idempotency != nil && executed.Result == protocol.ResultApplied {
			s.keys.AddKey(&executed.Operation)
		}
		if err := s.sendMessages(len(s.messages)); err != nil {
			return 0, err
		}
	}
	return s.totals.count - previousCount, nil
}

func (s *messageSender) startOutcome(key v4.OutcomeKey, block *v4.Block) {
	s.outcome = v4.Outcome{OutcomeKey: key, Chain: block.Chain, BlockHeight: block.Height, Targets: s.outcome.Targets[:0]}
	s.destinations = s.destinations[:0]
}

// sendMessages sends s.messages, and records s.outcome with the positions of the first targetCount.
func (s *messageSender) sendMessages(targetCount int) error {
	var isWithinLimits bool
	if s.totals, isWithinLimits = s.totals.addMessages(s.messages); !isWithinLimits {
		return newBatchError("it sends more than %d messages or %d bytes of data", v4.MaxBatchMessages, v4.MaxBatchDataBytes)
	}
	for index := range s.messages {
		message := &s.messages[index]
		destination := s.streams.AppendMessage(message)
		if index >= targetCount {
			continue
		}
		if target := slices.Index(s.destinations, destination); target >= 0 {
			s.outcome.Targets[target].Count++
		} else {
			s.destinations = append(s.destinations, destination)
			s.outcome.Targets = append(s.outcome.Targets, v4.Target{Recipient: message.Recipient, First: message.Sequence, Count: 1})
		}
	}
	s.outcomes.AddOutcome(&s.outcome)
	return nil
}
