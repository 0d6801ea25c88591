package scenarios

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const concurrentReadCount = 32

func newFullDiskSpec() testnet.Spec {
	spec := newSpec()
	spec.Chains, spec.StateBytes = 8000, 32<<20
	return spec
}

// F2.
func TestInjectedFullDiskStopsNodeUntilRestart(t *testing.T) {
	runOnEachVersion(t, newFullDiskSpec(), func(t *testing.T, spec testnet.Spec) {
		s := startScenario(t, spec)
		nodes := s.ListValidatorNodes(3)

		s.setFaults(nodes, fault.Settings{DiskFull: true})
		s.waitUntil("the node reports its full disk", func(c *assert.CollectT) { s.requireFullDiskReport(c, nodes[0]) })
		s.requireStoppedNode(nodes[0])

		s.setFaults(nodes, fault.Settings{})
		s.requireStoppedNode(nodes[0])
		s.requireRestartWithoutFullDownload(nodes)
		s.finishWithAudit()
	})
}

func (s *scenario) requireFullDiskReport(t require.TestingT, node localnet.Node) {
	for _, partition := range s.getStatus(t, node).Partitions {
		require.Contains(t, partition.Failure, syscall.ENOSPC.Error(), "partition %d", partition.Partition)
	}
	status, err := node.Admin().GetStatus(s.NewContext())
	require.NoError(t, err)
	require.False(t, status.Ready)
	require.Contains(t, strings.Join(status.Reasons, "\n"), syscall.ENOSPC.Error())
}

// requireStoppedNode checks that node signs and answers nothing while the others settle payments.
func (s *scenario) requireStoppedNode(node localnet.Node) {
	before := s.getStatus(s.t, node)
	s.waitForSettlement()
	var readers errgroup.Group
	readers.SetLimit(concurrentReadCount)
	for chain := range client.ChainID(s.Spec.Chains) {
		readers.Go(func() error {
			if _, err := s.readChain(node, chain); !errors.Is(err, client.ErrStopped) {
				return errors.Join(fmt.Errorf("chain %d is not stopped", chain), err)
			}
			return nil
		})
	}
	require.NoError(s.t, readers.Wait())
	for index, partition := range s.getStatus(s.t, node).Partitions {
		id := client.PartitionID(partition.Partition)
		s.requireRefusal(node, s.listQuietChains(id)[0], client.ErrStopped)
		require.Equal(s.t, before.Partitions[index].BatchHeight, partition.BatchHeight)
		// The audit checks every vote that the peers received.
		certificate, err := s.client.GetCertificate(s.NewContext(), id, client.ReadOptions{})
		require.NoError(s.t, err)
		for _, vote := range certificate.Votes {
			require.NotEqual(s.t, node.Key, s.client.LatestEpoch().Members[vote.Member].Key, "signer of batch %d", certificate.Header.Height)
		}
	}
	s.requireFullDiskReport(s.t, node)
}

// requireRefusal checks that node answers a read, an operation and a checkpoint request of chain with expected.
func (s *scenario) requireRefusal(node localnet.Node, chain client.ChainID, expected error) {
	s.t.Helper()
	_, err := s.readChain(node, chain)
	require.ErrorIs(s.t, err, expected)

	operation := s.SignAsOwner(client.NewTransfer(chain, client.Leg{Recipient: 1, Amount: 1}))
	response, err := s.submitToNode(s.NewContext(), node, operation)
	require.NoError(s.t, err)
	require.NotNil(s.t, response.Results[0].Error)
	require.ErrorIs(s.t, response.Results[0].Error, expected)

	_, err = s.connectNode(node).CheckpointChain(s.NewContext(), &cairnv1.CheckpointChainRequest{Chain: uint64(chain), Routing: cairnv1.Routing_ROUTING_LOCAL})
	require.Error(s.t, err)
	require.ErrorIs(s.t, cairnv1.ConvertError(err), expected)
}

func (s *scenario) requireRestartWithoutFullDownload(nodes []localnet.Node) {
	s.restartNodes(nodes)
	s.WaitUntilReady(nodes)
	require.Less(s.t, s.countDownloadedBytes(s.t, nodes[0]), uint64(s.Spec.StateBytes/2))
	s.requireSettlementWithout(s.ListValidatorNodes(0))
}

// stopChain fails one save of chain on each of nodes, and then ends the fault. Half of
// the failed writes are applied.
func (s *scenario) stopChain(nodes []localnet.Node, chain client.ChainID) {
	s.t.Helper()
	for index := range nodes {
		s.setFaults(nodes[index:index+1], fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &chain}, AppliedFraction: float64(index % 2)})
	}
	s.submitOperation(client.NewSetRecord(chain, []byte("key"), []byte("value")), client.WaitSent)
	for _, node := range nodes {
		require.NotEmpty(s.t, s.waitForUnavailableChain(node, chain, "stopped"))
	}
	s.setFaults(nodes, fault.Settings{})
}

// P3.
func TestFailedSaveStopsOneChainWhichGetsEveryPaymentAfterRestart(t *testing.T) {
	const paymentCount = 10
	s := startScenario(t, newSpec())
	chains := s.listQuietChains(0)
	stoppedChain, senders, otherRecipient := chains[0], []client.ChainID{chains[1], s.listQuietChains(1)[0]}, chains[2]
	nodes := s.ListValidatorNodes(2, 3) // f+1

	s.stopChain(nodes, stoppedChain)

	for index := range paymentCount {
		sender := senders[index%len(senders)]
		s.submitOperation(client.NewTransfer(sender, client.Leg{Recipient: stoppedChain, Amount: 1}), client.WaitSent)
		s.submitOperation(client.NewTransfer(sender, client.Leg{Recipient: otherRecipient, Amount: 1}), client.WaitCredited)
	}
	s.waitForSettlement()
	s.requireBalanceChange(stoppedChain, 0)
	for _, node := range nodes {
		s.requireRefusal(node, stoppedChain, client.ErrStopped)
		_, err := s.readChain(node, otherRecipient)
		require.NoError(t, err)
	}

	for index := range nodes {
		s.restartNodes(nodes[index : index+1])
		s.WaitUntilReady(nodes[index : index+1])
	}
	s.finishWithAudit()
	s.requireBalanceChange(stoppedChain, paymentCount)
}

// P3. The repair takes several steps, and saves of older checkpoints end between them.
func TestChainStoppedAcrossManyCheckpointsIsRepairedFromTheLocalLog(t *testing.T) {
	spec := newSpec()
	spec.Config.Tuning.Set(node.BatchIntervalKey, "5ms")
	s := startScenario(t, spec)
	chains, nodes := s.listQuietChains(0), s.ListValidatorNodes(3)
	stoppedChain, sender := chains[0], chains[1]
	getHeight := func() uint64 { return s.getStatus(t, nodes[0]).Partitions[0].BatchHeight }

	s.stopChain(nodes, stoppedChain)
	s.stopLoad() // Without other batches, the last step of the repair has the last checkpoint.
	var paymentCount int64
	for endHeight := getHeight() + uint64(ledger.DefaultOptions().RepairStepBatches); getHeight() < endHeight; paymentCount++ {
		s.submitOperation(client.NewTransfer(sender, client.Leg{Recipient: stoppedChain, Amount: 1}), client.WaitCredited)
		_, err := s.client.CheckpointChain(s.NewContext(), stoppedChain)
		require.NoError(t, err)
	}
	lastHeight := getHeight()
	s.waitUntil("a savepoint has the last checkpoint", func(c *assert.CollectT) {
		require.Greater(c, s.getStatus(c, nodes[0]).Partitions[0].Ledger.GetSavepointBatchHeight(), lastHeight)
	})
	s.restartNodes(nodes)
	s.WaitUntilReady(nodes)

	s.finishWithAudit()
	s.requireBalanceChange(stoppedChain, paymentCount)
	require.Equal(t, []string{"stopped", "restoring", "running"}, s.listChainStateChanges(nodes[0]))
}

// listChainStateChanges returns the new state of each change in the trace file of node.
func (s *scenario) listChainStateChanges(node localnet.Node) (states []string) {
	content, err := os.ReadFile(node.GetPath(testnet.TraceFile))
	require.NoError(s.t, err)
	for line := range bytes.Lines(content) {
		// A killed process can leave an incomplete line.
		if record := new(trace.Record); json.Unmarshal(line, record) == nil && record.ChainState != nil {
			states = append(states, record.ChainState.State)
		}
	}
	return states
}

// P3, for each kind of failed write.
func TestRestartIsConsistentAfterEachKindOfFailedWrite(t *testing.T) {
	const probability = 0.05
	s := startScenario(t, newSpec())
	for index, settings := range []fault.Settings{
		{FailWrites: fault.Rule{Probability: probability}},
		{FailWrites: fault.Rule{Probability: probability}, AppliedFraction: 1},
		{FileSystem: fault.FileSystemSettings{WriteError: probability}},
		{FileSystem: fault.FileSystemSettings{ShortWrite: probability}},
		{FileSystem: fault.FileSystemSettings{SyncError: probability}},
	} {
		nodes := s.ListValidatorNodes(index % s.Spec.Validators)
		s.setFaults(nodes, settings)
		s.waitUntil("every partition has stopped", func(c *assert.CollectT) {
			for _, partition := range s.getStatus(c, nodes[0]).Partitions {
				require.NotEmpty(c, partition.Failure)
			}
		})
		s.setFaults(nodes, fault.Settings{})
		s.waitForSettlement()
		s.requireRefusal(nodes[0], firstQuietChain, client.ErrStopped)
		s.restartNodes(nodes)
		s.WaitUntilReady(nodes)
	}
	s.finishWithAudit()
}
