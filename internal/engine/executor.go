package engine

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrInvalidBatch reports a batch that disagrees with its re-execution.
var ErrInvalidBatch = errors.New("invalid batch")

// ExecutorConfig connects an Executor to its replica. The On callbacks may be nil. They can run
// inside any call to the Executor, also one outside the loop, and must not call it.
type ExecutorConfig struct {
	// PreviouslyUnavailable is ListUnavailable of the Executor that this one replaces
	// within a process, if any. Its stopped chains stay stopped (P3).
	PreviouslyUnavailable []UnavailableChain
	// MayDropLog, if set, reports that a stopped chain can be fetched from peers after a restart, so
	// that the log need not keep its batches. It affects only Saver.RetentionFloor.
	MayDropLog func(id protocol.ChainID) bool
	// OnChainStateChange reports that a chain has stopped running or runs again.
	OnChainStateChange func(id protocol.ChainID, state ChainState, cause error)
	// OnFailure reports a failed write that stops every chain of the partition.
	OnFailure func(error)
}

// Executor is the state of one partition after a batch. It checks no owner signature and no vote.
type Executor interface {
	BatchExecutor
	TailReplayer
	CheckpointSchedule
	Saver
	ChainReader
	Admission

	// StartStreams is called once, when the Executor is at tip and the replica can vote.
	StartStreams(config StreamConfig, tip *protocol.Certificate) StreamProvider
	// ListUnavailable returns, in order, the chains that have individually stopped running.
	ListUnavailable() []UnavailableChain
	// Status returns the current figures, in constant time.
	Status() Status
	// Close starts no more saves or repairs. The failure of a save in progress is still reported.
	Close()
}

// ConvertibleExecutor is an Executor that applies no batch after the one with Header.Converts. Engine.Open then returns its successor.
type ConvertibleExecutor interface {
	Executor
	// CompleteSavepoint reports whether that batch is a durable savepoint with every chain, which the conversion needs.
	// If the savepoint lacks chains that have been repaired since, it starts to save it again.
	CompleteSavepoint() bool
	// IsSavingCheckpoints reports whether the save of a committed checkpoint can still fail, and stop its chain.
	IsSavingCheckpoints() bool
}

// BatchExecutor builds, verifies and applies the batch at NextHeight. Only Commit changes what readers see.
// Build and the Execute methods run outside the loop, while no other call is in progress.
// They return an error for an epoch or a Body of a version that they do not implement.
type BatchExecutor interface {
	NextHeight() protocol.BatchHeight
	// Build returns a batch with as much of input as can apply and fits, and the checkpoints that are due.
	// It sets the fields of header that follow from input and from the batch. It leaves out chains that are not running.
	Build(input BuildInput, header *protocol.Header) (Execution, error)
	// Execute compares body, and the fields of header that Build sets, with their re-execution. A chain
	// that is not running is taken on trust; see ListExcluded. The error wraps ErrInvalidBatch if the batch is wrong.
	Execute(header *protocol.Header, body Body) (Execution, error)
	// ExecuteProposal is Execute, and also checks that evidence proves the messages and acks of body. That proof holds
	// only once the header hashes in missing are known to be certified. See StreamProvider.FetchCertificates.
	ExecuteProposal(header *protocol.Header, body Body, evidence []byte) (execution Execution, missing []protocol.Hash, err error)
	// ExecuteCertified is Execute, except that it may omit checks which a quorum has made. The result must not be voted for.
	ExecuteCertified(header *protocol.Header, body Body) (Execution, error)
	// ListExcluded returns, in order, the chains that a vote for execution must exclude now. It first executes those that
	// have started to run since Execute, and no longer excludes each that matches and whose operations pass areAuthorized.
	ListExcluded(execution Execution, areAuthorized func([]Request) bool) []protocol.ChainID
	// Commit applies execution and starts its saves. The batch and certificate must already be durable in the log.
	Commit(execution Execution, certificate *protocol.Certificate) error
}

// BuildInput is what a leader offers for the next batch.
type BuildInput struct {
	Timestamp protocol.Timestamp
	// Nonce and, from protocol version 4 on, Generation become those of the header.
	Nonce      protocol.Salt
	Generation protocol.Generation
	// Epoch is the record of the epoch that certifies the batch, and EpochChange, if not nil, ends that epoch.
	Epoch       *protocol.EpochRecord
	EpochChange *protocol.EpochChange
	// Operations may be in any order of chains. The order within a chain is kept.
	Operations []Request
	Selection  Selection
	// Checkpoints lists chains to checkpoint beside those that are due. MaxCheckpoints, unless it is 0, bounds both together.
	Checkpoints    []protocol.ChainID
	MaxCheckpoints int
	// Skip, if set, reports the chains that cannot get a quorum. The batch must need no vote for them.
	Skip func(protocol.ChainID) bool
}

// Request is an operation together with its signed digest and the signing key.
type Request struct {
	Operation *protocol.Operation
	Digest    protocol.Hash
	Key       protocol.PublicKey
	// Hints may be nil, or wrong. Execution ignores it.
	Hints *protocol.SignatureHints
}

// NewSignatureCheck returns the check of the owner signature of r.
func (r *Request) NewSignatureCheck() protocol.SignatureCheck {
	check := protocol.SignatureCheck{Key: r.Key, Digest: r.Digest, Signature: r.Operation.Signature}
	if r.Hints != nil {
		check.Hints = r.Hints[:]
	}
	return check
}

// Execution is the speculative result of one batch. Several can exist for one height, and any of them can be committed.
// Once one is, all of them are valid only until the next Build or Execute, so their memory can be reused. The Body stays valid.
type Execution interface {
	Body() Body
	// Authorizations lists the operations of the executed chains, in the order of Body.IterateOperations,
	// each with the key that must have signed it. The key of a committee change is zero.
	Authorizations() []Request
	// IterateOutcomes yields each element of Authorizations with the outcome that the state stores.
	IterateOutcomes(yield func(*Request, Outcome) bool)
}

// TailReplayer applies the batches from the pivot's ReplayFrom to the pivot, whose effects its checkpoints may lack.
type TailReplayer interface {
	// IsReplaying reports whether the state is below its pivot. Until then it accepts batches only through a Tail.
	IsReplaying() bool
	// NewTail returns an empty Tail that starts at NextHeight. IsReplaying must be true.
	NewTail() Tail
}

// Tail holds the batches up to the pivot, or as many as fit in memory. One goroutine at a time may fill it, outside the loop too.
type Tail interface {
	// NextHeight returns the height of the batch that AddBatch expects.
	NextHeight() protocol.BatchHeight
	// AddBatch checks the encoded body against its certified header, and may retain both. It reports
	// whether the body can have an epoch change or a committee change. After an error, the Tail is unusable.
	AddBatch(header *protocol.Header, body []byte) (concernsCommittee bool, err error)
	IsComplete() bool
	// Replay executes and commits a complete Tail, and then calls done on the loop. The verifier must know its epochs.
	Replay(done func(error))
}

// CheckpointSchedule describes the uncovered chains: those with a change that no checkpoint covers.
// Each skip function may be nil, and reports the chains to ignore.
type CheckpointSchedule interface {
	// HasDueCheckpoints reports whether a batch built at timestamp would have a checkpoint.
	HasDueCheckpoints(timestamp protocol.Timestamp, skip func(protocol.ChainID) bool) bool
	// FindOldestUncovered returns the timestamp of the oldest uncovered change.
	FindOldestUncovered(skip func(protocol.ChainID) bool) (timestamp protocol.Timestamp, found bool)
	// AppendOldestUncovered appends, oldest first, up to maxCount chains with an uncovered change before the given time.
	AppendOldestUncovered(ids []protocol.ChainID, maxCount int, before protocol.Timestamp) []protocol.ChainID
	ListUncovered() []protocol.ChainID
	// ReadCheckpointHeight returns the batch of a chain's latest checkpoint, or 0. It fails like ChainReader.ReadChain.
	ReadCheckpointHeight(id protocol.ChainID) (protocol.BatchHeight, error)
}

// Saver is the durable side of an Executor. It stores a savepoint for each batch for which Parameters.IsSavepoint holds.
type Saver interface {
	// Err returns the failed write that has stopped every chain, if any.
	Err() error
	// IsSaveBacklogFull reports that the next Commit must wait for the store.
	IsSaveBacklogFull() bool
	// RetentionFloor returns the lowest batch that the log must keep for a restart.
	RetentionFloor() protocol.BatchHeight
	// ListUnneededBatches returns the batches that a restart does not need: those below
	// RetentionFloor, and those above it that are kept only for stopped chains which they do not change.
	ListUnneededBatches() protocol.BatchRanges
	// ListSkippableBatches returns the batches that need no refill if the log has released them. The result survives a restart.
	ListSkippableBatches() protocol.BatchRanges
	// CollectGarbage deletes the savepoints below height, and the data that only they need. It blocks, and is safe for concurrent use.
	CollectGarbage(height protocol.BatchHeight) error
	// ScrubChains verifies a stored savepoint, and starts the repair of what is damaged. waitForRead
	// follows each read. It blocks, and is safe for concurrent use.
	ScrubChains(waitForRead func(byteCount int) error) error
}

// Status holds the figures of an Executor.
type Status struct {
	ChainCount uint64
	// OutboxMessages counts the undelivered messages of the running chains.
	OutboxMessages uint64
	// IdempotencyKeys counts the keys in use, from protocol version 4 on.
	IdempotencyKeys uint64
	// KeyBudgetShare is 1 at the size of those keys from which a chain with many gets no further one.
	KeyBudgetShare float64
	// RebuiltOutboxMessages counts the messages that Open rebuilt from checkpoints.
	RebuiltOutboxMessages uint64
	UncoveredChains       int
	// OldestUncovered is the timestamp of the oldest uncovered change, or 0.
	OldestUncovered protocol.Timestamp
	LoadedChains    int
	ResidentBytes   int
	// QueuedSaves counts the checkpoints and savepoints that wait for the store.
	QueuedSaves int
	// SaveBacklogBytes is the size of the batches that were committed since the oldest unfinished save.
	SaveBacklogBytes uint64
	// SavepointHeight is the height of the latest durable savepoint.
	SavepointHeight protocol.BatchHeight
}
