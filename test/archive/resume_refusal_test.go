package archive

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestRefusedResumeStatementIsSavedByNoNode(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.Testing.TraceFile = 1, "" })
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	wipeValidators := func(indexes ...int) {
		nodes := n.ListValidatorNodes(indexes...)
		require.NoError(t, n.Kill(n.NewContext(), nodes))
		require.NoError(t, n.EraseData(n.NewContext(), nodes))
		require.NoError(t, n.Start(n.NewContext(), nodes))
	}
	wipeValidators(0, 1, 2, 3)
	path := n.proposeStatement("resume", "")
	wipeValidators(0)
	n.submitStatement("resume", path, "data directory is newer than the resume statement", n.ListValidatorNodes(0)...)
	for _, node := range n.ListNodes() {
		saved, err := filepath.Glob(filepath.Join(n.loadFiles(node).Config.DataDirectory, "recoveries", "*"+protocol.ResumeRecordSuffix))
		require.NoError(t, err)
		require.Empty(t, saved)
	}
	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	n.requireConsistentLedger(keptBalance)
}
