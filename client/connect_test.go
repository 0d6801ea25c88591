package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newTestCandidates returns an endpoint that never answers, one that closes its connections, and two healthy ones.
func newTestCandidates(t *testing.T) []*nodepool.Endpoint {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	pool := nodepool.New(nil, nil)
	t.Cleanup(pool.Close)
	pool.SetNodes(append([]Node{{Name: "silent", Address: server.URL}}, newScriptedConfig(t, &scriptedNode{}).Nodes...))
	return pool.ListEndpoints()
}

// findNearestEndpoint also requires that every stream closes with its context.
func findNearestEndpoint(t *testing.T, candidates []*nodepool.Endpoint) (*nodepool.Endpoint, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), metadataTimeout)
	defer cancel()
	stream, err := new(pipeline).openNearestStream(ctx, &tasks, candidates)
	if err != nil {
		return nil, err
	}
	return stream.endpoint, nil
}

func TestSessionOpensOnTheFirstNodeThatAnswers(t *testing.T) {
	candidates := newTestCandidates(t)
	endpoint, err := findNearestEndpoint(t, candidates[:3])
	require.NoError(t, err)
	require.Same(t, candidates[2], endpoint)
	require.True(t, candidates[0].HasRecentFailure())
	require.False(t, endpoint.HasRecentFailure())
}

func TestNodeThatWasLeftIsTriedOnlyOnceAllOthersHaveFailed(t *testing.T) {
	candidates := newTestCandidates(t)
	candidates[2].MarkFailed()
	_, err := findNearestEndpoint(t, candidates[1:3])
	require.ErrorContains(t, err, candidates[1].Name)
	endpoint, err := findNearestEndpoint(t, []*nodepool.Endpoint{candidates[2], candidates[1]})
	require.NoError(t, err)
	require.Same(t, candidates[2], endpoint)
}

func TestOpenStreamsWaitsForEveryPartition(t *testing.T) {
	c, err := New(t.Context(), newScriptedConfig(t, &scriptedNode{}))
	require.NoError(t, err)
	require.NoError(t, c.OpenStreams(t.Context()))
	for _, p := range c.pipelines {
		p.mutex.Lock()
		isEstablished := p.session.established
		p.mutex.Unlock()
		require.True(t, isEstablished)
	}
	c.Close()
	require.ErrorIs(t, c.OpenStreams(t.Context()), errClosed)
}

// slowOpeningNode answers no stream until maxOpenAttempts have arrived, or 5 s have passed.
type slowOpeningNode struct {
	scriptedNode
	arrivalCount atomic.Int64
	allArrived   chan struct{}
}

func (n *slowOpeningNode) SubmitStream(ctx context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	if n.arrivalCount.Add(1) == maxOpenAttempts {
		close(n.allArrived)
	}
	select {
	case <-n.allArrived:
	case <-time.After(5 * time.Second):
	}
	return n.scriptedNode.SubmitStream(ctx, stream)
}

// This test is expected to fail: it passes while the bug shows. Slow nodes look like distant ones, so a session
// connects to each of its candidates, also if they are slow from overload. See journal/bugs/many-clients-stall-after-a-heal.md.
func TestKnownBugSlowSessionOpeningMultipliesTheHandshakes(t *testing.T) {
	node := &slowOpeningNode{allArrived: make(chan struct{})}
	config := newScriptedConfig(t, node)
	for len(config.Nodes) <= maxOpenAttempts {
		addScriptedMember(t, &config, node)
	}
	pool := nodepool.New(nil, nil)
	t.Cleanup(pool.Close)
	pool.SetNodes(config.Nodes[1:])
	_, err := findNearestEndpoint(t, pool.ListEndpoints())
	require.NoError(t, err)
	require.EqualValues(t, maxOpenAttempts, node.arrivalCount.Load(), "the bug is fixed: require few connections for one session")
}
