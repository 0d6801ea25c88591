package clientapi

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestBalancesFollowPaymentsAndNeverGoBackward(t *testing.T) {
	n := startNetwork(t, nil)
	const paymentCount = 20
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for previous := client.Amount(initialBalance); previous < initialBalance+paymentCount; {
				balance, err := n.client.GetBalance(n.ctx, 2, client.ReadOptions{})
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, balance.Amount, previous) {
					return
				}
				previous = balance.Amount
			}
		})
	}
	for paidCount := 1; paidCount <= paymentCount; paidCount++ {
		n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
		balances, err := n.client.GetBalances(n.ctx, []client.ChainID{2, 1, 9, 2}, client.ReadOptions{})
		require.NoError(t, err)
		for index, change := range []int{paidCount, -paidCount, 0, paidCount} {
			require.EqualValues(t, initialBalance+change, balances[index].Amount)
		}
	}
	readers.Wait()

	_, err := n.client.GetBalances(n.ctx, []client.ChainID{1, unopenedChain}, client.ReadOptions{})
	require.ErrorIs(t, err, client.ErrUnknownChain)
	n.requireFailure("chain balance 1 999", "unknown chain 999")
	printed := n.requireReport("chain balance 9 2", 0, "{}")["balances"].([]any)
	require.Subset(t, printed[1], map[string]any{"chain": "2", "balance": "100020", "available": "100020", "status": "active"})
	latest, err := n.client.GetBalance(n.ctx, 2, client.ReadOptions{})
	require.NoError(t, err)
	partition := latest.Position.Partition
	// Each validator has a node that forwards the request.
	for _, node := range n.ListNodes() {
		proven, err := n.client.GetBalance(n.ctx, 2, client.ReadOptions{Validator: &node.Key, MinHeight: latest.Height})
		require.NoError(t, err)
		require.Equal(t, latest.Amount, proven.Amount)
		request := &cairnv1.GetBalancesRequest{Partition: partition, Chains: []uint64{2}, Options: &cairnv1.ReadOptions{MinBatchHeight: latest.Position.BatchHeight + 1}}
		response, err := n.connectNode(node).GetBalances(n.ctx, request)
		require.NoError(t, err)
		require.EqualValues(t, latest.Amount, response.Balances[0].Balance)
		require.Greater(t, response.Position.BatchHeight, latest.Position.BatchHeight)
	}
}
