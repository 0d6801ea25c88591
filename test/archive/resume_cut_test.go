package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// waitUntilCommandEnds repeats a command until it succeeds or, with an expectedMessage, fails with that.
func (n *testNetwork) waitUntilCommandEnds(expectedMessage string, arguments ...string) {
	n.t.Helper()
	var loggedMessage string
	n.waitUntil(func() bool {
		_, stderr, exitCode := harness.RunCommand(n.t.Context(), arguments...)
		if stderr != loggedMessage {
			n.t.Log(stderr)
		}
		loggedMessage = stderr
		return exitCode == 0 || expectedMessage != "" && strings.Contains(stderr, expectedMessage)
	})
	require.Contains(n.t, loggedMessage, expectedMessage)
}

func (n *testNetwork) signProposal(kind, path string) {
	n.t.Helper()
	for _, key := range n.Keyring.GovernanceKeys[:2] {
		keyPath := filepath.Join(n.t.TempDir(), "governance.key")
		require.NoError(n.t, netdir.WriteKeyFile(keyPath, key))
		n.runCommand(0, nil, kind, "sign", path, "--key", keyPath)
	}
}

// submitStatement signs the proposal at path, and gives it to nodes with the command of kind.
func (n *testNetwork) submitStatement(kind, path, expectedMessage string, nodes ...localnet.Node) {
	n.t.Helper()
	n.signProposal(kind, path)
	for _, node := range nodes {
		n.waitUntilCommandEnds(expectedMessage, kind, "submit", path, "--admin", node.Addresses.Admin)
	}
}

func (n *testNetwork) proposeStatement(kind, expectedMessage string, flags ...string) (path string) {
	n.t.Helper()
	path = filepath.Join(n.t.TempDir(), "proposal.json")
	n.waitUntilCommandEnds(expectedMessage, append([]string{kind, "propose", "--network", n.Path, "--output", path}, flags...)...)
	return path
}

// payAcrossPartitions pays 1 from chain 1 to a chain of the other partition, and returns the recipient's balance.
func (n *testNetwork) payAcrossPartitions() protocol.Amount {
	network, recipient := n.client.Network(), protocol.ChainID(2)
	for network.PartitionOf(recipient) == network.PartitionOf(1) {
		recipient++
	}
	n.runCommand(0, nil, "pay", "--network", n.Path, "--from", "1", "--to", fmt.Sprint(recipient), "--amount", "1", "--wait", "credited")
	n.WaitUntilDrained(n.ListValidatorNodes(0, 1, 2))
	chain, err := n.NewClient().GetChain(n.NewContext(), recipient, client.ReadOptions{Validator: new(n.ListValidatorNodes()[0].BuildEntry().Key)})
	require.NoError(n.t, err)
	return protocol.Amount(chain.Chain.Balance)
}

func TestResumeDiscardsACreditWhoseDebitIsLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wipedIndexes []int
		version      uint32
	}{
		"no member's disk":              {[]int{0, 1, 2, 3}, protocol.Version4},
		"a stopped member's disk":       {[]int{0, 1, 2}, protocol.Version4},
		"no member's disk in version 3": {[]int{0, 1, 2, 3}, protocol.Version3},
	} {
		t.Run(name, func(t *testing.T) {
			n := launchNetwork(t, func(spec *testnet.Spec) {
				spec.ProtocolVersion, spec.Archives, spec.Config.Testing.TraceFile = test.version, 1, ""
			})
			archive, backupPath := n.ListArchiveNodes()[0], t.TempDir()
			dataPath := n.loadFiles(archive).Config.DataDirectory
			logPath := filepath.Join(dataPath, fmt.Sprint("log-", n.client.Network().PartitionOf(1)))
			keptBalance := n.payAcrossPartitions()
			n.WaitUntilDrained(n.ListNodes())
			require.NoError(t, n.Kill(n.NewContext(), append(n.ListValidatorNodes(3), archive)))
			require.NoError(t, os.CopyFS(backupPath, os.DirFS(logPath)))
			require.NoError(t, n.Start(n.NewContext(), n.ListArchiveNodes()))
			n.payAcrossPartitions()
			n.WaitUntilDrained(append(n.ListValidatorNodes(0, 1, 2), archive))
			require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
			n.payAcrossPartitions() // Both partitions lose this one.
			require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
			require.NoError(t, n.EraseData(n.NewContext(), n.ListValidatorNodes(test.wipedIndexes...)))
			// The archive was behind in the payer's partition.
			require.NoError(t, os.RemoveAll(filepath.Join(dataPath, "store")))
			require.NoError(t, os.RemoveAll(logPath))
			require.NoError(t, os.CopyFS(logPath, os.DirFS(backupPath)))
			require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

			path := n.proposeStatement("resume", "")
			uneven, err := governance.ReadProposal(path)
			require.NoError(t, err)
			var status *cairnv1.NodeStatus
			n.waitUntil(func() bool { // A validator can apply the archive's batches before the archive does.
				status, err = n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(archive.BuildEntry()))
				return err == nil && !slices.ContainsFunc(status.Partitions, func(partition *cairnv1.PartitionStatus) bool {
					return partition.BatchHeight < partition.Log.GetLastBatchHeight()
				})
			})
			for id, partition := range status.Partitions {
				if batch := &uneven.Resume.Batches[id]; partition.BatchHeight > uint64(batch.Height) {
					batch.Height, batch.Timestamp = protocol.BatchHeight(partition.BatchHeight), protocol.Timestamp(partition.BatchTimestampMs)
				}
			}
			require.NoError(t, uneven.Save(path))
			n.submitStatement("resume", path, "the latest consistent end is", n.ListValidatorNodes(0)...)
			n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)

			n.WaitUntilReady(n.ListNodes())
			require.Equal(t, keptBalance+1, n.payAcrossPartitions())
			n.WaitUntilDrained(n.ListNodes())
			require.True(t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
		})
	}
}

func TestResumeKeepsTheBatchesThatOnlyAStoreHolds(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		useHistoryStores(spec, "file://"+t.TempDir())
		spec.NodesPerValidator, spec.Config.Testing.TraceFile = 2, ""
	})
	lost, survivor := n.ListArchiveNodes()[:1], n.ListArchiveNodes()[1:]
	remaining := slices.Concat(n.ListValidatorNodes(), survivor)
	require.NoError(t, n.Isolate(n.NewContext(), survivor))
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(slices.Concat(n.ListValidatorNodes(), lost))
	logs := n.getLogs(lost[0])
	n.waitUntilLogs(lost, func(partition int, log *cairnv1.LogStatus) bool {
		return log.GetStoredBatchHeight() > logs[partition].LastBatchHeight
	})
	require.NoError(t, n.Kill(n.NewContext(), slices.Concat(n.ListValidatorNodes(), lost)))
	require.NoError(t, n.EraseData(n.NewContext(), slices.Concat(n.ListValidatorNodes(), lost)))
	require.NoError(t, n.Start(n.NewContext(), n.ListValidatorNodes()))
	require.NoError(t, n.Reconnect(n.NewContext(), n.ListNodes()))
	n.submitStatement("lost-disk", n.proposeStatement("lost-disk", "", "--archive", lost[0].Name), "", remaining...)

	n.proposeStatement("resume", "restart that archive")

	require.NoError(t, n.Kill(n.NewContext(), survivor))
	require.NoError(t, n.Start(n.NewContext(), survivor))
	n.submitStatement("lost-disk", n.proposeStatement("lost-disk", "", "--archive", lost[0].Name), "", survivor...)
	// Each statement reaches only one partition.
	for _, node := range n.ListValidatorNodes(0) {
		n.submitStatement("resume", n.proposeStatement("resume", ""), "", node)
		// The next proposal names this partition again until a quorum of it has resumed.
		n.waitUntilResumedAlone(slices.DeleteFunc(n.ListValidatorNodes(), func(other localnet.Node) bool {
			return !slices.Equal(n.loadFiles(other).Partitions, n.loadFiles(node).Partitions)
		}))
	}
	require.NoError(t, n.Start(n.NewContext(), lost))
	n.WaitUntilReady(n.ListNodes())
	require.Equal(t, keptBalance+1, n.payAcrossPartitions())
}

// An empty store of a wiped archive may be a directory without its mount.
func TestWipedArchiveWithAnEmptyStoreDescribesNoRecoveryLog(t *testing.T) {
	storePath := t.TempDir()
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+storePath) })
	archives := n.ListArchiveNodes()[:1]
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), archives))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(n.loadFiles(archives[0]).Config.KeyFile), config.LaunchDirectory)))
	require.NoError(t, errors.Join(os.RemoveAll(storePath), os.Mkdir(storePath, 0o700)))
	require.NoError(t, n.Start(n.NewContext(), archives))
	waitForRefusal := func(expectedCause string) {
		n.waitUntil(func() bool {
			_, err := n.client.ConnectNode(netclient.ConvertNode(archives[0].BuildEntry())).GetRecoveryLog(n.NewContext(), &cairnv1.GetRecoveryLogRequest{})
			require.Error(t, err)
			return strings.Contains(err.Error(), expectedCause)
		})
	}
	waitForRefusal("is not a history store")
	_, stderr, exitCode := harness.RunCommand(t.Context(), "archive", "init-store", "file://"+storePath)
	require.Zero(t, exitCode, stderr)
	waitForRefusal("holds no batch")
}
