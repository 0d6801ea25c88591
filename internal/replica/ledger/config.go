package ledger

import (
	"log/slog"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Package engine describes these errors.
var (
	ErrUnknownChain   = engine.ErrUnknownChain
	ErrChainStopped   = engine.ErrChainStopped
	ErrChainRefused   = engine.ErrChainRefused
	ErrChainRestoring = engine.ErrChainRestoring
	ErrVersionExpired = engine.ErrVersionExpired
	ErrInvalidBatch   = engine.ErrInvalidBatch
)

const (
	// maxBlocksBytes, maxIncomingAcks and maxCheckpoints keep a built body, with an
	// epoch change, below protocol.MaxBodyBytes and protocol.MaxListItems.
	maxBlocksBytes  = 8 << 20
	maxIncomingAcks = 1 << 16
	maxCheckpoints  = 1 << 12
	// ackBytes bounds the encoded size of an ack.
	ackBytes = 32
	// changesPerTask is the number of chains that one parallel task executes.
	changesPerTask = 128
	// changesPerGroup is the number of chains that are prefetched together.
	changesPerGroup = 32
	// maxPooledChanges bounds the memory that one execution passes on to the next.
	maxPooledChanges = 1 << 15
	// commitPrefetchDistance and savePrefetchDistance are the numbers of chains by which those prefetches run ahead.
	commitPrefetchDistance, savePrefetchDistance = 8, 2
	// replayedChainsPerTask is the number of chains that one parallel task replays, with one cursor.
	replayedChainsPerTask = 256
	// tailEffectsPerArray is the unit in which a Tail grows.
	tailEffectsPerArray = 1024
	// maxTailBytes keeps the indexes of a Tail within 32 bits.
	maxTailBytes = 1 << 30
	// typicalChainBytes estimates the memory of a chain that is not loaded yet.
	typicalChainBytes = 4 << 10
	// prefetchBytesPerChain keeps the prefetch of a quiet partition small.
	prefetchBytesPerChain = 8 << 10
	// chainsPerPreload is the number of heads that a preloader reads with one cursor.
	chainsPerPreload = 512
	// preloadPercent is the part of the cache that a preloader may fill.
	preloadPercent = 75
	// slotOverheadBytes estimates the memory of a slot beside its current version.
	slotOverheadBytes = 640
	// manifestBytesPerChain estimates the memory of an entry of the manifest, which is always loaded.
	manifestBytesPerChain = 75
	// evictionScanFactor is the number of slots examined for each chain used.
	evictionScanFactor = 4
	// maxSlotsPerArray bounds the arrays of a slotSlab.
	maxSlotsPerArray = 1024
	// maxSavesPerWrite bounds the chains in one store write.
	maxSavesPerWrite = 1024
	// maxInlineRepairBatches is the lag at which a repair finishes on the loop.
	maxInlineRepairBatches = 4
	// maxConcurrentFetches bounds the outstanding Config.FetchSnapshot calls.
	maxConcurrentFetches = 32
)

// Options are the tunable limits of a Ledger.
type Options struct {
	// CacheBytes is the memory budget of the partition's manifest and loaded chains. Chains
	// with unsaved changes or undelivered messages stay loaded beyond it.
	CacheBytes int
	// MaxBatchBytes limits the blocks and emitted acks of a built batch. One
	// block is always admitted.
	MaxBatchBytes int
	// MaxBatchCheckpoints limits the checkpoint blocks of a built batch.
	MaxBatchCheckpoints int
	// RepairRetryInterval is the delay after a failed attempt to repair a chain.
	RepairRetryInterval time.Duration
	// RepairStepBatches bounds the batches that one offloaded repair step reads.
	RepairStepBatches protocol.BatchHeight
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		CacheBytes: 256 << 20, MaxBatchBytes: maxBlocksBytes, MaxBatchCheckpoints: 2048,
		RepairRetryInterval: time.Second, RepairStepBatches: 256,
	}
}

// Config connects a Ledger to its node. Callbacks run on the loop and must not
// call Commit. The On callbacks may be nil.
type Config struct {
	Options
	Network   *protocol.Network
	Verifier  *protocol.Verifier
	Partition protocol.PartitionID
	Loop      eventloop.Loop
	Store     *storage.PartitionStore
	Logger    *slog.Logger
	// PreviouslyUnavailable is ListUnavailable of the ledger that this one replaces
	// within a process, if any. Its stopped chains stay stopped (P3).
	PreviouslyUnavailable []UnavailableChain
	// Heads may be nil. Open empties it.
	Heads *VerifiedHeads

	// ReadBatch reads a committed batch from the log. It is called from any
	// goroutine and may block.
	ReadBatch func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
	// FetchSnapshot puts the verified snapshot that entry names into the store,
	// replacing corrupt local copies and stored, which may be nil. It then calls done on the loop.
	FetchSnapshot func(id protocol.ChainID, entry protocol.ManifestEntry, stored *protocol.ManifestEntry, done func(error))
	// MayDropLog, if set, reports that a stopped chain can be fetched from peers after a restart, so
	// that the log need not keep its batches. It affects only RetentionFloor: a restart replays them if they remain.
	MayDropLog func(id protocol.ChainID) bool

	// OnChainStateChange reports that a chain has stopped running or runs again.
	OnChainStateChange func(id protocol.ChainID, state ChainState, cause error)
	// OnFailure reports a failed write that stops every chain of the partition.
	OnFailure func(error)
}
