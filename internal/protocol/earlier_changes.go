package protocol

import "slices"

// RetainEarlierChanges keeps the last consecutive elements of changes that lead to the trust root, unless v has more already.
// changes is in ascending order, and the caller must have verified the first that v keeps. v trusts none of their committees.
func (v *Verifier) RetainEarlierChanges(changes []*EpochChange) {
	end := slices.IndexFunc(changes, func(change *EpochChange) bool { return change.Certificate.Header.Epoch+1 == v.GetTrustRoot().Epoch }) + 1
	if end == 0 || !hasRecord(changes[end-1], v.GetTrustRoot(), v.network.ID) {
		return
	}
	start := end - 1
	for start > 0 && v.isChangeSuccessor(changes[start-1], changes[start]) {
		start--
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if end-start > len(v.earlierChanges) {
		v.earlierChanges = changes[start:end:end]
	}
}

func hasRecord(change *EpochChange, record *EpochRecord, network Hash) bool {
	applied := change.Block.FindCommitteeChange()
	return applied != nil && applied.Record.ComputeDigest(network) == record.ComputeDigest(network)
}

// isChangeSuccessor reports whether the committee that previous starts has certified next.
func (v *Verifier) isChangeSuccessor(previous, next *EpochChange) bool {
	applied := previous.Block.FindCommitteeChange()
	if applied == nil || applied.Record.Epoch != next.Certificate.Header.Epoch {
		return false
	}
	verifier, err := NewVerifier(v.genesis, v.scheme, &applied.Record)
	return err == nil && verifier.AddEpochChange(next) == nil
}

// ListEarlierChanges returns the result of RetainEarlierChanges, which the caller must not modify.
func (v *Verifier) ListEarlierChanges() []*EpochChange {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.earlierChanges
}

// HasAllEarlierChanges reports whether v has every committee change from genesis to its trust root.
func (v *Verifier) HasAllEarlierChanges() bool {
	return Epoch(len(v.ListEarlierChanges())) == v.GetTrustRoot().Epoch
}

// VerifyStoredVotes is VerifyOldCertificate that also uses the committees before the trust root, as far as v has their records.
// Those can sign anything, so it shows only that certificate is a valid proof. The caller must authenticate the header.
func (v *Verifier) VerifyStoredVotes(certificate *Certificate) error {
	epoch, record := certificate.Header.Epoch, &v.genesis.Committee
	if !v.IsBeforeTrustRoot(epoch) {
		return v.VerifyOldCertificate(certificate)
	}
	if err := v.CheckBatchRetained(&certificate.Header); err != nil {
		return err
	}
	if earlier, distance := v.ListEarlierChanges(), v.GetTrustRoot().Epoch-epoch; distance < Epoch(len(earlier)) {
		record = &earlier[len(earlier)-1-int(distance)].Block.FindCommitteeChange().Record
	}
	verifier := &Verifier{genesis: v.genesis, network: v.network, scheme: v.scheme, records: []*EpochRecord{record}}
	return verifier.verifyVotes(certificate, PhaseCommit)
}

// ListChangesFrom is ListEpochChanges that includes the retained changes before the trust root.
// isComplete is false, and changes nil, if v lacks the change that ends epoch first, which precedes that root.
func (v *Verifier) ListChangesFrom(first Epoch) (changes []*EpochChange, isComplete bool) {
	later := v.ListEpochChanges(first)
	if !v.IsBeforeTrustRoot(first) {
		return later, true
	}
	earlier, neededCount := v.ListEarlierChanges(), v.GetTrustRoot().Epoch-first
	if neededCount > Epoch(len(earlier)) {
		return nil, false
	}
	return slices.Concat(earlier[len(earlier)-int(neededCount):], later), true
}
