package harness

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// StartDuplicate runs a second process with the key of original, until the test ends.
func (n *Network) StartDuplicate(original localnet.Node) []localnet.Node {
	n.t.Helper()
	key, err := netdir.ReadKeyFile(original.GetPath(testnet.KeyFile))
	require.NoError(n.t, err)
	addresses, err := localnet.ReserveAddresses(n.t.TempDir(), 1)
	require.NoError(n.t, err)
	duplicates := []localnet.Node{original}
	duplicates[0].Directory, duplicates[0].Addresses = original.Directory+"-duplicate", addresses[0]
	template := config.DefaultNode()
	require.NoError(n.t, config.ReadTOML(original.GetPath(testnet.ConfigFile), &template))
	require.NoError(n.t, testnet.WriteNode("", duplicates[0].Node, key, template))
	require.NoError(n.t, n.Start(n.NewContext(), duplicates))
	n.t.Cleanup(func() { require.NoError(n.t, n.Kill(context.Background(), duplicates)) })
	return duplicates
}
