package access

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// BenchmarkPaymentsBesideAFaultyClient runs each faulty client against two of four validators. It reports the
// p99 of 1,000 honest payments/s before and meanwhile, and the nodes' peak memory. Run it with -benchtime 1x.
func BenchmarkPaymentsBesideAFaultyClient(b *testing.B) {
	type faultyClient func(context.Context, *testNetwork, localnet.Node)
	repeatRequests := func(encoding string, body []byte) faultyClient {
		return func(ctx context.Context, n *testNetwork, node localnet.Node) {
			for ctx.Err() == nil {
				n.submitConcurrently(ctx, node, "application/proto", encoding, body)
			}
		}
	}
	for name, run := range map[string]faultyClient{
		"unread_streams": func(ctx context.Context, n *testNetwork, node localnet.Node) {
			n.openUnreadStreamsAtOnce(ctx, newSmallWindowClient(), node, 600)
		},
		"stream_connections": func(ctx context.Context, n *testNetwork, node localnet.Node) {
			n.openUnreadStreamsAtOnce(ctx, http.DefaultClient, node, 1100)
		},
		"idle_connections": func(ctx context.Context, _ *testNetwork, node localnet.Node) {
			openIdleConnections(ctx, node.Addresses.API, 1100)
		},
		"gzip":           repeatRequests("gzip", compressEmptySubmissions()),
		"large_requests": repeatRequests("identity", encodeEmptySubmissions()),
	} {
		b.Run(name, func(b *testing.B) {
			n := createNetwork(b, func(options *localnet.Options) {
				options.CoresPerNode = 2
				limitOpenFiles(b, options, 1024)
			})
			n.startNodes()
			payer := n.newClient("")
			for range 3 { // The watched chain has large blocks.
				payroll := client.NewTransfer(1, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, protocol.MaxLegs)...)
				_, err := payer.Submit(n.ctx, n.signOperation(payroll), client.SubmitOptions{Wait: client.WaitCredited})
				require.NoError(b, err)
			}
			b.ReportMetric(n.measureP99(payer, 8*time.Second), "p99-before-ms")
			ctx, cancel := context.WithCancel(n.ctx)
			var clients sync.WaitGroup
			targets := n.ListNodes()[:2]
			for _, node := range targets {
				clients.Go(func() { run(ctx, n, node) })
			}
			b.ReportMetric(n.measureP99(payer, 15*time.Second), "p99-during-ms")
			b.ReportMetric(float64(max(n.measurePeakMemory(targets[0]), n.measurePeakMemory(targets[1]))>>20), "peak-MiB")
			cancel()
			clients.Wait()
		})
	}
}

// measureP99 sends a payment each millisecond for duration, and returns the p99 of the time until
// its verified credit, in milliseconds. A failed payment counts as the whole timeout.
func (n *testNetwork) measureP99(payer *client.Client, duration time.Duration) float64 {
	timeout := 2 * duration
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	var payments sync.WaitGroup
	latencies, start := make([]time.Duration, duration/time.Millisecond), time.Now()
	for index := range latencies {
		due := start.Add(time.Duration(index) * time.Millisecond)
		time.Sleep(time.Until(due))
		payments.Go(func() {
			transfer := n.signOperation(client.NewTransfer(client.ChainID(10+index%90), client.Leg{Recipient: client.ChainID(index % 7), Amount: 1}))
			latencies[index] = timeout
			if _, err := payer.Submit(ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited}); err == nil {
				latencies[index] = time.Since(due)
			}
		})
	}
	payments.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Seconds() * 1000
}
