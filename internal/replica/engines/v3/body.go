package v3

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// body implements engine.BlockBody.
type body struct {
	decoded *protocol.Body
	summary *protocol.Summary
}

// DecodeBatch decodes a body of partition and checks it against the header of certificate. The result aliases encoded.
func DecodeBatch(network *protocol.Network, partition protocol.PartitionID, certificate *protocol.Certificate, encoded []byte) (*engine.Batch, error) {
	batch, err := protocol.DecodeCertifiedBatch(network, partition, certificate, encoded)
	if err != nil {
		return nil, err
	}
	return WrapBatch(batch), nil
}

// WrapBatch is the inverse of engine.UnwrapBatch.
func WrapBatch(batch *protocol.CertifiedBatch) *engine.Batch {
	return &engine.Batch{Certificate: batch.Certificate, Body: &body{batch.Body, batch.Summary}}
}

// checkBody refuses the body that a header of a later version has selected.
func checkBody(header *protocol.Header, offered engine.Body) (*body, error) {
	own, isOwn := offered.(*body)
	if !isOwn {
		return nil, fmt.Errorf("%w %d of partition %d: protocol version is %d, expected at most %d",
			engine.ErrInvalidBatch, header.Height, header.Partition, header.GetVersion(), protocol.Version3)
	}
	return own, nil
}

func (b *body) Unwrap() (*protocol.Body, *protocol.Summary) { return b.decoded, b.summary }
func (b *body) Encoded() []byte                             { return b.summary.Encoded }
func (b *body) FindEpochChange() *protocol.EpochChange      { return b.decoded.EpochChange }

func (b *body) CountItems() engine.BodyCounts {
	blocks := b.decoded.Blocks
	counts := engine.BodyCounts{Blocks: len(blocks), Checkpoints: len(b.decoded.Checkpoints), Acks: len(b.decoded.IncomingAcks)}
	for index := range blocks {
		counts.Operations += len(blocks[index].Operations)
		counts.Messages += len(blocks[index].Consumed)
	}
	return counts
}

func (b *body) IterateOperations(yield func(*protocol.Operation, protocol.Result) bool) {
	for blockIndex := range b.decoded.Blocks {
		operations := b.decoded.Blocks[blockIndex].Operations
		for index := range operations {
			if !yield(&operations[index].Operation, operations[index].Result) {
				return
			}
		}
	}
}

func (b *body) IterateConsumed(yield func(engine.ConsumedMessage) bool) {
	for blockIndex := range b.decoded.Blocks {
		block := &b.decoded.Blocks[blockIndex]
		for message, isRefunded := range block.IterateConsumed {
			if !yield(engine.ConsumedMessage{Message: message, Chain: block.Chain, BlockHeight: block.Height, IsRefunded: isRefunded}) {
				return
			}
		}
	}
}

func (b *body) IterateChains(yield func(protocol.ChainID, bool) bool) {
	for index := range b.decoded.BlockCount() {
		if !yield(b.decoded.GetBlock(index).Chain, index >= len(b.decoded.Blocks)) {
			return
		}
	}
}

func (b *body) ProveCommitteeChange(certificate *protocol.Certificate) *protocol.EpochChange {
	adminIndex := len(b.decoded.Blocks) - 1
	if adminIndex < 0 || b.decoded.Blocks[adminIndex].FindCommitteeChange() == nil {
		return nil
	}
	return b.addCertificate(certificate).ProveBlock(adminIndex)
}

func (b *body) addCertificate(certificate *protocol.Certificate) *protocol.CertifiedBatch {
	return &protocol.CertifiedBatch{Certificate: certificate, Body: b.decoded, Summary: b.summary}
}
