package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreloadFillsOnlyPartOfTheCacheAndSkipsACorruptHead(t *testing.T) {
	const chainCount = 2*chainsPerPreload + 10
	n := newTestNetwork(t, chainCount, DefaultOptions())
	n.subject.corruptKey(n.subject.store.LocateHead(7, 0))
	n.subject.PreloadChains()
	n.subject.loop.runUntilIdle()
	require.Equal(t, chainCount-1, n.subject.Status().LoadedChains)
	_, err := n.subject.ReadChain(7)
	require.ErrorIs(t, err, ErrChainRefused)

	n.subject.options.CacheBytes = 100_000
	n.subject.restartNode(1)
	n.subject.PreloadChains()
	n.subject.loop.runUntilIdle()
	require.InDelta(t, 1000*preloadPercent, n.subject.cache.measureBytes(), 2000)
}

// Between the read of its head and the end of the preload, chain 0 changes, is saved and is evicted.
func TestPreloadInstallsNoOutdatedVersion(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.subject.PreloadChains()
	n.subject.loop.runTasks(3)
	install := n.subject.loop.tasks
	require.Len(t, install, 1)
	n.subject.loop.tasks = nil
	n.submitPayment(0, 1)
	n.certifyBatches(12)
	n.subject.cache.evictSlot(n.subject.cache.findSlot(0))
	install[0]()
	require.NoError(t, n.compareNodes(2*initialBalance))
}
