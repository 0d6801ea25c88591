package offline

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
)

func TestRefusedCommandKeepsTheReserve(t *testing.T) {
	node := createGenesisNode(t, 1)
	snapshot, reservePath := exportBytes(t, node), node.Config.DataDirectory+"/RESERVE"
	directory, err := node.openWritableDirectory()
	require.NoError(t, err)
	log, _, err := directory.OpenLog(0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Append([]storage.Entry{{Kind: storage.EntryVotingState, Data: []byte{1}}}), directory.Close()))
	reserve, err := node.Files.Create(reservePath, "")
	require.NoError(t, err)
	_, err = reserve.Write([]byte("reserve"))
	require.NoError(t, errors.Join(err, reserve.Close()))
	requireReserve := func() {
		info, err := node.Files.Stat(reservePath)
		require.NoError(t, err)
		require.EqualValues(t, len("reserve"), info.Size())
	}

	_, err = node.ImportSnapshot(t.Context(), bytes.NewReader(snapshot))
	require.ErrorContains(t, err, "has already run partition 0")
	requireReserve()
	require.ErrorContains(t, node.DropPartition(t.Context(), 99), "not partition 99")
	requireReserve()
	node.Partitions = nil
	require.ErrorContains(t, node.DropPartition(t.Context(), 0), "is not safe")
	requireReserve()
}
