package archive

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestPrunedBatchAnswersAllQueriesForItsCredits(t *testing.T) {
	const legCount = 10
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Validators, spec.Partitions, spec.Archives = 1, 1, 1 })
	var queries []*cairnv1.CreditQuery
	transfer := n.SignAsOwner(client.NewTransfer(1, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, legCount)...))
	expected, err := n.client.Submit(n.NewContext(), transfer, client.SubmitOptions{Wait: client.WaitCredited})
	require.NoError(t, err)
	for leg := range legCount {
		require.Equal(t, expected.Credits[0].BatchHeight, expected.Credits[leg].BatchHeight)
		queries = append(queries, apiconv.BuildCreditQuery(transfer, leg, expected.BatchHeight))
	}
	// This query gets no search of its own, because the payer never reaches that height. Only the batch can answer it.
	queries[0].SentBatchHeight = math.MaxInt64

	n.waitUntilPruned()
	validator := n.ListValidatorNodes()
	require.NoError(t, n.Kill(n.NewContext(), validator)) // The restart empties the index of recent credits.
	require.NoError(t, n.Start(n.NewContext(), validator))
	n.WaitUntilReady(n.ListNodes())

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	response, err := n.client.ConnectNode(netclient.ConvertNode(validator[0].BuildEntry())).WaitCredits(ctx, &cairnv1.WaitCreditsRequest{Queries: queries})
	require.NoError(t, err)
	require.Len(t, response.Results, legCount)
	for leg, result := range response.Results {
		require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Status, "leg %d: %v", leg, result)
		require.Equal(t, expected.Credits[leg].BlockHeight, result.BlockHeight)
		require.Equal(t, expected.Credits[leg].BatchHeight, result.BatchHeight)
	}
}

func TestPrunedCreditIsNotUnknownWhileTheArchiveIsDown(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Validators, spec.NodesPerValidator, spec.Partitions, spec.Archives = 1, 2, 2, 1
	})
	payer, recipient := client.ChainID(1), client.ChainID(2)
	for n.client.Network().PartitionOf(recipient) == n.client.Network().PartitionOf(payer) {
		recipient++
	}
	transfer, options := n.SignAsOwner(client.NewTransfer(payer, client.Leg{Recipient: recipient, Amount: 1})), client.SubmitOptions{Wait: client.WaitCredited}
	first, err := n.client.Submit(n.NewContext(), transfer, options)
	require.NoError(t, err)
	request := &cairnv1.GetBlockRequest{
		Chain: uint64(recipient), Height: first.Credits[0].BlockHeight, BatchHeight: first.Credits[0].BatchHeight, Routing: cairnv1.Routing_ROUTING_VALIDATOR,
	}
	require.Eventually(t, func() bool {
		_, err := n.client.ConnectNode(netclient.ConvertNode(n.ListValidatorNodes()[0].BuildEntry())).GetBlock(t.Context(), request)
		return cairnv1.ConvertError(err).Is(client.ErrPruned)
	}, harness.Timeout, pollInterval)
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))

	repeated, err := n.NewClient().Submit(n.NewContext(), transfer, options)

	require.Equal(t, client.StatusCredited, repeated.Status, "error: %v", err)
	require.Equal(t, first.BlockHeight, repeated.BlockHeight)
}
