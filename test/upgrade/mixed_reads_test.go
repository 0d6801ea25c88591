package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// Validator 0 has a node of each release, validator 1 is upgraded, and the others are not.
func TestEveryNodeAnswersBesideNodesOfThePreviousRelease(t *testing.T) {
	n := launchReleasedNetwork(t, harness.Version3Commit, "--nodes-per-validator", "2", "--partitions", "2")
	killLoad := n.startLoad(n.executable)
	defer killLoad()
	for _, nodes := range [][]localnet.Node{n.ListArchiveNodes(0), n.ListValidatorNodes(0)[:1], n.ListValidatorNodes(1)} {
		n.applyAction(n.Kill, nodes)
		n.requireStartFromOwnData(n.Network.Network, nodes)
		n.waitForSettlement()
	}
	connection := n.NewClient()
	payers := map[client.PartitionID]client.ChainID{}
	for id := client.ChainID(10); len(payers) < 2; id++ {
		payers[connection.Network().PartitionOf(id)] = id
	}
	for _, node := range n.ListValidatorNodes() {
		service := connection.ConnectNode(netclient.ConvertNode(node.BuildEntry()))
		for partition, payer := range payers {
			n.requireAnswers(service, partition, payer, payers[1-partition])
		}
	}

	// A statement makes the next read ask a quorum for attested positions.
	require.Contains(t, runCurrent(t, "statement", "10"), "balance")
	_, err := connection.StreamStatement(n.NewContext(), payers[0], time.Time{}, time.Time{}, func([]*cairnv1.StatementRow) error { return nil })
	require.NoError(t, err)
	_, err = connection.GetChain(n.NewContext(), payers[0], client.ReadOptions{})
	require.NoError(t, err)
	n.runReleased("chain", "show", "10")
}

// requireAnswers pays through service, reads the result back, and gets a refusal, which needs the positions of a quorum.
func (n *releasedNetwork) requireAnswers(service cairnv1.CairnServiceClient, partition client.PartitionID, payer, recipient client.ChainID) {
	t, ctx := n.t, n.NewContext()
	submit := func(transfer *client.Operation) (result *cairnv1.SubmitResult) {
		submission := &cairnv1.Submission{EncodedOperation: codec.Encode(n.SignAsOwner(transfer)), Wait: cairnv1.Wait_WAIT_CREDITED}
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			response, err := service.Submit(ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{submission}})
			require.NoError(c, err)
			result = response.Results[0]
			require.False(c, result.Error.GetRetryable(), "%v", result.Error)
		}, harness.Timeout, pollInterval)
		return result
	}
	transfer := client.NewTransfer(payer, client.Leg{Recipient: recipient, Amount: 1})
	result := submit(transfer)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Status, "%v", result)

	position, err := service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(partition)})
	require.NoError(t, err)
	require.GreaterOrEqual(t, position.Position.BatchHeight, result.BatchHeight)
	state, err := service.GetChain(ctx, &cairnv1.GetChainRequest{Chain: uint64(payer)})
	require.NoError(t, err)
	require.GreaterOrEqual(t, state.Chain.Height, result.BlockHeight)
	payment, err := service.GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(payer)), Id: transfer.ID.String(), IncludeReceipt: true})
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, payment.Payment.Status)

	const unopenedChain = 1 << 40
	require.ErrorIs(t, submit(client.NewTransfer(unopenedChain, transfer.Legs...)).Error, client.ErrUnknownChain)
}
