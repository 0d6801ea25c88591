package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/s3server"
)

func TestWipedArchiveRestoresFromPeersAndRefillsItsHistory(t *testing.T) {
	for name, hasStore := range map[string]bool{"from another archive": false, "from a history store": true} {
		t.Run(name, func(t *testing.T) {
			n := launchNetwork(t, func(spec *testnet.Spec) {
				useHistoryStores(spec)
				if history := &spec.Config.History; hasStore {
					useHistoryStores(spec, s3server.Start(t).URL)
					history.SnapshotInterval = config.Duration(time.Hour)
				} else {
					history.CacheSize = 0
				}
				spec.Config.Testing.InternalOptions["replica"].(map[string]any)["max_archive_lag_batches"] = 1
			})
			wiped, other := n.ListArchiveNodes(0), n.ListArchiveNodes(1)
			period := n.createPastPeriod()
			expected := n.readPastPeriod(period)
			n.waitUntilPruned()
			n.waitForSavepoints()

			require.NoError(t, n.Wipe(n.NewContext(), wiped))
			n.WaitUntilReady(wiped)
			require.Contains(t, n.readLog(wiped[0]), "restoring from peers")
			n.waitUntilLogs(wiped, func(_ int, log *cairnv1.LogStatus) bool { return len(log.MissingRanges) == 0 })

			require.NoError(t, n.Kill(n.NewContext(), other))
			require.Equal(t, expected, n.readPastPeriod(period))
			require.NoError(t, n.Start(n.NewContext(), other))
			n.WaitUntilReady(other)
			n.sendPayments(1, "credited")
			n.waitUntilPruned()
			require.True(t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
		})
	}
}
