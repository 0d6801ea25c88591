package rejoin

import (
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The snapshot files of package durable are tested here, because this package has states with every kind of item.

func (s *testState) exportFrames(store *durable.Store) (frames [][]byte, unfinishedCount uint64, err error) {
	unfinishedCount, err = durable.ExportState(s.verifier.Network(), store.Pages, s.executor.Header(), func(tasks []engine.FrameTask) (err error) {
		for index := 0; err == nil && index < len(tasks); index++ {
			err = tasks[index](func(frame []byte) error {
				frames = append(frames, frame)
				return nil
			})
		}
		return err
	})
	return frames, unfinishedCount, err
}

// importFrames returns the frames that the import has not read. pages may be nil.
func (s *testState) importFrames(pages *storage.PartitionStore, frames [][]byte) (engine.ImportedState, [][]byte, error) {
	imported, err := durable.ImportState(s.verifier.Network(), pages, s.certificates[len(s.certificates)-1], func() (frame []byte, _ error) {
		if len(frames) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		frame, frames = frames[0], frames[1:]
		return frame, nil
	})
	return imported, frames, err
}

func TestSnapshotFileIsTheSameFromEveryNodeAndImportsTheState(t *testing.T) {
	network := newSmallNetwork(t)
	frames, unfinishedCount, err := network.exportFrames(network.stores[0])
	require.NoError(t, err)
	require.Equal(t, uint64(1500+200+200+80), unfinishedCount)
	network.addSources(1)
	joiner := network.addJoiner()
	joiner.waitForRestore()
	joinerFrames, _, err := network.exportFrames(joiner.stores[0])
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(frames, joinerFrames, slices.Equal))

	importDisk := newMemoryDisk()
	pages := importDisk.openStores(t, 1, nil)[0].Pages
	imported, unread, err := network.importFrames(pages, frames)
	require.NoError(t, err)
	require.Empty(t, unread)
	require.Equal(t, unfinishedCount, imported.UnfinishedMessages)
	require.Empty(t, pages.ListSavepoints())
	require.NoError(t, imported.Commit())
	reopened := importDisk.cloneAfterCrash(0).openStores(t, 1, nil)[0]
	restored := network.replayTail(network.loadState(0, reopened))
	require.Empty(t, restored.ListUnavailable())
	require.Empty(t, restored.Streams().ListGaps())
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(reopened)))
}

func TestSnapshotFileWithAnyAlteredOrMissingFrameIsRejected(t *testing.T) {
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 200, recordBytes: 4 << 10})
	state.addTraffic()
	frames, _, err := state.exportFrames(state.stores[0])
	require.NoError(t, err)
	for index := 0; index < len(frames); index += 1 + index/12 {
		altered := slices.Clone(frames)
		altered[index] = append(slices.Clone(frames[index]), 0)
		_, _, err = state.importFrames(nil, altered)
		require.Error(t, err, "extended frame %d", index)
		if size := len(frames[index]); size > 0 {
			altered[index] = altered[index][:size]
			altered[index][size/2] ^= 1
			_, _, err = state.importFrames(nil, altered)
			require.Error(t, err, "altered frame %d", index)
		}
		_, _, err = state.importFrames(nil, slices.Delete(slices.Clone(frames), index, index+1))
		require.Error(t, err, "missing frame %d", index)
	}
}

func TestSavepointThatLacksAChainIsNotExported(t *testing.T) {
	network := newSmallNetwork(t)
	for _, source := range network.addSources(3) {
		source.corruptItems(new(protocol.ChainID(9)))
	}
	joiner := network.addJoiner()
	joiner.requireRefused(9)
	_, _, err := network.exportFrames(joiner.stores[0])
	require.ErrorContains(t, err, "the snapshot of chain 9")
}
