package partition

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Request is an operation with its signed digest and the key that signs it. The key of a committee change is zero.
type Request = engine.Request

// ChainFailure is a chain whose local data could not be read.
type ChainFailure struct {
	Chain protocol.ChainID
	Err   error
}

// Execution is the speculative result of one batch. The zero Execution is ready for Build or Execute,
// which overwrite it and reuse its memory. It must not be copied.
type Execution struct {
	// Batch is the executed batch. After Build it aliases the Input, except for Batch.Encoded.
	Batch *v4.Batch
	// Authorizations lists the operations of the chains that were executed, in body order.
	Authorizations []Request
	// Failures lists the chains that were not executed because of a local error. Commit makes them unavailable.
	Failures []ChainFailure

	partition *Partition
	// header has the position of the batch and, once isComplete, its roots.
	header     protocol.Header
	isComplete bool
	// isBuilding makes the execution set the derived fields of Batch instead of comparing them.
	isBuilding bool

	// changes has an element for each block.
	changes []change
	// unverifiedCount counts the changes for which isUnverified is true.
	unverifiedCount int
	// records holds the unfinished records of the checkpoints.
	records []v4.Message
	// leaves has an element for each checkpoint.
	leaves     []manifest.Leaf
	state      v4.PartitionState
	congestion v4.Congestion
	streams    stream.Update
	inbox      inbox.Update
	outcomes   outcomes.Update
	keys       idempotency.Update
	manifest   manifest.Update

	backpressure backpressure
	verifier     inputVerifier
	ids          executedIDs
	keyChecker   idempotency.Checker
	arrivals     arrivalMatcher
	sender       messageSender
	builder      builder
	scratch      executionScratch
}

// change is the result of one block.
type change struct {
	draft account.Draft
	slot  rows.Slot
	// isExecuted is false if the block was taken on trust, and draft is then unusable.
	isExecuted bool
	// isRecordTrusted reports a checkpoint whose record differs from streams that have a gap.
	isRecordTrusted bool
	// isRecordUnconfirmed reports a checkpoint whose record may lack a message even if it equals the node's own.
	isRecordUnconfirmed bool
	// The record of a checkpoint is Execution.records[recordStart:recordEnd], unless it is trusted.
	recordStart, recordEnd int
	unfinished             v4.UnfinishedRef
}

func (c *change) isUnverified() bool { return !c.isExecuted || c.isRecordUnconfirmed }

// executionScratch is memory that an execution needs only during one step.
type executionScratch struct {
	chains []protocol.ChainID
	slots  []rows.Slot
	// digests has an element for each operation of the body.
	digests, hashes []v4.Hash
	outgoing        []v4.Range
	payments        protocol.PaymentList
	snapshot        v4.Snapshot
	details         account.Details
}

func newBatchError(format string, arguments ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrInvalidBatch}, arguments...)...)
}

// resizeSlice returns a slice of length with unspecified elements, in the memory of previous if that suffices.
func resizeSlice[T any](previous []T, length int) []T {
	return slices.Grow(previous[:0], length)[:length]
}

// Streams returns what the batch changes in the streams, against which a voter checks its evidence.
func (e *Execution) Streams() *stream.Update { return &e.streams }

// ListExcluded returns, in order, the chains that a vote for e must exclude now: those with a block
// that was taken on trust or a record that the node cannot confirm, or that have become unavailable since.
func (e *Execution) ListExcluded() (excluded []protocol.ChainID) {
	if e.unverifiedCount == 0 && e.partition.CountUnavailable() == 0 {
		return nil // Each vote and the commit ask, by when the changes have left the cache.
	}
	for index := range e.changes {
		if chain := e.Batch.Blocks[index].Chain; e.changes[index].isUnverified() || e.partition.chains.checkAvailable(chain) != nil {
			excluded = append(excluded, chain)
		}
	}
	return excluded
}

// findDifference returns the name of a field that execution determines and in which header differs from e's, or "".
func (e *Execution) findDifference(header *protocol.Header) string {
	own := &e.header
	for _, field := range [...]struct {
		name    string
		isEqual bool
	}{
		{"position", header.Height == own.Height && header.Timestamp == own.Timestamp && header.Partition == own.Partition},
		{"body hash", header.BodyHash == own.BodyHash},
		{"streams root", header.MessagesRoot == own.MessagesRoot},
		{"manifest root", header.ManifestRoot == own.ManifestRoot},
		{"replay height", header.ReplayFrom == own.ReplayFrom},
		{"payments root", header.PaymentsRoot == own.PaymentsRoot},
		{"generation", header.Generation == own.Generation},
		{"state hash", header.StateHash == own.StateHash},
		{"congestion hash", header.CongestionHash == own.CongestionHash},
	} {
		if !field.isEqual {
			return field.name
		}
	}
	return ""
}
