package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDeletedSegmentsLeaveNoCachedIndex(t *testing.T) {
	log, _ := openTestLog(t, vfs.NewMem())
	appendBatches(t, log, 50)
	require.NoError(t, log.Prune(30))
	require.Equal(t, len(log.view.Load().firsts)-1, log.indexes.Len())
	require.NoError(t, log.Reset(100))
	require.Zero(t, log.indexes.Len())
}

// Pebble interns each string property of each table that it opens, and this is the only one that varies.
func TestTablesHaveNoCompressionStatistics(t *testing.T) {
	engine := openTestEngine(t, vfs.NewMem())
	defer func() { require.NoError(t, engine.Close()) }()
	require.NoError(t, engine.Write([]Mutation{{[]byte{1}, []byte{1}}}))
	require.NoError(t, engine.Sync())
	require.NoError(t, engine.Ingest([]Mutation{{[]byte{2}, []byte{2}}}))
	levels, err := engine.(*pebbleEngine).database.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	require.Len(t, tables, 2)
	for _, table := range tables {
		require.Empty(t, table.Properties.CompressionStats)
	}
}
