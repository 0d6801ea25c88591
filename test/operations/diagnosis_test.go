package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/test/harness"
)

func waitForOutput(t *testing.T, expectedText, words string, arguments ...string) {
	t.Helper()
	waitForAssertions(t, func(c *assert.CollectT) {
		stdout, stderr, _ := runCommand(t, words, arguments...)
		require.Contains(c, stdout+stderr, expectedText)
	})
}

func TestNodeReportsSIGHUPAndKeepsRunning(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	node := network.ListNodes()[0]
	processID, err := node.FindProcessID(network.NewContext())
	require.NoError(t, err)

	require.NoError(t, syscall.Kill(processID, syscall.SIGHUP))

	waitUntil(t, func() bool {
		log, err := os.ReadFile(node.GetPath(localnet.LogFile))
		return err == nil && strings.Contains(string(log), "SIGHUP has no effect")
	})
	network.WaitUntilReady(network.ListNodes())
}

func TestDoctorWarnsOfGrowingLogsAndALowOpenFilesLimit(t *testing.T) {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.Config.History.PruneWithoutArchive = false
	network := harness.Launch(t, spec)
	waitForOutput(t, "logs grow without bound", "doctor --network", network.Path)

	nodes := network.ListValidatorNodes(3)
	require.NoError(t, network.Kill(network.NewContext(), nodes))
	const limitFiles = `ulimit -n 1024 && exec "$@"`
	configPath := nodes[0].GetPath(testnet.ConfigFile)
	output, err := exec.CommandContext(t.Context(), "sh", "-c", limitFiles, "sh", os.Args[0], "doctor", "--config", configPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "the open-files limit is 1024")

	startServer(t, `(starting)`, "sh", "-c", limitFiles, "sh", os.Args[0], "node", "--config", configPath)
	waitForOutput(t, "open_files: the open-files limit is 1024", "doctor --network", network.Path)
}

func TestDoctorWarnsOfNoGrowthWhileLogsArePruned(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 1)
	waitUntil(t, func() bool {
		stdout, _, _ := runCommand(t, "doctor --network", network.Path)
		return strings.Contains(stdout, "no node reports a problem") && !strings.Contains(stdout, "logs grow")
	})
}

func TestDuplicateKeyProblemEndsWithTheDuplicate(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	duplicate := network.StartDuplicate(network.ListValidatorNodes(3)[0])
	waitForOutput(t, "Duplicate key (critical)", "status --network", network.Path)

	require.NoError(t, network.Kill(network.NewContext(), duplicate))

	waitForOutput(t, "no node reports a problem", "doctor --network", network.Path)
}

func TestExpiredOperationNamesAWrongClock(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	// The nodes accept a clock that is ahead only at a start.
	require.NoError(t, network.UpdateFaults(network.NewContext(), network.ListNodes(), func(s *fault.Settings) { s.WallClockOffset = 2 * time.Minute }))
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	require.NoError(t, network.Start(network.NewContext(), network.ListNodes()))
	network.WaitUntilReady(network.ListNodes())
	_, err := network.NewClient().GetChain(network.NewContext(), 1, client.ReadOptions{})
	require.NoError(t, err)

	requireFailure(t, "behind the network's", "pay --from 1 --to 2 --amount 1 --network", network.Path)
}

func TestRefusedSignatureNamesAnEditedGenesisFile(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	genesisFile := filepath.Join(network.Path, "genesis.json")
	document, err := os.ReadFile(genesisFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesisFile, []byte(strings.Replace(string(document), `"name": "`, `"name": "edited-`, 1)), 0o600))

	requireFailure(t, "genesis.json is edited or belongs to another network", "pay --from 1 --to 2 --amount 1 --network", network.Path)
}
