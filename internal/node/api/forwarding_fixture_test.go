package api

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// forwardingFixture is a network of one partition whose nodes are stubs.
type forwardingFixture struct {
	committee *protocoltest.Committee
	nodes     []nodepool.Node
	// trustRoot, if not nil, replaces the genesis committee on a forwarder.
	trustRoot *protocol.EpochRecord
	// height is the batch height that every stubNode proves.
	height atomic.Uint64
}

// stubNode answers the calls with which a server checks another node's answer. Tests embed it.
type stubNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	fixture *forwardingFixture
}

func (n stubNode) GetPosition(_ context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	height := max(n.fixture.height.Load(), request.Options.GetMinBatchHeight())
	certificate := n.fixture.committee.CertifyHeader(protocol.Header{Height: protocol.BatchHeight(height)}, protocol.PhaseCommit)
	return &cairnv1.GetPositionResponse{Position: &cairnv1.Position{BatchHeight: height, Certificate: codec.Encode(certificate)}}, nil
}

func (stubNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func newForwardingFixture(memberCount int) *forwardingFixture {
	f := &forwardingFixture{committee: protocoltest.NewCommittee(memberCount, 1)}
	f.height.Store(100)
	return f
}

// addNode serves handler as node, and returns the HTTP server.
func (f *forwardingFixture) addNode(t *testing.T, node nodepool.Node, handler cairnv1.CairnServiceHandler) *httptest.Server {
	_, service := cairnv1.NewCairnServiceHandler(handler, connect.WithCompression("gzip", nil, nil))
	return f.addHTTPNode(t, node, service)
}

func (f *forwardingFixture) addHTTPNode(t *testing.T, node nodepool.Node, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	node.Name, node.Address = fmt.Sprintf("node-%d", len(f.nodes)), server.URL
	f.nodes = append(f.nodes, node)
	return server
}

// addMembers serves handler as every member.
func (f *forwardingFixture) addMembers(t *testing.T, handler cairnv1.CairnServiceHandler) {
	for _, member := range f.committee.Members {
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, handler)
	}
}

// startForwarder starts a Server without replicas, and returns it with a client.
func (f *forwardingFixture) startForwarder(t *testing.T, signer protocol.Signer) (*Server, cairnv1.CairnServiceClient) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	self, nodes := nodepool.Node{Name: "forwarder", Key: signer.PublicKey(), Address: listener.Addr().String()}, f.nodes
	verifier, err := protocol.NewVerifier(f.committee.Genesis, protocol.Ed25519, f.trustRoot)
	require.NoError(t, err)
	server := NewServer(Config{
		Genesis: f.committee.Genesis, Verifier: verifier, Self: self, Signer: signer,
		ListNodes: func() []nodepool.Node { return nodes }, Limits: Limits{MemoryBytes: 1 << 30, OpenFiles: 1024}, Logger: slog.New(slog.DiscardHandler),
	})
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	pool := nodepool.New(nil, nil)
	t.Cleanup(func() {
		pool.Close()
		require.NoError(t, server.Close())
		require.NoError(t, <-served)
	})
	return server, pool.NewEndpoint(self).Service
}

// startRestoringHost is startForwarder for a Server that hosts the partition, with a replica that does not serve yet.
func (f *forwardingFixture) startRestoringHost(t *testing.T) (*Server, cairnv1.CairnServiceClient) {
	local := &readFixture{
		scheduler: eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()),
		committee: f.committee, replicas: map[protocol.PublicKey]*replica.Replica{},
	}
	local.createReplica(t, forwarderSigner, nil)
	var loopMutex sync.Mutex
	local.loop.interceptTask = func(task func()) {
		loopMutex.Lock()
		defer loopMutex.Unlock()
		task()
	}
	server, service := f.startForwarder(t, forwarderSigner)
	server.partitions[0] = local.partition
	return server, service
}

// startWithFaultyMember starts a restoring host whose first source is the only member that is served by faulty.
func (f *forwardingFixture) startWithFaultyMember(t *testing.T, faulty, honest cairnv1.CairnServiceHandler) (*Server, cairnv1.CairnServiceClient) {
	faultyKey := f.committee.Members[0].PublicKey()
	f.addNode(t, nodepool.Node{Key: faultyKey}, faulty)
	for _, member := range f.committee.Members[1:] {
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, honest)
	}
	server, service := f.startRestoringHost(t)
	for _, endpoint := range server.pool.ListEndpoints() {
		if endpoint.Key != faultyKey {
			endpoint.MarkFailed()
		}
	}
	return server, service
}

// addOwnHost serves handler as the node of the forwarder's validator that hosts the partition.
func (f *forwardingFixture) addOwnHost(t *testing.T, handler cairnv1.CairnServiceHandler) {
	f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, handler)
}

// requireOtherNodes requires a retryable error with reason expected that names nodes of other validators.
func requireOtherNodes(t *testing.T, expected cairnv1.ErrorReason, err error) {
	t.Helper()
	requireReason(t, expected, err)
	failure := cairnv1.ConvertError(err)
	require.True(t, failure.Retryable)
	require.NotEmpty(t, failure.OtherNodes)
	for _, node := range failure.OtherNodes {
		require.NotEqual(t, forwarderSigner.PublicKey().String(), node.Key)
		require.NotEmpty(t, node.Address)
	}
}

var forwarderSigner = protocoltest.NewSigner("forwarder")

func newTransfer(timestamp time.Time, recipient protocol.ChainID) *protocol.Operation {
	return &protocol.Operation{
		ID:    protocol.ComposeOperationID(protocol.NewTimestamp(timestamp), [16]byte{15: 1}),
		Chain: payerID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: 1}},
	}
}
