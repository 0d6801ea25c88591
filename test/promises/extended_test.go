package promises

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// staleDeadline is the documented 4 s without a batch, plus 2 s for batches in flight.
const staleDeadline = 6 * time.Second

// injectExtendedFaults follows the seeded schedule, so that it changes the faults of no seed.
func (s *faultScheduler) injectExtendedFaults() {
	s.injectInOrder([]faultKind{
		{"long cut", (*faultScheduler).isolateUntilStale},
		{"hung disk", (*faultScheduler).hangDisk},
		{"clock step", (*faultScheduler).stepClocks},
		{"damaged log", func(s *faultScheduler) { s.damageFiles(s.selectValidators(1), "log-*/*.log") }},
		{"damaged store", (*faultScheduler).damageStore},
	})
	s.checkUnsentCredit()
}

func (s *faultScheduler) connectNode(node localnet.Node) cairnv1.CairnServiceClient {
	return s.client.ConnectNode(netclient.ConvertNode(node.BuildEntry()))
}

func (s *faultScheduler) isolateUntilStale() {
	nodes := s.selectValidators(1)
	s.applyAction(s.Isolate, nodes)
	s.checkStaleNodes(nodes)
	s.applyAction(s.Reconnect, nodes)
}

func (s *faultScheduler) hangDisk() {
	nodes := s.selectValidators(1)
	s.setFaults(nodes, fault.Settings{FileSystem: fault.FileSystemSettings{Latency: time.Hour}})
	s.checkStaleNodes(nodes)
	s.setFaults(nodes, fault.Settings{})
	s.restartNodes(nodes)
}

// checkStaleNodes checks that nodes, which can apply no batch, are not ready and serve no state of their own.
func (s *faultScheduler) checkStaleNodes(nodes []localnet.Node) {
	time.Sleep(staleDeadline)
	for _, node := range nodes {
		status, err := node.Admin().GetStatus(s.NewContext())
		require.NoError(s.t, err)
		assert.False(s.t, status.Ready, "stale node %s must not be ready", node)
		request := &cairnv1.GetChainRequest{Chain: uint64(relayChain), Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_VALIDATOR}}
		_, err = s.connectNode(node).GetChain(s.NewContext(), request)
		assert.True(s.t, err != nil && cairnv1.ConvertError(err).Retryable, "stale node %s must refuse a read with a retryable error, got %v", node, err)
	}
}

// stepClocks checks that a step of a quorum's wall clocks neither stops batches nor becomes certified time.
func (s *faultScheduler) stepClocks() {
	nodes := s.selectValidators(s.committee.Quorum())
	s.setFaults(nodes, fault.Settings{WallClockOffset: 365 * 24 * time.Hour})
	steppedAt := time.Now()
	time.Sleep(staleDeadline)
	response, err := s.client.GetChain(s.NewContext(), relayChain, client.ReadOptions{})
	require.NoError(s.t, err)
	assert.WithinRange(s.t, time.UnixMilli(response.Position.TimestampMs), steppedAt, time.Now().Add(time.Minute), "certified time after a clock step")
	s.setFaults(nodes, fault.Settings{})
}

func (s *faultScheduler) damageStore() {
	s.checkLocalRecovery()
	nodes := s.selectValidators(1)
	s.damagedStoreKey = nodes[0].Key
	s.damageFiles(nodes, "store/*.sst")
}

// damageFiles restarts nodes with one flipped bit in each data file that matches pattern.
func (s *faultScheduler) damageFiles(nodes []localnet.Node, pattern string) {
	s.applyAction(s.Kill, nodes)
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.GetPath(testnet.DataDirectory), pattern))
		require.NoError(s.t, err)
		require.NotEmpty(s.t, paths, "files of %s that match %s", node, pattern)
		fraction := s.random.Float64()
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(s.t, err)
			// Zeros follow the last record of a log segment.
			if usedBytes := len(bytes.TrimRight(content, "\x00")); usedBytes > 0 {
				content[int(fraction*float64(usedBytes))] ^= 1
				require.NoError(s.t, os.WriteFile(path, content, 0o600))
			}
		}
	}
	s.applyAction(s.Start, nodes)
}

// checkUnsentCredit asks each node about an unsubmitted payment on a channel that has carried others.
func (s *faultScheduler) checkUnsentCredit() {
	transfer := client.NewTransfer(largestMerchant.id, client.Leg{Recipient: firstCustomerChain, Amount: 1})
	query := apiconv.BuildCreditQuery(transfer, 0, 1)
	query.Retry = true
	for _, node := range s.ListNodes() {
		ctx, cancel := context.WithTimeout(s.t.Context(), chainReadTimeout)
		response, _ := s.connectNode(node).WaitCredits(ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}}) // Any error is a correct answer.
		cancel()
		for _, result := range response.GetResults() {
			assert.NotNil(s.t, result.Error, "%s reports %v for an unsubmitted payment", node, result.Status)
		}
	}
}

// startForwardedReaders checks P5 for each API address, with reads that its node may forward.
func (w *workload) startForwardedReaders() {
	for _, node := range w.clients[0].ListNodes() {
		w.submitters.Go(func() {
			var previous *cairnv1.Position
			for async.Sleep(w.schedule, readInterval) == nil {
				ctx, cancel := context.WithTimeout(w.schedule, chainReadTimeout)
				response, err := w.clients[0].ConnectNode(node).GetChain(ctx, &cairnv1.GetChainRequest{Chain: uint64(relayChain)})
				cancel()
				if err != nil {
					continue
				}
				assert.GreaterOrEqual(w.t, response.Position.BatchHeight, previous.GetBatchHeight(),
					"at %s, a read from %s went backward from {%v} to {%v}", time.Now().UTC().Format("15:04:05.000"), node.Name, previous, response.Position)
				previous = response.Position
			}
			assert.NotNil(w.t, previous, "%s answered no read", node.Name)
		})
	}
}
