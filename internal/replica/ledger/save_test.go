package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestEvictionDuringDelayedSaveKeepsOneSlotAndLosesNoUpdate(t *testing.T) {
	options := DefaultOptions()
	options.CacheBytes = 0
	n := newTestNetwork(t, 2, options)
	n.isFetchFailing = true
	evictSlots := func() {
		for range 3 {
			n.subject.cache.trimCache(n.subject.cache.slots.count)
		}
	}
	var first *chainSlot
	for key := range byte(3) {
		n.submitOperation(protocol.Operation{Chain: 1, Kind: protocol.OperationSetRecord, Key: []byte{key}, Value: []byte("value")})
		n.next.Checkpoints = []protocol.ChainID{1}
		require.Empty(t, n.certifyBatch(n.reference, time.Second, 0)) // No task runs, so every save is delayed.
		if first == nil {
			first = n.subject.cache.slots.findSlot(1)
		}
		evictSlots()
		require.NoError(t, n.compareNodes(2*initialBalance))
		require.Same(t, first, n.subject.cache.slots.findSlot(1))
	}

	n.certifyBatches(3)
	evictSlots()
	require.Zero(t, n.subject.cache.slots.count, "a saved chain can be evicted")
	require.NoError(t, n.compareNodes(2*initialBalance))
	n.subject.pruneHistory()
	n.subject.restartNode(0)
	require.NoError(t, n.compareNodes(2*initialBalance))
}

// countingEngine counts the bytes of all writes.
type countingEngine struct {
	storage.Engine
	writtenBytes int
}

func (e *countingEngine) Write(mutations []storage.Mutation) error {
	for _, mutation := range mutations {
		e.writtenBytes += len(mutation.Key) + len(mutation.Value)
	}
	return e.Engine.Write(mutations)
}

func TestBytesWrittenPerBlockDoNotGrowWithUndeliverableBacklog(t *testing.T) {
	t.Parallel()
	const recipientCount, measuredBlockCount = 900, 100
	n := newTestNetwork(t, 1, DefaultOptions())
	engine := &countingEngine{Engine: n.subject.engine}
	var err error
	n.subject.config.Store, err = storage.NewStore(engine, nil).OpenPartition(0)
	require.NoError(t, err)

	sentCount := 0
	// Every block is followed by a checkpoint, which is the most costly schedule.
	sendBlock := func(paymentCount int) (writtenBytes int) {
		for range paymentCount {
			n.submitPayment(0, protocol.ChainID(1+sentCount*7%recipientCount))
			sentCount++
		}
		engine.writtenBytes, n.next.Messages, n.next.Checkpoints = 0, nil, []protocol.ChainID{0}
		n.certifyBatch(n.reference, time.Millisecond, 0)
		n.subject.loop.runUntilIdle()
		require.Positive(t, engine.writtenBytes)
		return engine.writtenBytes + len(n.batches[len(n.batches)-1].Summary.Encoded)
	}
	measureBytesPerBlock := func(backlog int) (total int) {
		for sentCount < backlog {
			sendBlock(recipientCount)
		}
		for range measuredBlockCount {
			total += sendBlock(1)
		}
		require.EqualValues(t, sentCount, n.subject.Status().OutboxMessages)
		t.Logf("backlog %d: %d bytes per block", backlog, total/measuredBlockCount)
		return total / measuredBlockCount
	}

	smallBacklogBytes := measureBytesPerBlock(recipientCount)
	// The outbox map may gain a level, but 20 times the backlog must not double the cost.
	require.Less(t, measureBytesPerBlock(20*recipientCount), 2*smallBacklogBytes)
}

func TestRestartIsConsistentAfterFailureOfEachCheckpointWrite(t *testing.T) {
	const chainCount, batchCount = 3, 6
	for name, settings := range map[string]fault.Settings{
		"write lost":    {FailWrites: fault.Rule{Probability: 1}},
		"write applied": {FailWrites: fault.Rule{Probability: 1}, AppliedFraction: 1},
		"disk full":     {DiskFull: true},
		"sync failed":   {FileSystem: fault.FileSystemSettings{SyncError: 1}},
	} {
		stopCount := 0
		// Each write is a task of its own.
		for failingTask, taskCount := 0, 1; failingTask < taskCount; failingTask++ {
			n := newTestNetwork(t, chainCount, DefaultOptions())
			n.isFetchFailing, taskCount = true, 0
			for index := protocol.ChainID(0); index < batchCount && n.subject.Err() == nil; index++ {
				n.submitPayment(index%chainCount, (index+1)%chainCount)
				n.next.Checkpoints = []protocol.ChainID{index % chainCount}
				n.certifyBatch(n.reference, 5*time.Second, 0)
				for ; len(n.subject.loop.tasks) > 0; taskCount++ {
					if taskCount == failingTask {
						n.subject.faults.Set(settings)
					}
					n.subject.loop.runTasks(1)
					n.subject.faults.Set(fault.Settings{})
				}
			}
			if n.subject.Err() != nil || len(n.subject.ListUnavailable()) > 0 {
				stopCount++
			}
			n.subject.restartNode(0.5)
			n.certifyBatches(3)
			require.NoError(t, n.compareNodes(chainCount*initialBalance), "%s in task %d", name, failingTask)
		}
		require.Positive(t, stopCount, name)
	}
}
