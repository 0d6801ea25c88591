package operations

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runCommand splits words at spaces and appends arguments unchanged.
func runCommand(t *testing.T, words string, arguments ...string) (stdout, stderr string, exitCode int) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	stdout, stderr, exitCode = harness.RunCommand(ctx, append(strings.Fields(words), arguments...)...)
	return strings.TrimSpace(stdout), stderr, exitCode
}

func requireSuccess(t *testing.T, words string, arguments ...string) string {
	t.Helper()
	stdout, stderr, exitCode := runCommand(t, words, arguments...)
	require.Zero(t, exitCode, "%s\n%s", stdout, stderr)
	return stdout
}

func requireFailure(t *testing.T, expectedText, words string, arguments ...string) (output string) {
	t.Helper()
	stdout, stderr, exitCode := runCommand(t, words, arguments...)
	require.NotZero(t, exitCode, stdout)
	require.Contains(t, stdout+stderr, expectedText)
	return stdout + stderr
}

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, harness.Timeout, 50*time.Millisecond)
}

// startNode runs a node until the end of the test. The result waits for it to exit and returns its log.
func startNode(t *testing.T, configPath string) (waitForExit func() string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	command := exec.CommandContext(ctx, os.Args[0], "node", "--config", configPath, "--exit-on-stdin-close")
	var log strings.Builder
	command.Stderr = &log
	_, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	waitForExit = func() string {
		_ = command.Wait()
		return log.String()
	}
	t.Cleanup(func() {
		cancel()
		output := waitForExit()
		if t.Failed() {
			t.Log(output)
		}
	})
	return waitForExit
}

// startLoad pays until the result is called, which requires every payment to have
// been credited and the audit of the history to pass.
func startLoad(t *testing.T, network *harness.Network) (finishLoad func()) {
	target, err := loadgen.OpenTarget(t.Context(), network.Path, loadgen.TargetOptions{})
	require.NoError(t, err)
	t.Cleanup(target.Close)
	accounts, err := target.ListAccounts(network.NewContext())
	require.NoError(t, err)
	profile := loadgen.DefaultProfile()
	profile.Rate, profile.Duration, profile.MaxAmount = 100, time.Hour, 10
	workload, err := loadgen.NewSynthetic(profile, accounts)
	require.NoError(t, err)
	historyPath := filepath.Join(network.Path, "history.jsonl")
	history, err := loadhistory.OpenWriter(historyPath)
	require.NoError(t, err)
	run := loadgen.Start(t.Context(), target, workload,
		loadgen.Options{Wait: client.WaitCredited, History: history, ReadInterval: 200 * time.Millisecond})
	return func() {
		expectedCount := run.GetProgress().Submitted + 50
		waitUntil(t, func() bool { return run.GetProgress().Credited >= expectedCount })
		run.Stop()
		require.NoError(t, run.Wait().CheckFailures())
		require.NoError(t, history.Close())
		network.RequireCleanAudit(audit.Options{HistoryFiles: []string{historyPath}, CompleteHistory: true})
	}
}

func editConfiguration(t *testing.T, node localnet.Node, change func(*config.Node)) {
	t.Helper()
	configuration := config.DefaultNode()
	require.NoError(t, config.ReadTOML(node.GetPath(testnet.ConfigFile), &configuration))
	change(&configuration)
	require.NoError(t, configuration.Save(node.GetPath(testnet.ConfigFile)))
}

// writeDirectory writes a network directory that lists only nodes, and returns the path of its nodes file.
func writeDirectory(t *testing.T, network *harness.Network, path string, nodes ...localnet.Node) string {
	t.Helper()
	var entries []netdir.Node
	for _, node := range nodes {
		entries = append(entries, node.BuildEntry())
	}
	nodesFile := filepath.Join(path, netdir.NodesFile)
	require.NoError(t, netdir.WriteNodes(nodesFile, entries))
	require.NoError(t, netdir.WriteGenesis(filepath.Join(path, netdir.GenesisFile), network.Directory.Genesis))
	require.NoError(t, netdir.WriteSecrets(path, network.Keyring.Secrets))
	return nodesFile
}
