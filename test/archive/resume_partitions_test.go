package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// launchSplitNetwork returns a network with one archive, in which each validator has one node for each of two partitions.
func launchSplitNetwork(t *testing.T) *testNetwork { return launchNetwork(t, splitValidators) }

func splitValidators(spec *testnet.Spec) {
	spec.Archives, spec.NodesPerValidator, spec.Config.Testing.TraceFile = 1, 2, ""
}

// splitNodes returns the validators' nodes that host the partition of chain, and the others.
func (n *testNetwork) splitNodes(chain protocol.ChainID) (hosts, others []localnet.Node) {
	for _, node := range n.ListValidatorNodes() {
		if slices.Contains(n.loadFiles(node).Partitions, n.client.Network().PartitionOf(chain)) {
			hosts = append(hosts, node)
		} else {
			others = append(others, node)
		}
	}
	return hosts, others
}

// payWithoutArchive makes one payment that the archive has, and one that it lacks. It returns the balance after the first.
func (n *testNetwork) payWithoutArchive() protocol.Amount {
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	require.NoError(n.t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	n.payAcrossPartitions()
	return keptBalance
}

func (n *testNetwork) requireConsistentLedger(keptBalance protocol.Amount) {
	n.WaitUntilReady(n.ListNodes())
	require.Equal(n.t, keptBalance+1, n.payAcrossPartitions())
	n.waitUntilRolledBack()
	n.WaitUntilDrained(n.ListNodes())
	require.True(n.t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
}

// waitUntilRolledBack returns once every node has applied batches from after any restart of its services.
// A node that holds discarded state restarts them a second after it has learned the statement, and is ready until then.
func (n *testNetwork) waitUntilRolledBack() {
	minTimestampMs := time.Now().Add(2 * time.Second).UnixMilli()
	for _, node := range n.ListNodes() {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			return err == nil && !slices.ContainsFunc(status.Partitions, func(partition *cairnv1.PartitionStatus) bool {
				return partition.BatchTimestampMs < minTimestampMs
			})
		})
	}
	n.WaitUntilReady(n.ListNodes())
}

func TestIntactPartitionIsCutIfItHasUsedALostBatch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		staysUp bool
		version uint32
	}{
		"it restarts":              {false, protocol.Version4},
		"it stays up":              {true, protocol.Version4},
		"it stays up in version 3": {true, protocol.Version3},
	} {
		t.Run(name, func(t *testing.T) {
			n := launchNetwork(t, func(spec *testnet.Spec) {
				splitValidators(spec)
				spec.ProtocolVersion = test.version
			})
			keptBalance := n.payWithoutArchive()
			lost, intact := n.splitNodes(1)
			require.NoError(t, n.Kill(n.NewContext(), lost))
			require.NoError(t, n.EraseData(n.NewContext(), lost))
			if !test.staysUp {
				require.NoError(t, n.Kill(n.NewContext(), intact))
			}
			require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

			for _, node := range intact {
				n.waitUntil(func() bool {
					status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
					return err == nil && strings.Contains(status.Partitions[0].Failure, replica.ErrPartitionSuspended.Error())
				})
			}
			n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
			n.requireConsistentLedger(keptBalance)
		})
	}
}

// Such a partition can hold a lock on a batch that uses a lost one.
func TestStatementDiscardsTheUncertifiedBatchesOfAnIntactPartition(t *testing.T) {
	n := launchSplitNetwork(t)
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	lost, intact := n.splitNodes(1)
	require.NoError(t, n.Kill(n.NewContext(), lost))
	require.NoError(t, n.EraseData(n.NewContext(), lost))
	require.NoError(t, n.Start(n.NewContext(), lost))
	var successor protocol.KnownBatch
	for _, node := range intact {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			if err != nil {
				return false
			}
			partition := status.Partitions[0]
			successor.Partition, successor.Timestamp = protocol.PartitionID(partition.Partition), protocol.Timestamp(partition.BatchTimestampMs)
			successor.Height = max(successor.Height, protocol.BatchHeight(partition.BatchHeight)+2) // One certificate can be in transit.
			return strings.Contains(partition.Failure, replica.ErrPartitionSuspended.Error())
		})
	}

	path := n.proposeStatement("resume", "")
	proposal, err := governance.ReadProposal(path)
	require.NoError(t, err)
	require.True(t, proposal.BuildResumeStatement().DiscardsBatch(successor), "statement names %v", proposal.Resume.Batches)
	n.submitStatement("resume", path, "", n.ListValidatorNodes(0)...)
	n.requireConsistentLedger(keptBalance)
}

func TestDiskThatReturnsAfterOnePartitionHasResumedIsCut(t *testing.T) {
	n := launchSplitNetwork(t)
	keptBalance := n.payWithoutArchive()
	payerNodes, recipientNodes := n.splitNodes(1)
	returning := recipientNodes[3:]
	dataPath, detachedPath := n.loadFiles(returning[0]).Config.DataDirectory, filepath.Join(t.TempDir(), "data")
	n.WaitUntilDrained(n.ListValidatorNodes())
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, os.CopyFS(detachedPath, os.DirFS(dataPath)))
	require.NoError(t, n.EraseData(n.NewContext(), n.ListValidatorNodes()))
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	path := n.proposeStatement("resume", "")
	n.submitStatement("resume", path, "", payerNodes[0])
	n.waitUntilResumedAlone(payerNodes)

	// No process remembers the statement, and only the first partition was given it.
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), returning))
	require.NoError(t, os.CopyFS(dataPath, os.DirFS(detachedPath)))
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	n.waitUntil(func() bool {
		status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(recipientNodes[0].BuildEntry()))
		return err == nil && (status.Partitions[0].Ready || status.Partitions[0].Failure != "")
	})
	n.submitStatement("resume", path, "", recipientNodes[0])
	n.requireConsistentLedger(keptBalance)
}

func TestResumeUndoesACommitteeChangeWhoseBatchIsLost(t *testing.T) {
	n := launchSplitNetwork(t)
	keptBalance := n.payWithoutArchive()
	path := filepath.Join(t.TempDir(), "change.json")
	newKeyPath := filepath.Join(t.TempDir(), "governance.key")
	publicKey, stderr, exitCode := harness.RunCommand(n.NewContext(), "keygen", newKeyPath)
	require.Zero(t, exitCode, stderr)
	n.runCommand(0, nil, "committee", "propose", "--network", n.Path, "--output", path,
		"--governance-keys", strings.TrimSpace(publicKey), "--governance-threshold", "1")
	n.signProposal("committee", path)
	n.runCommand(0, nil, "committee", "submit", path, "--network", n.Path)
	n.payAcrossPartitions()
	_, err := n.client.SyncEpochs(n.NewContext(), 1)
	require.NoError(t, err)
	lost, _ := n.splitNodes(protocol.AdminChain)
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), lost))
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	path = n.proposeStatement("resume", "")
	_, others := n.splitNodes(protocol.AdminChain)
	n.submitStatement("resume", n.proposeStatement("resume", ""), "governance threshold not met", others[0]) // It has only the old keys.
	n.runCommand(0, nil, "resume", "sign", path, "--key", newKeyPath)
	n.waitUntilCommandEnds("the governance before and after", "resume", "submit", path, "--admin", others[0].Addresses.Admin)
	n.submitStatement("resume", path, "", n.ListValidatorNodes(0)...)
	for range 2 { // The second start reads the stores.
		n.WaitUntilReady(n.ListNodes())
		for _, node := range n.ListNodes() {
			n.waitUntil(func() bool {
				status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
				return err == nil && status.Partitions[0].Ready && status.Partitions[0].Consensus.GetEpoch() == 0
			})
		}
		require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
		require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	}
	n.WaitUntilReady(n.ListNodes())
	n.waitUntil(func() bool { // The running client drops the change too.
		committee, err := n.client.SyncEpochs(n.NewContext(), 0)
		return err == nil && committee.Epoch == 0
	})
	require.LessOrEqual(t, keptBalance+1, n.payAcrossPartitions())
	n.WaitUntilDrained(n.ListNodes())
	require.True(t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
}

func TestResumeUndoesACommitteeChangeThatKeepsTheGovernanceKeys(t *testing.T) {
	n := launchSplitNetwork(t)
	keptBalance := n.payWithoutArchive()
	path := n.proposeStatement("committee", "", "--leader-term", "20s")
	n.signProposal("committee", path)
	n.runCommand(0, nil, "committee", "submit", path, "--network", n.Path)
	n.payAcrossPartitions()
	lost, _ := n.splitNodes(protocol.AdminChain)
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), lost))
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	for _, node := range n.ListNodes() {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			return err == nil && status.Partitions[0].Ready && status.Partitions[0].Consensus.GetEpoch() == 0
		})
	}
	n.requireConsistentLedger(keptBalance)
}
