package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/storage"
)

// requireUnprunedAfter checks that every validator has each batch that the stopped archive lacks.
func (n *testNetwork) requireUnprunedAfter(archive localnet.Node) {
	n.waitForSavepoints()
	stored := runOffline[offline.PartitionInspection](n, archive, "inspect")
	for _, validator := range n.ListValidatorNodes() {
		for partition, log := range n.getLogs(validator) {
			require.LessOrEqual(n.t, log.FirstBatchHeight, uint64(stored[partition].LastBatchHeight+1))
		}
	}
}

func TestValidatorsPruneOnlyWhatAQuorumOfArchivesHolds(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.History.ArchiveQuorum = 3, 2 })
	archives := n.ListArchiveNodes()
	require.NoError(t, n.Kill(n.NewContext(), archives[:1]))
	n.sendPayments(3, "credited")
	n.waitUntilPruned()

	require.NoError(t, n.Kill(n.NewContext(), archives[1:2]))
	n.sendPayments(3, "credited")
	n.requireUnprunedAfter(archives[1])

	require.NoError(t, n.Kill(n.NewContext(), archives[2:]))
	n.sendPayments(3, "credited")
	n.requireUnprunedAfter(archives[1])

	// The first archive can get its missing batches only from the other two.
	require.NoError(t, n.Start(n.NewContext(), archives))
	n.WaitUntilReady(archives)
	n.waitUntilPruned()
	require.Equal(t, 9, n.countVerifiedOperations(archives[0]))
	n.RequireCleanAudit(audit.Options{})
}

func (n *testNetwork) countVerifiedOperations(archive localnet.Node) (count int) {
	for _, replayed := range runOffline[offline.ReplayedPartition](n, archive, "archive", "verify") {
		count += replayed.OperationCount
	}
	return count
}

func TestDamagedArchiveIsDetectedAndRefillsFromAnother(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 2 })
	damaged := n.ListArchiveNodes(0)
	n.sendPayments(5, "credited")
	n.waitUntilPruned()
	n.requireRefusal("the log starts at batch", n.ListValidatorNodes()[0], "archive", "verify")
	n.requireRefusal("keeps every batch", damaged[0], "prune", "--without-archive")

	segments, err := filepath.Glob(filepath.Join(n.loadFiles(damaged[0]).Config.DataDirectory, "log-0", "*.log"))
	require.NoError(t, err)
	require.NoError(t, n.Kill(n.NewContext(), damaged))
	content, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	content[len(bytes.TrimRight(content, "\x00"))/3] ^= 1 // Zeros follow the last record.
	require.NoError(t, os.WriteFile(segments[0], content, 0o600))
	n.requireRefusal("partition 0: .*corrupt", damaged[0], "archive", "verify")

	require.NoError(t, n.Wipe(n.NewContext(), damaged))
	n.WaitUntilReady(damaged)
	require.Equal(t, 5, n.countVerifiedOperations(damaged[0]))
	n.RequireCleanAudit(audit.Options{})
}

func (n *testNetwork) loadFiles(node localnet.Node) *offline.Node {
	files, err := offline.LoadNode(node.GetPath(testnet.ConfigFile))
	require.NoError(n.t, err)
	return files
}

func TestInspectAndPruneWorkOnAFullDisk(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Archives, spec.Config.History.ArchiveQuorum = 2, 2
		spec.Config.Testing.InternalOptions = map[string]any{"storage": map[string]any{"segment_bytes": 2000}}
	})
	// While the second archive is down, no peer prunes, and a restart needs no download however late it is.
	validator, archive, secondArchive := n.ListValidatorNodes(3), n.ListArchiveNodes(0), n.ListArchiveNodes(1)
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	n.sendPayments(5, "credited")
	n.waitForSavepoints()
	n.requireRefusal("another process", validator[0], "inspect")
	require.NoError(t, n.Kill(n.NewContext(), validator))
	n.requireRefusal("0 archives reported", validator[0], "prune")
	require.NoError(t, n.Start(n.NewContext(), archive))
	n.WaitUntilReady(archive)

	files, faults := n.loadFiles(validator[0]), fault.NewInjector(1)
	faults.Set(fault.Settings{DiskFull: true})
	files.Files = storage.InjectFaults(vfs.Default, faults)
	files.Config.History.ArchiveQuorum, files.Config.History.AllowSingleCopy = 1, true
	pruned, err := files.PruneLogs(n.NewContext())
	require.NoError(t, err)
	inspection, err := files.InspectData()
	require.NoError(t, err)
	for index, partition := range inspection.Partitions {
		require.Positive(t, pruned[index].FreedBytes)
		require.LessOrEqual(t, partition.FirstBatchHeight, partition.RestartHeight)
		require.True(t, partition.HasVotingState)
	}
	n.restartWithoutDownload(validator[0])
	require.NoError(t, n.Start(n.NewContext(), secondArchive))
	n.WaitUntilReady(secondArchive)
	n.RequireCleanAudit(audit.Options{})
}

func (n *testNetwork) restartWithoutDownload(node localnet.Node) {
	earlierOutput, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(n.t, err)
	require.NoError(n.t, n.Start(n.NewContext(), []localnet.Node{node}))
	n.WaitUntilReady([]localnet.Node{node})
	output, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(n.t, err)
	require.Contains(n.t, string(output[len(earlierOutput):]), "opened a savepoint")
	require.NotContains(n.t, string(output[len(earlierOutput):]), "restoring from peers")
}
