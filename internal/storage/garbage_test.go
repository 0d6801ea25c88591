package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// replaceHeads saves every chain and collects garbage at each of savepointCount savepoints.
func replaceHeads(t *testing.T, chainCount, headBytes int, savepointCount protocol.BatchHeight) *pebble.DB {
	engine := openTestEngine(t, vfs.NewMem())
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	store, err := NewStore(engine, nil).OpenPartition(0)
	require.NoError(t, err)
	var previous *protocol.ManifestEntry
	for height := protocol.BatchHeight(1); height <= savepointCount; height++ {
		saves := make([]ChainSave, chainCount)
		for index := range saves {
			saves[index] = ChainSave{Chain: protocol.ChainID(index), BatchHeight: height, Previous: previous}
			saves[index].Snapshot.Head = make([]byte, headBytes)
		}
		_, err := store.SaveChains(saves)
		require.NoError(t, err)
		require.NoError(t, store.SaveSavepoint(newSavepoint(height), nil, nil))
		require.NoError(t, store.Sync())
		require.NoError(t, store.CollectGarbage(height))
		previous = &protocol.ManifestEntry{BatchHeight: height}
	}
	return engine.(*pebbleEngine).database
}

func TestReplacedHeadsReleaseDiskSpaceWhenEveryChainIsActive(t *testing.T) {
	const chainCount, headBytes = 10, 10_000
	database := replaceHeads(t, chainCount, headBytes, 5*maxLevel0Sublevels)
	require.Eventually(t, func() bool {
		return database.Metrics().Total().TablesSize < 2*maxLevel0Sublevels*chainCount*headBytes
	}, 20*time.Second, 10*time.Millisecond, "the tables still hold the heads of more than %d savepoints", 2*maxLevel0Sublevels)
}

// A read visits every sublevel. Pebble's metrics give only the depth at one key, which can be far lower.
func TestSublevelsDoNotAccumulateWithSavepoints(t *testing.T) {
	database := replaceHeads(t, 1, 100, 10*maxLevel0Sublevels+2)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		tablesBySublevel := database.DebugString()
		require.NotEmpty(t, tablesBySublevel)
		require.Less(t, strings.Count(tablesBySublevel, "L0."), 2*maxLevel0Sublevels)
	}, 20*time.Second, 10*time.Millisecond)
}
