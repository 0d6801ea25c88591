package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/test/harness"
)

func readText(t *testing.T, pathElements ...string) string {
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

// runLoadWithTimes returns count times, interval apart, during which payments were in flight.
func (n *testNetwork) runLoadWithTimes(count int, interval time.Duration) (times []string) {
	start := time.Now()
	n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "400", "--duration", (time.Duration(count+1) * interval).String())
	for index := range count {
		times = append(times, start.Add(time.Duration(index+1)*interval).UTC().Format(time.RFC3339Nano))
	}
	return times
}

func TestDailyCloseAndStatementsAgreeWithAReplayFromGenesis(t *testing.T) {
	store, directory := harness.CreateDirectory(t), t.TempDir()
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+store) })
	days := n.runLoadWithTimes(3, 2*time.Second)
	n.waitUntilStored()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	runAudit := func(arguments ...string) (report audit.Report) {
		n.runCommand(0, &report, append([]string{"audit", "--network", n.Path}, arguments...)...)
		return report
	}

	operationCount := runAudit("--at", days[2], "--save", getPath("expected"), "--balances", getPath("expected.csv")).Counts.Operations
	runAudit("--at", days[0], "--save", getPath("0"))
	second := runAudit("--since", getPath("0"), "--at", days[1], "--save", getPath("1"))
	runAudit("--since", getPath("1"), "--at", days[2], "--save", getPath("2"), "--balances", getPath("2.csv"))
	require.Equal(t, readText(t, getPath("expected")), readText(t, getPath("2")))
	require.Equal(t, readText(t, getPath("expected.csv")), readText(t, getPath("2.csv")))
	require.Positive(t, second.Counts.Operations)
	require.Less(t, second.Counts.Operations, operationCount/2)
	require.Positive(t, runAudit("--since", getPath("2")).Counts.ChainStates)
	require.Contains(t, n.runCommand(1, nil, "audit", "--network", n.Path, "--save", getPath("2.csv")), "is not a closing")

	var export struct{ Chains, Resumed int }
	exportArguments := []string{"statement", "--network", n.Path, "--all", getPath("day"), "--from", days[1], "--to"}
	n.runCommand(0, &export, append(exportArguments, days[2])...)
	require.Equal(t, n.Spec.Chains, export.Chains)
	summary := readText(t, getPath("day"), "summary.csv")
	closingBalances := "chain,balance\n"
	for _, line := range strings.Fields(summary)[1:] {
		fields := strings.Split(line, ",")
		closingBalances += fmt.Sprintf("%s,%s\n", fields[0], strings.ReplaceAll(fields[3], ".", ""))
	}
	require.Equal(t, readText(t, getPath("2.csv")), closingBalances)
	n.runCommand(0, nil, "statement", "7", "--network", n.Path, "--from", days[1], "--to", days[2], "--output", getPath("7.csv"))
	require.Equal(t, readText(t, getPath("7.csv")), readText(t, getPath("day"), "7.csv"))

	// This is what an interruption leaves: ten complete lines, and a torn one.
	require.NoError(t, os.Remove(filepath.Join(getPath("day"), "summary.csv")))
	torn := strings.Join(strings.Fields(summary)[:12], "\n")
	require.NoError(t, os.WriteFile(filepath.Join(getPath("day"), "summary.partial"), []byte(torn[:len(torn)-1]), 0o600))
	require.Contains(t, n.runCommand(1, nil, append(exportArguments, days[1])...), "holds the statements of")
	n.runCommand(0, &export, append(exportArguments, days[2])...)
	require.Equal(t, 10, export.Resumed)
	require.Equal(t, summary, readText(t, getPath("day"), "summary.csv"))
}

func TestHistoryStoreIsVerifiedByPeriod(t *testing.T) {
	store, progressPath := harness.CreateDirectory(t), filepath.Join(t.TempDir(), "verified.json")
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+store) })
	archive := n.ListArchiveNodes(0)
	require.NoError(t, n.Replace(n.NewContext(), n.ListValidatorNodes(3)))
	times := n.runLoadWithTimes(2, 6*time.Second)
	n.waitUntilStored()
	operationCount := n.RequireCleanAudit(audit.Options{}).Counts.Operations
	require.Equal(t, operationCount, n.countVerifiedOperations(archive[0]))
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), archive))
	expected := runOffline[offline.ReplayedPartition](n, archive[0], "archive", "verify", "--progress-file", progressPath)
	require.Equal(t, operationCount, expected[0].OperationCount+expected[1].OperationCount)

	segments := listObjects(t, store, segmentPattern)
	require.NoError(t, os.Remove(segments[0]))
	n.requireRefusal(segments[0]+" is missing", archive[0], "archive", "verify")
	require.Equal(t, expected, runOffline[offline.ReplayedPartition](n, archive[0], "archive", "verify", "--progress-file", progressPath))
	later := runOffline[offline.ReplayedPartition](n, archive[0], "archive", "verify", "--from", times[1])[0]
	require.Equal(t, expected[0].HeaderHash, later.HeaderHash)
	require.Less(t, later.OperationCount, expected[0].OperationCount)

	overwriteFileStarts(t, segments[len(segments)-2:len(segments)-1])
	snapshots := listObjects(t, store, snapshotPattern)
	n.requireRefusal(segments[len(segments)-2]+" is damaged", archive[0], "archive", "verify", "--from", times[1])
	end, err := time.Parse(time.RFC3339Nano, times[1])
	require.NoError(t, err)
	periodArguments := []string{"archive", "verify", "--from", end.Add(-time.Second).Format(time.RFC3339Nano), "--to", times[1]}
	require.WithinRange(t, runOffline[offline.ReplayedPartition](n, archive[0], periodArguments...)[0].Time, end.Add(-2*time.Second), end)
	overwriteFileStarts(t, snapshots)
	n.requireRefusal(`snapshots/.*\.snapshot\.zst`, archive[0], periodArguments...)
}
