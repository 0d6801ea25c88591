package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestAccountRulesHoldAcrossAWipeOfEachValidator(t *testing.T) {
	const (
		frozenChain = firstQuietChain + iota
		closedChain
		recoveringChain
		payerChain
		merchantChain
	)
	spec := newSpec()
	spec.ProtocolVersion, spec.StateBytes = protocol.Version4, 0
	s := startIdleScenario(t, spec)
	s.accountMix = loadgen.AccountMix{HoldShare: 1.0 / 3, HoldDuration: 2 * time.Second, KeyedShare: 0.1, KeyLifetime: 5 * time.Second}
	s.startLoad()
	getOwner := func(chain client.ChainID) client.Signer { return s.Keyring.ListOwnerKeys(chain)[0].NewSigner() }
	submit := func(operation *client.Operation, signer client.Signer, expected client.Status, expectedReason string) client.Result {
		t.Helper()
		s.client.SignOperation(operation, signer)
		result, err := s.client.Submit(s.NewContext(), operation, client.SubmitOptions{Wait: client.WaitCredited})
		require.NoError(t, err)
		require.Equal(t, expected, result.Status)
		require.Equal(t, expectedReason, result.DeclineReason)
		return result
	}
	pay := func(payer, recipient client.ChainID, amount client.Amount, expected client.Status, expectedReason string) {
		t.Helper()
		submit(client.NewTransfer(payer, client.Leg{Recipient: recipient, Amount: amount}), getOwner(payer), expected, expectedReason)
	}
	newKeyedPayment := func() *client.Operation {
		transfer := client.NewTransfer(payerChain, client.Leg{Recipient: merchantChain, Amount: 1})
		transfer.Idempotency = client.NewIdempotency("order-1")
		return transfer
	}

	controller, recoveredOwner := s.Keyring.ControllerKey.NewSigner(), netdir.GenerateKey().NewSigner().PublicKey()
	submit(client.NewFreeze(frozenChain), controller, client.StatusSent, "")
	submit(client.NewCloseChain(closedChain, merchantChain), controller, client.StatusCredited, "")
	submit(client.NewRecoverOwner(recoveringChain, recoveredOwner), controller, client.StatusSent, "")
	firstPayment := newKeyedPayment()
	submit(firstPayment, getOwner(payerChain), client.StatusCredited, "")
	heldAmount := spec.InitialBalance / 2
	hold := client.NewHold(payerChain, getOwner(merchantChain).PublicKey(), time.Now().Add(time.Hour), client.Leg{Recipient: merchantChain, Amount: heldAmount})
	submit(hold, getOwner(payerChain), client.StatusSent, "")

	s.waitUntilPruned(s.ListValidatorNodes())
	for index := range spec.Validators {
		nodes := s.ListValidatorNodes(index)
		s.applyAction(s.Wipe, nodes)
		s.WaitUntilReady(nodes)
		readChain := func(id client.ChainID) *cairnv1.Chain {
			response, err := s.client.GetChain(s.NewContext(), id, client.ReadOptions{Validator: &nodes[0].Key})
			require.NoError(t, err)
			return response.Chain
		}
		require.Equal(t, cairnv1.ChainStatus_CHAIN_STATUS_FROZEN, readChain(frozenChain).Status)
		require.Equal(t, cairnv1.ChainStatus_CHAIN_STATUS_CLOSED, readChain(closedChain).Status)
		require.Equal(t, recoveredOwner.String(), readChain(recoveringChain).RecoveredOwner)
		require.EqualValues(t, heldAmount, readChain(payerChain).Held)

		pay(frozenChain, merchantChain, 1, client.StatusDeclined, "chain_frozen")
		pay(merchantChain, frozenChain, 1, client.StatusCredited, "")
		pay(closedChain, merchantChain, 1, client.StatusDeclined, "chain_closed")
		pay(merchantChain, closedChain, 1, client.StatusRefunded, "")
		pay(payerChain, merchantChain, heldAmount, client.StatusDeclined, "insufficient_funds")
		require.Equal(t, firstPayment.ID, submit(newKeyedPayment(), getOwner(payerChain), client.StatusCredited, "").FirstID)
	}

	// No validator has executed the operations that these end.
	submit(client.NewCapture(payerChain, hold.ID, 1), getOwner(merchantChain), client.StatusCredited, "")
	submit(client.NewCancelRecovery(recoveringChain), getOwner(recoveringChain), client.StatusSent, "")
	submit(client.NewUnfreeze(frozenChain), controller, client.StatusSent, "")
	pay(frozenChain, merchantChain, 1, client.StatusCredited, "")
	s.finishWithAudit()
}
