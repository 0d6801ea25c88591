package ledger

import (
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkpoint is a chain at a checkpoint block. The zero checkpoint is none.
type checkpoint struct {
	*checkpointRecord
	// version is zero if the chain is not running or not loaded. It is also zero once
	// the store has it, if the next save needs only exportBase.
	version chain.Packed
}

// checkpointRecord is what a worker needs of a checkpoint beside its version.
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
	return checkpoint{record, version}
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

// setStored records that the store holds saved, a checkpoint of w. It keeps the
// version only if the next save, or the proof of an unfinished message, needs it.
func (w *worker) setStored(saved checkpoint) {
	isLatest := w.latest.checkpointRecord == saved.checkpointRecord
	if !isLatest && w.latest.checkpointRecord == &w.storedRecord {
		// A repair saves checkpoints that are older than the one the worker started with.
		w.latest.checkpointRecord = new(w.storedRecord)
	}
	w.storedRecord, w.isReleased = *saved.checkpointRecord, false
	w.stored = checkpoint{&w.storedRecord, saved.version}
	if saved.entry.UnfinishedMessages == 0 {
		if exportBase, found := saved.version.FindExportBase(); found {
			w.stored.exportBase, w.stored.version = exportBase, chain.Packed{}
		}
	}
	if isLatest {
		w.latest = w.stored
	}
}
