package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ManifestLayout is the layout of the map from chain ID to ManifestEntry.
var ManifestLayout = merkle.Layout{KeySize: 8, PageBytes: 2048, LeafForm: merkle.PatchedLeaves}

// ManifestEntry names the latest checkpoint block of a chain.
type ManifestEntry struct {
	BlockHash          Hash
	Height             BlockHeight
	BatchHeight        BatchHeight
	SnapshotBytes      uint64
	UnfinishedMessages uint64
}

// NewManifestEntry returns the entry of a checkpoint block in the batch at batchHeight.
func NewManifestEntry(block *Block, blockHash Hash, batchHeight BatchHeight) ManifestEntry {
	return ManifestEntry{
		BlockHash: blockHash, Height: block.Height, BatchHeight: batchHeight,
		SnapshotBytes: block.Checkpoint.SnapshotBytes, UnfinishedMessages: block.Checkpoint.Unfinished.Count,
	}
}

// AppendTo implements codec.Encoder.
func (e *ManifestEntry) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, e.BlockHash[:]...), e.Height)
	buffer = codec.AppendUvarint(buffer, e.BatchHeight)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, e.SnapshotBytes), e.UnfinishedMessages)
}

// Decode reads a value written by AppendTo.
func (e *ManifestEntry) Decode(reader *codec.Reader) {
	reader.ReadFixed(e.BlockHash[:])
	e.Height = BlockHeight(reader.ReadUvarint())
	e.BatchHeight = BatchHeight(reader.ReadUvarint())
	e.SnapshotBytes = reader.ReadUvarint()
	e.UnfinishedMessages = reader.ReadUvarint()
}

// EncodeManifestKey returns the manifest key of chain.
func EncodeManifestKey(chain ChainID) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(chain))
}

// DecodeManifestKey is the inverse of EncodeManifestKey.
func DecodeManifestKey(key []byte) ChainID { return ChainID(binary.BigEndian.Uint64(key)) }

// VerifyManifestProof returns the entry of chain in the manifest with the given root.
func VerifyManifestProof(proof merkle.MapProof, root merkle.Ref, chain ChainID) (*ManifestEntry, error) {
	key := EncodeManifestKey(chain)
	entries, err := proof.Verify(ManifestLayout, root, key, key)
	if err != nil {
		return nil, fmt.Errorf("manifest proof of chain %d: %w", chain, err)
	}
	if len(entries) != 1 {
		return nil, fmt.Errorf("%w: the manifest does not list chain %d", merkle.ErrInvalidProof, chain)
	}
	return codec.Decode[ManifestEntry](entries[0].Value)
}
