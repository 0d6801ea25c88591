package clientapi

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Each merchant is paid 1, 2, 3 and so on. Each round stops one validator while its streams are open.
func TestOneWatchDeliversEveryCreditOfManyChainsThroughRestarts(t *testing.T) {
	const firstMerchant, merchantCount, roundCount = 10, 30, 5
	n := startNetwork(t, nil)
	var cursors []client.ChainCursor
	for id := range client.ChainID(merchantCount) {
		cursors = append(cursors, client.ChainCursor{Chain: firstMerchant + id})
	}
	payMerchants := func(amount client.Amount) {
		var legs []client.Leg
		for _, cursor := range cursors {
			legs = append(legs, client.Leg{Recipient: cursor.Chain, Amount: amount})
		}
		n.requireStatus(client.StatusCredited, client.NewTransfer(1, legs...))
	}
	var mutex sync.Mutex
	amounts, tokens, creditCount := map[client.ChainID][]uint64{}, map[client.ChainID]string{}, 0
	recordUpdate := func(id client.ChainID, update client.ChainUpdate) error {
		mutex.Lock()
		defer mutex.Unlock()
		tokens[id] = update.ResumeToken
		for _, block := range update.Blocks {
			for _, message := range block.Consumed {
				amounts[id] = append(amounts[id], message.Amount)
				creditCount++
			}
		}
		return nil
	}
	ctx, cancel := context.WithCancel(n.ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		assert.ErrorIs(t, n.client.WatchChains(ctx, cursors, client.StreamOptions{Follow: true}, recordUpdate), context.Canceled)
	})
	for index := range roundCount - 1 {
		nodes := n.ListValidatorNodes(index)
		n.stopNodes(nodes...)
		payMerchants(client.Amount(index + 1))
		n.waitUntil(func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return creditCount >= (index+1)*merchantCount
		})
		for _, node := range nodes {
			n.startNode(node)
		}
	}
	cancel()
	watcher.Wait()

	// A stream without Follow resumes from the stored tokens, and ends with the batches that the client has seen.
	payMerchants(roundCount)
	for index := range cursors {
		cursors[index].ResumeToken = tokens[cursors[index].Chain]
	}
	require.NoError(t, n.client.WatchChains(n.ctx, cursors, client.StreamOptions{}, recordUpdate))
	for _, cursor := range cursors {
		require.Equal(t, []uint64{1, 2, 3, 4, 5}, amounts[cursor.Chain], "chain %d", cursor.Chain)
	}
	require.ErrorIs(t, n.client.WatchChains(n.ctx, []client.ChainCursor{{Chain: unopenedChain}}, client.StreamOptions{}, recordUpdate), client.ErrUnknownChain)
	errStop := errors.New("the consumer has failed")
	require.ErrorIs(t, n.client.WatchChains(n.ctx, []client.ChainCursor{{Chain: 1}}, client.StreamOptions{Follow: true},
		func(client.ChainID, client.ChainUpdate) error { return errStop }), errStop)
}

func TestNodeForwardsAStreamOfManyChainsToItsValidatorsHost(t *testing.T) {
	n := startNetwork(t, nil)
	entry, host := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	merchant := n.findChain(host.Partitions[0])
	stream, err := n.connectNode(entry).WatchChains(n.ctx, &cairnv1.WatchChainsRequest{
		Partition: uint32(host.Partitions[0]), Cursors: []*cairnv1.ChainCursor{{Chain: uint64(merchant)}}, Follow: true,
	})
	require.NoError(t, err)
	for range 2 { // The first response and a heartbeat
		require.True(t, stream.Receive(), "%v", stream.Err())
	}
	n.requireStatus(client.StatusSent, client.NewTransfer(n.findChain(entry.Partitions[0]), client.Leg{Recipient: merchant, Amount: 7}))
	for stream.Receive() {
		for _, update := range stream.Msg().Updates {
			if consumed := update.Blocks[0].Consumed; len(consumed) > 0 {
				require.EqualValues(t, merchant, update.Chain)
				require.EqualValues(t, 7, consumed[0].Amount)
				return
			}
		}
	}
	require.FailNow(t, "the stream ended without the credit", "%v", stream.Err())
}
