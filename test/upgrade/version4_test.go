package upgrade

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/test/harness"
)

// proposeVersion4 returns the path of a signed proposal. flags are those of `committee propose`.
func (n *releasedNetwork) proposeVersion4(flags ...string) (path string) {
	path = filepath.Join(n.t.TempDir(), "upgrade.json")
	runCurrent(n.t, append([]string{"committee", "propose", "--protocol-version", "4", "--output", path}, flags...)...)
	proposal, err := governance.ReadProposal(path)
	require.NoError(n.t, err)
	for _, key := range n.Keyring.GovernanceKeys {
		proposal.Sign(key.NewSigner())
	}
	require.NoError(n.t, proposal.Save(path))
	return path
}

// convertToVersion4 returns the path of the proposal. The checks of the command need the voters' own reports, which can be late.
func (n *releasedNetwork) convertToVersion4() (path string) {
	path = n.proposeVersion4()
	var stdout, stderr string
	require.Eventually(n.t, func() bool {
		stdout, stderr, _ = harness.RunCommand(n.NewContext(), "committee", "submit", path)
		return !strings.Contains(stderr, "nothing was submitted")
	}, harness.Timeout, pollInterval)
	require.Contains(n.t, stdout, "Every partition runs protocol version 4", stderr)
	return path
}

func (n *releasedNetwork) requireFailure(expectedError string, arguments ...string) {
	n.t.Helper()
	stdout, stderr, exitCode := harness.RunCommand(n.NewContext(), arguments...)
	require.Equal(n.t, 1, exitCode, "%v: %s%s", arguments, stdout, stderr)
	require.Regexp(n.t, expectedError, stderr)
}

func TestVersion3NetworkDrainsAndConvertsUnderLoad(t *testing.T) {
	storePath := harness.CreateDirectory(t)
	n := launchReleasedNetwork(t, harness.Version3Commit, "--history-url", "file://"+storePath, "--history-snapshot-interval", "5s")
	receiptFile, closingFile := filepath.Join(n.Path, "receipt.json"), filepath.Join(n.Path, "closing")
	killLoad := n.startLoad(n.executable)
	earlierID := n.sendReleasedPayment("10", "credited")
	n.runReleased("receipt", "--from", "10", "--id", earlierID, "--output", receiptFile)
	closingTime := time.Now().UTC().Format(time.RFC3339Nano)
	statement := n.runReleased("statement", "10", "--to", closingTime)
	n.runReleased("audit", "--at", closingTime, "--save", closingFile)

	upgradeNodes := func(nodes []localnet.Node) {
		n.applyAction(n.Kill, nodes)
		n.requireStartFromOwnData(n.Network.Network, nodes)
	}
	for _, nodes := range [][]localnet.Node{n.ListArchiveNodes(0, 1), n.ListValidatorNodes(0), n.ListValidatorNodes(1), n.ListValidatorNodes(2)} {
		upgradeNodes(nodes)
	}
	n.waitForSettlement()
	undelivered := n.sendUndeliveredPayments()
	killLoad()

	// A forced drain cannot finish while delivery is held. The node of the released build stops before it.
	outdated, cancelled := n.ListValidatorNodes(3), n.proposeVersion4("--drain-timeout", "1s")
	unsigned := filepath.Join(n.Path, "unsigned.json")
	runCurrent(t, "committee", "propose", "--protocol-version", "4", "--output", unsigned)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, stderr, _ := harness.RunCommand(n.NewContext(), "committee", "submit", unsigned)
		require.Regexp(c, "upgrade these nodes first.*validator-3.*nothing was submitted", stderr)
	}, harness.Timeout, pollInterval)
	n.requireFailure("the drain was cancelled", "committee", "submit", cancelled, "--force")
	n.requireFailure("the drain was cancelled", "committee", "submit", cancelled)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := outdated[0].Admin().GetStatus(t.Context())
		require.NoError(c, err)
		require.Len(c, regexp.MustCompile("upgrade cairn and restart").FindAllString(strings.Join(status.Reasons, "\n"), -1), len(status.Partitions))
	}, harness.Timeout, pollInterval)
	upgradeNodes(outdated)
	require.NoError(t, n.UpdateFaults(n.NewContext(), n.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = false }))

	// One validator and one archive miss the conversion.
	executable, err := os.Executable()
	require.NoError(t, err)
	killLoad = n.startLoad(executable)
	absent := slices.Concat(n.ListValidatorNodes(0), n.ListArchiveNodes(1))
	n.applyAction(n.Kill, absent)
	proposal := n.convertToVersion4()
	require.Contains(t, runCurrent(t, "committee", "submit", proposal), "Every partition runs protocol version 4")
	n.waitForSettlement()
	n.applyAction(n.Start, absent)
	n.WaitUntilReady(absent)

	// Without validator 2, every certificate needs the validator that was absent and the wiped one.
	wiped := n.ListValidatorNodes(1)
	n.applyAction(n.EraseData, wiped)
	n.applyAction(n.Start, wiped)
	n.WaitUntilReady(wiped)
	n.applyAction(n.Kill, n.ListValidatorNodes(2))
	n.waitForSettlement()
	n.requireStartFromOwnData(n.Network.Network, n.ListValidatorNodes(2))
	killLoad()
	n.WaitUntilDrained(n.ListNodes())
	history, err := os.ReadFile(n.historyFiles[len(n.historyFiles)-1])
	require.NoError(t, err)
	require.Empty(t, regexp.MustCompile(`.*"status":"(expired|rejected|unknown)".*`).FindString(string(history)))

	runCurrent(t, "receipt", "verify", receiptFile)
	runCurrent(t, "receipt", "--from", "10", "--id", earlierID, "--output", filepath.Join(n.Path, "later-receipt.json"))
	runCurrent(t, "audit", "--since", closingFile)
	require.Equal(t, statement, runCurrent(t, "statement", "10", "--to", closingTime))
	n.requireCompleteHistory(undelivered)
}
