package web

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestPageFollowsTheNodesFile(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	nodes := []client.Node{{Name: "kept", Key: committee.Members[0].PublicKey(), Address: "127.0.0.1:1"}, {Name: "retired", Key: protocoltest.DeriveKey(1), Address: "127.0.0.1:2"}}
	server := NewServer(func() client.Config {
		return client.Config{Genesis: committee.Genesis, Nodes: nodes, DisableDiscovery: true}
	})
	defer server.Close()
	first, err := server.connectNetwork(t.Context())
	require.NoError(t, err)
	network, err := server.connectNetwork(t.Context())
	require.NoError(t, err)
	require.Same(t, first, network)
	nodes = nodes[:1]
	network, err = server.connectNetwork(t.Context())
	require.NoError(t, err)
	require.Len(t, network.ListNodes(), 1)
}
