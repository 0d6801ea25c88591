package audit

import "github.com/corvane-pay/cairn/internal/protocol"

// This file holds the rules of protocol versions 1 to 3, in which each pair of chains has a channel.

func (p *partition) applyChannelBatch(batch *protocol.CertifiedBatch) {
	if p.header.HasVersion(protocol.Version2) {
		p.checkPaymentsRoot(batch.Body.ComputePaymentsRoot(p.header.Nonce))
	}
	if p.hasFullModel {
		for _, ack := range batch.Body.IncomingAcks {
			p.applyIncomingAck(ack)
		}
	}
	for index := range batch.Body.BlockCount() {
		p.applyChannelBlock(batch.Body.GetBlock(index), batch.Summary.BlockHashes[index])
	}
	for _, ack := range batch.Body.EmittedAcks {
		if p.closing != nil {
			p.emittedAcks = append(p.emittedAcks, ack)
		} else if received, _ := p.getReceived(channel{ack.Sender, ack.Recipient}); p.hasFullModel && ack.Sequence > received {
			p.addViolation(CheckOutboxes, "chain %d acknowledged message %d from chain %d, but consumed only %d", ack.Recipient, ack.Sequence, ack.Sender, received)
		}
	}
}

func (p *partition) applyIncomingAck(ack protocol.Ack) {
	key := channel{ack.Sender, ack.Recipient}
	counters, known := p.getOutgoing(key)
	if !known && p.lacksIdleChannels() {
		return // The channel has no unacknowledged message.
	}
	if ack.Sequence > counters.sent {
		p.addViolation(CheckOutboxes, "chain %d accepted an ack of message %d to chain %d, but sent only %d", ack.Sender, ack.Sequence, ack.Recipient, counters.sent)
	} else if ack.Sequence > counters.acknowledged {
		p.getChain(ack.Sender).outboxSize -= uint64(ack.Sequence - counters.acknowledged)
		p.outgoing[key] = outgoingCounters{counters.sent, ack.Sequence}
		if ack.Sequence == counters.sent {
			delete(p.outgoing, key)
			p.getChain(ack.Sender).setIdleChannel(idleChannel{ack.Recipient, ack.Sequence})
		}
	}
}

// checkPrematureAcks reports messages that no outbox will deliver.
func (p *partition) checkPrematureAcks() {
	if p.version4 != nil {
		return // checkAcks has compared each ack with the destination.
	}
	for key := range p.inFlight {
		origin := p.getPartition(key.sender)
		if origin.version4 != nil {
			continue
		}
		if counters, known := origin.getOutgoing(key.channel); known && key.sequence <= counters.acknowledged || !known && p.closing != nil {
			p.addViolation(CheckOutboxes, "message %d from chain %d left the outbox before chain %d consumed it", key.sequence, key.sender, key.recipient)
		}
	}
}

func (p *partition) applyChannelBlock(block *protocol.Block, hash protocol.Hash) {
	id, change := blockID{block.Chain, block.Height}, p.applyConsumed(block)-p.applyOutgoing(block)
	for index := range block.Operations {
		p.applyOperation(id, &block.Operations[index].Operation, block.Operations[index].Result, block.Operations[index].Operation.Legs)
	}
	p.checkCauses(block)
	chain := p.getChain(block.Chain)
	p.followAccount(block, chain)
	p.appendBlock(chain, id, blockEffect{block.Previous[:], hash, block.StateHash, change})
}

func (p *partition) applyConsumed(block *protocol.Block) (total protocol.Amount) {
	for index := range block.Consumed {
		message := &block.Consumed[index]
		key := channel{message.Sender, block.Chain}
		switch last, known := p.getReceived(key); {
		case message.Recipient != block.Chain:
			p.addViolation(CheckExactlyOnce, "block %d of chain %d consumed a message to chain %d", block.Height, block.Chain, message.Recipient)
		case p.closing != nil: // matchMessages checks the order against the messages in flight.
		case message.Sequence <= last:
			p.addViolation(CheckExactlyOnce, "block %d of chain %d consumed message %d from chain %d after message %d", block.Height, block.Chain, message.Sequence, key.sender, last)
		case message.Sequence != last+1 && (known || p.hasFullModel):
			p.addViolation(CheckOrder, "block %d of chain %d consumed message %d from chain %d, expected %d", block.Height, block.Chain, message.Sequence, key.sender, last+1)
		}
		if p.closing == nil {
			p.received[key] = message.Sequence
		}
		total += p.recordConsumed(message, 0)
	}
	return total
}

func (p *partition) applyOutgoing(block *protocol.Block) (total protocol.Amount) {
	for index := range block.Outgoing {
		message := &block.Outgoing[index]
		key := channel{block.Chain, message.Recipient}
		counters, known := p.getOutgoing(key)
		if !known && p.lacksIdleChannels() {
			counters = outgoingCounters{message.Sequence - 1, message.Sequence - 1}
		}
		if message.Sender != block.Chain || message.Sequence != counters.sent+1 && (known || p.hasFullModel) {
			p.addViolation(CheckOrder, "block %d of chain %d sent message %d from chain %d to chain %d, expected message %d",
				block.Height, block.Chain, message.Sequence, message.Sender, message.Recipient, counters.sent+1)
		}
		p.outgoing[key] = outgoingCounters{message.Sequence, counters.acknowledged}
		total += p.recordSent(message, 0)
	}
	p.getChain(block.Chain).outboxSize += uint64(len(block.Outgoing))
	return total
}

// checkCauses checks that the money leaving block is exactly, and in order, the credits
// that it forwards or refunds, followed by the legs of its applied transfers.
func (p *partition) checkCauses(block *protocol.Block) {
	remaining := block.Outgoing
	skipOtherKinds := func() {
		for len(remaining) > 0 && !carriesMoney(&remaining[0]) {
			remaining = remaining[1:]
		}
	}
	takeMessage := func(cause *protocol.Message, kind protocol.MessageKind, recipient protocol.ChainID) *protocol.Message {
		skipOtherKinds()
		if len(remaining) == 0 {
			return nil
		}
		next := &remaining[0]
		if next.Kind != kind || next.Recipient != recipient || next.Payer != cause.Payer ||
			next.OperationID != cause.OperationID || next.Leg != cause.Leg || next.Amount != cause.Amount {
			return nil
		}
		remaining = remaining[1:]
		return next
	}
	for index := range block.Consumed {
		switch credit := &block.Consumed[index]; {
		case credit.Kind != protocol.MessageCredit:
		case takeMessage(credit, protocol.MessageRefund, credit.Payer) != nil:
			p.recordSettlement(credit, blockID{block.Chain, block.Height}, statusRefunded)
		case !credit.HasFinalRecipient:
			p.recordSettlement(credit, blockID{block.Chain, block.Height}, statusCredited)
		case takeMessage(credit, protocol.MessageCredit, credit.FinalRecipient) == nil:
			p.addViolation(CheckExactlyOnce, "block %d of relay %d did not forward payment %s in order", block.Height, block.Chain, credit.OperationID)
		}
	}
	for index := range block.Operations {
		operation := &block.Operations[index].Operation
		if block.Operations[index].Result != protocol.ResultApplied {
			continue
		}
		for legIndex, leg := range operation.Legs {
			cause := protocol.Message{Payer: block.Chain, OperationID: operation.ID, Leg: uint16(legIndex), Amount: leg.Amount}
			credit := takeMessage(&cause, protocol.MessageCredit, leg.FirstHop())
			if credit == nil || credit.HasFinalRecipient != leg.HasVia || leg.HasVia && credit.FinalRecipient != leg.Recipient {
				p.addViolation(CheckExactlyOnce, "block %d of chain %d did not send leg %d of transfer %s in order", block.Height, block.Chain, legIndex, operation.ID)
			}
		}
	}
	skipOtherKinds()
	if len(remaining) > 0 {
		p.addViolation(CheckConservation, "block %d of chain %d sent %d to chain %d without a transfer or a credit that causes it",
			block.Height, block.Chain, remaining[0].Amount, remaining[0].Recipient)
	}
}
