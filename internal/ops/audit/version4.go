package audit

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// version4Model follows docs/internals/version-4.md. It uses that version's encodings, and derives
// everything else itself: actions, results, outgoing messages, outcomes and the hashes of a header.
//
// Without hasFullModel, it knows only what the replayed batches and the listed queues state.
type version4Model struct {
	*partition
	// streams has an element for each peer partition, this one included.
	streams     []streamModel
	inbox       inboxModel
	congestion  congestionModel
	checkpoints checkpointModel
	// keys is empty without hasFullModel.
	keys keyModel
	// state is nil if the partition's state at the start of the replay is unknown.
	state *stateModel

	// uncheckedAcks holds the acks of the current replayWindow.
	uncheckedAcks []timedAck
	// listedRoots holds, by batch height, the messages roots of the stream states that nodes have listed.
	listedRoots map[protocol.BatchHeight][]listedRoot
	payments    protocol.PaymentList
	buffer      []byte
}

// rowModel is the part of a chainModel that only the checks of version 4 need.
type rowModel struct {
	account *accountModel
	// batchHeight is that of the latest block, or 0 if the replay has not seen it.
	batchHeight protocol.BatchHeight
	// uncoveredFrom is the batch of the first block after the latest checkpoint, or 0.
	uncoveredFrom protocol.BatchHeight
	// leaf is the chain's entry in the manifest. It is zero if there is none, or if it is unknown.
	leaf protocol.Hash
	// sent holds the chain's unacknowledged messages in their order, and some that have been acknowledged.
	sent []*sentMessage
}

func newVersion4Model(p *partition) *version4Model {
	m := &version4Model{
		partition: p, streams: make([]streamModel, p.genesis.PartitionCount),
		inbox: newInboxModel(), congestion: newCongestionModel(&p.genesis.Parameters), checkpoints: newCheckpointModel(),
		keys: newKeyModel(), state: newStateModel(), listedRoots: map[protocol.BatchHeight][]listedRoot{},
	}
	// The generated outcomes of a test network's past are in no batch.
	if roots := p.genesis.StateRoots; len(roots) == 0 || roots[p.id].State != m.state.computeHash(&m.congestion) {
		m.state = nil
	}
	return m
}

// applyBatch applies the body of m.header, in the steps of the specification.
func (m *version4Model) applyBatch(batch *v4.Batch) {
	batch.ListPayments(&m.payments, m.header.Nonce)
	m.checkPaymentsRoot(m.payments.ComputeRoot())
	if !m.hasFullModel {
		m.adoptLengths(&batch.Body)
	}
	m.applyAcks(batch.Acks)
	for index := range m.streams {
		m.streams[index].startBatch()
	}
	m.applyArrivals(&batch.Body)
	m.state.startBatch(m.header, &m.genesis.Parameters)
	for index := range batch.Blocks {
		if block := &batch.Blocks[index]; block.Height == 0 {
			m.applyUnopenedBlock(block)
		} else {
			m.applyBlock(block, batch.BlockHashes[index])
		}
	}
	m.finishStreams(batch.Outgoing)
	if m.hasFullModel {
		m.keys.finishBatch(m.header)
		m.checkHeader()
	}
}

// checkHeader compares the header with the model after its batch.
func (m *version4Model) checkHeader() {
	header := m.header
	if root := m.computeStreamsRoot(); header.MessagesRoot != root {
		m.addViolation(CheckEqualHashes, "batch %d of partition %d has the messages root %s, but its streams give %s",
			header.Height, m.id, header.MessagesRoot, root)
	}
	if congestion := m.congestion.finishBatch(&m.inbox, m.streams); header.CongestionHash != congestion.ComputeHash() {
		m.addViolation(CheckEqualHashes, "the congestion hash of batch %d of partition %d is not that of the recipients %v, the publishers %v and the full streams %v",
			header.Height, m.id, congestion.Recipients, congestion.Publishers, congestion.FullStreams)
	}
	if m.state != nil {
		m.state.finishBatch(m.keys.entries.Root())
		if hash := m.state.computeHash(&m.congestion); header.StateHash != hash {
			m.addViolation(CheckEqualHashes, "batch %d of partition %d has the state hash %s, but its keys, inbox, refunds and outcomes give %s",
				header.Height, m.id, header.StateHash, hash)
		}
	}
	if expected := m.checkpoints.findReplayFrom(header.Height); header.ReplayFrom != expected {
		m.addViolation(CheckOutboxes, "batch %d of partition %d has replay_from %d, expected %d", header.Height, m.id, header.ReplayFrom, expected)
	}
}

// isKnownOpen relies on accounts or on a block of version 4, because a placeholder has blocks of earlier versions.
func (m *version4Model) isKnownOpen(row *rowModel) bool {
	if m.hasAccounts {
		return row.account != nil
	}
	return !row.leaf.IsZero() || row.uncoveredFrom != 0
}

// applyUnopenedBlock applies the partition's answers to the messages for a chain that is not open.
func (m *version4Model) applyUnopenedBlock(block *v4.Block) {
	if chain := m.chains[block.Chain]; chain != nil && m.isKnownOpen(&chain.row) {
		m.addViolation(CheckLedgerRules, "batch %d treats chain %d as not open, but it is open", m.header.Height, block.Chain)
	}
	if change := m.consumeMessages(block, nil); change != 0 {
		m.addViolation(CheckConservation, "batch %d leaves %d with chain %d, which is not open", m.header.Height, change, block.Chain)
	}
}

func (m *version4Model) applyBlock(block *v4.Block, hash protocol.Hash) {
	chain, id := m.getChain(block.Chain), blockID{block.Chain, block.Height}
	if block.Chain == protocol.AdminChain && chain.row.account == nil && m.hasAccounts {
		chain.row.account = &accountModel{kind: protocol.ChainAdmin}
	}
	earlierCount := chain.outboxSize
	change := m.consumeMessages(block, chain)
	if len(block.Operations) > 0 {
		chain.row.account.advanceTime(m.header.Timestamp)
	}
	for index := range block.Operations {
		executed := &block.Operations[index]
		m.applyOperation(id, &executed.Operation, executed.Result, listPaidLegs(executed))
		if m.hasAccounts {
			m.checkResult(id, chain, executed, chain.startBalance+chain.balanceChange+change)
		} else if m.hasFullModel {
			m.followRestrictions(id, chain, executed)
		}
		if m.hasFullModel && executed.Operation.Idempotency != nil && executed.Result == protocol.ResultApplied {
			m.keys.addKey(&executed.Operation, m.header.Timestamp)
		}
		change -= m.sendOperationMessages(id, chain, executed)
	}
	if previous := chain.row.batchHeight; previous != 0 && block.PreviousBatch != previous {
		m.addViolation(CheckOrder, "block %d of chain %d names batch %d as that of its previous block, expected %d",
			block.Height, block.Chain, block.PreviousBatch, previous)
	}
	chain.row.batchHeight = m.header.Height
	m.appendBlock(chain, id, blockEffect{block.Previous[:v4.CountParentBytes(block.Chain)], hash, block.StateHash, change})
	if m.hasAccounts {
		m.checkAccount(block, chain)
	}
	if m.hasFullModel {
		m.congestion.recordBlock(block)
		m.applyCheckpoint(block, chain, earlierCount)
	}
}

// consumeMessages returns the change of balance from the messages of block. chain is nil for a block of height 0.
func (m *version4Model) consumeMessages(block *v4.Block, chain *chainModel) (change protocol.Amount) {
	id := blockID{block.Chain, block.Height}
	m.checkConsumptionOrder(block)
	for index := range block.Consumed {
		consumed := &block.Consumed[index]
		change += m.recordConsumed(&consumed.Message.Message, consumed.BlockHeight)
		if m.hasAccounts && chain != nil {
			m.checkAction(id, chain.row.account, consumed)
		}
		switch {
		case consumed.Kind != protocol.MessageCredit:
		case consumed.Action == v4.ActionForward:
			change -= m.sendReply(id, chain, consumed)
		case consumed.Action == v4.ActionRefund:
			change -= m.sendReply(id, chain, consumed)
			m.recordSettlement(&consumed.Message.Message, id, statusRefunded)
		case consumed.HasFinalRecipient:
			m.addViolation(CheckExactlyOnce, "block %d of relay %d did not forward payment %s", id.height, id.chain, consumed.OperationID)
		default:
			m.recordSettlement(&consumed.Message.Message, id, statusCredited)
		}
	}
	return change
}

// sendReply forwards or refunds credit, and returns the money that leaves.
func (m *version4Model) sendReply(block blockID, chain *chainModel, credit *v4.Consumed) protocol.Amount {
	reply := protocol.Message{
		Kind: protocol.MessageCredit, Recipient: credit.FinalRecipient,
		OperationID: credit.OperationID, Payer: credit.Payer, Leg: credit.Leg, Amount: credit.Amount, Data: bytes.Clone(credit.Data),
	}
	outcome := v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeForwarded, Payer: credit.Payer, ID: credit.OperationID, Leg: credit.Leg},
		Chain:      block.chain, BlockHeight: block.height,
	}
	if credit.Action == v4.ActionRefund {
		reply.Kind, reply.Recipient = protocol.MessageRefund, credit.Payer
		outcome.Kind = v4.OutcomeRefunded
	}
	m.addTarget(&outcome, m.sendMessage(block, chain, reply))
	m.state.addOutcome(&outcome)

	event := reply
	event.Kind = protocol.MessageEvent
	event.HasFinalRecipient, event.FinalRecipient = true, credit.FinalRecipient
	for _, event.Recipient = range credit.Subscribers {
		m.sendMessage(block, chain, event)
	}
	return reply.Amount
}

// sendOperationMessages records the outcome of executed, and returns the money that leaves.
func (m *version4Model) sendOperationMessages(block blockID, chain *chainModel, executed *v4.Executed) (total protocol.Amount) {
	operation := &executed.Operation
	outcome := v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: block.chain, ID: operation.ID},
		Result:     executed.Result, FirstID: executed.FirstID, BlockHeight: block.height,
	}
	for _, message := range listOperationMessages(block.chain, executed) {
		message.Payer, message.OperationID = block.chain, operation.ID
		if m.hasFullModel {
			m.checkBackpressure(block, &message)
		}
		m.addTarget(&outcome, m.sendMessage(block, chain, message))
		total += message.Amount
	}
	if m.state != nil {
		digest := operation.ComputeDigest(m.header.Network)
		copy(outcome.ShortDigest[:], digest[:])
		m.state.addOutcome(&outcome)
	}
	return total
}

// listPaidLegs returns the legs that executed pays if it is applied. Those of a new hold are only reserved.
func listPaidLegs(executed *v4.Executed) []protocol.Leg {
	if executed.Operation.Kind == protocol.OperationTransfer {
		return executed.Operation.Legs
	}
	return executed.Payout
}

// listOperationMessages returns the messages of executed without their origin. They do not retain the batch.
func listOperationMessages(payer protocol.ChainID, executed *v4.Executed) (messages []protocol.Message) {
	switch operation := &executed.Operation; {
	case executed.Result != protocol.ResultApplied:
	case len(listPaidLegs(executed)) > 0:
		for index, leg := range listPaidLegs(executed) {
			credit := protocol.Message{
				Kind: protocol.MessageCredit, Recipient: leg.Recipient, Leg: uint16(index), Amount: leg.Amount, Data: bytes.Clone(leg.Reference),
			}
			if leg.HasVia && leg.Via != payer {
				credit.Recipient = leg.Via
				credit.HasFinalRecipient, credit.FinalRecipient = true, leg.Recipient
			}
			messages = append(messages, credit)
		}
	case operation.Kind == protocol.OperationPublish:
		data := bytes.Clone(operation.Value)
		for _, subscriber := range executed.Subscribers {
			messages = append(messages, protocol.Message{Kind: protocol.MessageEvent, Recipient: subscriber, Data: data})
		}
	case operation.Kind == protocol.OperationSubscribe:
		messages = append(messages, protocol.Message{Kind: protocol.MessageSubscribe, Recipient: operation.Target})
	case operation.Kind == protocol.OperationUnsubscribe:
		messages = append(messages, protocol.Message{Kind: protocol.MessageUnsubscribe, Recipient: operation.Target})
	}
	return messages
}

// addTarget counts message in the target of its stream.
func (m *version4Model) addTarget(outcome *v4.Outcome, message *sentMessage) {
	destination := m.genesis.PartitionOf(message.Recipient)
	for index := range outcome.Targets {
		if target := &outcome.Targets[index]; m.genesis.PartitionOf(target.Recipient) == destination {
			target.Count++
			return
		}
	}
	outcome.Targets = append(outcome.Targets, v4.Target{Recipient: message.Recipient, First: message.Sequence, Count: 1})
}
