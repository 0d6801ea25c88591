package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// busyCluster has a load of payments and record writes, so that an empty validator of version 3 restores in two passes.
type busyCluster struct {
	*testCluster
	archive *testNode
	// archiveStates has the states that the archive, which executes from genesis, had after each batch.
	archiveStates map[protocol.BatchHeight][]chainDigest
}

// chainDigest includes the size of the outbox, which the state hash omits.
type chainDigest struct {
	stateHash, blockHash protocol.Hash
	outboxCount          uint64
}

func launchBusyCluster(t *testing.T) *busyCluster {
	const chainCount = 40
	archiveSigner := protocoltest.NewSigner("archive")
	c := launchCluster(t, func(config *Config) {
		options := &config.Options.StateSync
		options.MinLatePivotBytes, options.ServeBytesPerSecond, options.ChunkBytes = 1, 128<<10, 32<<10
		config.Archive = config.Signer.PublicKey() == archiveSigner.PublicKey()
	}, withChainCount(chainCount), func(c *testCluster) { genesis.DistributeRecordBytes(c.accounts, 1<<20, 1) })
	archive := &testNode{cluster: c, signer: archiveSigner, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes = append(c.nodes, archive)
	archive.restartProcess()
	c.waitUntilReady()
	var submitOperations func()
	submitOperations = func() {
		id := protocol.ChainID(c.operationCount / 2 % chainCount)
		// The records of half the chains change between the passes.
		c.nodes[0].startOperations(c.newTransfer(id, (id+7)%chainCount, 0), c.signOperation(protocol.Operation{
			ID: c.newTransfer(0, 1, 0).ID, Chain: id / 2, Kind: protocol.OperationSetRecord,
			Key: []byte{byte(id)}, Value: bytes.Repeat([]byte{byte(c.operationCount)}, 100),
		}))
		c.Schedule(100*time.Millisecond, submitOperations)
	}
	archiveStates := archive.recordStates()
	submitOperations()
	c.RunFor(3 * time.Second)
	return &busyCluster{c, archive, archiveStates}
}

// recordStates returns a map that receives the state of every chain after each batch that n applies while it serves.
func (n *testNode) recordStates() map[protocol.BatchHeight][]chainDigest {
	states := map[protocol.BatchHeight][]chainDigest{}
	n.Subscribe(func(batch *engine.Batch) {
		height := batch.Certificate.Header.Height
		for _, account := range n.cluster.accounts {
			state := n.readChain(account.ID)
			digest := chainDigest{stateHash: state.ComputeStateHash(), blockHash: state.BlockHash()}
			if !batch.Certificate.Header.HasVersion(protocol.Version4) {
				digest.outboxCount = n.readVersion3Chain(account.ID).OutboxCount()
			}
			states[height] = append(states[height], digest)
		}
	})
	return states
}

func (n *testNode) readVersion3Chain(id protocol.ChainID) *chain.Chain {
	state, err := n.getLedger().ReadChain(id)
	require.NoError(n.cluster.t, err)
	return state
}

// requireStatesOfArchive follows joiner, which has just started, for two checkpoint intervals after it is ready.
func (c *busyCluster) requireStatesOfArchive(joiner *testNode) {
	states := joiner.recordStates()
	c.waitUntilReady()
	readyHeight := joiner.Status().AppliedHeight
	c.RunFor(2 * joiner.network.CheckpointInterval)
	c.waitUntil("equal heights", func() bool { return c.archive.Status().AppliedHeight == joiner.Status().AppliedHeight })
	require.Greater(c.t, joiner.Status().AppliedHeight, readyHeight+20)
	require.GreaterOrEqual(c.t, len(states), int(joiner.Status().AppliedHeight-readyHeight))
	for height, actual := range states {
		require.Equal(c.t, c.archiveStates[height], actual, "height %d", height)
	}
	require.Zero(c.t, joiner.traffic.DeclinedOperations)
	for _, account := range c.accounts {
		require.NoError(c.t, joiner.readChain(account.ID).IterateRecords(nil, func(_, _ []byte) bool { return true }))
		if _, isVersion3 := joiner.ledger.(*v3.Executor); isVersion3 {
			require.NoError(c.t, joiner.readVersion3Chain(account.ID).VerifyPages())
		}
	}
}

func TestStatesAfterALatePivotEqualTheArchivesAtEveryHeight(t *testing.T) {
	c := launchBusyCluster(t)
	joiner := c.nodes[3]
	restartWithEmptyDisks([]*testNode{joiner})
	c.requireStatesOfArchive(joiner)
	require.Equal(t, genesisVersion < protocol.Version4, joiner.Replica.engine.Progress().UsedLatePivot)
}

// hasFinalPivot reports that the joiner has chosen the pivot that it will open. Version 4 makes one pass.
func (n *testNode) hasFinalPivot() bool {
	return n.Replica.engine.Progress().UsedLatePivot || genesisVersion >= protocol.Version4 && n.startup.pivot != nil
}

// statesync crashes a download after each event. This covers the log, the ledger and the fence as well.
func TestStatesEqualTheArchivesAfterACrashInEachStageOfALatePivot(t *testing.T) {
	t.Parallel()
	for stage, isReached := range map[string]func(*testNode) bool{
		"first manifest stored": func(n *testNode) bool { return n.Replica.engine.Progress().TotalBytes > 0 },
		"half of the first pass": func(n *testNode) bool {
			return !n.Replica.engine.Progress().UsedLatePivot && n.Replica.engine.Progress().DownloadedBytes > 512<<10
		},
		"between the passes": func(n *testNode) bool {
			return n.Replica.engine.Progress().TotalBytes > 0 && n.Replica.engine.IsAwaitingSlot()
		},
		"late pivot chosen": func(n *testNode) bool { return n.hasFinalPivot() },
		"log tail fetched": func(n *testNode) bool {
			return n.hasFinalPivot() && n.log.NextHeight() > n.startup.pivot.Header.Height
		},
		"savepoint committed": func(n *testNode) bool {
			return n.hasFinalPivot() && len(versions.ListSavepoints(n.config.Store)) > 0
		},
		"ledger opened":  func(n *testNode) bool { return n.hasFinalPivot() && n.ledger != nil },
		"pivot replayed": func(n *testNode) bool { return n.hasFinalPivot() && n.follower.applied != nil },
		"serving":        func(n *testNode) bool { return n.hasFinalPivot() && n.isServing() },
	} {
		for crash, keptFraction := range map[string]float64{"kill": 1, "power loss": 0} {
			t.Run(stage+"/"+crash, func(t *testing.T) {
				if stage == "between the passes" {
					skipUnlessVersion(t, protocol.Version3)
				}
				c := launchBusyCluster(t)
				joiner, files := c.nodes[3], vfs.NewCrashableMem()
				joiner.files, joiner.engine = files, storage.NewMemoryEngine(nil)
				joiner.restartProcess()
				c.waitUntil(stage, func() bool { return isReached(joiner) })

				joiner.engine = joiner.engine.CloneAfterCrash(keptFraction)
				if keptFraction == 0 {
					joiner.files = files.CrashClone(vfs.CrashCloneCfg{})
				}
				joiner.restartProcess()

				c.requireStatesOfArchive(joiner)
			})
		}
	}
}
