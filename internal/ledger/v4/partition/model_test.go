package partition_test

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// model is the ledger with one FIFO channel for each pair of chains, and no streams, inboxes or hashes.
// It takes from a batch only the order of the inputs, and checks what the batch says that they did.
type model struct {
	t        require.TestingT
	network  *protocol.Network
	supply   protocol.Amount
	chains   map[protocol.ChainID]*modelChain
	channels map[[2]protocol.ChainID][]protocol.Message
	results  map[protocol.LegID]protocol.Result
	// signers has the key that must have signed each executed operation.
	signers map[protocol.LegID]protocol.PublicKey
}

type modelChain struct {
	kind                  protocol.ChainKind
	balance               protocol.Amount
	height                protocol.BlockHeight
	subscribers, approved []protocol.ChainID
	records               map[string]bool
	modelRules
}

func newModelChain(kind protocol.ChainKind, owner protocol.PublicKey) *modelChain {
	rules := modelRules{owner: owner, holds: map[protocol.OperationID]*protocol.Operation{}, keys: map[string]modelKey{}}
	return &modelChain{kind: kind, records: map[string]bool{}, modelRules: rules}
}

func newModel(t require.TestingT, network *protocol.Network, snapshots []v4.Snapshot) *model {
	m := &model{
		t: t, network: network, chains: map[protocol.ChainID]*modelChain{},
		channels: map[[2]protocol.ChainID][]protocol.Message{}, results: map[protocol.LegID]protocol.Result{},
		signers: map[protocol.LegID]protocol.PublicKey{},
	}
	for _, snapshot := range snapshots {
		m.chains[snapshot.Chain] = newModelChain(snapshot.Kind, snapshot.Owner)
		m.chains[snapshot.Chain].balance = snapshot.Balance
		m.supply += snapshot.Balance
	}
	return m
}

func (m *model) hasExecuted(operation *protocol.Operation) bool {
	return m.results[protocol.LegID{Payer: operation.Chain, OperationID: operation.ID}] != 0
}

func (m *model) applyBatch(header *protocol.Header, body *v4.Body) {
	for _, block := range body.Blocks {
		if block.Chain == protocol.AdminChain {
			continue
		}
		for _, consumed := range block.Consumed {
			if action := m.consumeMessage(consumed.Message.Message); action != consumed.Action {
				require.Equal(m.t, action, consumed.Action, "%+v", consumed)
			}
		}
		for _, executed := range block.Operations {
			operation := &executed.Operation
			require.False(m.t, m.hasExecuted(operation), "operation %s executes twice", operation.ID)
			require.LessOrEqual(m.t, header.Timestamp.Sub(operation.ID.Timestamp()).Abs(), m.network.OperationTTL)
			key := protocol.LegID{Payer: operation.Chain, OperationID: operation.ID}
			m.signers[key] = m.findSigner(operation, header.Timestamp)
			result, firstID := m.executeWithRules(operation, header.Timestamp)
			require.Equal(m.t, result, executed.Result, "%s of chain %d", operation.Kind, operation.Chain)
			require.Equal(m.t, firstID, executed.FirstID)
			m.results[key] = result
		}
		chain := m.chains[block.Chain]
		if require.Equal(m.t, chain == nil, block.IsUnopened()); chain != nil {
			chain.height++
			require.Equal(m.t, chain.height, block.Height)
		}
	}
	m.removeExpiredKeys(header)
}

func (m *model) sendMessage(sender, recipient protocol.ChainID, kind protocol.MessageKind, message protocol.Message) {
	message.Sender, message.Recipient = sender, recipient
	message.Kind, message.Sequence = kind, 0
	m.channels[[2]protocol.ChainID{sender, recipient}] = append(m.channels[[2]protocol.ChainID{sender, recipient}], message)
}

func (m *model) consumeMessage(message protocol.Message) v4.Action {
	key := [2]protocol.ChainID{message.Sender, message.Recipient}
	if message.Sequence = 0; len(m.channels[key]) == 0 || !m.channels[key][0].Equal(&message) {
		require.Fail(m.t, "message is repeated, forged or out of order", "%+v", message)
	}
	if m.channels[key] = m.channels[key][1:]; len(m.channels[key]) == 0 {
		delete(m.channels, key)
	}
	chain, direct := m.chains[message.Recipient], message
	direct.HasFinalRecipient, direct.FinalRecipient = false, 0
	switch {
	case message.Kind == protocol.MessageCredit && (chain == nil || chain.status == v4.StatusClosed || message.HasFinalRecipient && chain.kind != protocol.ChainRelay):
		m.sendMessage(message.Recipient, message.Payer, protocol.MessageRefund, direct)
		return v4.ActionRefund
	case message.Kind == protocol.MessageCredit && message.HasFinalRecipient:
		m.sendMessage(message.Recipient, message.FinalRecipient, protocol.MessageCredit, direct)
		for _, subscriber := range chain.subscribers {
			m.sendMessage(message.Recipient, subscriber, protocol.MessageEvent, message)
		}
		return v4.ActionForward
	case chain == nil:
		return v4.ActionIgnore
	case message.IsPayment():
		chain.balance += message.Amount
	case message.Kind == protocol.MessageUnsubscribe:
		chain.subscribers = removeChain(chain.subscribers, message.Sender)
	case message.Kind == protocol.MessageSubscribe:
		if chain.kind == protocol.ChainRelay && !slices.Contains(chain.approved, message.Sender) {
			return v4.ActionIgnore
		}
		chain.subscribers = append(removeChain(chain.subscribers, message.Sender), message.Sender)
	}
	return v4.ActionAccept
}

func removeChain(chains []protocol.ChainID, removed protocol.ChainID) []protocol.ChainID {
	return slices.DeleteFunc(chains, func(chain protocol.ChainID) bool { return chain == removed })
}

func (m *model) executeOperation(operation *protocol.Operation) protocol.Result {
	chain, message := m.chains[operation.Chain], protocol.Message{Payer: operation.Chain, OperationID: operation.ID}
	switch operation.Kind {
	case protocol.OperationOpenChain:
		if chain != nil {
			return protocol.ResultAlreadyOpen
		}
		m.chains[operation.Chain] = newModelChain(operation.ChainKind, operation.Owner)
	case protocol.OperationPublish:
		message.Data = operation.Value
		for _, subscriber := range chain.subscribers {
			m.sendMessage(operation.Chain, subscriber, protocol.MessageEvent, message)
		}
	case protocol.OperationSubscribe:
		m.sendMessage(operation.Chain, operation.Target, protocol.MessageSubscribe, message)
	case protocol.OperationUnsubscribe:
		m.sendMessage(operation.Chain, operation.Target, protocol.MessageUnsubscribe, message)
	case protocol.OperationApproveSubscriber:
		chain.approved = append(chain.approved, operation.Target)
	case protocol.OperationRemoveSubscriber:
		chain.approved, chain.subscribers = removeChain(chain.approved, operation.Target), removeChain(chain.subscribers, operation.Target)
	case protocol.OperationSetRecord:
		chain.records[string(operation.Key)] = true
	case protocol.OperationDeleteRecord:
		delete(chain.records, string(operation.Key))
	default:
		require.Fail(m.t, "the model lacks an operation kind", operation.Kind)
	}
	return protocol.ResultApplied
}

func (m *model) payLegs(operation *protocol.Operation, legs []protocol.Leg) {
	for index, leg := range legs {
		require.LessOrEqual(m.t, leg.Amount, m.chains[operation.Chain].balance)
		m.chains[operation.Chain].balance -= leg.Amount
		credit := protocol.Message{Payer: operation.Chain, OperationID: operation.ID, Leg: uint16(index), Amount: leg.Amount, Data: leg.Reference}
		if leg.HasVia && leg.Via != operation.Chain {
			credit.HasFinalRecipient, credit.FinalRecipient = true, leg.Recipient
			m.sendMessage(operation.Chain, leg.Via, protocol.MessageCredit, credit)
		} else {
			m.sendMessage(operation.Chain, leg.Recipient, protocol.MessageCredit, credit)
		}
	}
}

func (m *model) requireSettled() {
	require.Empty(m.t, m.channels, "messages are lost")
	var total protocol.Amount
	for _, chain := range m.chains {
		total += chain.balance
	}
	require.Equal(m.t, m.supply, total)
}
