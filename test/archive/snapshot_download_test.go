package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/s3server"
)

func TestEmptyArchiveRetriesASnapshotDownloadThatBreaksMidway(t *testing.T) {
	var server *s3server.Server
	n := launchNetwork(t, func(spec *testnet.Spec) {
		server = s3server.Start(t)
		useHistoryStores(spec, server.URL)
		// Half of a snapshot then holds several compressed blocks, so the import has begun when the download breaks.
		spec.StateBytes, spec.Config.History.SnapshotInterval = 4<<20, config.Duration(time.Second)
	})
	n.sendPayments(3, "credited")
	n.waitUntil(func() bool {
		for partition := range n.Spec.CountPartitions() {
			if names := server.ListObjects(fmt.Sprintf("partition-%d/snapshots/", partition)); strings.Count(strings.Join(names, " ")+" ", ".snapshot.zst ") < 2 {
				return false
			}
		}
		return true
	})
	// A snapshot is usable only with its batch, which can reach the store later.
	logs := n.getLogs(n.ListValidatorNodes()[0])
	n.waitUntilLogs(n.ListArchiveNodes(), func(partition int, log *cairnv1.LogStatus) bool {
		return log.GetStoredBatchHeight() >= logs[partition].LastBatchHeight
	})
	archive := n.ListArchiveNodes(0)
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), archive))
	n.updateConfig(archive[0], func(node *config.Node) { node.AccountsFile = "" })
	server.SetFault(s3server.FaultBrokenSnapshots)
	logOffset := len(n.readLog(archive[0]))
	require.NoError(t, n.Start(n.NewContext(), archive))
	n.waitUntil(func() bool {
		output := n.readLog(archive[0])[logOffset:]
		require.True(t, archive[0].IsRunning(), output)
		require.NotContains(t, output, "restoring from peers")
		return strings.Contains(output, "waits until the store answers")
	})
	require.Contains(t, n.readLog(archive[0])[logOffset:], "the download failed")

	server.SetFault(s3server.FaultNone)
	require.NoError(t, n.Start(n.NewContext(), n.ListArchiveNodes(1)))
	n.WaitUntilReady(n.ListArchiveNodes())
	require.NotContains(t, n.readLog(archive[0])[logOffset:], "restoring from peers")
	require.Empty(t, n.RequireCleanAudit(audit.Options{StateOnly: true}).UncheckedNodes)
}
