package offline

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestImportRefusesUsedPartitionWithoutVotingState(t *testing.T) {
	for name, damageLog := range map[string]func(files vfs.FS, path string) error{
		"absent log": vfs.FS.RemoveAll,
		"damaged segment": func(files vfs.FS, path string) error {
			file, err := files.OpenReadWrite(path+"/00000000-00000000000000000001.log", vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte("damage"), 20)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := createGenesisNode(t, 1)
			node.Partitions = node.Partitions[:1]
			snapshot := exportBytes(t, node)
			appendEntries := func(entries ...storage.Entry) {
				directory, err := node.openWritableDirectory()
				require.NoError(t, err)
				log, _, err := directory.OpenLog(0)
				require.NoError(t, err)
				require.NoError(t, errors.Join(log.Append(entries), log.Append(entries), directory.Close()))
			}
			_, err := node.ImportSnapshot(t.Context(), bytes.NewReader(snapshot))
			require.NoError(t, err, "an import can be repeated until the node starts")
			appendEntries(storage.Entry{Kind: storage.EntryVotingState, Data: []byte{1}})
			require.NoError(t, damageLog(node.Files, node.Config.DataDirectory+"/log-0"))

			for range 2 {
				_, err = node.ImportSnapshot(t.Context(), bytes.NewReader(snapshot))
				require.ErrorContains(t, err, "has already run partition 0")
				appendEntries() // After a start, the log is valid and has no voting state.
			}
		})
	}
}

func TestInspectReportsTheRestartHeightOfTheLatestSavepoint(t *testing.T) {
	node := createGenesisNode(t, 1)
	directory, err := node.openWritableDirectory()
	require.NoError(t, err)
	target, err := openImportTarget(directory, 0)
	require.NoError(t, err)
	certificate := *node.Genesis.Certificate(0)
	certificate.Header.Height, certificate.Header.ReplayFrom = 30, 20
	savepoint := &storage.Savepoint{Certificate: &certificate, Unsaved: []storage.UnsavedChain{{Chain: 1, ReplayFrom: 5}, {Chain: 2, ReplayFrom: 15}}}
	require.NoError(t, errors.Join(target.log.Reset(10), target.store.SaveSavepoint(savepoint, nil, nil), target.store.Sync(), directory.Close()))

	node.Files.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1})
	inspection, err := node.InspectData()
	require.NoError(t, err)
	require.Equal(t, protocol.BatchHeight(15), inspection.Partitions[0].RestartHeight)
}
