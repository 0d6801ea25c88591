package statesync

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	maxChunkItems    = 1 << 13
	maxResponseBytes = 16 << 20
	maxOfferedPivots = 8
	// maxSourceRequests bounds the requests of one joiner at one source, per partition.
	maxSourceRequests = 4
	// maxQueuedRequests bounds the requests that a source holds for one peer. A
	// restore, several repairs and expired requests can overlap.
	maxQueuedRequests = 16 * maxSourceRequests
	// maxInvalidItems is the source.invalidCount above which a source is penalized and its items are not logged one by one.
	maxInvalidItems = 4
	// A pivot is abandoned if more than maxRefusedChains, and most of its chains, are refused.
	maxRefusedChains = 64

	// busyDuration is how long Options.BusyServeBytesPerSecond applies after a late batch.
	busyDuration = time.Second

	// The timeout of a request is medianMultiple times the median of the latest
	// responseTimeSamples, from 1 to maxTimeoutMultiple times Options.ChunkTimeout.
	responseTimeSamples = 15
	medianMultiple      = 4
	maxTimeoutMultiple  = 60
	// A demotion lasts demotionTimeouts, and a download without progress is abandoned after stallTimeouts.
	demotionTimeouts = 30
	stallTimeouts    = 10
	// A partition without progress for slotStallTimeouts continues without its restore slot.
	slotStallTimeouts = 2
	slotCheckInterval = 20 * time.Millisecond
)

// Options holds the sizes and intervals of a Service.
type Options struct {
	// ChunkBytes is the expected size of one response.
	ChunkBytes int
	// ChunkTimeout is the shortest wait after which a chunk is also requested from another source.
	ChunkTimeout time.Duration
	// OfferInterval is the wait for offers before a pivot is chosen.
	OfferInterval time.Duration
	// LeaseDuration is how long a pivot outlives a joiner's last message.
	// MaxLeaseAge bounds the certified time between a leased savepoint and the
	// latest one, and with it the disk space that joiners can pin.
	LeaseDuration time.Duration
	MaxLeaseAge   time.Duration
	// ServeBytesPerSecond paces each serving slot of the Budget. 0 disables pacing.
	ServeBytesPerSecond int
	// BusyServeBytesPerSecond is a further limit while the node's batches are late. 0 disables it.
	BusyServeBytesPerSecond int
	// ShareRestoredPivots makes a joiner offer each pivot that it has finished.
	// Turn it off only to measure its gain; see journal/snapshot-sources.md.
	ShareRestoredPivots bool
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		ChunkBytes:              4 << 20,
		ChunkTimeout:            time.Second,
		OfferInterval:           100 * time.Millisecond,
		LeaseDuration:           10 * time.Second,
		MaxLeaseAge:             10 * time.Minute,
		ServeBytesPerSecond:     128 << 20,
		BusyServeBytesPerSecond: 32 << 20,
		ShareRestoredPivots:     true,
	}
}

// Config connects a Service to its partition.
type Config struct {
	Partition protocol.PartitionID
	Verifier  *protocol.Verifier
	Loop      eventloop.Loop
	Store     *storage.PartitionStore
	Sender    peer.Sender
	Budget    *Budget
	Faults    *fault.Injector
	Logger    *slog.Logger
	Rand      *rand.Rand
	Options   Options
}

// Progress describes the latest restore.
type Progress struct {
	Active      bool
	PivotHeight protocol.BatchHeight
	StartTime   time.Time
	// TotalBytes is the size of the pivot's snapshots. Until the manifest is complete
	// it is an estimate: the size of another partition, or 0.
	TotalBytes uint64
	// CompressionSavedBytes is the part of TotalBytes that compression has kept out of DownloadedBytes.
	CompressionSavedBytes uint64
	// DownloadedBytes counts verified data from peers since the node started, and
	// ReusedBytes the data of this pivot that the store already had.
	DownloadedBytes, ReusedBytes uint64
	SourceCount                  int
	// InvalidItems counts, by peer, the served items that failed verification.
	InvalidItems map[protocol.PublicKey]uint64
}
