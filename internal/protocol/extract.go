package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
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
	reader := codec.NewReader(encoded)
	hashes := make([]Hash, 0, 2*len(encoded)/typicalBlockBytes)
	readEffects(reader, func(effect Effect) {
		if effect.IsAck {
			return
		}
		encodedBlock := encoded[effect.Start:effect.End]
		if effect.Chain == id {
			block := &Block{}
			block.Decode(codec.NewReader(bytes.Clone(encodedBlock)))
			proofs = append(proofs, &BlockProof{certificate, block, merkle.RangeProof{Start: uint64(len(hashes))}})
		}
		hashes = append(hashes, ComputeBlockHash(encodedBlock))
	})
	err = reader.Err()
	if err == nil && merkle.ComputeListRoot(hashes) != certificate.Header.BlocksRoot {
		err = merkle.ErrInvalidProof
	}
	if err != nil {
		return nil, fmt.Errorf("%w: blocks of batch %d of partition %d: %w", ErrInvalidBody, certificate.Header.Height, certificate.Header.Partition, err)
	}
	for _, proof := range proofs {
		proof.Path = merkle.ProveRange(hashes, int(proof.Path.Start), int(proof.Path.Start)+1)
	}
	return proofs, nil
}
