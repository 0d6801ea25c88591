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

	var plan, applied offline.Recovery
	objects := server.ListObjects("")
	n.runCommand(0, &plan, "archive", "recover", "--config", archive.GetPath(testnet.ConfigFile))
	require.Equal(t, objects, server.ListObjects(""))
	n.runCommand(0, &applied, "archive", "recover", "--apply", "--config", archive.GetPath(testnet.ConfigFile))
	require.Equal(t, plan, applied)
	require.Greater(t, plan.Partitions[0].DiscardedBatchCount, uint64(2))
	require.NotEmpty(t, server.ListObjects("/discarded/"))
	require.EqualValues(t, 1, plan.Epoch)

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	validator := n.ListValidatorNodes()[0]
	n.waitUntil(func() bool {
		status, err := validator.Admin().GetStatus(t.Context())
		return err == nil && strings.Count(strings.Join(status.Reasons, "\n"), "no member's log is intact") == len(plan.Partitions)
	})
	statementPath := filepath.Join(t.TempDir(), "resume.json")
	var proposal string
	n.waitUntil(func() bool {
		var exitCode int
		proposal, _, exitCode = harness.RunCommand(t.Context(), "resume", "propose", "--network", n.Path, "--output", statementPath)
		return exitCode == 0
	})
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
