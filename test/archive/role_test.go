package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestArchiveDirectoryIsRefusedWithoutTheArchiveRole(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Validators, spec.Archives = 1, 2 })
	n.sendPayments(3, "credited")
	n.waitUntilPruned()
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	archive := n.ListArchiveNodes()[0]
	withoutSetting, validatorConfig := n.loadFiles(archive).Config, n.loadFiles(n.ListValidatorNodes()[0]).Config
	withoutSetting.Archive, validatorConfig.DataDirectory = false, withoutSetting.DataDirectory
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(withoutSetting.DataDirectory, pattern))
		require.NoError(t, err)
		return paths
	}
	expectedSegments := listPaths("log-*/*.log")
	requireRefusal := func(configuration config.Node, expectedMessage string, arguments ...string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), testnet.ConfigFile)
		require.NoError(t, configuration.Save(path))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // A node that is not refused runs until then.
		defer cancel()
		stdout, stderr, exitCode := harness.RunCommand(ctx, append(arguments, "--config", path)...)
		require.Equal(t, expectedSegments, listPaths("log-*/*.log"))
		require.Equal(t, 1, exitCode, stderr)
		require.Contains(t, stdout+stderr, expectedMessage)
	}

	for _, expectedMessage := range []string{"has role archive, expected validator", "holds a history index"} {
		for _, command := range [][]string{{"prune", "--without-archive"}, {"node"}, {"doctor"}} {
			requireRefusal(validatorConfig, expectedMessage, command...)
		}
		// The directory becomes what 444d282 writes.
		for _, label := range listPaths("*/LABEL") {
			require.NoError(t, os.Remove(label))
		}
	}
	require.NoError(t, os.RemoveAll(filepath.Join(withoutSetting.DataDirectory, "history")))
	requireRefusal(withoutSetting, "archive is false, but nodes_file", "node")

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	n.WaitUntilReady(n.ListNodes())
	runOffline[offline.ReplayedPartition](n, archive, "archive", "verify")
}
