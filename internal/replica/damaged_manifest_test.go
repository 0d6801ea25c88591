package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestScrubRepairsAWrongManifestPage(t *testing.T) {
	c := launchCluster(t, nil)
	n, waitForRead := c.nodes[0], func(int) error { return nil }
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(10 * time.Second)
	store := n.config.Store
	require.NoError(t, store.Import([]storage.Item{{Key: store.LocateManifestPage(n.getLatestPivot().ManifestRoot), Data: []byte("damaged")}}))

	require.ErrorIs(t, n.ScrubChains(waitForRead), ledger.ErrDamagedManifest)

	require.False(t, c.RunUntil(5*time.Second, func() bool { return !n.Status().Serving }))
	require.NoError(t, n.ScrubChains(waitForRead))
}
