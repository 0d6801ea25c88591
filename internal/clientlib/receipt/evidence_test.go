package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// After a recovery has discarded a batch, one operation ID can have certified blocks in two histories.
func TestOnlyTheConsumptionOfTheSentMessageCreditsALeg(t *testing.T) {
	const payer, recipient = 1, 2
	id := protocol.ComposeOperationID(1000, [16]byte{})
	credit := protocol.Message{
		Kind: protocol.MessageCredit, Sender: payer, Payer: payer, Recipient: recipient, OperationID: id, Sequence: 5, Amount: 100,
	}
	deriveStatus := func(sent, consumed protocol.Message) cairnv1.Status {
		transfer := protocol.Operation{
			Chain: payer, ID: id, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: sent.Amount}},
		}
		evidence := NewEvidence(payer, id)
		for _, block := range []*protocol.Block{
			{
				Chain: payer, Outgoing: []protocol.Message{sent},
				Operations: []protocol.ExecutedOperation{{Operation: transfer, Result: protocol.ResultApplied}},
			},
			{Chain: consumed.Recipient, Consumed: []protocol.Message{consumed}},
		} {
			evidence.AddBlock(&protocol.BlockProof{Certificate: &protocol.Certificate{}, Block: block})
		}
		payment, _, err := evidence.DerivePayment(nil)
		require.NoError(t, err)
		return payment.Status
	}
	withoutSequence := credit // As in the proof of a block of version 4.
	withoutSequence.Sequence = 0
	for _, sent := range []protocol.Message{credit, withoutSequence} {
		require.Equal(t, cairnv1.Status_STATUS_CREDITED, deriveStatus(sent, credit))
		for field, alter := range map[string]func(*protocol.Message){
			"recipient": func(message *protocol.Message) { message.Recipient++ },
			"sender":    func(message *protocol.Message) { message.Sender++ },
			"amount":    func(message *protocol.Message) { message.Amount-- },
		} {
			other := credit
			alter(&other)
			require.Equal(t, cairnv1.Status_STATUS_SENT, deriveStatus(sent, other), "another %s", field)
		}
	}
	later := credit
	later.Sequence++
	require.Equal(t, cairnv1.Status_STATUS_SENT, deriveStatus(credit, later), "another sequence")
}

func TestRelayedLegIsNotCreditedByAForwardToAnotherRecipient(t *testing.T) {
	const payer, relay, recipient = 1, 2, 3
	id := protocol.ComposeOperationID(1000, [16]byte{})
	transfer := protocol.Operation{
		Chain: payer, ID: id, Kind: protocol.OperationTransfer,
		Legs: []protocol.Leg{{Recipient: recipient, Amount: 100, HasVia: true, Via: relay}},
	}
	sent := protocol.Message{
		Kind: protocol.MessageCredit, Sender: payer, Payer: payer, Recipient: relay, OperationID: id, Amount: 100,
		HasFinalRecipient: true, FinalRecipient: recipient,
	}
	for creditedChain, expected := range map[protocol.ChainID]cairnv1.Status{
		recipient: cairnv1.Status_STATUS_CREDITED, recipient + 1: cairnv1.Status_STATUS_SENT,
	} {
		consumed := sent
		consumed.FinalRecipient = creditedChain
		forward := protocol.Message{
			Kind: protocol.MessageCredit, Sender: relay, Payer: payer, Recipient: creditedChain, OperationID: id, Amount: 100,
		}
		evidence := NewEvidence(payer, id)
		for _, block := range []*protocol.Block{
			{
				Chain: payer, Outgoing: []protocol.Message{sent},
				Operations: []protocol.ExecutedOperation{{Operation: transfer, Result: protocol.ResultApplied}},
			},
			{Chain: relay, Consumed: []protocol.Message{consumed}, Outgoing: []protocol.Message{forward}},
			{Chain: creditedChain, Consumed: []protocol.Message{forward}},
		} {
			evidence.AddBlock(&protocol.BlockProof{Certificate: &protocol.Certificate{}, Block: block})
		}
		payment, _, err := evidence.DerivePayment(nil)
		require.NoError(t, err)
		require.Equal(t, expected, payment.Status, "credit of chain %d", creditedChain)
	}
}
