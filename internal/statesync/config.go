package statesync

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	maxChunkItems    = 1 << 13
	maxResponseBytes = 16 << 20
	maxOfferedPivots = 8
	// maxSourceRequests bounds the requests of one joiner at one source, per partition.
	maxSourceRequests = 4
	// A source that missed a timeout is not asked again, and a download without
	// progress is abandoned, after these multiples of ChunkTimeout.
	sourcePenaltyTimeouts = 3
	stallTimeouts         = 8
)

// Options holds the sizes and intervals of a Service.
type Options struct {
	// ChunkBytes is the expected size of one response.
	ChunkBytes int
	// ChunkTimeout is the wait after which a chunk is also requested from another source.
	ChunkTimeout time.Duration
	// OfferInterval is the wait for offers before a pivot is chosen.
	OfferInterval time.Duration
	// LeaseDuration is how long a pivot outlives a joiner's last message.
	// MaxLeaseAge bounds the renewals, and with them the disk space that a joiner can pin.
	LeaseDuration time.Duration
	MaxLeaseAge   time.Duration
	// ServeBytesPerSecond paces each serving slot of the Budget. 0 disables pacing.
	ServeBytesPerSecond int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		ChunkBytes:          4 << 20,
		ChunkTimeout:        3 * time.Second,
		OfferInterval:       100 * time.Millisecond,
		LeaseDuration:       10 * time.Second,
		MaxLeaseAge:         10 * time.Minute,
		ServeBytesPerSecond: 128 << 20,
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
	// TotalBytes is the size of the pivot's snapshots. It is 0 until the manifest is complete.
	TotalBytes uint64
	// DownloadedBytes counts verified data from peers since the node started, and
	// ReusedBytes the data of this pivot that the store already had.
	DownloadedBytes, ReusedBytes uint64
	SourceCount                  int
	// InvalidItems counts, by peer, the served items that failed verification.
	InvalidItems map[protocol.PublicKey]uint64
}
