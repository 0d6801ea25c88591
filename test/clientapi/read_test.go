package clientapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

type positionedResponse interface{ GetPosition() *cairnv1.Position }

func TestReadIsNeverBelowMinimumHeight(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	isolated := n.ListNodes()[:1]
	service := n.connectNode(isolated[0])
	n.setFaults(isolated, fault.Settings{CutPeers: listKeys(n.client.ListNodes()[1:])})
	result := n.requireStatus(client.StatusSent, client.NewSetRecord(1, []byte("key"), []byte("value")))
	minimum := uint64(result.BatchHeight)
	// The node may be stale by now. Only the minimum height must make it refuse.
	local := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, AllowStale: true}

	stale, err := service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 1, Options: local})
	require.NoError(t, err)
	require.Less(t, stale.Position.BatchHeight, minimum)
	_, err = service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 1, MinHeight: uint64(result.BlockHeight), Options: local})
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, cairnv1.ConvertError(err).GetReason())

	// The first call reads outside the partition's loop, and the second on it.
	reads := map[string]func(cairnv1.CairnServiceClient, *cairnv1.ReadOptions) (positionedResponse, error){
		"GetChain": func(service cairnv1.CairnServiceClient, options *cairnv1.ReadOptions) (positionedResponse, error) {
			return service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 1, Options: options})
		},
		"ListChains": func(service cairnv1.CairnServiceClient, options *cairnv1.ReadOptions) (positionedResponse, error) {
			return service.ListChains(n.ctx, &cairnv1.ListChainsRequest{Options: options})
		},
	}
	local.MinBatchHeight = minimum
	for name, read := range reads {
		_, err := read(service, local)
		require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, cairnv1.ConvertError(err).GetReason(), name)
		_, err = read(service, &cairnv1.ReadOptions{MinBatchHeight: minimum})
		other, err := read(n.connectNode(harness.RequireOtherNodes(t, n.Network, isolated[0], err)[0]), &cairnv1.ReadOptions{MinBatchHeight: minimum})
		require.NoError(t, err, name)
		require.GreaterOrEqual(t, other.GetPosition().BatchHeight, minimum, name)
		require.NotEqual(t, stale.Position.Validator, other.GetPosition().Validator, name)
	}

	n.setFaults(isolated, fault.Settings{})
	for name, read := range reads {
		var response positionedResponse
		n.waitUntil(func() bool {
			response, err = read(service, local)
			return err == nil
		})
		require.GreaterOrEqual(t, response.GetPosition().BatchHeight, minimum, name)
	}
}

func TestLookupOnALaggingNodeShowsWhatTheClientHasSeen(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	isolated := n.ListNodes()[:1]
	n.setFaults(isolated, fault.Settings{CutPeers: listKeys(n.client.ListNodes()[1:])})
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1})
	n.requireStatus(client.StatusCredited, transfer)
	height, err := n.client.GetBatchHeight(n.ctx, 0, client.ReadOptions{})
	require.NoError(t, err)

	lagging := n.connect(client.Config{Genesis: n.directory.Genesis, Addresses: []string{isolated[0].Addresses.API}, DisableDiscovery: true})
	local, err := n.connectNode(isolated[0]).GetChain(n.ctx, &cairnv1.GetChainRequest{
		Chain: 1, Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, AllowStale: true},
	})
	require.NoError(t, err)
	require.EqualValues(t, initialBalance, local.Chain.Balance, "the isolated node must lack the payment")
	// A proven batch shows the client that height. The node's own position is below it.
	ignoreBatch := func(*client.CertifiedBatch) error { return nil }
	require.NoError(t, lagging.StreamBatches(n.ctx, 0, client.StreamOptions{After: height - 1, Last: height}, ignoreBatch))
	found, err := lagging.GetPayment(n.ctx, 1, transfer.ID)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, found.Payment.Status)
}

func listKeys(nodes []client.Node) (keys []client.PublicKey) {
	for _, node := range nodes {
		keys = append(keys, node.Key)
	}
	return keys
}

func TestExistingBlockIsFoundBelowMinimumHeight(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	operation := client.NewSetRecord(1, []byte("key"), []byte("value"))
	minimum := uint64(n.requireStatus(client.StatusSent, operation).BatchHeight)
	service := n.connectNode(n.ListNodes()[0])
	findBlock := func(id client.OperationID, minimum uint64) (*cairnv1.FindBlockResponse, error) {
		return service.FindBlock(n.ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(1)), OperationId: id[:], MinBatchHeight: minimum, Routing: cairnv1.Routing_ROUTING_LOCAL})
	}
	for _, height := range []uint64{minimum, minimum + 1_000_000} {
		response, err := findBlock(operation.ID, height)
		require.NoError(t, err)
		require.NotEmpty(t, response.Proof)
	}
	_, err := findBlock(client.NewSetRecord(1, []byte("key"), nil).ID, minimum+1_000_000)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, cairnv1.ConvertError(err).GetReason(), "an absence must reflect the minimum height")
}
