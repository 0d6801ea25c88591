package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// laggingNode applies one batch per read, with its height as the timestamp. Batch 3 opens chain 7.
type laggingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	height       atomic.Uint64
	lookupReason cairnv1.ErrorReason
	// historyID determines the hashes of the batches.
	historyID byte
}

func (n *laggingNode) buildBatch(height uint64) *protocol.CertifiedBatch {
	header := protocol.Header{Height: protocol.BatchHeight(height), Timestamp: protocol.Timestamp(height), Parent: protocol.Hash{n.historyID}}
	if height > 1 {
		header.Parent = n.buildBatch(height - 1).Certificate.Header.ComputeHash()
	}
	committee := protocoltest.NewCommittee(1, 1)
	committee.Network = newLaggingGenesis().Network()
	return committee.CertifyBatch(header, &protocol.Body{})
}

func (n *laggingNode) GetChannels(context.Context, *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	height := n.height.Add(1)
	certificate := codec.Encode(n.buildBatch(height).Certificate)
	return &cairnv1.GetChannelsResponse{Position: &cairnv1.Position{BatchHeight: height, TimestampMs: int64(height), Certificate: certificate}}, nil
}

func (n *laggingNode) ListChains(context.Context, *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	if n.height.Add(1) < 3 {
		return &cairnv1.ListChainsResponse{}, nil
	}
	return &cairnv1.ListChainsResponse{Chains: []*cairnv1.Chain{{Id: 7}}}, nil
}

func (n *laggingNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	return nil, cairnv1.NewError(n.lookupReason, "scripted").BuildStatus()
}

func newLaggingGenesis() *client.Genesis {
	member := protocol.Member{Name: "validator-0", Key: protocoltest.DeriveKey(1)}
	document := &client.Genesis{
		Name: "test", Currency: "EUR", Parameters: protocol.DefaultParameters(), Timestamp: 1, LaunchDeadline: 2, ManifestRoots: make([]merkle.Ref, 1),
		Committee: client.EpochRecord{
			Members: []protocol.Member{member}, GovernanceKeys: []client.PublicKey{protocoltest.DeriveKey(8)}, GovernanceThreshold: 1,
			RegistrarKey: protocoltest.DeriveKey(9), ProtocolVersion: protocol.Version3,
		},
	}
	document.PartitionCount = 1
	return document
}

func connectToLaggingNode(t *testing.T, node cairnv1.CairnServiceHandler) *connection {
	t.Helper()
	_, handler := cairnv1.NewCairnServiceHandler(node)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	document := newLaggingGenesis()
	member := document.Committee.Members[0]
	connected, err := client.New(t.Context(), client.Config{
		Genesis: document, TrustNodes: true, DisableDiscovery: true, Nodes: []client.Node{{Name: member.Name, Key: member.Key, Address: server.URL}},
	})
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return &connection{Client: connected, command: &cobra.Command{}}
}

func TestFailedLookupIsNeitherAnExpiryNorAnAbsence(t *testing.T) {
	recent, old := client.NewTransfer(1), client.NewTransfer(1)
	old.ID[1] = 0
	for reason, expected := range map[cairnv1.ErrorReason]string{
		cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE: "the outcome is unknown",
		cairnv1.ErrorReason_ERROR_REASON_PRUNED:      "the outcome is unknown",
		cairnv1.ErrorReason_ERROR_REASON_EXPIRED:     "has expired",
	} {
		for _, transfer := range []*client.Operation{old, recent} {
			_, err := connectToLaggingNode(t, &laggingNode{lookupReason: reason}).checkOperationID(t.Context(), transfer)
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestExportListsChainsAfterThePeriodHasEnded(t *testing.T) {
	_, err := exportStatements(t.Context(), connectToLaggingNode(t, &laggingNode{}), client.StatementOptions{To: time.UnixMilli(4)}, t.TempDir())
	require.ErrorContains(t, err, "chain 7:", "the export must request this statement, which the node does not implement")
}
