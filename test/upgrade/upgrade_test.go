package upgrade

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	undeliveredPaymentCount = 8
	pollInterval            = 50 * time.Millisecond
)

// releasedNetwork is a network that the released binary created. Its embedded Network starts this build.
type releasedNetwork struct {
	*harness.Network
	t            *testing.T
	executable   string
	released     *localnet.Network
	historyFiles []string
}

// launchReleasedNetwork passes flags to `localnet up` of commit.
func launchReleasedNetwork(t *testing.T, commit string, flags ...string) *releasedNetwork {
	n, path := &releasedNetwork{t: t, executable: harness.BuildRelease(t, commit)}, harness.CreateDirectory(t)
	runProgram(t, n.executable, append([]string{
		"localnet", "up", "--network", path, "--archives", "2", "--chains", "500", "--relay-chains", "3",
		"--state-bytes", "4MB", "--checkpoint-interval", "2s", "--savepoint-interval", "1s", "--trace-votes",
	}, flags...)...)
	current, err := localnet.Open(path, localnet.Launcher{})
	require.NoError(t, err)
	n.Network = harness.Attach(t, current, harness.DefaultSpec())
	n.released, err = localnet.Open(path, localnet.Launcher{Executable: n.executable})
	require.NoError(t, err)
	t.Setenv("CAIRN_NETWORK", path)
	return n
}

func (n *releasedNetwork) runReleased(arguments ...string) string {
	n.t.Helper()
	return runProgram(n.t, n.executable, arguments...)
}

func (n *releasedNetwork) applyAction(action func(context.Context, []localnet.Node) error, nodes []localnet.Node) {
	n.t.Helper()
	require.NoError(n.t, action(n.NewContext(), nodes))
}

// startLoad runs the load generator of executable until the returned function kills it.
func (n *releasedNetwork) startLoad(executable string) (killLoad func()) {
	history := filepath.Join(n.Path, "history-"+strconv.Itoa(len(n.historyFiles))+".jsonl")
	n.historyFiles = append(n.historyFiles, history)
	load := exec.CommandContext(n.t.Context(), executable, "load", "--rate", "200", "--duration", "1h", "--history", history)
	require.NoError(n.t, load.Start())
	n.waitForSettlement()
	return func() {
		require.NoError(n.t, load.Process.Kill())
		require.Error(n.t, load.Wait())
	}
}

// waitForSettlement returns when the running load has recorded a second's worth of new credits.
func (n *releasedNetwork) waitForSettlement() {
	countCredits := func() int {
		content, _ := os.ReadFile(n.historyFiles[len(n.historyFiles)-1]) // The generator may not have created it yet.
		return strings.Count(string(content), `"credited"`)
	}
	expected := countCredits() + 200
	require.Eventually(n.t, func() bool { return countCredits() >= expected }, harness.Timeout, pollInterval)
}

func (n *releasedNetwork) sendReleasedPayment(payer, wait string) (id string) {
	var result struct{ ID string }
	output := n.runReleased("pay", "--from", payer, "--to", "499", "--via", "3", "--amount", "7", "--wait", wait, "--json")
	require.NoError(n.t, json.Unmarshal([]byte(output), &result))
	require.NotEmpty(n.t, result.ID, output)
	return result.ID
}

// requireStartFromOwnData starts nodes with launcher, and requires that none discards or downloads anything.
func (n *releasedNetwork) requireStartFromOwnData(launcher *localnet.Network, nodes []localnet.Node) {
	for _, node := range nodes {
		require.NoError(n.t, os.Truncate(node.GetPath(localnet.LogFile), 0))
	}
	n.applyAction(launcher.Start, nodes)
	n.WaitUntilReady(nodes)
	for _, node := range nodes {
		content, err := os.ReadFile(node.GetPath(localnet.LogFile))
		require.NoError(n.t, err)
		require.NotRegexp(n.t, `level=ERROR|discard|aside|damaged|unusable|chain is unavailable`, string(content), node.Name)
	}
}

func (n *releasedNetwork) upgradeAndDowngradeOneNode() {
	node := n.ListValidatorNodes(3)
	n.applyAction(n.Kill, node)
	n.applyAction(n.Start, node)
	require.EventuallyWithT(n.t, func(c *assert.CollectT) {
		status, err := node[0].Admin().GetStatus(n.t.Context())
		require.NoError(c, err)
		require.False(c, status.Ready)
		require.Regexp(c, `version mix.*validator-0`, strings.Join(status.Reasons, "\n"))
	}, harness.Timeout, pollInterval)
	stdout, stderr, _ := harness.RunCommand(n.NewContext(), "status")
	require.Contains(n.t, stdout, "version mix", stderr)
	n.applyAction(n.Kill, node)
	n.requireStartFromOwnData(n.released, node)
}

func (n *releasedNetwork) changeProtocolVersion(version uint32) error {
	network := n.NewClient()
	current, err := governance.SyncCommittee(n.NewContext(), network)
	require.NoError(n.t, err)
	next := *current
	next.Epoch, next.ProtocolVersion = current.Epoch+1, version
	proposal := &governance.Proposal{Network: network.Network().ID, Committee: &next}
	for _, key := range n.Keyring.GovernanceKeys {
		proposal.Sign(key.NewSigner())
	}
	return governance.SubmitChange(n.NewContext(), network, proposal)
}

func TestReleasedNetworkUpgradesWithAllItsData(t *testing.T) {
	n := launchReleasedNetwork(t, harness.Version1Commit)
	receiptFile, snapshotFile, keyFile := filepath.Join(n.Path, "receipt.json"), filepath.Join(n.Path, "snapshot"), filepath.Join(n.Path, "extra.key")
	publicKey := n.runReleased("keygen", keyFile)
	killLoad := n.startLoad(n.executable)
	n.runReleased("receipt", "--from", "10", "--id", n.sendReleasedPayment("10", "credited"), "--output", receiptFile)
	statementArguments := []string{"statement", "10", "--to", time.Now().UTC().Format(time.RFC3339Nano)}
	statement := n.runReleased(statementArguments...)
	n.upgradeAndDowngradeOneNode()
	n.waitForSettlement()

	undelivered := n.sendUndeliveredPayments()
	n.applyAction(n.Kill, n.ListNodes())
	killLoad()
	imported := n.ListValidatorNodes(1)
	n.runReleased("snapshot", "export", snapshotFile, "--config", imported[0].GetPath(testnet.ConfigFile))

	n.requireStartFromOwnData(n.Network.Network, n.ListNodes())
	require.GreaterOrEqual(t, len(n.RequireCleanAudit(audit.Options{}).Ledger.InFlight), undeliveredPaymentCount)
	require.Contains(t, runCurrent(t, "keygen", "--show", keyFile), strings.TrimSpace(publicKey))
	runCurrent(t, "receipt", "verify", receiptFile)

	// The wiped validator misses the switch, and messages of version 1 are delivered in version 2.
	wiped := n.ListValidatorNodes(0)
	n.applyAction(n.EraseData, wiped)
	require.NoError(t, n.changeProtocolVersion(protocol.Version2))
	require.ErrorContains(t, n.changeProtocolVersion(protocol.Version1), "expected at least the current version")
	n.applyAction(n.Start, wiped)
	n.WaitUntilReady(wiped)
	require.NoError(t, n.UpdateFaults(n.NewContext(), n.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = false }))
	executable, err := os.Executable()
	require.NoError(t, err)
	killLoad = n.startLoad(executable)

	// Without validator 1, every certificate needs the wiped one.
	n.applyAction(n.EraseData, imported)
	n.waitForSettlement()
	runCurrent(t, "snapshot", "import", snapshotFile, "--config", imported[0].GetPath(testnet.ConfigFile))
	n.applyAction(n.Start, imported)
	require.NoError(t, n.changeProtocolVersion(protocol.Version3))
	n.convertToVersion4()
	n.waitForSettlement()
	killLoad()
	n.WaitUntilDrained(n.ListNodes())

	require.Equal(t, statement, runCurrent(t, statementArguments...))
	n.requireCompleteHistory(undelivered)
}

// sendUndeliveredPayments holds delivery, and returns the ID of one payment for each of several payers.
func (n *releasedNetwork) sendUndeliveredPayments() map[string]string {
	n.runReleased("localnet", "fault", "hold-delivery", "--all")
	undelivered := map[string]string{}
	for index := range undeliveredPaymentCount {
		payer := strconv.Itoa(20 + index)
		undelivered[payer] = n.sendReleasedPayment(payer, "sent")
	}
	n.runReleased("chain", "checkpoint", "20")
	return undelivered
}

// requireCompleteHistory checks the result of sendUndeliveredPayments and of each load, stops the network, and verifies its archives.
func (n *releasedNetwork) requireCompleteHistory(undelivered map[string]string) {
	t := n.t
	for payer, id := range undelivered {
		require.Contains(t, runCurrent(t, "pay", "--from", payer, "--to", "499", "--via", "3", "--amount", "7", "--id", id, "--json"), `"credited"`)
	}
	report := n.RequireCleanAudit(audit.Options{HistoryFiles: n.historyFiles})
	require.True(t, report.FromGenesis)
	require.Empty(t, report.Ledger.InFlight)
	require.Positive(t, report.Counts.ClientPayments)
	n.applyAction(n.Terminate, n.ListNodes())
	for _, archive := range n.ListArchiveNodes(0, 1) {
		runCurrent(t, "archive", "verify", "--config", archive.GetPath(testnet.ConfigFile))
	}
}
