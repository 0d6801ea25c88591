package archive

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestMembersDoNotVoteWithoutTheStatementOfTheirGeneration(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.ProtocolVersion, spec.Archives, spec.Config.Testing.TraceFile = protocol.Version4, 1, ""
	})
	keptBalance := n.payAcrossPartitions()
	var proposalPaths []string
	for range 2 {
		n.WaitUntilDrained(n.ListNodes())
		require.NoError(t, n.Wipe(n.NewContext(), n.ListValidatorNodes()))
		path := n.proposeStatement("resume", "")
		if len(proposalPaths) > 0 {
			n.submitStatement("resume", removePreviousGeneration(t, path), "it follows the recovery of", n.ListValidatorNodes(0)...)
		}
		n.submitStatement("resume", path, "", n.ListValidatorNodes(0)...)
		n.requireConsistentLedger(keptBalance)
		proposalPaths, keptBalance = append(proposalPaths, path), keptBalance+1
	}

	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	records := n.listResumeRecords(n.Path)
	require.GreaterOrEqual(t, len(records), len(n.ListNodes()))
	for _, path := range records {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	// The second statement names the first.
	for _, path := range slices.Backward(proposalPaths) {
		for _, node := range n.ListValidatorNodes() {
			n.waitUntilStatementIsMissing(node)
		}
		n.waitUntilCommandEnds("", "resume", "submit", path, "--admin", n.ListValidatorNodes(3)[0].Addresses.Admin)
	}

	n.requireConsistentLedger(keptBalance)
	for _, node := range n.ListNodes() {
		n.waitUntil(func() bool {
			return len(n.listResumeRecords(n.loadFiles(node).Config.DataDirectory)) == len(proposalPaths)
		})
	}
}

func (n *testNetwork) listResumeRecords(directory string) (paths []string) {
	// A running node deletes files during the walk.
	_ = filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Ext(path) == protocol.ResumeRecordSuffix {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (n *testNetwork) waitUntilStatementIsMissing(node localnet.Node) {
	n.waitUntil(func() bool {
		status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
		return err == nil && slices.ContainsFunc(status.Partitions, func(partition *cairnv1.PartitionStatus) bool {
			return partition.RecoveryCause == string(recovery.CauseMissingStatement)
		})
	})
}

func removePreviousGeneration(t *testing.T, path string) (editedPath string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	editedPath = filepath.Join(t.TempDir(), "edited.json")
	edited := regexp.MustCompile(`("previous_generation_ms": *)\d+`).ReplaceAll(content, []byte("${1}0"))
	require.NoError(t, os.WriteFile(editedPath, edited, 0o600))
	return editedPath
}
