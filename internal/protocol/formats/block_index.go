package formats

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// BlockIndex proves the blocks of many chains in one batch. It is safe for concurrent use.
type BlockIndex interface {
	CountBlocks() int
	// EstimateBytes returns the memory that the index retains.
	EstimateBytes() int64
	// IterateChains yields each chain with a block once, in ascending order.
	IterateChains(yield func(protocol.ChainID) bool)
	// ProveChainBlocks is protocol.CertifiedBatch.ProveChainBlocks in logarithmic time. The results do not retain the batch.
	ProveChainBlocks(id protocol.ChainID) []*protocol.BlockProof
}

// NewBlockIndex checks encoded against the header of certificate, and retains it.
func NewBlockIndex(network *protocol.Network, certificate *protocol.Certificate, encoded []byte) (BlockIndex, error) {
	if !certificate.Header.HasVersion(protocol.Version4) {
		return protocol.NewBlockIndex(certificate, encoded)
	}
	original, err := decodeOriginal(network, certificate.Header.Partition, certificate, encoded)
	if err != nil {
		return nil, err
	}
	index := &originalIndex{
		certificate: certificate, batch: original, tree: merkle.NewListTree(original.BlockHashes),
		sequenceOffsets: make([]int, 0, len(original.Blocks)),
	}
	for _, outgoing := range original.IterateOutgoing(&network.Parameters) {
		index.sequenceOffsets = append(index.sequenceOffsets, len(index.sequences))
		for position := range outgoing {
			index.sequences = append(index.sequences, outgoing[position].Sequence)
		}
	}
	return index, nil
}

// originalIndex is the BlockIndex of version 4.
type originalIndex struct {
	certificate *protocol.Certificate
	batch       *v4.Batch
	tree        merkle.ListTree
	// sequences holds those of all outgoing messages, and sequenceOffsets the index of each block's first.
	sequences       []protocol.Sequence
	sequenceOffsets []int
}

func (x *originalIndex) CountBlocks() int { return len(x.batch.Blocks) }

func (x *originalIndex) EstimateBytes() int64 {
	const certificateBytes, decodedBytesPerByte, sequenceBytes = 4 << 10, 7, 8
	return int64(certificateBytes + decodedBytesPerByte*len(x.batch.Encoded) + sequenceBytes*cap(x.sequences))
}

func (x *originalIndex) IterateChains(yield func(protocol.ChainID) bool) {
	for index := range x.batch.Blocks {
		if !yield(x.batch.Blocks[index].Chain) {
			return
		}
	}
}

func (x *originalIndex) ProveChainBlocks(id protocol.ChainID) []*protocol.BlockProof {
	index, found := x.batch.FindBlock(id)
	if !found {
		return nil
	}
	copied := &v4.Block{}
	copied.Decode(codec.NewReader(codec.Encode(&x.batch.Blocks[index])))
	block := copied.Expand()
	for position := range block.Outgoing {
		block.Outgoing[position].Sequence = x.sequences[x.sequenceOffsets[index]+position]
	}
	return []*protocol.BlockProof{{Certificate: x.certificate, Block: block, Path: x.tree.ProveRange(index, index+1)}}
}
