package doctor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestUnprovenCommitteeIsAnErrorThatNamesTheTrustRoot(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	network, err := client.New(t.Context(), client.Config{
		Genesis: protocoltest.NewCommittee(4, 1).Genesis, Nodes: []client.Node{{Address: server.URL}}, DisableDiscovery: true,
	})
	require.NoError(t, err)
	defer network.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()

	var report Report
	require.False(t, report.syncCommittee(ctx, network, 1))
	require.True(t, report.HasErrors())
	require.Contains(t, report.Findings[0].Fix, "use a current trust root")
}
