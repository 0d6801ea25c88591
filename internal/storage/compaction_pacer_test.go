package storage

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestCompactionRateRisesWithTheDepthOfLevel0(t *testing.T) {
	for excessSublevels, expected := range map[int]rate.Limit{-8: 16 << 20, 0: 16 << 20, 1: 32 << 20, 4: 256 << 20, 5: rate.Inf, 900: rate.Inf} {
		require.Equal(t, expected, computeCompactionRate(excessSublevels), "%d excess sublevels", excessSublevels)
	}
}

func TestTombstonesBelowLevel0RaiseTheCompactionRate(t *testing.T) {
	pacer := newCompactionPacer(t.Context(), &pebble.Options{L0CompactionThreshold: 16})
	for fillFactor, expected := range map[float64]int{0: 1, 1: 1, 1.5: 2, 2.25: maxPacedSublevels} {
		var metrics pebble.Metrics
		metrics.Levels[0].Sublevels, metrics.Levels[5].CompensatedFillFactor = 9, fillFactor
		require.Equal(t, expected, pacer.countExcessSublevels(&metrics), "fill factor %g", fillFactor)
	}
}

func TestCompactionsArePacedOnlyAfterOpening(t *testing.T) {
	pacer := newCompactionPacer(t.Context(), newPebbleOptions())
	pacer.paceFile(nil)
	require.Equal(t, rate.Inf, pacer.limiter.Limit())

	pacer.database.Store(openTestEngine(t, vfs.NewMem()).(*pebbleEngine).database)
	pacer.paceFile(nil)
	require.Equal(t, computeCompactionRate(0), pacer.limiter.Limit())
}

func TestPacedCompactionDelaysNeitherWritesNorClose(t *testing.T) {
	engine := openTestEngine(t, vfs.NewMem()).(*pebbleEngine)
	engine.pacer.database.Store(nil) // The limit then stays.
	engine.pacer.limiter.SetLimit(1)
	value := bytes.Repeat([]byte{1}, 2*tableWriteBytes)
	// A compaction that waits for the limiter has borrowed tokens from it.
	require.Eventually(t, func() bool {
		return engine.Ingest([]Mutation{{[]byte("key 1"), value}, {[]byte("key 2"), value}}) != nil || engine.pacer.limiter.Tokens() < 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, engine.Ingest([]Mutation{newMutation("key 1", "ingested")}))
	require.NoError(t, engine.Write([]Mutation{newMutation("key 2", "written")}))
	require.NoError(t, engine.Sync())
	require.NoError(t, engine.Close())
}
