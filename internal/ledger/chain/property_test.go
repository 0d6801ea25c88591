package chain

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	chainGenerator = rapid.SampledFrom([]protocol.ChainID{payerChain, merchantChain, relayChain, unopenedChain, unopenedChain + 1})
	legGenerator   = rapid.Custom(func(t *rapid.T) protocol.Leg {
		return protocol.Leg{
			Recipient: chainGenerator.Draw(t, "recipient"), Amount: protocol.Amount(rapid.IntRange(1, initialBalance/2).Draw(t, "amount")),
			HasVia: rapid.Bool().Draw(t, "has via"), Via: chainGenerator.Draw(t, "via"),
			Reference: make([]byte, rapid.IntRange(0, protocol.MaxReferenceBytes).Draw(t, "reference size")),
		}
	})
)

// ledgerModel drives a testLedger with retried operations, and with lost,
// duplicated and reordered messages and acks.
type ledgerModel struct {
	ledger   *testLedger
	requests []Request
	acks     []protocol.Ack
}

func (m *ledgerModel) submitRequest(request Request) {
	m.requests = append(m.requests, request)
	m.ledger.executeBlock(request.Operation.Chain, nil, request, request)
}

func (m *ledgerModel) SubmitTransfer(t *rapid.T) {
	m.submitRequest(m.ledger.newTransfer(chainGenerator.Draw(t, "payer"), rapid.SliceOfN(legGenerator, 1, 20).Draw(t, "legs")...))
}

func (m *ledgerModel) SubmitOtherOperation(t *rapid.T) {
	m.submitRequest(m.ledger.newRequest(protocol.Operation{
		Chain: chainGenerator.Draw(t, "chain"), Target: chainGenerator.Draw(t, "target"), ChainKind: protocol.ChainRelay,
		Kind:  protocol.OperationKind(rapid.IntRange(int(protocol.OperationSetRecord), int(protocol.OperationOpenChain)).Draw(t, "kind")),
		Key:   []byte{rapid.ByteMax(3).Draw(t, "record")},
		Value: bytes.Repeat([]byte{1}, rapid.IntRange(0, 3).Draw(t, "value size")),
		Owner: rapid.SampledFrom([]protocol.PublicKey{ownerKey, otherKey}).Draw(t, "owner"),
	}))
}

func (m *ledgerModel) DeliverMessagesAndRetryOperations(t *rapid.T) {
	messages := m.ledger.listOutbox(chainGenerator.Draw(t, "sender"))
	messages = slices.Concat(rapid.Permutation(messages).Draw(t, "order"), messages[:len(messages)/2])
	m.acks = append(m.acks, m.ledger.executeBlock(chainGenerator.Draw(t, "recipient"), messages, m.requests...).Acks...)
}

func (m *ledgerModel) DeliverAck(t *rapid.T) {
	if len(m.acks) > 0 {
		m.ledger.applyAck(rapid.SampledFrom(m.acks).Draw(t, "ack"))
	}
}

func (m *ledgerModel) RestoreChain(t *rapid.T) {
	elapsed := rapid.SampledFrom([]time.Duration{0, time.Second, 4 * time.Minute}).Draw(t, "elapsed")
	m.ledger.context.Timestamp = m.ledger.context.Timestamp.Add(elapsed)
	m.ledger.checkpointAndRestore(chainGenerator.Draw(t, "chain"))
}

// Check requires that balances and unconsumed outbox payments sum to the supply.
func (m *ledgerModel) Check(t *rapid.T) {
	var total protocol.Amount
	for id := range unopenedChain + 2 {
		m.ledger.requireReplayMatchesLeader(id)
		total += m.ledger.getState(id).Balance
		for _, message := range m.ledger.listOutbox(id) {
			channel, err := m.ledger.getChain(message.Recipient).voter.ReadChannel(id)
			require.NoError(t, err)
			if message.Kind != protocol.MessageEvent && message.Sequence > channel.Received {
				total += message.Amount
			}
		}
	}
	require.EqualValues(t, unopenedChain*initialBalance, total)
}

func TestMoneyIsConservedAndEverythingAppliesOnceAcrossRestores(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &ledgerModel{ledger: newTestLedger(t)}
		t.Repeat(rapid.StateMachineActions(model))
		model.ledger.drainOutboxes()
		model.Check(t)

		type channelID struct{ sender, recipient protocol.ChainID }
		sent, consumed := map[channelID][]protocol.Message{}, map[channelID][]protocol.Message{}
		executed := map[protocol.OperationID]bool{}
		for _, block := range model.ledger.blocks {
			for _, message := range block.Outgoing {
				id := channelID{block.Chain, message.Recipient}
				sent[id] = append(sent[id], message)
			}
			for _, message := range block.Consumed {
				id := channelID{message.Sender, block.Chain}
				consumed[id] = append(consumed[id], message)
			}
			for _, operation := range block.Operations {
				require.False(t, executed[operation.Operation.ID])
				executed[operation.Operation.ID] = true
			}
		}
		require.Equal(t, sent, consumed)
	})
}
