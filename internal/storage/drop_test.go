package storage

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func TestDropPartitionReleasesItsSpaceAndKeepsTheOthers(t *testing.T) {
	const pageCount, pageBytes = 100, 10_000
	directory, err := openTestDirectory(vfs.NewMem(), 1, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	engine := directory.Store.engine.(*pebbleEngine)
	listAllKeys := func() (keys []string) {
		require.NoError(t, engine.Scan(nil, func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		}))
		return keys
	}
	fillPartition := func(partition protocol.PartitionID) {
		_, _, err := directory.OpenLog(partition)
		require.NoError(t, err)
		store, err := directory.Store.OpenPartition(partition)
		require.NoError(t, err)
		items := []Item{
			{store.LocateHead(1, 1), []byte{1}}, {store.LocateManifestPage(merkle.Ref{}), []byte{1}},
			{store.LocatePage(1, chain.MapRecentChannels, merkle.Ref{}), []byte{1}},
		}
		for id := range protocol.ChainID(pageCount) {
			items = append(items, Item{store.LocatePage(id, chain.MapRecords, merkle.Ref{}), make([]byte, pageBytes)})
		}
		require.NoError(t, store.Import(items))
		require.NoError(t, store.SaveSavepoint(newSavepoint(1), nil, []merkle.Ref{{}}))
		require.NoError(t, store.Sync())
	}
	fillPartition(0)
	fillPartition(2)
	expectedKeys := listAllKeys()
	fillPartition(1)

	require.NoError(t, directory.DropPartition(1))

	require.Equal(t, expectedKeys, listAllKeys())
	storedBytes := int(engine.database.Metrics().Total().TablesSize)
	for _, size := range measureExtentFiles(t, engine.files, engine.path) {
		storedBytes += size
	}
	require.InEpsilon(t, 2*pageCount*pageBytes, storedBytes, 0.1)
	stored, err := directory.ListPartitions()
	require.NoError(t, err)
	require.Equal(t, []protocol.PartitionID{0, 2}, stored)
}

// mountedFS has a mount point at path, which cannot be removed.
type mountedFS struct {
	vfs.FS
	path string
}

func (f mountedFS) Remove(path string) error {
	if path == f.path {
		return syscall.EBUSY
	}
	return f.FS.Remove(path)
}

func (f mountedFS) RemoveAll(path string) error {
	if path == f.path {
		return syscall.EBUSY
	}
	return f.FS.RemoveAll(path)
}

func TestDropPartitionEmptiesAMountedLog(t *testing.T) {
	files := mountedFS{vfs.NewMem(), "/node/data/log-1"}
	directory, err := openTestDirectory(files, 1, nil)
	require.NoError(t, err)
	log, _, err := directory.OpenLog(1)
	require.NoError(t, err)
	appendBatches(t, log, 3)

	require.NoError(t, directory.DropPartition(1))

	names, err := files.List(files.path)
	require.NoError(t, err)
	require.Empty(t, names)
	require.NoError(t, directory.Close())
}
