package v4

import (
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// body implements engine.BlockBody and engine.PayoutBody.
type body struct {
	batch      *v4.Batch
	parameters *protocol.Parameters

	// expansion sets expanded and summary for the first reader of history.
	expansion sync.Once
	expanded  *protocol.Body
	summary   *protocol.Summary
}

func newBody(batch *v4.Batch, network *protocol.Network) *body {
	return &body{batch: batch, parameters: &network.Parameters}
}

func (b *body) Unwrap() (*protocol.Body, *protocol.Summary) {
	b.expansion.Do(func() { b.expanded, b.summary = b.batch.Expand(b.parameters) })
	return b.expanded, b.summary
}

// DecodeBatch decodes a body of partition and checks it against the header of certificate. The result aliases encoded.
func DecodeBatch(
	network *protocol.Network, partition protocol.PartitionID, certificate *protocol.Certificate, encoded []byte,
) (*engine.Batch, error) {
	batch := new(v4.Batch)
	if err := batch.Decode(&network.Parameters, partition, encoded); err != nil {
		return nil, err
	}
	if err := batch.CheckHeader(&certificate.Header); err != nil {
		return nil, err
	}
	return &engine.Batch{Certificate: certificate, Body: newBody(batch, network)}, nil
}

// unwrapBody refuses the body that a header of an earlier version has selected.
func unwrapBody(header *protocol.Header, offered engine.Body) (*v4.Batch, error) {
	own, isOwn := offered.(*body)
	if !isOwn {
		return nil, fmt.Errorf("%w %d of partition %d: protocol version is %d, expected %d",
			engine.ErrInvalidBatch, header.Height, header.Partition, header.GetVersion(), protocol.Version4)
	}
	return own.batch, nil
}

// UnwrapVersion4 returns the decoded form, which must not be modified.
func (b *body) UnwrapVersion4() *v4.Batch { return b.batch }

func (b *body) Encoded() []byte                        { return b.batch.Encoded }
func (b *body) FindEpochChange() *protocol.EpochChange { return b.batch.EpochChange }

func (b *body) ProveCommitteeChange(certificate *protocol.Certificate) *protocol.EpochChange {
	return b.batch.ProveCommitteeChange(certificate)
}

// CountItems counts a block with inputs as an ordinary one, even if it is a checkpoint. No ack changes a chain.
func (b *body) CountItems() engine.BodyCounts {
	counts := engine.BodyCounts{Messages: len(b.batch.Parked)}
	for index := range b.batch.Blocks {
		block := &b.batch.Blocks[index]
		counts.Operations += len(block.Operations)
		counts.Messages += len(block.Consumed)
		if hasInputs(block) {
			counts.Blocks++
		} else {
			counts.Checkpoints++
		}
	}
	return counts
}

func hasInputs(block *v4.Block) bool { return len(block.Consumed)+len(block.Operations) > 0 }

func (b *body) IterateOperations(yield func(*protocol.Operation, protocol.Result) bool) {
	for blockIndex := range b.batch.Blocks {
		operations := b.batch.Blocks[blockIndex].Operations
		for index := range operations {
			if !yield(&operations[index].Operation, operations[index].Result) {
				return
			}
		}
	}
}

func (b *body) FindPayout(chain protocol.ChainID, id protocol.OperationID) ([]protocol.Leg, bool) {
	blockIndex, found := b.batch.FindBlock(chain)
	if !found {
		return nil, false
	}
	operations := b.batch.Blocks[blockIndex].Operations
	for index := range operations {
		if operations[index].Operation.ID == id {
			return operations[index].Payout, true
		}
	}
	return nil, false
}

func (b *body) IterateConsumed(yield func(engine.ConsumedMessage) bool) {
	for blockIndex := range b.batch.Blocks {
		block := &b.batch.Blocks[blockIndex]
		for index := range block.Consumed {
			consumed := &block.Consumed[index]
			if !yield(engine.ConsumedMessage{
				Message: &consumed.Message.Message, Chain: block.Chain, BlockHeight: block.Height,
				IsRefunded: consumed.Action == v4.ActionRefund,
			}) {
				return
			}
		}
	}
}

// IterateChains yields a checkpoint with inputs twice, as both kinds of block.
func (b *body) IterateChains(yield func(protocol.ChainID, bool) bool) {
	for index := range b.batch.Blocks {
		block := &b.batch.Blocks[index]
		if block.IsUnopened() {
			continue
		}
		if hasInputs(block) && !yield(block.Chain, false) || block.IsCheckpoint() && !yield(block.Chain, true) {
			return
		}
	}
}
