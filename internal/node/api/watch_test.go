package api

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// certifyBlocks returns the batch at height with one empty block for each of ids.
func certifyBlocks(height protocol.BatchHeight, ids ...protocol.ChainID) *engine.Batch {
	body := &protocol.Body{}
	for _, id := range ids {
		body.Blocks = append(body.Blocks, protocol.Block{Chain: id, Height: 1})
	}
	return v3.WrapBatch(protocoltest.NewCommittee(1, 1).CertifyBatch(protocol.Header{Height: height}, body))
}

func TestBatchesBeforeTheFirstStreamLeaveNoGap(t *testing.T) {
	index := newWatchIndex()
	index.addBatch(certifyBlocks(7, 1))
	require.Empty(t, index.notify)
	index.subscribe([]protocol.ChainID{1})
	index.addBatch(certifyBlocks(8, 2))
	require.Len(t, index.batches, 1)
	require.False(t, index.dispatchBatch(index.batches[0]))
}

func TestBatchWakesOnlyTheStreamsOfItsChains(t *testing.T) {
	index := newWatchIndex()
	busy, cancelBusy := index.subscribe([]protocol.ChainID{1, 2, 3})
	idle, cancelIdle := index.subscribe([]protocol.ChainID{4})
	index.dispatchBatch(certifyBlocks(1, 1, 5))
	index.dispatchBatch(certifyBlocks(2, 1, 3))
	require.Equal(t, 1, index.wakeStreams(time.Now().Add(-idleWatchInterval)))
	require.Len(t, busy.notify, 1)
	require.Empty(t, idle.notify)
	changed, height := busy.takeChanges()
	require.ElementsMatch(t, []protocol.ChainID{1, 3}, changed)
	require.EqualValues(t, 2, height)

	index.dispatchBatch(certifyBlocks(9)) // A restore has skipped batches.
	require.Equal(t, 2, index.wakeStreams(time.Now()))
	require.Len(t, idle.notify, 1)
	changed, _ = busy.takeChanges()
	require.ElementsMatch(t, []protocol.ChainID{1, 2, 3}, changed)
	cancelBusy()
	cancelIdle()
	require.Empty(t, index.subscriptions)
}

func TestIdleStreamIsWokenOncePerIntervalUntilItIsCanceled(t *testing.T) {
	index := newWatchIndex()
	busy, _ := index.subscribe([]protocol.ChainID{1})
	idle, cancelIdle := index.subscribe([]protocol.ChainID{2})
	start := idle.wokenAt
	require.True(t, index.dispatchBatch(certifyBlocks(1, 1)))
	require.False(t, index.dispatchBatch(certifyBlocks(2, 3)))
	require.Equal(t, 1, index.wakeStreams(start.Add(idleWatchInterval/2)))
	<-busy.notify
	dueTime, _ := index.findDueTime()
	require.Equal(t, start.Add(idleWatchInterval), dueTime)
	require.Equal(t, 1, index.wakeStreams(dueTime))
	require.Len(t, idle.notify, 1)
	require.Empty(t, busy.notify)

	index.dispatchBatch(certifyBlocks(3, 2))
	cancelIdle()
	index.wakeStreams(dueTime)
	require.Equal(t, 1, index.wakeStreams(dueTime.Add(idleWatchInterval)))
	require.Len(t, busy.notify, 1)
}

func TestStreamsShareOneReadOfABatch(t *testing.T) {
	batch := certifyBlocks(1, 1)
	index, err := protocol.NewBlockIndex(batch.Certificate, batch.Body.Encoded())
	require.NoError(t, err)
	cache := newBlockCache(2 * index.EstimateBytes())
	var readCount atomic.Int64
	loadBatch := func(height protocol.BatchHeight, failure error) error {
		_, err := cache.loadBatch(batchKey{height: height}, func() (formats.BlockIndex, error) {
			readCount.Add(1)
			return index, failure
		})
		return err
	}
	require.Error(t, loadBatch(1, errors.New("the read has failed")))
	var streams sync.WaitGroup
	for range 50 {
		streams.Go(func() { assert.NoError(t, loadBatch(1, nil)) })
	}
	streams.Wait()
	require.EqualValues(t, 2, readCount.Load(), "one read fails, and one serves every stream")

	for _, height := range []protocol.BatchHeight{2, 1, 3, 1} {
		require.NoError(t, loadBatch(height, nil))
	}
	require.EqualValues(t, 4, readCount.Load())
	require.NotContains(t, cache.elements, batchKey{height: 2})
	require.Equal(t, cache.maxBytes, cache.byteCount)
	cache.removeUnused(time.Now().Add(2 * cachedBatchLifetime))
	require.Empty(t, cache.elements)
	require.Zero(t, cache.byteCount)
}

// watchChains returns the updates of each chain after its token.
func (f *readFixture) watchChains(t *testing.T, cache *blockCache, tokens map[protocol.ChainID]string) (map[protocol.ChainID][]*cairnv1.WatchChainResponse, error) {
	budgets := newBudgets(Limits{}, false)
	ctx := context.WithValue(t.Context(), callKey{}, &call{budgets: budgets, writer: &responseWriter{releaseReadSlot: func() {}}})
	received := map[protocol.ChainID][]*cairnv1.WatchChainResponse{}
	watch := &chainWatch{cache: cache, cursors: map[protocol.ChainID]*streamCursor{}}
	for id, token := range tokens {
		cursor, err := newStreamCursor(apiconv.NewChainScope(f.partition.network.ID, id), new(uint64), &token)
		require.NoError(t, err)
		watch.cursors[id] = cursor
	}
	watch.sendUpdates = func(updates []*cairnv1.WatchChainResponse) error {
		for _, update := range updates {
			id := protocol.ChainID(update.Chain)
			received[id] = append(received[id], update)
			watch.cursors[id].advanceTo(watch.cursors[id].normalizeToken(update.BatchHeight, &update.ResumeToken))
		}
		return nil
	}
	return received, watch.serveStream(ctx, f.partition)
}

func TestStreamOfManyChainsResumesEachFromItsOwnCursor(t *testing.T) {
	const chainCount = 40
	f := newReadFixture(t)
	for _, recipientCount := range []protocol.ChainID{chainCount, 5, 25, 1, chainCount} {
		f.saveChannels(t, recipientCount)
	}
	f.runLoopInline()
	tokens := map[protocol.ChainID]string{payerID: ""}
	for id := range protocol.ChainID(chainCount) {
		tokens[id+1] = ""
	}
	all, err := f.watchChains(t, newBlockCache(1<<20), tokens)
	require.NoError(t, err)
	for id := range tokens {
		current, _, err := f.partition.readChain(t.Context(), uint64(id), nil)
		require.NoError(t, err)
		var blockCount uint64
		for _, update := range all[id] {
			for _, block := range update.Blocks {
				blockCount++
				require.Equal(t, blockCount, block.Height, "chain %d", id)
			}
		}
		require.EqualValues(t, current.Height(), blockCount, "chain %d", id)
	}
	listTokens := func(updates []*cairnv1.WatchChainResponse) (tokens []string) {
		for _, update := range updates {
			tokens = append(tokens, update.ResumeToken)
		}
		return tokens
	}
	ids := slices.Sorted(maps.Keys(tokens))
	for seed := range uint64(20) {
		random, resumed, skippedCounts := rand.New(rand.NewPCG(seed, 0)), map[protocol.ChainID]string{}, map[protocol.ChainID]int{}
		for _, index := range random.Perm(len(ids))[:1+random.IntN(len(ids))] {
			id := ids[index]
			skippedCounts[id] = 1 + random.IntN(len(all[id]))
			resumed[id] = all[id][skippedCounts[id]-1].ResumeToken
		}
		received, err := f.watchChains(t, newBlockCache(int64(seed%2)<<20), resumed)
		require.NoError(t, err)
		for _, id := range ids {
			var expected []string
			if skippedCounts[id] > 0 {
				expected = listTokens(all[id][skippedCounts[id]:])
			}
			require.Equal(t, expected, listTokens(received[id]), "seed %d, chain %d", seed, id)
		}
	}

	tokens[7] = apiconv.NewChainScope(f.partition.network.ID, 7).FormatToken(apiconv.NewCursor(all[7][0].BatchHeight, protocol.Hash{1}.String()))
	received, err := f.watchChains(t, newBlockCache(1<<20), tokens)
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, err)
	require.Empty(t, received, "a token from a discarded history must be refused before any block")
}

func TestWatchChainsRefusesInvalidCursors(t *testing.T) {
	_, service := newForwardingFixture(4).startForwarder(t, forwarderSigner)
	for name, cursors := range map[string][]*cairnv1.ChainCursor{
		"no cursor":         nil,
		"a repeated chain":  {{Chain: 1}, {Chain: 2}, {Chain: 1}},
		"a malformed token": {{Chain: 1, ResumeToken: "7"}},
		"too many cursors":  slices.Repeat([]*cairnv1.ChainCursor{{}}, cairnv1.MaxWatchedChains+1),
	} {
		t.Run(name, func(t *testing.T) {
			err := receiveAll(service.WatchChains(t.Context(), &cairnv1.WatchChainsRequest{Cursors: cursors}))
			requireReason(t, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, err)
		})
	}
}

func TestStreamDisablesTheBufferingOfAProxy(t *testing.T) {
	f := newForwardingFixture(4)
	f.addOwnHost(t, historyStub{stubNode{fixture: f}})
	_, service := f.startForwarder(t, forwarderSigner)
	stream, err := service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{})
	require.NoError(t, receiveAll(stream, err))
	require.Equal(t, "no", stream.ResponseHeader().Get("X-Accel-Buffering"))
}
