package formats

import (
	"slices"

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
	// FindLink reports false if chain id has no block in the batch.
	FindLink(id protocol.ChainID) (_ protocol.BlockLink, found bool)
	// ProveChainBlocks is protocol.CertifiedBatch.ProveChainBlocks in logarithmic time. The results do not retain the batch.
	ProveChainBlocks(id protocol.ChainID) []*protocol.BlockProof
}

// NewBlockIndex checks encoded against the header of certificate, and may retain it.
func NewBlockIndex(network *protocol.Network, certificate *protocol.Certificate, encoded []byte) (BlockIndex, error) {
	if !certificate.Header.HasVersion(protocol.Version4) {
		return protocol.NewBlockIndex(certificate, encoded)
	}
	original, err := decodeOriginal(network, certificate.Header.Partition, certificate, encoded)
	if err != nil {
		return nil, err
	}
	return IndexOriginal(network, certificate, original), nil
}

// IndexOriginal is NewBlockIndex for a batch that has been checked against certificate. It does not retain original.
func IndexOriginal(network *protocol.Network, certificate *protocol.Certificate, original *v4.Batch) BlockIndex {
	blockCount := len(original.Blocks)
	index := &originalIndex{
		certificate: certificate, tree: merkle.NewListTree(slices.Clone(original.BlockHashes)),
		chains: make([]protocol.ChainID, blockCount), offsets: make([]blockOffsets, 1, blockCount+1), blocks: make([]byte, 0, len(original.Encoded)),
		links: make([]compactLink, 0, blockCount),
	}
	for _, outgoing := range original.IterateOutgoing(&network.Parameters) {
		block := &original.Blocks[len(index.offsets)-1]
		index.chains[len(index.offsets)-1], index.blocks = block.Chain, block.AppendTo(index.blocks)
		index.links = append(index.links, compactLink{block.PreviousBatch, [8]byte(block.Previous[:])})
		for position := range outgoing {
			index.sequences = append(index.sequences, outgoing[position].Sequence)
		}
		index.offsets = append(index.offsets, blockOffsets{uint32(len(index.blocks)), uint32(len(index.sequences))})
	}
	return index
}

// originalIndex is the BlockIndex of version 4. It keeps the blocks encoded, which takes about a quarter of the memory.
type originalIndex struct {
	certificate *protocol.Certificate
	tree        merkle.ListTree
	// chains and links have an element for each block, and offsets one more.
	chains  []protocol.ChainID
	links   []compactLink
	offsets []blockOffsets
	blocks  []byte
	// sequences holds those of all outgoing messages.
	sequences []protocol.Sequence
}

type compactLink struct {
	previousBatch protocol.BatchHeight
	hashPrefix    [8]byte
}

// blockOffsets holds the start of one block in originalIndex.blocks and originalIndex.sequences.
type blockOffsets struct{ encoding, sequence uint32 }

func (x *originalIndex) CountBlocks() int { return len(x.chains) }

func (x *originalIndex) EstimateBytes() int64 {
	// A block has its chain, its link, its offsets, its leaf and its part of the tree's nodes.
	const certificateBytes, bytesPerBlock, sequenceBytes = 4 << 10, 8 + 16 + 8 + 32 + 12, 8
	return int64(certificateBytes + cap(x.blocks) + bytesPerBlock*len(x.chains) + sequenceBytes*cap(x.sequences))
}

func (x *originalIndex) IterateChains(yield func(protocol.ChainID) bool) {
	slices.Values(x.chains)(yield)
}

func (x *originalIndex) FindLink(id protocol.ChainID) (link protocol.BlockLink, found bool) {
	index, found := slices.BinarySearch(x.chains, id)
	if found {
		link.Timestamp, link.PreviousBatch = x.certificate.Header.Timestamp, x.links[index].previousBatch
		copy(link.Previous[:], x.links[index].hashPrefix[:])
	}
	return link, found
}

func (x *originalIndex) ProveChainBlocks(id protocol.ChainID) []*protocol.BlockProof {
	index, found := slices.BinarySearch(x.chains, id)
	if !found {
		return nil
	}
	start, end, decoded := x.offsets[index], x.offsets[index+1], &v4.Block{}
	decoded.Decode(codec.NewReader(slices.Clone(x.blocks[start.encoding:end.encoding])))
	block := decoded.Expand()
	for position := range block.Outgoing {
		block.Outgoing[position].Sequence = x.sequences[int(start.sequence)+position]
	}
	return []*protocol.BlockProof{{Certificate: x.certificate, Block: block, Path: x.tree.ProveRange(index, index+1)}}
}
