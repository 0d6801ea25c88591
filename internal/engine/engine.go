package engine

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrCorruptSavepoint reports a stored savepoint that another restore can repair. From protocol version 4, an
// execution or ExecutorConfig.OnFailure can report it too, for a page that belongs to no chain.
var ErrCorruptSavepoint = errors.New("corrupt savepoint")

// Engine is the implementation of some protocol versions for one partition on one node.
type Engine interface {
	SnapshotSource
	SnapshotSink

	// Open returns the state at the store's latest savepoint, which must exist. It does not fail for a
	// chain with unusable data, but refuses and repairs that chain. The error may wrap ErrCorruptSavepoint.
	Open(config ExecutorConfig) (Executor, error)
	// HandleSnapshotMessage processes a payload of the snapshot lane, and may retain it.
	HandleSnapshotMessage(from protocol.PublicKey, payload []byte) error
	// InterceptStreamMessage reports whether it has processed a payload of the delivery lane. The caller
	// queues any other for StreamProvider.HandleMessage. It is safe for concurrent use.
	InterceptStreamMessage(from protocol.PublicKey, payload []byte) bool
	// Close stops serving and downloading. No callback of a restore runs afterwards.
	Close()
}

// ConvertingEngine is an Engine whose Open can return a ConvertibleExecutor.
type ConvertingEngine interface {
	Engine
	// ConvertSavepoint does the long part of Open for a complete savepoint with Header.Converts. It blocks, and may
	// run outside the loop while ledger, which has saved it, serves reads. The error may wrap ErrCorruptSavepoint.
	ConvertSavepoint(ledger ConvertibleExecutor) (OpenFunc, error)
	// ListSavepointRecords returns the record of each savepoint of version 4, by height. It does not block, and is safe for concurrent use.
	ListSavepointRecords() map[uint64][]byte
}

// OpenFunc is Engine.Open.
type OpenFunc func(config ExecutorConfig) (Executor, error)

// SnapshotSource serves the store's savepoints to peers.
type SnapshotSource interface {
	// SetUnavailableChains receives each new result of Executor.ListUnavailable (P2, P3).
	SetUnavailableChains(chains []UnavailableChain)
	// FindLeasedHeight returns the height of the oldest savepoint that a peer downloads, or the maximum height.
	FindLeasedHeight() protocol.BatchHeight
	// RecordBatch follows each Executor.Commit while a StreamProvider runs. It paces the serving.
	RecordBatch(certificate *protocol.Certificate, timing BatchTiming)
	// AreCheckpointsRequested reports whether a joiner gains from checkpoints ahead of their schedule.
	AreCheckpointsRequested() bool
}

// BatchTiming describes a batch that a partition has applied while voting.
type BatchTiming struct {
	// Duration is the time from the proposal to the application. The batch is late above half of TargetDuration.
	Duration, TargetDuration time.Duration
	// LocalDuration is the part of Duration in which this node built, validated or executed the batch.
	LocalDuration  time.Duration
	HasSpareVoters bool
	// IsRejoining reports that the node is slow because another of its partitions restores.
	IsRejoining bool
}

// SnapshotSink downloads, verifies and stores a savepoint of peers, which is called a pivot.
type SnapshotSink interface {
	// Restore searches for a pivot until it finds one, and downloads it.
	Restore(callbacks RestoreCallbacks)
	// CancelRestore ends the current restore, if any, without a callback.
	CancelRestore()
	// IsSearching reports whether a restore has yet to choose its pivot.
	IsSearching() bool
	// IsAwaitingSlot reports whether a restore waits for those of the node's other partitions.
	IsAwaitingSlot() bool
	// HandleUnreachable ends the wait for the data that was requested from key.
	HandleUnreachable(key protocol.PublicKey)
	// Progress describes the latest restore.
	Progress() RestoreProgress
}

// RestoreCallbacks connect a restore to the replica. They run on the loop.
type RestoreCallbacks struct {
	// IsAcceptable reports whether the replica can continue from pivot, which may not be verified yet.
	IsAcceptable func(pivot *protocol.Certificate) bool
	// IsLinked, if set, reports that parent hashes authenticate pivot, so that votes from before the trust root need not.
	IsLinked func(pivot *protocol.Header) bool
	// OnRejected, if set, receives the unverified pivots of a poll from which none was chosen.
	OnRejected func(pivots []*protocol.Certificate)
	// OnPivot reports the chosen pivot, and again each one that replaces an
	// expired one. It must call proceed once nothing else writes to the store.
	OnPivot func(pivot *protocol.Certificate, proceed func())
	// OnDone reports that the pivot is the store's durable savepoint, or a failed write.
	// After an error that wraps ErrCorruptSavepoint, another restore can succeed.
	OnDone func(error)
	// CountUnreplayed returns the number of batches up to the pivot that an open Executor has yet to apply.
	CountUnreplayed func() uint64
}

// RestoreProgress describes the latest restore.
type RestoreProgress struct {
	Active      bool
	PivotHeight protocol.BatchHeight
	StartTime   time.Time
	// TotalBytes is the size of the pivot's manifest and snapshots before compression. Until
	// the manifest is complete it is an estimate: the size of another partition, or 0.
	TotalBytes uint64
	// DoneBytes is the verified part of TotalBytes, and ReusedBytes the part of that which the store already had.
	DoneBytes, ReusedBytes uint64
	// DownloadedBytes counts the verified data from peers since the node started, as it was transferred.
	DownloadedBytes uint64
	SourceCount     int
	// UsedLatePivot reports that the records and cold channels came from an earlier pivot.
	UsedLatePivot bool
	// InvalidItems counts, by peer, the served items that failed verification.
	InvalidItems map[protocol.PublicKey]uint64
}
