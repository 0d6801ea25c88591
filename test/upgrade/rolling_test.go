package upgrade

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

// hasObject reports whether the path of a file below storePath contains kind.
func hasObject(storePath, kind string) (found bool) {
	_ = filepath.WalkDir(storePath, func(path string, entry fs.DirEntry, err error) error {
		found = found || err == nil && !entry.IsDir() && strings.Contains(path, kind)
		return err
	})
	return found
}

func TestVersion2NetworkUpgradesOneNodeAtATime(t *testing.T) {
	storePath := harness.CreateDirectory(t)
	n := launchReleasedNetwork(t, harness.Version2Commit, "--history-url", "file://"+storePath, "--history-snapshot-interval", "5s")
	receiptFile, closingFile := filepath.Join(n.Path, "receipt.json"), filepath.Join(n.Path, "closing")
	killLoad := n.startLoad(n.executable)
	n.runReleased("receipt", "--from", "10", "--id", n.sendReleasedPayment("10", "credited"), "--output", receiptFile)
	closingTime := time.Now().UTC().Format(time.RFC3339Nano)
	statement := n.runReleased("statement", "10", "--to", closingTime)
	n.runReleased("audit", "--at", closingTime, "--save", closingFile)
	require.Eventually(t, func() bool { return hasObject(storePath, "segment") && hasObject(storePath, "snapshot") }, harness.Timeout, pollInterval)

	// The released client keeps paying while both builds run.
	upgradeNodes := func(nodes []localnet.Node) {
		n.applyAction(n.Kill, nodes)
		n.requireStartFromOwnData(n.Network.Network, nodes)
	}
	for _, nodes := range [][]localnet.Node{n.ListArchiveNodes(0), n.ListValidatorNodes(0), n.ListValidatorNodes(1)} {
		upgradeNodes(nodes)
		n.waitForSettlement()
	}
	undelivered := n.sendUndeliveredPayments()
	for _, nodes := range [][]localnet.Node{n.ListArchiveNodes(1), n.ListValidatorNodes(2), n.ListValidatorNodes(3)} {
		upgradeNodes(nodes)
	}
	killLoad()

	// The wiped validator misses the switch, and messages of version 2 are delivered in version 3.
	wiped := n.ListValidatorNodes(0)
	n.applyAction(n.EraseData, wiped)
	require.NoError(t, n.changeProtocolVersion(protocol.Version3))
	n.applyAction(n.Start, wiped)
	require.NoError(t, n.UpdateFaults(n.NewContext(), n.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = false }))
	executable, err := os.Executable()
	require.NoError(t, err)
	killLoad = n.startLoad(executable)
	n.WaitUntilReady(wiped)
	n.convertToVersion4()
	n.waitForSettlement()
	killLoad()
	n.WaitUntilDrained(n.ListNodes())

	runCurrent(t, "receipt", "verify", receiptFile)
	runCurrent(t, "audit", "--since", closingFile)
	require.Equal(t, statement, runCurrent(t, "statement", "10", "--to", closingTime))
	n.requireCompleteHistory(undelivered)
}
