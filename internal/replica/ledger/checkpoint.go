package ledger

import (
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkpoint is a chain at a checkpoint block. The zero checkpoint is none.
type checkpoint struct {
	*checkpointRecord
	// version is nil if the chain is not running or not loaded. It is also nil once
	// the store has it, if the next save needs only exportBase.
	version *chain.Packed
}

// checkpointRecord is what a slot needs of a checkpoint beside its version.
type checkpointRecord struct {
	entry protocol.ManifestEntry
	// nextEffect is the first batch with an effect after the checkpoint. It is 0
	// until Commit applies the next checkpoint. Only the loop accesses it.
	nextEffect protocol.BatchHeight

	// The other fields are set only if the version is or was loaded.
	previous, stateHash protocol.Hash
	previousBatch       protocol.BatchHeight
	roots               protocol.Checkpoint
	// exportBase is set when the version is dropped.
	exportBase chain.ExportBase
}

func newUnloadedCheckpoint(entry protocol.ManifestEntry) checkpoint {
	return checkpoint{checkpointRecord: &checkpointRecord{entry: entry}}
}

// newCheckpoint does not retain block. version is zero if the chain is not running.
func newCheckpoint(entry protocol.ManifestEntry, block *protocol.Block, version chain.Packed) checkpoint {
	record := &checkpointRecord{
		entry: entry, previous: block.Previous, stateHash: block.StateHash, previousBatch: block.PreviousBatch, roots: *block.Checkpoint,
	}
	if version.IsZero() {
		return checkpoint{record, nil}
	}
	return checkpoint{record, new(version)}
}

func (c checkpoint) exists() bool { return c.checkpointRecord != nil }

// getEntry returns the manifest entry of c, which is zero if c does not exist.
func (c checkpoint) getEntry() protocol.ManifestEntry {
	if !c.exists() {
		return protocol.ManifestEntry{}
	}
	return c.entry
}

// buildBlock returns the checkpoint block of chain id.
func (r *checkpointRecord) buildBlock(id protocol.ChainID) *protocol.Block {
	return &protocol.Block{
		Chain: id, Height: r.entry.Height, Previous: r.previous, PreviousBatch: r.previousBatch, StateHash: r.stateHash, Checkpoint: new(r.roots),
	}
}

// setLoaded gives slot, which is not registered, the version of its stored checkpoint.
func (slot *chainSlot) setLoaded(loaded checkpoint) {
	slot.current, slot.latest = chain.NewResident(*loaded.version), loaded
	slot.setStored(loaded)
}

// setStored records that the store holds saved, a checkpoint of slot. It keeps the
// version only if the next save, or the proof of an unfinished message, needs it.
func (slot *chainSlot) setStored(saved checkpoint) {
	isLatest := slot.latest.checkpointRecord == saved.checkpointRecord
	if !isLatest && slot.latest.checkpointRecord == &slot.storedRecord {
		// A repair saves checkpoints that are older than the one the slot started with.
		slot.latest.checkpointRecord = new(slot.storedRecord)
	}
	slot.storedRecord, slot.isReleased = *saved.checkpointRecord, false
	slot.stored = checkpoint{&slot.storedRecord, saved.version}
	if saved.version != nil && saved.entry.UnfinishedMessages == 0 {
		if exportBase, found := saved.version.FindExportBase(); found {
			slot.stored.exportBase, slot.stored.version = exportBase, nil
		}
	}
	if isLatest {
		slot.latest = slot.stored
	}
}
