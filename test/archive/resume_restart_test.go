package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/governance"
)

// The only recipient of a statement, validator 3, crashes directly after it has saved the record.
func TestSavedResumeStatementOutlastsARestart(t *testing.T) {
	t.Parallel()
	for name, wipedIndexes := range map[string][]int{"a wiped recipient": {0, 1, 2, 3}, "a recipient with an old intact log": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.Testing.TraceFile = 1, "" })
			keptBalance, recipient := n.payAcrossPartitions(), n.ListValidatorNodes(3)
			n.WaitUntilDrained(n.ListNodes())
			require.NoError(t, n.Kill(n.NewContext(), append(n.ListValidatorNodes(3), n.ListArchiveNodes()...)))
			n.payAcrossPartitions() // Both partitions lose this one.
			require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
			require.NoError(t, n.EraseData(n.NewContext(), n.ListValidatorNodes(wipedIndexes...)))
			require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
			proposalPath := n.proposeStatement("resume", "")
			n.signProposal("resume", proposalPath)
			proposal, err := governance.ReadProposal(proposalPath)
			require.NoError(t, err)

			require.NoError(t, n.Kill(n.NewContext(), recipient))
			recordName, content := proposal.BuildResumeStatement().EncodeRecord()
			directory := filepath.Join(n.loadFiles(recipient[0]).Config.DataDirectory, "recoveries")
			require.NoError(t, os.MkdirAll(directory, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, recordName), content, 0o600))
			require.NoError(t, n.Start(n.NewContext(), recipient))

			n.WaitUntilReady(n.ListNodes())
			n.requireConsistentLedger(keptBalance)
		})
	}
}

// A node can learn a statement from a peer just before its submission, and saves such a one only periodically.
func TestSubmissionSavesAStatementThatTheNodeAlreadyKnows(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.Testing.TraceFile = 1, "" })
	n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	require.NoError(t, n.Wipe(n.NewContext(), n.ListValidatorNodes()))
	proposalPath, recipient := n.proposeStatement("resume", ""), n.ListValidatorNodes(0)[0]
	n.submitStatement("resume", proposalPath, "", recipient)
	n.WaitUntilReady(n.ListNodes())

	directory := filepath.Join(n.loadFiles(recipient).Config.DataDirectory, "recoveries")
	require.NoError(t, os.RemoveAll(directory))
	n.waitUntilCommandEnds("", "resume", "submit", proposalPath, "--admin", recipient.Addresses.Admin)
	require.DirExists(t, directory)
}
