package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	coldChannelCount   = 5000
	testPageCacheBytes = 32 << 20
)

// newNetworkWithColdChannels returns one chain whose channels are all cold. The subject has not saved them yet.
func newNetworkWithColdChannels(t *testing.T) *channelNetwork {
	n := newChannelNetwork(t, 1, 1<<30)
	n.submitCredits(0, 0, coldChannelCount)
	n.next.Checkpoints = []protocol.ChainID{0}
	n.certifyBatch(n.reference, 0, 0)
	n.next.Acks = nil
	return n
}

// Each save ends between the execution and the commit of a batch that changes the chain.
func TestBusyChainReleasesItsSavedColdPages(t *testing.T) {
	n := newNetworkWithColdChannels(t)
	for range 40 {
		n.submitCredits(0, 0, 1)
		n.certifyBatch(n.reference, 2*time.Second, 100)
		n.next.Acks = nil
	}
	require.Less(t, n.subject.Status().ResidentBytes, coldChannelCount/10)
}

func TestRepairReplacesACorruptColdPageThatIsCached(t *testing.T) {
	for _, pageCacheBytes := range []int{0, testPageCacheBytes} {
		n, pageCache := newNetworkWithColdChannels(t), storage.NewPageCache(pageCacheBytes)
		n.subject.store.PageCache, n.isFetchFailing = pageCache, false
		n.certifyBatches(2)
		version, block, err := n.reference.ReadCheckpoint(0)
		require.NoError(t, err)
		snapshot, err := version.Export(block, nil)
		require.NoError(t, err)
		n.subject.corruptKey(n.subject.store.LocatePage(0, snapshot.Added[0].Kind, snapshot.Added[0].Ref))
		n.subject.repairer.postRefusal(0, storage.ErrInjected)
		n.certifyBatches(2)
		require.True(t, n.subject.IsRunning(0))

		require.NoError(t, pageCache.Close())
		n.subject.restartNode(1)
		require.NoError(t, n.compareNodes(n.supply), "page cache of %d bytes", pageCacheBytes)
	}
}
