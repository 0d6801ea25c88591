package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestReplacedHeadsReleaseDiskSpaceWhenEveryChainIsActive(t *testing.T) {
	const chainCount, headBytes, savepointCount = 10, 10_000, 5 * maxLevel0Sublevels
	engine := openTestEngine(t, vfs.NewMem())
	defer func() { require.NoError(t, engine.Close()) }()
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
	require.Eventually(t, func() bool {
		return engine.(*pebbleEngine).database.Metrics().Total().TablesSize < 2*maxLevel0Sublevels*chainCount*headBytes
	}, 20*time.Second, 10*time.Millisecond, "the tables still hold the heads of more than %d savepoints", 2*maxLevel0Sublevels)
}
