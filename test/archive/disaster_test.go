package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/test/harness"
	"github.com/corvane-pay/cairn/test/s3server"
)

// proposeResume repeats "resume propose" while the nodes are starting.
func (n *testNetwork) proposeResume(outputPath string, flags ...string) (stdout, stderr string, exitCode int) {
	n.waitUntil(func() bool {
		stdout, stderr, exitCode = harness.RunCommand(n.t.Context(), append([]string{"resume", "propose", "--network", n.Path, "--output", outputPath}, flags...)...)
		return exitCode == 0 || strings.Contains(stderr, "--recovery-id")
	})
	return stdout, stderr, exitCode
}

func TestResumeNeedsNoRecoveryIfTheArchivesKeepTheirDisks(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+t.TempDir()) })
	n.sendPayments(1, "credited")
	n.waitUntilStored()
	require.NoError(t, n.Kill(n.NewContext(), n.ListValidatorNodes()))
	require.NoError(t, n.Wipe(n.NewContext(), n.ListValidatorNodes()))

	_, stderr, exitCode := n.proposeResume(filepath.Join(t.TempDir(), "resume.json"))

	require.Zero(t, exitCode, stderr)
}

// This test follows "Every machine is lost" in docs/operating/backup.md.
func TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost(t *testing.T) {
	var server *s3server.Server
	n := launchNetwork(t, func(spec *testnet.Spec) {
		server = s3server.Start(t)
		useHistoryStores(spec, server.URL)
		spec.Config.Testing.TraceFile = "" // The lost batches are certified again with other content.
	})
	archive, closingPath := n.ListArchiveNodes()[0], filepath.Join(t.TempDir(), "day.closing")
	require.NoError(t, n.Replace(n.NewContext(), n.ListValidatorNodes(3)))
	period := n.createPastPeriod()
	expected := n.readPastPeriod(period)
	n.runCommand(0, nil, "audit", "--network", n.Path, "--at", period.end, "--save", closingPath)
	n.requireRefusal("is running at", archive, "archive", "recover", "--apply")

	loadContext, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		harness.RunCommand(loadContext, "load", "--network", n.Path, "--rate", "500", "--duration", "2m", "--timeout", "1s")
	})
	n.waitUntilStored()
	n.waitUntilStored()
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	stopLoad()
	load.Wait()
	require.NoError(t, n.EraseData(n.NewContext(), n.ListNodes()))
	for _, node := range n.ListNodes() {
		require.NoError(t, os.RemoveAll(node.GetPath("launched")))
	}
	// The uploads of partition 1 were behind, so partition 0 holds credits whose debits are lost.
	segments := server.ListObjects("partition-1/segments")
	for _, name := range segments[len(segments)-2:] {
		server.DeleteObject(name)
	}

	// Without "archive recover --apply", the archives start from those different ends.
	statementPath := filepath.Join(t.TempDir(), "resume.json")
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	_, refusal, exitCode := n.proposeResume(statementPath)
	require.Equal(t, 1, exitCode)
	require.Contains(t, refusal, "cairn archive recover --apply")
	require.NoFileExists(t, statementPath)
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))

	var plan offline.Recovery
	var applied struct {
		offline.Recovery
		RecoveryID string `json:"recovery_id"`
	}
	objects := server.ListObjects("")
	n.runCommand(0, &plan, "archive", "recover", "--config", archive.GetPath(testnet.ConfigFile))
	require.Equal(t, objects, server.ListObjects(""))
	n.runCommand(0, &applied, "archive", "recover", "--apply", "--config", archive.GetPath(testnet.ConfigFile))
	require.Equal(t, plan, applied.Recovery)
	require.Greater(t, plan.Partitions[0].DiscardedBatchCount, uint64(2))
	require.NotEmpty(t, server.ListObjects("/discarded/"))
	require.EqualValues(t, 1, plan.Epoch)

	// The disks of the first attempt still hold the discarded batches.
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	_, refusal, _ = n.proposeResume(statementPath, "--recovery-id", applied.RecoveryID)
	require.Contains(t, refusal, "does not match")
	require.NoFileExists(t, statementPath)
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), n.ListNodes()))
	n.runCommand(0, &applied, "archive", "recover", "--apply", "--config", archive.GetPath(testnet.ConfigFile))
	for index, first := range plan.Partitions {
		require.GreaterOrEqual(t, applied.Partitions[index].BatchHeight, first.BatchHeight, "the second cut of partition %d", index)
	}
	plan = applied.Recovery

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	validator := n.ListValidatorNodes()[0]
	n.waitUntil(func() bool {
		status, err := validator.Admin().GetStatus(t.Context())
		return err == nil && strings.Count(strings.Join(status.Reasons, "\n"), "no member's log is intact") == len(plan.Partitions)
	})
	proposal, stderr, exitCode := n.proposeResume(statementPath, "--recovery-id", applied.RecoveryID)
	require.Zero(t, exitCode, stderr)
	for _, partition := range plan.Partitions {
		require.Regexp(t, fmt.Sprintf(`partition %d +resumes after batch %d of`, partition.Partition, partition.BatchHeight), proposal)
	}
	for index, key := range n.Keyring.GovernanceKeys[:2] {
		keyPath := filepath.Join(t.TempDir(), fmt.Sprint(index))
		require.NoError(t, netdir.WriteKeyFile(keyPath, key))
		n.runCommand(0, nil, "resume", "sign", statementPath, "--key", keyPath)
	}
	n.runCommand(0, nil, "resume", "submit", statementPath, "--admin", validator.Addresses.Admin)

	n.WaitUntilDrained(n.ListNodes())
	require.Equal(t, expected, n.readPastPeriod(period))
	newest := plan.Partitions[0].LastOperation
	require.WithinDuration(t, plan.Time, newest.Time, time.Second)
	n.runCommand(0, nil, "receipt", "--network", n.Path, "--from", fmt.Sprint(newest.Chain), "--id", newest.ID.String())
	n.runLoadWithTimes(1, time.Second)
	n.WaitUntilDrained(n.ListNodes())
	n.waitUntilStored()
	report := n.RequireCleanAudit(audit.Options{})
	require.True(t, report.FromGenesis)
	require.Empty(t, report.Ledger.InFlight)
	n.RequireCleanAudit(audit.Options{SincePath: closingPath})
	require.Equal(t, report.Counts.Operations, n.countVerifiedOperations(archive))
	require.Empty(t, n.getWarnings(archive))
}
