package chain

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// A summary is a head without its inline root pages. It names the roots of the
// other maps, the records and the cold channels, which are large and rarely change.

// readSummary decodes the start of a head, and returns the state hash preimage.
func (h *Head) readSummary(reader *codec.Reader) []byte {
	if version := reader.ReadUint8(); version != headVersion {
		reader.Failf("format version is %d, expected %d", version, headVersion)
	}
	h.Block.Decode(reader)
	stateOffset := reader.Offset()
	h.commitment.Decode(reader)
	return reader.SliceFrom(stateOffset)
}

// verifySummary checks h.Block against h.entry, and against the state hash preimage.
func (h *Head) verifySummary(id protocol.ChainID, state []byte) error {
	switch blockHash, stateHash := h.Block.ComputeHash(), merkle.ComputeHash(state); {
	case blockHash != h.entry.BlockHash:
		return fmt.Errorf("block hash is %s, expected %s", blockHash, h.entry.BlockHash)
	case h.Block.Checkpoint == nil || h.Block.Chain != id || h.Block.Height != h.entry.Height:
		return fmt.Errorf("block %d of chain %d is not the expected checkpoint", h.Block.Height, h.Block.Chain)
	case stateHash != h.Block.StateHash:
		return fmt.Errorf("state hash is %s, expected %s", stateHash, h.Block.StateHash)
	}
	return nil
}

// ExtractSummary returns the prefix of head that is its summary.
func ExtractSummary(head []byte) ([]byte, error) {
	reader := codec.NewReader(head)
	new(Head).readSummary(reader)
	return reader.SliceFrom(0), reader.Err()
}

// DecodeSummary verifies every byte of data against the manifest entry of chain id, and returns
// the roots that it names. They are among the Children of the head. The error wraps ErrInvalidSnapshot.
func DecodeSummary(id protocol.ChainID, entry protocol.ManifestEntry, data []byte) (roots []PageRef, err error) {
	head, reader := Head{entry: entry}, codec.NewReader(data)
	state := head.readSummary(reader)
	err = reader.Finish()
	if err == nil {
		err = head.verifySummary(id, state)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: summary of chain %d at height %d: %w", ErrInvalidSnapshot, id, entry.Height, err)
	}
	for kind := range MapKind(MapKindCount) {
		if !kind.hasInlineRoot() && !head.getRoot(kind).IsZero() {
			roots = append(roots, PageRef{kind, head.getRoot(kind)})
		}
	}
	return roots, nil
}

// GetEntry returns the manifest entry that h was verified against.
func (h *Head) GetEntry() protocol.ManifestEntry { return h.entry }
