package statesync

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Only Pebble has extents, and only for large chunks. So these tests use the production engine, sizes and rates.

const testStorePath = "/store"

func newFullSizeNetwork(state *testState, sourceCount int) *testNetwork {
	network := newTestNetwork(state, 1)
	network.options = DefaultOptions()
	for _, source := range network.addSources(sourceCount) {
		source.bytesPerSecond *= sizeDivisor
	}
	return network
}

// addPebbleJoiner starts a restore into the store in files. The caller closes the engine.
func (n *testNetwork) addPebbleJoiner(files vfs.FS) (*testNode, storage.Engine) {
	joiner := n.addNode(storage.NewMemoryEngine(nil))
	engine, err := storage.OpenPebbleEngine(files, testStorePath, slog.New(slog.DiscardHandler))
	require.NoError(n.t, err)
	joiner.loop.Stop()
	joiner.services, joiner.bytesPerSecond = nil, joiner.bytesPerSecond*sizeDivisor
	joiner.startProcessOn(engine)
	for flow := joiner.budget.flow; flow.ComputeRequestLimits().RequestBytes < 768<<10; {
		flow.ResizeWindow(flow.GetWindowBytes(), 256<<10, 0)
	}
	joiner.startRestore()
	return joiner, engine
}

func hasStoreFile(t *testing.T, files vfs.FS, namePart string) bool {
	names, err := files.List(testStorePath)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, namePart) })
}

func TestExtentsSurviveAFaultySourceAndServeTheNextJoiner(t *testing.T) {
	for name, applyFault := range sourceFaults {
		t.Run(name, func(t *testing.T) {
			network, files := newFullSizeNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 50, 8<<20), 3), vfs.NewMem()
			first, firstEngine := network.addPebbleJoiner(files)
			faulty := first.waitForRequest(func(_ *download, i *item) bool {
				return i.kind == itemPage && i.isSubtree && i.mapKind == chain.MapRecords
			})
			applyFault(faulty)
			first.requireExactCopy()
			require.Equal(t, name == "lying", first.services[0].Progress().InvalidItems[faulty.key] > 0)
			require.True(t, hasStoreFile(t, files, ".extent"))

			for _, source := range network.nodes[:3] {
				source.killProcess(0)
			}
			second, secondEngine := network.addPebbleJoiner(vfs.NewMem())
			second.requireExactCopy()
			require.NoError(t, firstEngine.Close())
			require.NoError(t, secondEngine.Close())
		})
	}
}

func TestRestoreIntoExtentsFinishesAfterAPowerLossAtEachSync(t *testing.T) {
	state, files := newTestState(t, storage.NewMemoryEngine(nil), 2, 20, 8<<20), vfs.NewCrashableMem()
	var mutex sync.Mutex
	var disks []vfs.FS
	random := rand.New(rand.NewPCG(1, 1))
	cloneDisk := func() {
		mutex.Lock()
		defer mutex.Unlock()
		disks = append(disks, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(disks) % 3 * 50, RNG: random}))
	}
	joiner, engine := newFullSizeNetwork(state, 1).addPebbleJoiner(errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpFileSync || call.Kind == errorfs.OpFileSyncData {
			cloneDisk()
		}
		return nil
	})))
	joiner.requireExactCopy()
	require.True(t, hasStoreFile(t, files, ".extent"))
	require.NoError(t, engine.Close())
	cloneDisk()

	for index, disk := range disks {
		joiner, engine := newFullSizeNetwork(state, 1).addPebbleJoiner(disk)
		require.False(t, hasStoreFile(t, disk, "set-aside"), "sync %d", index)
		for partition, store := range joiner.stores {
			if len(store.ListSavepoints()) > 0 || index == len(disks)-1 {
				expected, _ := state.hashContents(state.stores[partition])
				actual, _ := state.hashContents(store)
				require.Equal(t, expected, actual, "sync %d left a savepoint with an incomplete state", index)
			}
		}
		joiner.requireExactCopy()
		require.NoError(t, engine.Close())
		disks[index] = nil
	}
	t.Logf("%d power losses", len(disks))
}
