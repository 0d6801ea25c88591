package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/governance"
)

// The only recipient of a statement crashes directly after it has saved the record.
func TestSavedResumeStatementOutlastsARestart(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.Testing.TraceFile = 1, "" })
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	validators, recipient := n.ListValidatorNodes(), n.ListValidatorNodes(0)
	require.NoError(t, n.Kill(n.NewContext(), validators))
	require.NoError(t, n.EraseData(n.NewContext(), validators))
	require.NoError(t, n.Start(n.NewContext(), validators))
	proposalPath := n.proposeStatement("resume", "")
	n.signProposal("resume", proposalPath)
	proposal, err := governance.ReadProposal(proposalPath)
	require.NoError(t, err)

	require.NoError(t, n.Kill(n.NewContext(), recipient))
	name, content := proposal.BuildResumeStatement().EncodeRecord()
	directory := filepath.Join(n.loadFiles(recipient[0]).Config.DataDirectory, "recoveries")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	require.NoError(t, n.Start(n.NewContext(), recipient))

	n.WaitUntilReady(n.ListNodes())
	n.requireConsistentLedger(keptBalance)
}
