package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// streamAudit is a model of the streams, inboxes and unfinished records of protocol version 4. It uses only that version's formats.
type streamAudit struct {
	// allowsReplacedAcks is that of the checker.
	allowsReplacedAcks bool

	network    *protocol.Network
	partitions []*auditedPartition
}

// auditedPartition holds what the batches of one partition have done. Its slices of other partitions are indexed by their IDs.
type auditedPartition struct {
	network *protocol.Network
	batches []*auditedBatch
	sent    [][]sentMessage
	// acked and consumed hold lengths of streams, and congested the recipients of the latest ack.
	acked, consumed []uint64
	congested       [][]protocol.ChainID
	parkedCounts    map[protocol.ChainID]int
}

type sentMessage struct {
	v4.Message
	time protocol.Timestamp
}

// auditedBatch has the state after a batch that an ack can repeat.
type auditedBatch struct {
	header    *protocol.Header
	body      *v4.Body
	arrivals  []v4.Message
	consumed  []uint64
	congested []protocol.ChainID
}

func newStreamAudit(network *protocol.Network) *streamAudit {
	a := &streamAudit{network: network}
	for range network.PartitionCount {
		count := network.PartitionCount
		a.partitions = append(a.partitions, &auditedPartition{
			network: network, sent: make([][]sentMessage, count), acked: make([]uint64, count), consumed: make([]uint64, count),
			congested: make([][]protocol.ChainID, count), parkedCounts: map[protocol.ChainID]int{},
		})
	}
	return a
}

// addBatch checks the next batch of its partition, and adds its blocks to h in the form of the earlier versions.
func (a *streamAudit) addBatch(h *history, header *protocol.Header, body *v4.Body) error {
	p, batch := a.partitions[header.Partition], &auditedBatch{header: header, body: body}
	for _, ack := range body.Acks {
		if ack.Length < p.acked[ack.Partition] || ack.Length > uint64(len(p.sent[ack.Partition])) {
			return fmt.Errorf("P1: the ack of partition %d has length %d after %d", ack.Partition, ack.Length, p.acked[ack.Partition])
		}
		p.acked[ack.Partition], p.congested[ack.Partition] = ack.Length, ack.Congestion.Recipients
	}
	if err := p.addArrivals(batch); err != nil {
		return err
	}
	for index := range body.Blocks {
		converted, err := p.addBlock(&body.Blocks[index], header.Timestamp)
		if err == nil {
			err = h.addBlock(converted, true)
		}
		if err != nil {
			return err
		}
	}
	batch.consumed = slices.Clone(p.consumed)
	for _, chain := range slices.Sorted(maps.Keys(p.parkedCounts)) {
		if p.parkedCounts[chain] >= v4.CongestionThreshold {
			batch.congested = append(batch.congested, chain)
		}
	}
	p.batches = append(p.batches, batch)
	return nil
}

// skipBatch takes the next batch of its partition if that is of an earlier version. No ack can name it.
func (a *streamAudit) skipBatch(header *protocol.Header) {
	p := a.partitions[header.Partition]
	p.batches = append(p.batches, &auditedBatch{header: header, body: &v4.Body{}})
}

// addArrivals requires that the messages of a batch that are not from the inbox are exactly those of its ranges.
func (p *auditedPartition) addArrivals(batch *auditedBatch) error {
	for _, message := range batch.body.Parked {
		p.parkedCounts[message.Recipient]++
		batch.arrivals = append(batch.arrivals, message)
	}
	for _, block := range batch.body.Blocks {
		for _, consumed := range block.Consumed {
			if uint64(consumed.Sequence) > p.consumed[p.network.PartitionOf(consumed.Sender)] {
				batch.arrivals = append(batch.arrivals, consumed.Message)
			} else {
				p.parkedCounts[block.Chain]--
			}
		}
	}
	slices.SortFunc(batch.arrivals, func(a, b v4.Message) int { return v4.CompareArrivals(&p.network.Parameters, &a, &b) })
	for _, arrival := range batch.arrivals {
		length := &p.consumed[p.network.PartitionOf(arrival.Sender)]
		if *length++; uint64(arrival.Sequence) != *length {
			return fmt.Errorf("P1: message %d of chain %d arrives at position %d", arrival.Sequence, arrival.Sender, *length)
		}
	}
	return nil
}

func (p *auditedPartition) addBlock(block *v4.Block, time protocol.Timestamp) (*protocol.Block, error) {
	converted := &protocol.Block{Chain: block.Chain, Height: block.Height, StateHash: block.StateHash}
	for _, consumed := range block.Consumed {
		converted.Consumed = append(converted.Consumed, consumed.Message.Message)
		converted.Outgoing = append(converted.Outgoing, deriveReplies(&consumed)...)
	}
	for _, executed := range block.Operations {
		converted.Operations = append(converted.Operations, protocol.ExecutedOperation{Operation: executed.Operation, Result: executed.Result})
		for _, message := range deriveMessages(&executed) {
			if p.isCongested(message.Recipient) || message.HasFinalRecipient && p.isCongested(message.FinalRecipient) {
				return nil, fmt.Errorf("operation %s sends to a congested chain", executed.Operation.ID)
			}
			converted.Outgoing = append(converted.Outgoing, message)
		}
	}
	for index := range converted.Outgoing {
		message := &converted.Outgoing[index]
		stream := &p.sent[p.network.PartitionOf(message.Recipient)]
		message.Sender, message.Sequence = block.Chain, protocol.Sequence(len(*stream)+1)
		*stream = append(*stream, sentMessage{v4.Message{Message: *message, BlockHeight: block.Height}, time})
	}
	return converted, p.checkRecord(block, len(converted.Outgoing))
}

func (p *auditedPartition) isCongested(chain protocol.ChainID) bool {
	return slices.Contains(p.congested[p.network.PartitionOf(chain)], chain)
}

// checkRecord requires that a checkpoint covers every message of its chain that has no ack (P4).
func (p *auditedPartition) checkRecord(block *v4.Block, ownCount int) error {
	if !block.IsCheckpoint() {
		return nil
	}
	var record []v4.Message
	for destination, stream := range p.sent {
		for _, message := range stream[p.acked[destination]:] {
			if message.Sender == block.Chain && message.BlockHeight != 0 {
				record = append(record, message.Message)
			}
		}
	}
	if block.Checkpoint == v4.CheckpointFlag && len(record) == ownCount ||
		block.Checkpoint == v4.CheckpointWithRecord && block.Unfinished == v4.ComputeUnfinishedRef(record) {
		return nil
	}
	return fmt.Errorf("P4: the record of block %d of chain %d is not its %d messages without an ack", block.Height, block.Chain, len(record))
}

// deriveReplies returns what a consumed message sends, without senders and sequences.
func deriveReplies(consumed *v4.Consumed) []protocol.Message {
	event := consumed.Message.Message
	reply := event
	reply.HasFinalRecipient, reply.FinalRecipient = false, 0
	switch consumed.Action {
	case v4.ActionRefund:
		reply.Kind, reply.Recipient = protocol.MessageRefund, event.Payer
	case v4.ActionForward:
		reply.Recipient = event.FinalRecipient
	default:
		return nil
	}
	return append([]protocol.Message{reply}, deriveEvents(event, consumed.Subscribers)...)
}

func deriveEvents(event protocol.Message, subscribers []protocol.ChainID) (events []protocol.Message) {
	for _, subscriber := range subscribers {
		event.Kind, event.Recipient = protocol.MessageEvent, subscriber
		events = append(events, event)
	}
	return events
}

// deriveMessages returns what an operation sends, without senders and sequences.
func deriveMessages(executed *v4.Executed) (messages []protocol.Message) {
	operation := &executed.Operation
	message := protocol.Message{Payer: operation.Chain, OperationID: operation.ID, Recipient: operation.Target}
	switch {
	case executed.Result != protocol.ResultApplied:
		return nil
	case operation.Kind == protocol.OperationPublish:
		message.Data = operation.Value
		return deriveEvents(message, executed.Subscribers)
	case operation.Kind == protocol.OperationSubscribe:
		message.Kind = protocol.MessageSubscribe
		return []protocol.Message{message}
	case operation.Kind == protocol.OperationUnsubscribe:
		message.Kind = protocol.MessageUnsubscribe
		return []protocol.Message{message}
	}
	for index, leg := range listPaidLegs(executed) {
		credit := message
		credit.Kind, credit.Leg = protocol.MessageCredit, uint16(index)
		credit.Amount, credit.Data = leg.Amount, leg.Reference
		credit.Recipient = leg.Recipient
		if leg.HasVia && leg.Via != operation.Chain {
			credit.HasFinalRecipient, credit.FinalRecipient = true, leg.Recipient
			credit.Recipient = leg.Via
		}
		messages = append(messages, credit)
	}
	return messages
}

// checkInputs requires that each arrival and each ack repeats what an earlier batch of the other partition has certified.
func (a *streamAudit) checkInputs() error {
	for id, p := range a.partitions {
		for _, batch := range p.batches {
			for _, arrival := range batch.arrivals {
				stream := a.partitions[a.network.PartitionOf(arrival.Sender)].sent[id]
				if index := int(arrival.Sequence) - 1; index >= len(stream) || !stream[index].Equal(&arrival) || stream[index].time > batch.header.Timestamp {
					return fmt.Errorf("P1: batch %d of partition %d has message %d of chain %d, which was not sent before it",
						batch.header.Height, id, arrival.Sequence, arrival.Sender)
				}
			}
			for _, ack := range batch.body.Acks {
				if !a.allowsReplacedAcks && !a.isAckCertified(&ack, batch.header) {
					return fmt.Errorf("P1: batch %d of partition %d has the ack %+v, which no earlier batch has stated", batch.header.Height, id, ack)
				}
			}
		}
	}
	return nil
}

func (a *streamAudit) isAckCertified(ack *v4.Ack, header *protocol.Header) bool {
	batches := a.partitions[ack.Partition].batches
	if ack.Height == 0 || int(ack.Height) > len(batches) {
		return false
	}
	source := batches[ack.Height-1]
	return source.header.HasVersion(protocol.Version4) && source.header.Timestamp <= header.Timestamp &&
		source.consumed[header.Partition] == ack.Length &&
		slices.Equal(source.congested, ack.Congestion.Recipients)
}
