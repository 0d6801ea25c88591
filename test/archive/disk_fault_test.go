package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestStartOnAHungDiskEndsOnSIGTERM(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Validators = 1 })
	nodes := n.ListValidatorNodes()
	require.NoError(t, nodes[0].Admin().SetFaults(n.NewContext(), fault.Settings{FileSystem: fault.FileSystemSettings{Latency: time.Hour}}))
	require.NoError(t, n.Kill(n.NewContext(), nodes))
	require.NoError(t, n.Start(n.NewContext(), nodes))
	require.Eventually(t, func() bool {
		status, err := nodes[0].Admin().GetStatus(t.Context())
		return err == nil && slices.Contains(status.Reasons, "opening data_directory")
	}, harness.Timeout, pollInterval)

	require.NoError(t, n.Terminate(n.NewContext(), nodes))

	log, err := os.ReadFile(nodes[0].GetPath(localnet.LogFile))
	require.NoError(t, err)
	require.Contains(t, string(log), "shutdown did not finish", "the node must exit before Terminate sends SIGKILL")
}

func TestScrubRepairsAndReportsCorruptionThatNoClientReads(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Chains, spec.StateBytes = 40, 8<<20
		// No savepoint is taken during the test, so no compaction reads a table either.
		spec.CheckpointInterval, spec.SavepointInterval = time.Hour, time.Hour
		spec.Config.Testing.InternalOptions = map[string]any{"runtime": map[string]any{"store_scrub_interval": "100ms"}}
	})
	nodes := n.ListValidatorNodes(3)
	storePath := filepath.Join(n.loadFiles(nodes[0]).Config.DataDirectory, "store")
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(nodes[0].GetPath(localnet.LogFile))
		return err == nil && strings.Contains(string(log), "scrubbed the store")
	}, harness.Timeout, pollInterval)

	tables, err := filepath.Glob(filepath.Join(storePath, "*.sst"))
	require.NoError(t, err)
	overwriteFileStarts(t, tables)

	setAsidePath := filepath.Join(storePath, "set-aside-1")
	require.Eventually(t, func() bool {
		status, err := n.client.GetNodeStatus(t.Context(), netclient.ConvertNode(nodes[0].BuildEntry()))
		return err == nil && strings.Contains(strings.Join(status.Warnings, "\n"), setAsidePath)
	}, harness.Timeout, pollInterval)
	for _, table := range tables {
		require.FileExists(t, filepath.Join(setAsidePath, filepath.Base(table)))
	}
	n.WaitUntilReady(nodes)
	n.sendPayments(1, "credited")
	require.Empty(t, n.RequireCleanAudit(audit.Options{}).UncheckedNodes)
}
