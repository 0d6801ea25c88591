package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// readStatement returns the rows of chain id since genesis, which must lead to its current balance.
func (n *testNetwork) readStatement(id client.ChainID) (rows []*cairnv1.StatementRow) {
	n.t.Helper()
	_, err := n.client.StreamStatement(n.NewContext(), id, time.Time{}, time.Time{}, func(page []*cairnv1.StatementRow) error {
		rows = append(rows, page...)
		return nil
	})
	require.NoError(n.t, err)
	current, err := n.client.GetChain(n.NewContext(), id, client.ReadOptions{})
	require.NoError(n.t, err)
	require.Equal(n.t, current.Chain.Balance, rows[len(rows)-1].Balance)
	return rows
}

// waitUntilOutcomeExpires returns when the validator no longer has the outcome of operation.
func (n *testNetwork) waitUntilOutcomeExpires(operation *client.Operation) {
	n.t.Helper()
	request := &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(operation)}}}
	n.waitUntil(func() bool {
		response, err := n.client.ConnectNode(netclient.ConvertNode(n.ListValidatorNodes()[0].BuildEntry())).Submit(n.NewContext(), request)
		return err == nil && response.Results[0].Error.Is(client.ErrOutcomeUnknown)
	})
}

// The partition refunds a credit to a chain that is not open, in a block that belongs to no chain.
func TestIndexHasRefundsAndRelayedPaymentsAfterTheirOutcomesExpire(t *testing.T) {
	const payer, relay, lateChain = 1, 5, 1 << 60
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Validators, spec.Archives = 1, 1
		spec.RelayChains = []protocol.ChainID{relay}
		spec.OperationTTL, spec.OutcomeRetention = 5*time.Second, 6*time.Second
		spec.Config.Testing.InternalOptions = map[string]any{"history_index": smallIndexFiles}
	})
	var operations []*client.Operation
	submitOperation := func(expected client.Status, operation *client.Operation) {
		result, err := n.client.Submit(n.NewContext(), operation, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
		require.NoError(t, err)
		require.Equal(t, expected, result.Status)
		operations = append(operations, operation)
	}
	direct, relayed := client.Leg{Recipient: lateChain, Amount: 3}, client.Leg{Recipient: lateChain, Amount: 4, HasVia: true, Via: relay}
	neverSubmitted := client.NewTransfer(payer, direct)
	submitOperation(client.StatusRefunded, n.SignAsOwner(client.NewTransfer(payer, direct)))
	submitOperation(client.StatusRefunded, n.SignAsOwner(client.NewTransfer(payer, relayed)))
	opening := client.NewOpenChain(lateChain, netdir.DeriveOwnerKey(*n.Keyring.OwnerSeed, lateChain).NewSigner().PublicKey(), client.ChainAccount)
	registrarKey, err := n.Keyring.FindRegistrarKey()
	require.NoError(t, err)
	n.client.SignOperation(opening, registrarKey.NewSigner())
	_, err = n.client.Submit(n.NewContext(), opening, client.SubmitOptions{})
	require.NoError(t, err)
	submitOperation(client.StatusCredited, n.SignAsOwner(client.NewTransfer(payer, direct, relayed)))
	submitOperation(client.StatusCredited, n.SignAsOwner(client.NewTransfer(lateChain, client.Leg{Recipient: payer, Amount: 2})))

	readHistory := func() (documents []proto.Message) {
		for _, operation := range operations {
			for _, disclosesBlocks := range []bool{false, true} {
				found, err := n.client.GetReceipt(n.NewContext(), operation.Chain, operation.ID,
					client.ReceiptOptions{DiscloseBlocks: disclosesBlocks, Leg: new(uint32(len(operation.Legs) - 1))})
				require.NoError(t, err)
				proven, err := client.VerifyReceipt(n.Directory.Genesis, nil, found.Receipt)
				require.NoError(t, err)
				documents = append(documents, proven)
			}
		}
		for _, expected := range []struct {
			chain    client.ChainID
			rowCount int
		}{{payer, 7}, {relay, 4}, {lateChain, 3}} {
			rows := n.readStatement(expected.chain)
			require.Len(t, rows, expected.rowCount, "chain %d", expected.chain)
			documents = append(documents, &cairnv1.StreamStatementResponse{Rows: rows})
		}
		return documents
	}
	expected := readHistory()
	for _, operation := range operations {
		n.waitUntilOutcomeExpires(operation)
	}
	n.waitUntilPruned()
	// The restart empties every cache. Only the archive has the history now, so the blocks must prove its statements.
	require.NoError(t, errors.Join(n.Kill(n.NewContext(), n.ListNodes()), n.Start(n.NewContext(), n.ListNodes())))
	n.WaitUntilReady(n.ListNodes())
	for index, document := range readHistory() {
		require.True(t, proto.Equal(expected[index], document), "document %d is %v, expected %v", index, document, expected[index])
	}
	_, err = n.client.GetPayment(n.NewContext(), payer, neverSubmitted.ID)
	require.ErrorIs(t, err, client.ErrExpired)
}
