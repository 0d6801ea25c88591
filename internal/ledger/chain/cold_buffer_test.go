package chain

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// copyingSource fills the caller's buffer, as a page cache does, and then lets other readers run.
type copyingSource struct{ pageStore }

func (s copyingSource) ReadPage(id protocol.ChainID, kind MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	defer runtime.Gosched()
	data, err := s.pageStore.ReadPage(id, kind, ref, nil)
	return append(buffer, data...), err
}

func TestConcurrentReadersOfColdChannelsShareNoBuffer(t *testing.T) {
	const channelCount, firstPeer = 2000, 100
	l := newTestLedger(t)
	l.creditMerchant(channelCount, 1)
	l.checkpointAndRestore(merchantChain)
	merchant := l.getChain(merchantChain)
	version := merchant.run.base.Unpack(copyingSource{merchant.store})

	channels, errs := make([]Channel, channelCount), make([]error, channelCount)
	var readers sync.WaitGroup
	for index := range channelCount {
		readers.Go(func() {
			const stride = 997 // Consecutive readers need different pages.
			channels[index], errs[index] = version.ReadChannel(protocol.ChainID(firstPeer + index*stride%channelCount))
		})
	}
	readers.Wait()
	for index, channel := range channels {
		require.NoError(t, errs[index])
		require.Equal(t, Channel{Received: 1}, channel)
	}
}
