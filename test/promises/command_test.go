package promises

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestAuditCommand(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Chains, spec.InitialBalance = 2, 100
	network := harness.Launch(t, spec)
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	runAudit := func(expectedExitCode int, expectedBalances string, arguments ...string) (report audit.Report) {
		arguments = append([]string{"audit", "--network", network.Path, "--json", "--balances", balancesPath}, arguments...)
		stdout, stderr, exitCode := harness.RunCommand(network.NewContext(), arguments...)
		require.Equal(t, expectedExitCode, exitCode, stderr)
		require.NoError(t, json.Unmarshal([]byte(stdout), &report))
		balances, err := os.ReadFile(balancesPath)
		require.NoError(t, err)
		require.Equal(t, "chain,balance\n"+expectedBalances, string(balances))
		return report
	}

	faults := newFaultScheduler(t, network)
	faults.setFaults(network.ListNodes(), fault.Settings{HoldDelivery: true})
	transfer := network.SignAsOwner(client.NewTransfer(0, client.Leg{Recipient: 1, Amount: 30}))
	_, err := network.NewClient().Submit(network.NewContext(), transfer, client.SubmitOptions{})
	require.NoError(t, err)
	held := runAudit(0, "0,70\n1,100\n", "--state-only").Ledger
	require.Len(t, held.InFlight, 1)
	require.Equal(t, transfer.ID, held.InFlight[0].ID)

	faults.setFaults(network.ListNodes(), fault.Settings{})
	network.WaitUntilDrained(network.ListNodes())
	past := runAudit(0, "0,70\n1,100\n", "--at", held.Time.Format(time.RFC3339Nano)).Ledger
	require.Len(t, past.InFlight, 1)
	held.InFlight[0].SentAt = past.InFlight[0].SentAt // A stream does not keep that time.
	require.Equal(t, held, past)

	faults.applyAction(network.Pause, network.ListValidatorNodes(2))
	unchecked := runAudit(0, "0,70\n1,130\n").UncheckedNodes
	require.Len(t, unchecked, 1)
	require.Equal(t, "validator-2", unchecked[0].Name)
	faults.applyAction(network.Resume, network.ListValidatorNodes(2))

	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, os.WriteFile(historyPath, []byte(`{"payment":{"status":"sent"}}`), 0o600))
	report := runAudit(1, "0,70\n1,130\n", "--history", historyPath, historyPath)
	require.False(t, report.OK)
	require.Len(t, report.Violations, 2)
}
