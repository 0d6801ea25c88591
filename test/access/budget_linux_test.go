package access

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func (n *testNetwork) readBudget(node localnet.Node, metric, name string) float64 {
	return n.readMetric(node, fmt.Sprintf("cairn_api_budget_%s{budget=%q}", metric, name))
}

func (n *testNetwork) measurePeakMemory(node localnet.Node) uint64 {
	processID, err := node.FindProcessID(n.ctx)
	require.NoError(n.t, err)
	return deploy.MeasureUsage(processID).PeakMemoryBytes
}

func TestConnectionsCannotExhaustOpenFiles(t *testing.T) {
	const openFileLimit, connectionCount = 1024, 1100
	n := createNetwork(t, func(options *localnet.Options) {
		useOneValidator(options)
		limitOpenFiles(t, options, openFileLimit)
	})
	t.Parallel() // A concurrent fork would have kept the launch script open for writing.
	n.startNodes()
	node := n.ListNodes()[0]
	openIdleConnections(n.ctx, node.Addresses.API, connectionCount)
	openIdleConnections(n.ctx, node.Addresses.Admin, connectionCount)
	n.openUnreadStreams(n.ctx, http.DefaultClient, node, connectionCount)

	n.requirePayment(n.newClient(""), 1, 2)
	n.requireCommand("chain checkpoint 1")
	require.Less(t, n.readMetric(node, "process_open_fds"), openFileLimit/2.0)
	require.Zero(t, n.readMetric(node, "cairn_storage_failed"))
	require.Positive(t, n.readBudget(node, "refusals_total", "connections"))
	require.Positive(t, n.readBudget(node, "refusals_total", "history_streams"))
}

func TestLargeRequestsStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	n := createNetwork(t, useOneValidator)
	n.startNodes()
	node := n.ListNodes()[0]
	payroll := codec.Encode(client.NewTransfer(1, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, protocol.MaxLegs)...))
	payrolls, err := proto.Marshal(&cairnv1.SubmitRequest{
		Submissions: slices.Repeat([]*cairnv1.Submission{{EncodedOperation: payroll}}, maxRequestBytes/len(payroll)-1),
	})
	require.NoError(t, err)
	for name, request := range map[string]struct {
		contentType, encoding string
		body                  []byte
	}{
		"gzip":              {"application/proto", "gzip", compressEmptySubmissions()},
		"empty submissions": {"application/proto", "identity", encodeEmptySubmissions()},
		"encoded legs":      {"application/proto", "identity", payrolls},
		"JSON":              {"application/json", "identity", []byte(`{"submissions":[` + strings.Repeat("{},", maxRequestBytes/4) + "{}]}")},
	} {
		for _, code := range n.submitConcurrently(n.ctx, node, request.contentType, request.encoding, request.body) {
			require.Contains(t, []int{http.StatusBadRequest, http.StatusTooManyRequests, http.StatusNotImplemented}, code, name)
		}
		// Unlike the resident size, this excludes the race detector's memory.
		require.Less(t, n.readMetric(node, "go_memstats_sys_bytes")-n.readMetric(node, "go_memstats_heap_released_bytes"),
			n.readMetric(node, "cairn_memory_limit_bytes"), name)
	}
	n.requirePayment(n.newClient(""), 1, 2)
	for _, name := range []string{"request_bytes", "response_bytes", "calls"} {
		n.waitUntil(func() bool { return n.readBudget(node, "used", name) == 0 })
	}
}

func TestStreamsThatAreNeverReadAreEnded(t *testing.T) {
	t.Parallel()
	n := createNetwork(t, useOneValidator)
	n.startNodes()
	node, payer := n.ListNodes()[0], n.newClient("")
	_, err := payer.Submit(n.ctx, n.signOperation(client.NewSetRecord(1, []byte("key"), make([]byte, 32<<10))), client.SubmitOptions{})
	require.NoError(t, err)
	const streamCount = 600
	n.openUnreadStreams(n.ctx, newSmallWindowClient(), node, streamCount)
	n.requirePayment(payer, 1, 2)
	n.waitUntil(func() bool { return n.readMetric(node, "go_goroutines") < streamCount/4 })
	n.waitUntil(func() bool { return n.readBudget(node, "used", "history_streams") == 0 })
	n.waitUntil(func() bool { return n.readBudget(node, "used", "response_bytes") == 0 })
}
