package protocol

import "slices"

// UndoEpochChanges accepts statement and drops the epochs that follow the first known change that it discards, and
// reports whether it has. The governance of that change's epoch and of every later one must have signed it, so retired
// keys cannot restore their committee. It is for a client: a node restarts with a new Verifier.
func (v *Verifier) UndoEpochChanges(statement *ResumeStatement) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index := slices.IndexFunc(v.changes, func(change *EpochChange) bool {
		return statement.DiscardsBatch(NewKnownBatch(&change.Certificate.Header))
	})
	if index < 0 {
		return false
	}
	for _, record := range v.records[index:] {
		if record.VerifyGovernanceSignatures(v.scheme, statement.ComputeDigest(v.network.ID), statement.Signatures) != nil {
			return false
		}
	}
	v.resumeStatements.Store(new(append(slices.Clip(v.ListResumeStatements()), statement)))
	// Callers of ListEpochChanges may hold the old arrays.
	v.records, v.changes = slices.Clip(v.records[:index+1]), slices.Clip(v.changes[:index])
	return true
}
