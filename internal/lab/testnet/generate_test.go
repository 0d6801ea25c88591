package testnet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// generateAndMove returns a network that was generated under another path.
func generateAndMove(t *testing.T, seed uint64) (*netdir.Directory, []Node) {
	t.Helper()
	spec := DefaultSpec()
	spec.Seed, spec.NodesPerValidator, spec.Partitions, spec.Archives = seed, 2, 3, 1
	spec.StateBytes, spec.RelayChains = 100_000, []protocol.ChainID{3}
	spec.Config.History.PruneWithoutArchive = true
	addresses := slices.Repeat([]Addresses{{"host:1", "host:2", "host:3"}}, spec.CountNodes())
	path := filepath.Join(t.TempDir(), "network")
	nodes, err := Generate(path, spec, addresses)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+"-moved"))
	directory, err := netdir.Open(path + "-moved")
	require.NoError(t, err)
	return directory, nodes
}

func TestSeedDeterminesKeysAndState(t *testing.T) {
	first, _ := generateAndMove(t, 1)
	repeated, _ := generateAndMove(t, 1)
	other, _ := generateAndMove(t, 2)
	require.Equal(t, first.Genesis.Committee, repeated.Genesis.Committee)
	require.Equal(t, first.Genesis.ManifestRoots, repeated.Genesis.ManifestRoots)
	require.NotEqual(t, first.Genesis.ManifestRoots, other.Genesis.ManifestRoots)
}

func TestGeneratedFilesAgree(t *testing.T) {
	directory, nodes := generateAndMove(t, 1)
	require.Len(t, nodes, 9)
	for index, node := range nodes {
		configuration, err := config.LoadNode(filepath.Join(directory.Path, node.Directory, ConfigFile))
		require.NoError(t, err)
		require.FileExists(t, configuration.GenesisFile)
		require.Equal(t, directory.Nodes[index].Partitions, configuration.Partitions)
		key, err := netdir.ReadKeyFile(configuration.KeyFile)
		require.NoError(t, err)
		_, isMember := directory.Genesis.Committee.FindMember(key.NewSigner().PublicKey())
		require.Equal(t, !configuration.Archive, isMember)
	}
	keyring, err := netdir.OpenKeyring(directory.Path)
	require.NoError(t, err)
	for account, err := range genesis.IterateFile(filepath.Join(directory.Path, netdir.AccountsFile)).IterateAll() {
		require.NoError(t, err)
		key, err := keyring.FindOwnerKey(account.ID)
		require.NoError(t, err)
		require.Equal(t, account.Owner, key.NewSigner().PublicKey())
		require.Equal(t, account.ID == 3, account.Kind == protocol.ChainRelay)
	}
}
