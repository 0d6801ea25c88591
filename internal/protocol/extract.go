package protocol

import (
	"cmp"
	"sort"
)

// ProveChainBlocks returns the proofs of the blocks of chain id, in height order.
func (b *CertifiedBatch) ProveChainBlocks(id ChainID) (proofs []*BlockProof) {
	offset := 0
	for _, blocks := range [][]Block{b.Body.Blocks, b.Body.Checkpoints} {
		if index, found := FindChainBlock(blocks, id); found {
			proofs = append(proofs, b.ProveBlock(offset+index))
		}
		offset += len(blocks)
	}
	return proofs
}

// FindChainBlock returns the index of the block of chain id in one list of a Body.
func FindChainBlock(blocks []Block, id ChainID) (index int, found bool) {
	return sort.Find(len(blocks), func(index int) int { return cmp.Compare(id, blocks[index].Chain) })
}

// ExtractChainBlocks is ProveChainBlocks for an encoded body. It only hashes the blocks
// of other chains, and checks only the blocks root. The results do not alias encoded.
func ExtractChainBlocks(certificate *Certificate, encoded []byte, id ChainID) (proofs []*BlockProof, err error) {
	index, err := NewBlockIndex(certificate, encoded)
	if err != nil {
		return nil, err
	}
	return index.ProveChainBlocks(id), nil
}
