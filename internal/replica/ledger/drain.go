package ledger

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// IsDrained reports whether the latest batch is drained, and leaves its draining epoch in force.
func (l *Ledger) IsDrained() bool {
	header := &l.committed.certificate.Header
	return header.DrainedSince != 0 && !header.SwitchesEpoch
}

// ComputeDrainedSince returns Header.DrainedSince for execution, which is not committed yet.
func (l *Ledger) ComputeDrainedSince(execution *Execution) (protocol.Timestamp, error) {
	context, parent := execution.context, &l.committed.certificate.Header
	if !context.Epoch.IsDraining() || execution.ReplayFrom <= context.BatchHeight {
		return 0, nil
	}
	if parent.DrainedSince != 0 && parent.ManifestRoot == execution.ManifestRoot {
		return parent.DrainedSince, nil
	}
	var entry protocol.ManifestEntry
	var decodeErr error
	err := execution.manifest.Iterate(nil, func(_, value []byte) bool {
		entry, decodeErr = decodeManifestEntry(value)
		return decodeErr == nil && entry.UnfinishedMessages == 0
	})
	if err = cmp.Or(err, decodeErr); err != nil || entry.UnfinishedMessages > 0 {
		return 0, err
	}
	return cmp.Or(parent.DrainedSince, context.Timestamp), nil
}

// IsSavingCheckpoints reports whether the save of a committed checkpoint can still fail.
func (l *Ledger) IsSavingCheckpoints() bool {
	return l.saver.isSavingChains || slices.ContainsFunc(l.saver.queue, func(save queuedSave) bool { return save.savepoint == nil })
}

// CompleteSavepoint reports whether the latest batch is a durable savepoint with every chain. If that
// savepoint lacks chains that have been repaired since, it starts to save it again.
func (l *Ledger) CompleteSavepoint() bool {
	switch saver := l.saver; {
	case saver.isWriting || len(saver.queue) > 0:
	case saver.durable.Height() == l.committed.height && len(saver.durable.Unsaved) == 0:
		return true
	case len(l.ListUnavailable()) == 0:
		l.AddSavepoint()
	}
	return false
}

// PeekLoadedChain returns the committed version of a chain if that is in memory, and otherwise nil. The
// result reads its stored pages from source. Any goroutine may call it.
func (l *Ledger) PeekLoadedChain(id protocol.ChainID, source chain.PageSource) *chain.Chain {
	l.committed.peekLock.mutex.RLock()
	defer l.committed.peekLock.mutex.RUnlock()
	if slot := l.cache.slots.findSlot(id); slot != nil && !slot.current.IsZero() {
		return slot.current.Unpack(source)
	}
	return nil
}
