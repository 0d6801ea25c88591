package engine

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Batch is a decoded body with its certificate. It is immutable.
type Batch struct {
	Certificate *protocol.Certificate
	Body        Body
}

// Body is the encoded content of a batch, with what callers need to know about it in any protocol
// version. It is immutable and safe for concurrent use, and so is everything that it returns or yields.
type Body interface {
	// Encoded returns the bytes whose protocol.ComputeBodyHash is in the header.
	Encoded() []byte
	CountItems() BodyCounts
	// IterateOperations yields the operations in chain order, and those of one chain in the order of their execution.
	IterateOperations(yield func(*protocol.Operation, protocol.Result) bool)
	// IterateConsumed yields each message that a chain has consumed.
	IterateConsumed(yield func(ConsumedMessage) bool)
	// IterateChains yields the chain of each ordinary block, and of each checkpoint with isCheckpoint set.
	IterateChains(yield func(id protocol.ChainID, isCheckpoint bool) bool)
	// FindEpochChange returns the change with which the batch ends its epoch, or nil.
	FindEpochChange() *protocol.EpochChange
	// ProveCommitteeChange returns the proof of the committee change that the batch applies, or nil. certificate is that of the batch.
	ProveCommitteeChange(certificate *protocol.Certificate) *protocol.EpochChange
}

// BodyCounts holds the sizes from which the cost of a batch follows.
type BodyCounts struct {
	Blocks, Checkpoints int
	// Messages counts the incoming messages, and Acks the incoming acks that each change a chain.
	Operations, Messages, Acks int
}

// ConsumedMessage is a message with the block that has consumed it.
type ConsumedMessage struct {
	*protocol.Message
	// Chain and BlockHeight identify the block. The height is 0 if no chain has it, because the recipient is not open.
	Chain       protocol.ChainID
	BlockHeight protocol.BlockHeight
	// IsRefunded reports a credit that the block has returned to its payer.
	IsRefunded bool
}

// BlockBody is a Body that has the form in which readers of history see every version. See package formats.
type BlockBody interface {
	Body
	// Unwrap returns the decoded form.
	Unwrap() (*protocol.Body, *protocol.Summary)
}

// PayoutBody is a Body of a protocol version with captures and closures.
type PayoutBody interface {
	// FindPayout returns what operation id of chain has paid. It reads only that chain's block.
	FindPayout(chain protocol.ChainID, id protocol.OperationID) (legs []protocol.Leg, found bool)
}

// UnwrapBatch returns the decoded form of a batch with a BlockBody. The error wraps protocol.ErrInvalidBody.
func UnwrapBatch(batch *Batch) (*protocol.CertifiedBatch, error) {
	wrapped, isBlockBody := batch.Body.(BlockBody)
	if !isBlockBody {
		header := &batch.Certificate.Header
		return nil, fmt.Errorf("%w: batch %d of partition %d has protocol version %d, expected at most %d",
			protocol.ErrInvalidBody, header.Height, header.Partition, header.GetVersion(), protocol.Version3)
	}
	body, summary := wrapped.Unwrap()
	return &protocol.CertifiedBatch{Certificate: batch.Certificate, Body: body, Summary: summary}, nil
}
