package node

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestAPIAdmitsTheHostOfAReloadedAddress(t *testing.T) {
	n := createNode(t, 1)
	n.startNode(t)
	n.waitForReason(t, "")
	callWithHost := func(host string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.Addresses.API+cairnv1.CairnServiceGetNetworkProcedure, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Host = host
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusUnauthorized, callWithHost("alpha.test"))

	nodes, err := netdir.ReadNodes(n.config.NodesFile, n.connection.Network().PartitionCount)
	require.NoError(t, err)
	nodes[0].APIAddress = net.JoinHostPort("alpha.test", "7400")
	require.NoError(t, netdir.WriteNodes(n.config.NodesFile, nodes))
	require.NoError(t, n.Admin().ReloadNodes(t.Context()))
	require.Equal(t, http.StatusOK, callWithHost("alpha.test"))
	require.Equal(t, http.StatusUnauthorized, callWithHost("other.invalid"))
}
