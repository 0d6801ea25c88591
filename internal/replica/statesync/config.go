package statesync

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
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
	// maxQueuedRequests bounds the requests that a source holds for one peer. A
	// restore, several repairs and expired requests can overlap.
	maxQueuedRequests = 16 * maxSourceRequests
	// maxQueuedRequestBytes bounds the encoded requests that a source holds for one peer, in all
	// partitions together. It holds at least six requests of maxChunkItems items.
	maxQueuedRequestBytes = 4 << 20
	// maxInvalidItems is the source.invalidCount above which a source is penalized and its items are not logged one by one.
	maxInvalidItems = 4
	// A pivot is abandoned if more than maxRefusedChains, and most of its chains, are refused.
	maxRefusedChains = 64

	// offerInterval is the wait for offers before a pivot is chosen.
	offerInterval = 100 * time.Millisecond
	// minPivotTimeout is the time after which a pivot whose sources may all be faulty yields to another peer's.
	minPivotTimeout = 30 * time.Second
	// maxLeaseAge bounds the certified time between a leased savepoint and the
	// latest one, and with it the disk space that joiners can pin.
	maxLeaseAge = 10 * time.Minute
	// manifestRetryInterval follows a failed repair of the manifest.
	manifestRetryInterval = 10 * time.Second
	// syncInterval bounds the time of a download whose items a restart or a crash loses.
	syncInterval = time.Second
	// minChunkTimeout is the shortest wait after which a chunk is also requested from another source.
	minChunkTimeout = time.Second
	// minRankedResponseTime is the response time below which sources rank alike.
	minRankedResponseTime = 50 * time.Millisecond
	// A demotion lasts demotionTimeouts, and a download without progress is abandoned after stallTimeouts.
	demotionTimeouts = 30
	stallTimeouts    = 10
	// A partition without progress for slotStallTimeouts continues without its restore slot.
	slotStallTimeouts = 2
	slotCheckInterval = 20 * time.Millisecond
)

// Options holds the sizes and intervals of a Service.
type Options struct {
	// ChunkBytes is the expected size of one response on a fast link.
	ChunkBytes int
	// ServeBytesPerSecond limits each serving slot of the Budget, also without a quorum. 0 sets no limit.
	ServeBytesPerSecond int
	// MinLatePivotBytes is the size of a node's state from which it may choose late pivots.
	MinLatePivotBytes uint64
	// MaxLatePivotCores is the size above which a node on a fast link instead follows the batches with spare cores.
	// On 4 cores a late pivot saves a tenth of the CPU time and no elapsed time, and raises the network's
	// settlement p99 by half or more. Raise it only for a node that cannot catch up; see journal/late-pivot.md.
	MaxLatePivotCores int
	// SendsNotices makes such a node request checkpoints and savepoints. Turn it off only to
	// measure their gain; see journal/late-pivot.md.
	SendsNotices bool

	// leaseDuration is how long a pivot outlives a joiner's last message.
	leaseDuration time.Duration
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{ChunkBytes: 4 << 20, MinLatePivotBytes: 1 << 30, MaxLatePivotCores: 2, SendsNotices: true, leaseDuration: 10 * time.Second}
}

// SetLeaseDuration sets how long a pivot outlives a joiner's last message, for a simulation with short intervals.
func (o *Options) SetLeaseDuration(duration time.Duration) { o.leaseDuration = duration }

// Config connects a Service to its partition.
type Config struct {
	Partition protocol.PartitionID
	Verifier  *protocol.Verifier
	Loop      eventloop.Loop
	Store     *storage.PartitionStore
	Sender    peer.Sender
	Budget    *Budget
	Logger    *slog.Logger
	Rand      *rand.Rand
	Options   Options
	// NewTransfer, if set, downloads the pivots from protocol version FirstTransferVersion on.
	NewTransfer          func(*Attempt) Transfer
	FirstTransferVersion uint32
}

// Progress describes the latest restore.
type Progress = engine.RestoreProgress
