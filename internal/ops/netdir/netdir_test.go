package netdir

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "node.key"), GenerateKey()
	require.NoError(t, WriteKeyFile(path, expected))
	require.ErrorIs(t, WriteKeyFile(path, GenerateKey()), fs.ErrExist)
	actual, err := ReadKeyFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, "(private key)", fmt.Sprint(actual))

	require.NoError(t, os.Chmod(path, config.PublicFileMode))
	_, err = ReadKeyFile(path)
	require.ErrorContains(t, err, "chmod 600")
}

func TestKeyringKeepsEveryOwnerKey(t *testing.T) {
	directory, seed := t.TempDir(), GenerateKey()
	require.NoError(t, WriteSecrets(directory, Secrets{OwnerSeed: &seed, GovernanceKeys: []PrivateKey{seed}}))
	expected := []PrivateKey{GenerateKey(), GenerateKey(), DeriveOwnerKey(seed, 7)}
	first, err := OpenKeyring(directory)
	require.NoError(t, err)
	second, err := OpenKeyring(directory)
	require.NoError(t, err)
	require.NoError(t, first.AddOwnerKeys(OwnerKey{7, expected[1]}))
	require.NoError(t, second.AddOwnerKeys(OwnerKey{7, expected[0]}))

	reopened, err := OpenKeyring(directory)
	require.NoError(t, err)
	require.Equal(t, expected, reopened.ListOwnerKeys(7))
	require.Equal(t, []PrivateKey{seed}, reopened.GovernanceKeys)
	require.NotEqual(t, expected[2:], reopened.ListOwnerKeys(8))
}

func TestEmptyKeyringNamesTheMissingKey(t *testing.T) {
	keyring, err := OpenKeyring(t.TempDir())
	require.NoError(t, err)
	_, err = keyring.FindOwnerKey(7)
	require.ErrorIs(t, err, ErrKeyNotFound)
	require.ErrorContains(t, err, "chain 7")
	_, err = keyring.FindRegistrarKey()
	require.ErrorIs(t, err, ErrKeyNotFound)
}

func TestNodesFileIsValidated(t *testing.T) {
	path := filepath.Join(t.TempDir(), NodesFile)
	valid := Node{Name: "a", Key: protocoltest.DeriveKey(1), PeerAddress: "a.example:7400", APIAddress: "https://a.example:7401"}
	require.NoError(t, WriteNodes(path, []Node{valid}))
	nodes, err := ReadNodes(path, 2)
	require.NoError(t, err)
	require.Equal(t, []protocol.PartitionID{0, 1}, nodes[0].Partitions)

	for expected, change := range map[string]func(*Node){
		"both host partition 0":       func(node *Node) { node.Key = valid.Key },
		"partitions includes 2":       func(node *Node) { node.Partitions = []protocol.PartitionID{2} },
		"key is missing":              func(node *Node) { node.Key = protocol.PublicKey{} },
		`peer_address is "b.example"`: func(node *Node) { node.PeerAddress = "b.example" },
	} {
		invalid := valid
		invalid.Key = protocoltest.DeriveKey(2)
		change(&invalid)
		require.NoError(t, WriteNodes(path, []Node{valid, invalid}))
		_, err := ReadNodes(path, 2)
		require.ErrorContains(t, err, expected)
	}
}
