package ledger

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPeekChainSeesOnlyWholeCommitsInOrder(t *testing.T) {
	t.Parallel()
	const chainCount, batchCount = 50, 100
	options := DefaultOptions()
	options.CacheBytes = 0
	n := newTestNetwork(t, chainCount, options)
	ctx, cancel := context.WithCancel(t.Context())
	var readers errgroup.Group
	readers.Go(func() error {
		for previous := protocol.BatchHeight(0); ctx.Err() == nil; {
			view, ok := n.subject.PeekChain(0)
			height := view.Certificate.Header.Height
			entry, _, err := findManifestEntry(view.Manifest, 0)
			if err != nil || !ok || height < previous || view.Chain.BatchHeight() != height || entry.BlockHash != view.Checkpoint.ComputeHash() {
				return fmt.Errorf("view at batch %d, after one at batch %d, is inconsistent", height, previous)
			}
			previous = height
		}
		return nil
	})
	for index := range batchCount {
		for id := range protocol.ChainID(chainCount) {
			n.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: []byte{byte(index)}})
		}
		if index%2 == 0 {
			n.next.Checkpoints = []protocol.ChainID{0}
		}
		n.certifyBatch(n.reference, time.Millisecond, 0)
		n.subject.loop.runUntilIdle()
		n.subject.cache.trimCache(chainCount)
	}
	cancel()
	require.NoError(t, readers.Wait())
}

func TestPeekChainDoesNotAnswerForUnavailableChain(t *testing.T) {
	const runningChain, stoppedChain, corruptChain, unknownChain = 0, 1, 2, 3
	n := newTestNetwork(t, unknownChain, DefaultOptions())
	n.subject.corruptKey(n.subject.store.LocateHead(corruptChain, 0))
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(stoppedChain))}})
	n.submitPayment(stoppedChain, runningChain)
	n.next.Checkpoints = []protocol.ChainID{stoppedChain}
	n.certifyBatch(n.reference, time.Millisecond, 0)
	n.subject.loop.runUntilIdle()
	for id := range protocol.ChainID(unknownChain + 1) {
		_, ok := n.subject.PeekChain(id)
		require.Equal(t, id == runningChain, ok, "chain %d", id)
	}
}
