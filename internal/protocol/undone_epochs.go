package protocol

import "slices"

// UndoEpochChanges accepts statement and drops the epochs that follow the first known change that it discards, and
// reports whether it has. The governance of that change's epoch and of every later one must have signed it, so retired
// keys cannot restore their committee. It is for a client: a node restarts with a new Verifier.
func (v *Verifier) UndoEpochChanges(statement *ResumeStatement) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index, isAuthorized := v.findUndoneChange(statement)
	if !isAuthorized {
		return false
	}
	v.resumeStatements.Store(new(append(slices.Clip(v.ListResumeStatements()), statement)))
	// Callers of ListEpochChanges may hold the old arrays.
	v.records, v.changes = slices.Clip(v.records[:index+1]), slices.Clip(v.changes[:index])
	return true
}

// findUndoneChange returns the index of the first known change that statement discards, and whether there
// is one and the governance of its epoch and of every later one has signed statement. It needs the mutex.
func (v *Verifier) findUndoneChange(statement *ResumeStatement) (index int, isAuthorized bool) {
	index = slices.IndexFunc(v.changes, func(change *EpochChange) bool {
		return statement.DiscardsBatch(NewKnownBatch(&change.Certificate.Header))
	})
	return index, index >= 0 && !slices.ContainsFunc(v.records[index:], func(record *EpochRecord) bool {
		return record.VerifyGovernanceSignatures(v.scheme, statement.ComputeDigest(v.network.ID), statement.Signatures) != nil
	})
}
