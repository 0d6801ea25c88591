package partition

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// arrivalMatcher checks that a body consumes or parks each message of its incoming ranges exactly once,
// takes only the heads of inbox queues, and keeps the order of each sender (P1). It reads no chain.
type arrivalMatcher struct {
	partition *Partition
	inbox     *inbox.Update
	// sources has an element for each partition.
	sources []arrivalRange
	// slots holds the messages of all ranges, in order.
	slots []*v4.Message
	// firstParked holds the lowest sequence that the body parks in each queue.
	firstParked map[queueKey]protocol.Sequence
}

// arrivalRange is the sequences from consumed+1 to consumed+count, at slots[offset:].
type arrivalRange struct{ consumed, count, offset uint64 }

type queueKey struct{ recipient, sender protocol.ChainID }

// applyArrivals applies the incoming messages of body to streams and to m.inbox.
func (m *arrivalMatcher) applyArrivals(body *v4.Body, streams *stream.Update) error {
	if err := m.allocateSlots(body); err != nil {
		return err
	}
	if err := m.parkMessages(body.Parked); err != nil {
		return err
	}
	for index := range body.Blocks {
		if err := m.matchBlock(&body.Blocks[index]); err != nil {
			return fmt.Errorf("chain %d: %w", body.Blocks[index].Chain, err)
		}
	}
	for _, incoming := range body.Incoming {
		source := m.sources[incoming.Partition]
		messages := m.slots[source.offset:][:source.count]
		if missing := slices.Index(messages, nil); missing >= 0 {
			return newBatchError("message %d from partition %d is in no block and is not parked",
				source.consumed+uint64(missing)+1, incoming.Partition)
		}
		if err := streams.ConsumeRange(incoming.Partition, messages); err != nil {
			return newBatchError("%w", err)
		}
	}
	return nil
}

func (m *arrivalMatcher) allocateSlots(body *v4.Body) error {
	m.sources = m.sources[:0]
	for _, state := range m.partition.streams.States() {
		m.sources = append(m.sources, arrivalRange{consumed: state.Consumed.Length})
	}
	listedCount := uint64(len(body.Parked))
	for index := range body.Blocks {
		listedCount += uint64(len(body.Blocks[index].Consumed))
	}
	arrivalCount := uint64(0)
	for _, incoming := range body.Incoming {
		source := &m.sources[incoming.Partition]
		if incoming.Start != source.consumed {
			return newBatchError("range from partition %d starts after %d, expected %d", incoming.Partition, incoming.Start, source.consumed)
		}
		source.count, source.offset = incoming.Count, arrivalCount
		arrivalCount += incoming.Count
	}
	if arrivalCount > listedCount {
		return newBatchError("ranges have %d messages, but the body lists only %d", arrivalCount, listedCount)
	}
	m.slots = resizeSlice(m.slots, int(arrivalCount))
	clear(m.slots)
	return nil
}

// fillSlot returns the index of the slot of message.
func (m *arrivalMatcher) fillSlot(source *arrivalRange, message *v4.Message) (uint64, error) {
	index := uint64(message.Sequence) - source.consumed - 1 // It wraps for a message before the range.
	if index >= source.count || m.slots[source.offset+index] != nil {
		return 0, newBatchError("message %d of chain %d is outside its range or repeated", message.Sequence, message.Sender)
	}
	m.slots[source.offset+index] = message
	return source.offset + index, nil
}

func (m *arrivalMatcher) getSource(message *v4.Message) *arrivalRange {
	return &m.sources[m.partition.config.Network.PartitionOf(message.Sender)]
}

func (m *arrivalMatcher) parkMessages(parked []v4.Message) error {
	m.firstParked = nil
	if len(parked) > 0 {
		m.firstParked = map[queueKey]protocol.Sequence{}
	}
	for index := range parked {
		message := &parked[index]
		if _, err := m.fillSlot(m.getSource(message), message); err != nil {
			return err
		}
		if key := (queueKey{message.Recipient, message.Sender}); m.firstParked[key] == 0 {
			m.firstParked[key] = message.Sequence
		}
		m.inbox.Park(message)
	}
	return nil
}

func (m *arrivalMatcher) matchBlock(block *v4.Block) error {
	if len(block.Consumed) == 0 {
		return nil
	}
	hasQueues := m.partition.inbox.CountMessages(block.Chain) > 0
	// nextSlot is 0 until the first arrival.
	nextSlot := uint64(0)
	for index := range block.Consumed {
		message := &block.Consumed[index].Message
		source := m.getSource(message)
		if uint64(message.Sequence) <= source.consumed && nextSlot == 0 {
			if err := m.inbox.Take(message); errors.Is(err, inbox.ErrNotHead) {
				return newBatchError("%w", err)
			} else if err != nil {
				return err
			}
			continue
		}
		slot, err := m.fillSlot(source, message)
		if err != nil {
			return err
		}
		if slot < nextSlot {
			return newBatchError("message %d of chain %d is out of order", message.Sequence, message.Sender)
		}
		nextSlot = slot + 1
		if err := m.checkNoEarlierParked(message, hasQueues); err != nil {
			return err
		}
	}
	return nil
}

func (m *arrivalMatcher) checkNoEarlierParked(arrival *v4.Message, hasQueues bool) (err error) {
	isFirst := true
	if hasQueues {
		if isFirst, err = m.inbox.IsQueueEmpty(arrival.Recipient, arrival.Sender); err != nil {
			return err
		}
	}
	if m.firstParked != nil {
		parked := m.firstParked[queueKey{arrival.Recipient, arrival.Sender}]
		isFirst = isFirst && (parked == 0 || parked > arrival.Sequence)
	}
	if !isFirst {
		return newBatchError("message %d of chain %d passes an earlier one that is parked", arrival.Sequence, arrival.Sender)
	}
	return nil
}
