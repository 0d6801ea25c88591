package partition

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file answers reads of messages whose exact sequence the caller does not know. See read.go.

// ReadMessageState is that of engine.StreamReader. The error wraps ErrChainUnavailable.
func (p *Partition) ReadMessageState(query engine.MessageQuery) (load func() (engine.MessageState, error), err error) {
	if err := p.chains.checkAvailable(query.Chain); err != nil {
		return nil, err
	}
	state := engine.MessageState{Kind: protocol.ChainPlaceholder, ParkedCount: p.inbox.CountMessages(query.Chain), ConvertedAt: p.state.ConvertedAt}
	if slot, found := p.chains.table.Find(query.Chain); found {
		row := p.chains.table.GetRow(slot)
		state.Kind, state.IsClosed = row.Kind, row.Status == v4.StatusClosed
	}
	if query.Sender != nil {
		state.Received = protocol.Sequence(p.streams.States()[p.config.Network.PartitionOf(*query.Sender)].Consumed.Length)
	}
	if query.Recipient != nil {
		state.Sent = protocol.Sequence(p.streams.States()[p.config.Network.PartitionOf(*query.Recipient)].Sent.Length)
	}
	if query.Leg != nil {
		if err := p.locateCredit(query, &state); err != nil {
			return nil, err
		}
	}
	messages := p.inbox.Map()
	return func() (engine.MessageState, error) {
		loaded := state
		if query.Sender == nil || state.ParkedCount == 0 {
			return loaded, nil
		}
		maxCount := uint64(1)
		if query.CountsParked {
			maxCount = engine.MaxCountedParked
		}
		oldest, count, err := inbox.ReadQueue(messages, query.Chain, *query.Sender, maxCount)
		if count > 0 { // A chain consumes the messages of one sender in order.
			loaded.Received = oldest.Sequence - 1
		}
		if count > 0 && query.CountsParked {
			loaded.ParkedFromSender = count
			loaded.OldestParked = &protocol.OutboxEntry{Message: oldest.Message.Message, BlockHeight: oldest.BlockHeight, Timestamp: oldest.ParkTime}
		}
		return loaded, err
	}, nil
}

// locateCredit sets the fields of state that concern query.Leg.
func (p *Partition) locateCredit(query engine.MessageQuery, state *engine.MessageState) error {
	leg := query.Leg
	state.CreditSequence = state.Sent
	if query.Sender == nil {
		if query.Recipient == nil || query.Chain != leg.Payer {
			return nil
		}
		status, record, err := p.FindOperation(leg.Payer, leg.OperationID)
		if status != OperationUnknown {
			state.CreditSequence, state.SendTime = p.findLastSequence(&record, *query.Recipient), record.Batch.Timestamp
		}
		return err
	}
	// Both hops of a leg can be in one partition, and even on one chain. Only the first has a Recipient.
	if record, found := p.findLegRecord(v4.OutcomeForwarded, *leg); found && record.Chain == query.Chain && query.Recipient != nil {
		state.CreditSequence, state.SendTime = p.findLastSequence(&record, *query.Recipient), record.Batch.Timestamp
		return nil
	}
	record, found := p.findLegRecord(v4.OutcomeRefunded, *leg)
	state.IsRefunded = found && record.Chain == query.Chain
	state.UnknownUntil = max(p.outcomes.GetState().CoveredFrom-1, p.state.ConvertedAt)
	return nil
}

func (p *Partition) findLegRecord(kind v4.OutcomeKind, leg protocol.LegID) (Record, bool) {
	return p.findRecord(v4.OutcomeKey{Kind: kind, Payer: leg.Payer, ID: leg.OperationID, Leg: leg.Index})
}

// findLastSequence returns that of the last message that record has sent to the partition of recipient, or 0.
func (p *Partition) findLastSequence(record *Record, recipient protocol.ChainID) protocol.Sequence {
	for _, target := range record.Targets {
		if p.config.Network.PartitionOf(target.Recipient) == p.config.Network.PartitionOf(recipient) {
			return target.First + protocol.Sequence(target.Count) - 1
		}
	}
	return 0
}

// ListOutbox is that of engine.StreamReader. The error wraps ErrChainUnavailable.
func (p *Partition) ListOutbox(chain, recipient protocol.ChainID, sequence protocol.Sequence, limit int) ([]protocol.OutboxEntry, error) {
	if err := p.chains.checkAvailable(chain); err != nil {
		return nil, err
	}
	start := v4.Message{Message: protocol.Message{Recipient: recipient, Sequence: sequence}}
	page := selectPage(p.streams.AppendUnfinished(nil, chain), start, limit)
	entries := make([]protocol.OutboxEntry, len(page))
	for index := range page {
		batch := p.findSendingBatch(&page[index].Message)
		entries[index] = protocol.OutboxEntry{
			Message: page[index].Message, BlockHeight: page[index].BlockHeight, BatchHeight: batch.Height, Timestamp: batch.Timestamp,
		}
		entries[index].Message.Data = bytes.Clone(page[index].Data)
	}
	return entries, nil
}

func compareOutboxOrder(a, b v4.Message) int {
	return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Sequence, b.Sequence))
}

// selectPage returns the first limit of messages from start on, without sorting all of them.
func selectPage(messages []v4.Message, start v4.Message, limit int) (page []v4.Message) {
	isTruncated := false
	for _, message := range messages {
		if limit == 0 || compareOutboxOrder(message, start) < 0 || isTruncated && compareOutboxOrder(message, page[limit-1]) > 0 {
			continue
		}
		page = append(page, message)
		if len(page) == 2*limit {
			slices.SortFunc(page, compareOutboxOrder)
			page, isTruncated = page[:limit], true
		}
	}
	slices.SortFunc(page, compareOutboxOrder)
	return page[:min(len(page), limit)]
}

// findSendingBatch returns height 0 and an upper bound on the time if the outcome of the input that has sent message has expired.
func (p *Partition) findSendingBatch(message *protocol.Message) v4.SegmentHeader {
	var record Record
	switch {
	case message.Kind == protocol.MessageRefund:
		record, _ = p.findLegRecord(v4.OutcomeRefunded, message.GetLegID())
	case message.Sender != message.Payer:
		record, _ = p.findLegRecord(v4.OutcomeForwarded, message.GetLegID())
	default:
		record, _ = p.findRecord(newOperationKey(message.Payer, message.OperationID))
	}
	return cmp.Or(record.Batch, v4.SegmentHeader{Timestamp: p.outcomes.GetState().CoveredFrom})
}
