package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// BlockIndex proves the blocks of many chains in one encoded body of versions 1 to 3. It decodes only
// those, and so takes about twice the memory of the encoding. It is safe for concurrent use.
type BlockIndex struct {
	certificate *Certificate
	encoded     []byte
	tree        merkle.ListTree
	// blocks is ordered by chain, and then by height.
	blocks []indexedBlock
}

type indexedBlock struct {
	chain                 ChainID
	start, end, leafIndex uint32
}

// NewBlockIndex checks encoded against the blocks root of certificate, and retains it.
func NewBlockIndex(certificate *Certificate, encoded []byte) (*BlockIndex, error) {
	index := &BlockIndex{certificate: certificate, encoded: encoded}
	reader := codec.NewReader(encoded)
	hashes := make([]Hash, 0, 2*len(encoded)/typicalBlockBytes)
	index.blocks = make([]indexedBlock, 0, cap(hashes))
	readEffects(reader, func(effect Effect) {
		if !effect.IsAck {
			index.blocks = append(index.blocks, indexedBlock{effect.Chain, uint32(effect.Start), uint32(effect.End), uint32(len(hashes))})
			hashes = append(hashes, ComputeBlockHash(encoded[effect.Start:effect.End]))
		}
	})
	err := reader.Err()
	if err == nil && merkle.ComputeListRoot(hashes) != certificate.Header.BlocksRoot {
		err = merkle.ErrInvalidProof
	}
	if err != nil {
		header := &certificate.Header
		return nil, fmt.Errorf("%w: blocks of batch %d of partition %d: %w", ErrInvalidBody, header.Height, header.Partition, err)
	}
	index.tree = merkle.NewListTree(hashes)
	slices.SortFunc(index.blocks, func(a, b indexedBlock) int {
		return cmp.Or(cmp.Compare(a.chain, b.chain), cmp.Compare(a.leafIndex, b.leafIndex))
	})
	return index, nil
}

// CountBlocks returns the number of ordinary and checkpoint blocks.
func (x *BlockIndex) CountBlocks() int { return len(x.blocks) }

// EstimateBytes returns the memory that x retains.
func (x *BlockIndex) EstimateBytes() int64 {
	const certificateBytes, blockBytes = 4 << 10, 64
	return int64(certificateBytes + len(x.encoded) + blockBytes*cap(x.blocks))
}

// IterateChains yields each chain with a block once, in ascending order.
func (x *BlockIndex) IterateChains(yield func(ChainID) bool) {
	for index, block := range x.blocks {
		if (index == 0 || x.blocks[index-1].chain != block.chain) && !yield(block.chain) {
			return
		}
	}
}

// BlockLink leads from a chain's first block in a batch to its previous block.
type BlockLink struct {
	// Timestamp is that of the batch with the later block.
	Timestamp     Timestamp
	PreviousBatch BatchHeight
	// Previous has at least the first 8 bytes of the hash.
	Previous Hash
}

// FindLink reports false if chain id has no block in the batch.
func (x *BlockIndex) FindLink(id ChainID) (_ BlockLink, found bool) {
	proofs := x.ProveChainBlocks(id)
	if len(proofs) == 0 {
		return BlockLink{}, false
	}
	return BlockLink{x.certificate.Header.Timestamp, proofs[0].Block.PreviousBatch, proofs[0].Block.Previous}, true
}

// ProveChainBlocks is CertifiedBatch.ProveChainBlocks in logarithmic time. The results do not alias the encoding.
func (x *BlockIndex) ProveChainBlocks(id ChainID) (proofs []*BlockProof) {
	first, _ := slices.BinarySearchFunc(x.blocks, id, func(block indexedBlock, id ChainID) int { return cmp.Compare(block.chain, id) })
	for _, indexed := range x.blocks[first:] {
		if indexed.chain != id {
			break
		}
		block := &Block{}
		block.Decode(codec.NewReader(bytes.Clone(x.encoded[indexed.start:indexed.end])))
		proofs = append(proofs, &BlockProof{x.certificate, block, x.tree.ProveRange(int(indexed.leafIndex), int(indexed.leafIndex)+1)})
	}
	return proofs
}
