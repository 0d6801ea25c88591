package offline

import (
	"bytes"
	"io"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// createGenesisNode returns a node whose data directory, in memory, holds the genesis state.
func createGenesisNode(t testing.TB, seed uint64) *Node {
	spec := testnet.DefaultSpec()
	spec.Seed, spec.Validators, spec.Chains, spec.StateBytes = seed, 1, 5, 500
	return importGenesis(t, spec)
}

func importGenesis(t testing.TB, spec testnet.Spec) *Node {
	path := t.TempDir()
	nodes, err := testnet.Generate(path, spec, []testnet.Addresses{{Peer: "127.0.0.1:7001", API: "127.0.0.1:7002", Admin: "127.0.0.1:7003"}})
	require.NoError(t, err)
	node, err := LoadNode(filepath.Join(path, nodes[0].Directory, testnet.ConfigFile))
	require.NoError(t, err)
	node.Files = vfs.NewMem()
	directory, err := storage.OpenDirectory(node.Files, node.Config.DataDirectory, node.getIdentity(), storage.DefaultOptions(), nil, slog.Default())
	require.NoError(t, err)
	for _, partition := range node.Partitions {
		target, err := openImportTarget(directory, partition)
		require.NoError(t, err)
		require.NoError(t, versions.ImportGenesis(node.Genesis, partition, genesis.IterateFile(node.Config.AccountsFile), target.store))
	}
	require.NoError(t, directory.Close())
	return node
}

func exportBytes(t testing.TB, node *Node) []byte {
	var file bytes.Buffer
	_, err := node.ExportSnapshot(t.Context(), &file)
	require.NoError(t, err)
	return file.Bytes()
}

func TestConcurrentExportWritesFramesInOrderAndReportsWriteError(t *testing.T) {
	spec := testnet.DefaultSpec()
	spec.ProtocolVersion = protocol.Version3
	spec.Seed, spec.Validators, spec.Chains, spec.StateBytes = 1, 1, 12*v3.ChainsPerTask, 16*maxUnwrittenBytes
	node := importGenesis(t, spec)
	_, err := node.VerifySnapshot(t.Context(), bytes.NewReader(exportBytes(t, node)))
	require.NoError(t, err)

	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	_, err = node.ExportSnapshot(t.Context(), writer)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestImportStoresOnlyHostedPartitions(t *testing.T) {
	node := createGenesisNode(t, 1)
	complete := exportBytes(t, node)
	node.Partitions = node.Partitions[1:]
	expected := exportBytes(t, node)

	node.Files = vfs.NewMem()
	imported, err := node.ImportSnapshot(t.Context(), bytes.NewReader(complete))
	require.NoError(t, err)
	require.Len(t, imported, 1)
	require.Equal(t, expected, exportBytes(t, node))

	node.Partitions[0] = 0
	_, err = node.ImportSnapshot(t.Context(), bytes.NewReader(expected))
	require.ErrorContains(t, err, "none of the hosted partitions")
}

func TestVerifyNamesWrongFileAndWrongNetwork(t *testing.T) {
	node := createGenesisNode(t, 1)
	for expectedMessage, content := range map[string][]byte{
		"not a snapshot file": []byte("chain,balance\n"),
		"belongs to network":  exportBytes(t, createGenesisNode(t, 2)),
		"expected at most":    []byte(snapshotMagic + "\xff\xff\xff\xff\x7f"),
	} {
		_, err := node.VerifySnapshot(t.Context(), bytes.NewReader(content))
		require.ErrorContains(t, err, expectedMessage)
	}
}

// FuzzVerifySnapshot takes an edit of a valid file, because each process generates its own network.
func FuzzVerifySnapshot(f *testing.F) {
	node := createGenesisNode(f, 1)
	valid := exportBytes(f, node)
	for offset := uint(0); offset < uint(len(valid)); offset += 13 {
		f.Add(offset, []byte{0x81})
	}
	f.Fuzz(func(t *testing.T, offset uint, replacement []byte) {
		altered := bytes.Clone(valid)
		copy(altered[offset%uint(len(valid)):], replacement)
		_, err := node.VerifySnapshot(t.Context(), bytes.NewReader(altered))
		require.Equal(t, bytes.Equal(altered, valid), err == nil, "error: %v", err)
	})
}
