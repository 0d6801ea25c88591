package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestValidatorStartsFromASnapshotFile(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.HugeChainBytes = 0, 200<<10 })
	holdDelivery := func(isHeld bool) {
		require.NoError(t, n.UpdateFaults(n.NewContext(), n.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = isHeld }))
	}
	holdDelivery(true)
	n.sendPayments(4, "sent")
	n.waitForSavepoints()
	// These payments give the savepoint a log tail.
	n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "20", "--duration", "3s", "--wait", "sent")

	source, joiner, path := n.ListValidatorNodes(0), n.ListValidatorNodes(1), filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, n.Kill(n.NewContext(), source))
	exported := runOffline[offline.SnapshotPartition](n, source[0], "snapshot", "export", path)
	require.GreaterOrEqual(t, exported[0].UnfinishedMessages+exported[1].UnfinishedMessages, uint64(4))
	require.Equal(t, exported, runOffline[offline.SnapshotPartition](n, joiner[0], "snapshot", "verify", path))
	n.requireRefusal("has already run", source[0], "snapshot", "import", path)
	n.restartWithoutDownload(source[0])

	require.NoError(t, n.EraseData(n.NewContext(), joiner))
	requireAlteredFilesRefused(t, n.loadFiles(joiner[0]), path)
	for range 2 {
		require.Equal(t, exported, runOffline[offline.SnapshotPartition](n, joiner[0], "snapshot", "import", path))
	}
	n.restartWithoutDownload(joiner[0])

	// Every further certificate needs the joiner's vote.
	require.NoError(t, n.Kill(n.NewContext(), source))
	holdDelivery(false)
	n.WaitUntilDrained(n.ListValidatorNodes(1, 2, 3))
	n.RequireCleanAudit(audit.Options{})
}

func requireAlteredFilesRefused(t *testing.T, node *offline.Node, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; offset < len(content); offset += 1 + min(offset/20, 499) {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		for _, altered := range [][]byte{flipped, content[:offset]} {
			_, err := node.ImportSnapshot(t.Context(), bytes.NewReader(altered))
			require.Error(t, err, "offset %d of %d", offset, len(content))
		}
	}
	_, err = node.ImportSnapshot(t.Context(), bytes.NewReader(append(content, 0)))
	require.ErrorContains(t, err, "after its last partition")
	written, err := filepath.Glob(filepath.Join(node.Config.DataDirectory, "*"))
	require.NoError(t, err)
	require.Empty(t, written)
}

func TestFilesVerifyAcrossCommitteeChange(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	archive, path := n.ListArchiveNodes(), filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, n.Replace(n.NewContext(), n.ListValidatorNodes(3)))
	n.WaitUntilReady(n.ListNodes())
	n.sendPayments(2, "credited")
	n.waitUntilPruned()
	require.Equal(t, 3, n.countVerifiedOperations(archive[0]), "two payments and the committee change")

	require.NoError(t, n.Kill(n.NewContext(), archive))
	runOffline[offline.SnapshotPartition](n, archive[0], "snapshot", "export", path)
	for _, verified := range runOffline[offline.SnapshotPartition](n, archive[0], "snapshot", "verify", path) {
		require.EqualValues(t, 1, verified.Epoch)
	}

	// A node whose trust root is epoch 1 cannot export the change that leads there.
	source := n.loadFiles(archive[0])
	committee, err := n.client.SyncEpochs(n.NewContext(), 1)
	require.NoError(t, err)
	source.Verifier, err = protocol.NewVerifier(source.Genesis, protocol.Ed25519, committee)
	require.NoError(t, err)
	var file bytes.Buffer
	_, err = source.ExportSnapshot(t.Context(), &file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, file.Bytes(), 0o600))
	n.requireRefusal("lacks the committee changes from epoch 0 to 1", archive[0], "snapshot", "verify", path)
}

func TestValidatorCatchesUpFromASnapshotFileOlderThanEveryLog(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.History.PruneWithoutArchive = 0, true })
	joiner, path := n.ListValidatorNodes(3), filepath.Join(t.TempDir(), "snapshot")
	n.waitUntilPruned()
	require.NoError(t, n.Kill(n.NewContext(), joiner))
	runOffline[offline.SnapshotPartition](n, joiner[0], "snapshot", "export", path)
	require.NoError(t, n.Start(n.NewContext(), joiner))
	n.WaitUntilReady(joiner)
	n.sendPayments(3, "credited")
	n.waitUntilPruned()

	require.NoError(t, n.EraseData(n.NewContext(), joiner))
	runOffline[offline.SnapshotPartition](n, joiner[0], "snapshot", "import", path)
	require.NoError(t, n.Start(n.NewContext(), joiner))
	n.WaitUntilReady(joiner)
	require.Empty(t, n.RequireCleanAudit(audit.Options{}).UncheckedNodes)
}
