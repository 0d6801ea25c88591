package archive

import (
	"fmt"
	"slices"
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

const importMessage = "importing a snapshot from the history store"

func (n *testNetwork) waitForStoredSnapshots(server *s3server.Server) {
	n.sendPayments(1, "credited")
	for partition := range n.Spec.CountPartitions() {
		n.waitUntil(func() bool { return len(server.ListObjects(fmt.Sprintf("partition-%d/snapshots/", partition))) > 0 })
	}
}

func TestWipedArchiveRestoresFromPeersAndRefillsItsHistory(t *testing.T) {
	for name, hasStore := range map[string]bool{"from another archive": false, "from a history store": true} {
		t.Run(name, func(t *testing.T) {
			var server *s3server.Server
			n := launchNetwork(t, func(spec *testnet.Spec) {
				useHistoryStores(spec)
				if history := &spec.Config.History; hasStore {
					server = s3server.Start(t)
					useHistoryStores(spec, server.URL)
					history.SnapshotInterval = config.Duration(24 * time.Hour)
				} else {
					history.CacheSize = 0
				}
				spec.Config.Testing.InternalOptions["replica"].(map[string]any)["max_archive_lag_batches"] = 1
			})
			wiped, other := n.ListArchiveNodes(0), n.ListArchiveNodes(1)
			if hasStore {
				n.waitForStoredSnapshots(server)
			}
			period := n.createPastPeriod()
			expected := n.readPastPeriod(period)
			n.waitUntilPruned()
			n.waitForSavepoints()
			if hasStore {
				n.waitUntilStored()
			}

			require.NoError(t, n.Wipe(n.NewContext(), wiped))
			n.WaitUntilReady(wiped)
			require.Contains(t, n.readLog(wiped[0]), "restoring from peers")
			require.NotContains(t, n.readLog(wiped[0]), importMessage)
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

func TestWipedArchiveImportsAnOutdatedSnapshotIfNoPeerRuns(t *testing.T) {
	var server *s3server.Server
	n := launchNetwork(t, func(spec *testnet.Spec) {
		server = s3server.Start(t)
		useHistoryStores(spec, server.URL)
		spec.Config.History.SnapshotInterval = config.Duration(24 * time.Hour)
		spec.Config.Testing.InternalOptions["replica"].(map[string]any)["max_archive_lag_batches"] = 1
	})
	n.waitForStoredSnapshots(server)
	n.createPastPeriod()
	n.waitUntilStored()
	wiped, others := n.ListArchiveNodes(0), slices.Concat(n.ListValidatorNodes(), n.ListArchiveNodes(1))
	require.NoError(t, n.Kill(n.NewContext(), others))
	n.updateConfig(wiped[0], func(node *config.Node) { node.AccountsFile = "" })
	logOffset := len(n.readLog(wiped[0]))

	require.NoError(t, n.Wipe(n.NewContext(), wiped))

	n.waitUntil(func() bool {
		return strings.Count(n.readLog(wiped[0])[logOffset:], "opened a savepoint") == n.Spec.CountPartitions()
	})
	require.Contains(t, n.readLog(wiped[0])[logOffset:], importMessage)
	require.NoError(t, n.Start(n.NewContext(), others))
	n.WaitUntilReady(n.ListNodes())
	n.sendPayments(1, "credited")
	require.Empty(t, n.RequireCleanAudit(audit.Options{StateOnly: true}).UncheckedNodes)
}
