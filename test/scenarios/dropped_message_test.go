package scenarios

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/test/harness"
	"github.com/corvane-pay/cairn/test/mutations"
)

// buildDefectiveExecutable returns a build whose rebuild of the streams drops the first message of each unfinished record.
func buildDefectiveExecutable(t *testing.T) string {
	overlay, executable := mutations.NewOverlay(t), filepath.Join(t.TempDir(), "cairn")
	overlay.ApplySubstitution(mutations.Substitution{
		Directory: "internal/ledger/v4/partition", Pattern: `AddMessages\(snapshot\.Unfinished\)`, Replacement: `AddMessages(snapshot.Unfinished[1:])`,
	})
	output, err := exec.CommandContext(t.Context(),
		"go", "build", "-C", overlay.ModuleRoot, "-buildvcs=false", "-overlay", overlay.WriteFiles(), "-o", executable, "./cmd/cairn").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// Each validator in turn loses the same message, so the last ones can fetch it only from those that have fetched it.
func TestMessageThatEveryRebuildDropsIsReportedAndArrives(t *testing.T) {
	const paymentCount = 10
	executable, s := buildDefectiveExecutable(t), startScenario(t, newSpec())
	s.stopLoad()
	validators := s.ListValidatorNodes()
	s.WaitUntilDrained(validators)
	defective, err := localnet.Open(s.Path, localnet.Launcher{Executable: executable})
	require.NoError(t, err)
	sender, recipient := s.listQuietChains(0)[0], s.listQuietChains(1)[0]

	s.setFaults(validators, fault.Settings{HoldDelivery: true})
	s.submitOperation(client.NewTransfer(sender, slices.Repeat([]client.Leg{{Recipient: recipient, Amount: 1}}, paymentCount)...), client.WaitSent)
	s.waitUntilPruned(validators)
	for index := range s.Spec.Validators {
		nodes := s.ListValidatorNodes(index)
		s.applyAction(defective.Wipe, nodes)
		s.WaitUntilReady(nodes)
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			logged, err := os.ReadFile(nodes[0].GetPath(localnet.LogFile))
			require.NoError(c, err)
			require.Regexp(c, "(?s)the rebuilt streams have gaps.*the streams match their certified accumulators", string(logged))
		}, harness.Timeout, 50*time.Millisecond)
	}
	s.requireBalanceChange(recipient, 0)

	s.setFaults(validators, fault.Settings{})
	s.WaitUntilDrained(validators)
	s.requireBalanceChange(recipient, paymentCount)
	s.finishWithAudit()
}
