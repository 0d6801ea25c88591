package storage

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// compactionWrites is Pebble's category for the output of a compaction.
	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
	// minCompactionBytesPerSecond is about twice what 30,000 payments/s need on a new network.
	minCompactionBytesPerSecond = 16 << 20
	// maxPacedSublevels is the excess depth of level 0 from which compactions run at full speed.
	maxPacedSublevels = 5
	// fillPerSublevel is the share by which a lower level exceeds its size limit that counts as one excess sublevel.
	fillPerSublevel = 0.25
)

// compactionPacer spreads the writes of compactions over time, so that they take neither a core
// nor the disk from the votes. Its rate doubles with each sublevel by which compactions
// are behind. See docs/internals/storage.md#checkpoint-store.
type compactionPacer struct {
	limiter *rate.Limiter
	depth   int
	// database is nil until Pebble has opened. Until then the rate has no limit, because pebble.Open can wait for a compaction.
	database atomic.Pointer[pebble.DB]
	// After stopPacing, no write waits.
	pacing     context.Context
	stopPacing context.CancelFunc
}

func newCompactionPacer(ctx context.Context, options *pebble.Options) *compactionPacer {
	p := &compactionPacer{limiter: rate.NewLimiter(rate.Inf, tableWriteBytes), depth: options.L0CompactionThreshold / 2}
	p.pacing, p.stopPacing = context.WithCancel(ctx)
	return p
}

func computeCompactionRate(excessSublevels int) rate.Limit {
	if excessSublevels >= maxPacedSublevels {
		return rate.Inf
	}
	return rate.Limit(int(minCompactionBytesPerSecond) << max(excessSublevels, 0))
}

// countExcessSublevels returns the backlog of the level that is furthest behind. Level 0 has precedence in Pebble,
// so a rate that only just suffices for it would leave deleted values in the lower levels for ever.
func (p *compactionPacer) countExcessSublevels(metrics *pebble.Metrics) int {
	excess := int(metrics.Levels[0].Sublevels) - p.depth
	for level := 1; level < len(metrics.Levels)-1; level++ {
		// The factor includes the values that the level's tombstones would delete.
		excess = max(excess, int((metrics.Levels[level].CompensatedFillFactor-1)/fillPerSublevel))
	}
	return excess
}

// paceFile returns file with paced writes, and adapts the rate. The caller must not hold Pebble's lock.
func (p *compactionPacer) paceFile(file vfs.File) vfs.File {
	if database := p.database.Load(); database != nil {
		p.limiter.SetLimit(computeCompactionRate(p.countExcessSublevels(database.Metrics())))
	}
	return &compactionFile{file, p}
}

type compactionFile struct {
	vfs.File
	pacer *compactionPacer
}

func (f *compactionFile) Write(data []byte) (int, error) {
	_ = f.pacer.limiter.WaitN(f.pacer.pacing, min(len(data), tableWriteBytes)) // It fails only after stopPacing.
	return f.File.Write(data)
}
