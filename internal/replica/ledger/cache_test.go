package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// firstRemoteSender is above the chains of a testNetwork.
const firstRemoteSender = 1000

// channelNetwork credits its chains from senders in another partition.
type channelNetwork struct {
	*testNetwork
	sequences map[[2]protocol.ChainID]protocol.Sequence
	supply    protocol.Amount
}

func newChannelNetwork(t require.TestingT, chainCount, cacheBytes int) *channelNetwork {
	options := DefaultOptions()
	options.CacheBytes = cacheBytes
	n := newTestNetwork(t, chainCount, options)
	n.isFetchFailing = true
	return &channelNetwork{n, map[[2]protocol.ChainID]protocol.Sequence{}, protocol.Amount(chainCount) * initialBalance}
}

func (n *channelNetwork) submitCredits(recipient protocol.ChainID, firstSenderIndex, senderCount int) {
	for index := range senderCount {
		channel := [2]protocol.ChainID{protocol.ChainID(firstRemoteSender + firstSenderIndex + index), recipient}
		n.sequences[channel]++
		n.supply++
		n.next.Messages = append(n.next.Messages, protocol.Message{
			Kind: protocol.MessageCredit, Sender: channel[0], Recipient: recipient, Sequence: n.sequences[channel], Amount: 1,
		})
	}
}

// requireOnlyLatestSnapshots compares the subject's heads and pages with a full export of the reference's checkpoints.
func (n *channelNetwork) requireOnlyLatestSnapshots(chainCount int) {
	store, expected := n.subject.store, []storage.Key{n.subject.store.LocateManifestPage(n.subject.Manifest().Root())}
	for id := range protocol.ChainID(chainCount) {
		version, block, err := n.reference.ReadCheckpoint(id)
		require.NoError(n.t, err)
		snapshot, err := version.Export(block, nil)
		require.NoError(n.t, err)
		expected = append(expected, store.LocateHead(id, version.BatchHeight()))
		for _, page := range snapshot.Added {
			expected = append(expected, store.LocatePage(id, page.Kind, page.Ref))
		}
	}
	actual, err := store.ListKeys()
	require.NoError(n.t, err)
	require.ElementsMatch(n.t, expected, actual)
}

// The sizes cover one leaf, a packed tree and a large chain.
func TestChainsWithManyChannelsLoseAndLeakNoPage(t *testing.T) {
	t.Parallel()
	channelCounts := []int{150, 400, 1300, 3000}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		n := newChannelNetwork(t, len(channelCounts), rapid.SampledFrom([]int{0, 20_000, 1 << 30}).Draw(t, "cache bytes"))
		for range rapid.IntRange(5, 40).Draw(t, "batch count") {
			index := random.IntN(len(channelCounts))
			senderCount := 1 + random.IntN(channelCounts[index]>>random.IntN(8))
			n.submitCredits(protocol.ChainID(index), random.IntN(channelCounts[index]-senderCount+1), senderCount)
			n.next.Checkpoints, n.next.Acks = []protocol.ChainID{protocol.ChainID(random.IntN(len(channelCounts)))}, nil
			n.certifyBatch([]*testNode{n.reference, n.subject}[random.IntN(2)], 2*time.Second, random.IntN(8))
			n.subject.pruneHistory()
			if random.IntN(10) == 0 {
				n.subject.restartNode(random.Float64())
			}
		}
		n.certifyBatches(9)
		n.subject.pruneHistory()
		require.NoError(t, n.compareNodes(n.supply))
		n.requireOnlyLatestSnapshots(len(channelCounts))
	})
}

func TestChainsThatAreNeverIdleStayWithinTheCacheBudget(t *testing.T) {
	t.Parallel()
	const chainCount, channelCount, cacheBytes = 10, 1000, 100 << 10
	n := newChannelNetwork(t, chainCount, cacheBytes)
	for id := range protocol.ChainID(chainCount) {
		// With eight times as many cold channels, the others stay recent.
		n.submitCredits(id, 0, 8*channelCount)
		n.next.Checkpoints, n.next.Acks = []protocol.ChainID{id}, nil
		n.certifyBatch(n.reference, 0, 0)
		n.submitCredits(id, 0, channelCount)
		n.next.Acks = nil
		n.certifyBatch(n.reference, 0, 0)
	}
	for range 40 {
		for id := range protocol.ChainID(chainCount) {
			n.submitCredits(id, 0, 1)
		}
		n.next.Acks = nil
		n.certifyBatch(n.reference, time.Second, 0)
		n.subject.loop.runUntilIdle()
	}
	require.Greater(t, n.reference.Status().ResidentBytes, cacheBytes)
	require.LessOrEqual(t, n.subject.Status().ResidentBytes, cacheBytes)
	require.NoError(t, n.compareNodes(n.supply))
}

func TestSavedColdChannelsLeaveMemoryAndAreNotRewrittenForFewChanges(t *testing.T) {
	const channelCount = 5000
	n := newChannelNetwork(t, 1, 1<<30)
	queueSave := func(senderCount int) {
		n.submitCredits(0, 0, senderCount)
		n.next.Checkpoints, n.next.Acks = []protocol.ChainID{0}, nil
		n.certifyBatch(n.reference, 0, 0)
	}
	countKeys := func() int {
		n.subject.loop.runUntilIdle()
		keys, err := n.subject.store.ListKeys()
		require.NoError(t, err)
		return len(keys)
	}
	queueSave(channelCount)
	queueSave(1)
	require.Greater(t, n.subject.Status().ResidentBytes, 10*channelCount)
	keyCount := countKeys()
	require.Less(t, n.subject.Status().ResidentBytes, channelCount/10)
	queueSave(100)
	require.Equal(t, keyCount+1, countKeys(), "the save must add only a head")
	require.NoError(t, n.compareNodes(n.supply))
}

func TestBacklogStaysInMemoryWhileTheCacheHasRoom(t *testing.T) {
	n := newChannelNetwork(t, 2, 1<<30)
	savePayments := func(paymentCount int) (residentBytes int) {
		for range paymentCount {
			n.submitPayment(0, 1)
		}
		n.next.Messages, n.next.Checkpoints = nil, []protocol.ChainID{0}
		n.certifyBatch(n.reference, time.Second, 0)
		n.subject.loop.runUntilIdle()
		return n.subject.Status().ResidentBytes
	}
	backlogBytes := savePayments(1000)
	require.GreaterOrEqual(t, savePayments(1), backlogBytes)
}

func TestManifestCountsTowardTheCacheBudget(t *testing.T) {
	const chainCount, cacheBytes = 1000, 200_000
	n := newChannelNetwork(t, chainCount, cacheBytes)
	for id := range protocol.ChainID(chainCount) {
		_, err := n.subject.ReadChain(id)
		require.NoError(t, err)
	}
	status := n.subject.Status()
	// The latest chain is loaded after the eviction.
	require.Less(t, status.ResidentBytes+status.LoadedChains*slotOverheadBytes+chainCount*manifestBytesPerChain, cacheBytes*11/10)
}

// This test is expected to fail: it passes while the bug shows. See journal/bugs/restore-exceeds-memory-limit.md.
func TestKnownBugManifestStaysInMemoryBeyondTheCacheBudget(t *testing.T) {
	const chainCount = 1000
	n := newChannelNetwork(t, chainCount, chainCount*manifestBytesPerChain/10)
	root := n.subject.store.LocateManifestPage(n.subject.Manifest().Root())
	require.NoError(t, n.subject.engine.Write([]storage.Mutation{{Key: root[:]}}))
	ids, err := n.subject.ListChains(0, chainCount)
	require.NoError(t, err, "the bug is fixed: the manifest is read from the store")
	require.Len(t, ids, chainCount)
}
