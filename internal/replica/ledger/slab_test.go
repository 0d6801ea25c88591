package ledger

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Without a cache, each read evicts the idle slots and reuses the slot of one.
func TestSlotReuseBetweenExecuteAndCommitLosesNoUpdate(t *testing.T) {
	t.Parallel()
	reuseCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		options := DefaultOptions()
		options.CacheBytes = 0
		n := newTestNetwork(t, propertyChainCount, options)
		for range 20 {
			n.submitRandomOperations(random)
			_, batch := n.buildBatch(n.reference, time.Duration(random.IntN(40))*time.Second)
			execution := n.subject.executeBatch(batch)
			for range random.IntN(6) {
				n.subject.loop.runTasks(random.IntN(8))
				_, err := n.subject.ReadChain(protocol.ChainID(random.IntN(propertyChainCount)))
				require.NoError(t, err)
			}
			for index := range execution.changes {
				if c := &execution.changes[index]; c.slot.isRegistered && c.slot.id != c.id {
					reuseCount++
				}
			}
			require.Empty(t, n.subject.ListExcluded(execution))
			n.commitBatch(execution, batch)
		}
		n.certifyBatches(5)
		require.NoError(t, n.compareNodes(propertyChainCount*initialBalance))
		n.subject.restartNode(0)
		require.NoError(t, n.compareNodes(propertyChainCount*initialBalance))
	})
	require.Positive(t, reuseCount)
}

func TestVoidSaveStaysVoidAfterItsSlotIsReused(t *testing.T) {
	const evictedChain, loadedChain = 0, 1
	n := newTestNetwork(t, 2, DefaultOptions())
	evicted := n.subject.repairer.ensureLoaded(n.subject.cache.findSlot(evictedChain))
	n.subject.saver.queueSave(evicted, checkpoint{evicted.latest.checkpointRecord, new(evicted.current.Freeze())})
	n.subject.states.disableChain(evicted, StateRefused, errors.New("corrupt page"))
	n.subject.cache.evictSlot(evicted)
	require.Same(t, evicted, n.subject.repairer.ensureLoaded(n.subject.cache.findSlot(loadedChain)))

	n.subject.saver.startSave()
	require.False(t, n.subject.saver.isWriting)
}
