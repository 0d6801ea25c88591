package doctor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// nodeWithoutChanges has no committee change to pass on, and cancels the check once it has said so twice.
type nodeWithoutChanges struct {
	cairnv1.UnimplementedCairnServiceHandler
	calls  chan struct{}
	cancel context.CancelFunc
}

func (n nodeWithoutChanges) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	select {
	case n.calls <- struct{}{}:
	default:
		n.cancel() // The client would retry until syncTimeout.
	}
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func TestUnprovenEpochIsAnErrorThatAsksForATrustRoot(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, handler := cairnv1.NewCairnServiceHandler(nodeWithoutChanges{calls: make(chan struct{}, 1), cancel: cancel})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	committee := protocoltest.NewCommittee(4, 1)
	network, err := client.New(ctx, client.Config{
		Genesis: committee.Genesis, DisableDiscovery: true, Nodes: []client.Node{{Key: committee.Members[0].PublicKey(), Address: server.URL}},
	})
	require.NoError(t, err)
	defer network.Close()

	var report Report
	require.True(t, report.syncCommittee(ctx, network, 0))
	require.Empty(t, report.Findings)
	require.False(t, report.syncCommittee(ctx, network, 1))
	require.True(t, report.HasErrors())
	require.Len(t, report.Findings, 1)
	require.Contains(t, report.Findings[0].Fix, "use a current trust root")
}
