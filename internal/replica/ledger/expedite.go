package ledger

import "github.com/corvane-pay/cairn/internal/protocol"

// AppendOldestUncovered appends up to maxCount chains that have had no checkpoint
// since a change before the given time, oldest first.
func (l *Ledger) AppendOldestUncovered(ids []protocol.ChainID, maxCount int, before protocol.Timestamp) []protocol.ChainID {
	for slot := range l.schedule.iterateUncovered {
		if maxCount == 0 || slot.uncoveredAt >= before {
			break
		}
		ids, maxCount = append(ids, slot.id), maxCount-1
	}
	return ids
}

// AddSavepoint makes the batch that Commit has just applied a savepoint. The votes of its certificate must be verified.
func (l *Ledger) AddSavepoint() {
	l.saver.queueSavepoint(l.committed.certificate, l.committed.manifest)
	l.saver.startSave()
}
