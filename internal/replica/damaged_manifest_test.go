package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestScrubRepairsAWrongManifestPage(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // See TestVersion4ScrubSavesDamagedRowsAndOutcomesFromMemory.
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

// damagingEngine flips a bit of the first page that a restore stores, which is one of the manifest.
type damagingEngine struct {
	storage.Engine
	hasDamaged bool
}

func (e *damagingEngine) damageFirstValue(mutations []storage.Mutation) []storage.Mutation {
	if !e.hasDamaged && len(mutations) > 0 && len(mutations[0].Value) > 0 {
		e.hasDamaged = true
		mutations[0].Value = slices.Clone(mutations[0].Value)
		mutations[0].Value[len(mutations[0].Value)-1] ^= 1
	}
	return mutations
}

func (e *damagingEngine) Write(mutations []storage.Mutation) error {
	return e.Engine.Write(e.damageFirstValue(mutations))
}

func (e *damagingEngine) Ingest(mutations []storage.Mutation) error {
	return e.Engine.Ingest(e.damageFirstValue(mutations))
}

func TestRestoreStartsAgainIfItsStoredManifestIsDamaged(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(10 * time.Second)
	damaging := &damagingEngine{Engine: storage.NewMemoryEngine(n.faults)}
	c.configure = func(config *Config) {
		var err error
		config.Store, err = storage.NewStore(damaging, n.faults).OpenPartition(0)
		require.NoError(t, err)
		config.ImportGenesis = nil
	}
	n.files = vfs.NewMem()

	n.restartProcess()

	c.waitUntil("failure or readiness", func() bool { return n.Status().Err != nil || n.Status().Phase == PhaseReady })
	require.NoError(t, n.Status().Err)
	require.True(t, damaging.hasDamaged)
	c.waitUntilReady()
}
