package consensus

import "github.com/corvane-pay/cairn/internal/protocol"

// A certificate shows that a batch existed, not that anybody has it, nor that it is the last. So a fence answer also says whether
// its sender is a witness of its certificate: see recovery.Witness. A member that is none repeats the certificate among the recorded
// ones. So does an archive that has taken it from the end of a history store.

// MarkTipFromStore reports that the tip with which an archive has started is the end of a history store. It must precede every input.
func (m *Machine) MarkTipFromStore() { m.fence.storedTipHash = m.highest.hash }

// SetStoredEnd supplies the verified last certificate of a history store from which an archive could not continue its log. Until the archive
// learns of that height from a peer, its answers present the certificate like a recorded one. It must precede every input.
func (m *Machine) SetStoredEnd(certificate *protocol.Certificate) {
	m.fence.storedEnd = NewProgressRecord(certificate, certificate.Header.ComputeHash())
}

// getWitnessedHeight returns the node's recovery.Witness.Height. In FenceQuerying it ignores the
// log, which receives batches from peers in that state, also before a further restart.
func (f *fence) getWitnessedHeight() protocol.BatchHeight {
	initialHeight := f.progress.Record.Height
	if !f.intact && initialHeight > 0 {
		initialHeight++ // The node may have lost a lock on the successor.
	}
	initialHeight = max(initialHeight, f.progress.votedHeight)
	heldHeight := f.tip.Header.Height
	if lock := f.locks.lock; lock != nil && lock.hash == f.highest.hash {
		heldHeight = lock.Header.Height
	}
	switch f.state {
	case FenceQuerying:
		return initialHeight
	case FenceWaiting:
		return max(initialHeight, heldHeight)
	default:
		return heldHeight
	}
}

// saveWitnessedEpochEnd makes a future member, which has cast no vote, a witness of the batch that starts its epoch.
func (f *fence) saveWitnessedEpochEnd() {
	f.stateChanged = f.stateChanged || f.state != FenceQuerying && f.tip.Header.SwitchesEpoch
}

// isRecentMember reports whether key is in the committee that has certified the highest known batch, or in a later one.
func (f *fence) isRecentMember(key protocol.PublicKey) bool {
	for epoch := f.highest.Header.Epoch; epoch <= f.getLatestEpoch(); epoch++ {
		if record, known := f.config.Verifier.FindEpoch(epoch); known {
			if _, isMember := record.FindMember(key); isMember {
				return true
			}
		}
	}
	return false
}

// listRecordedCertificates returns fenceAnswer.recorded.
func (f *fence) listRecordedCertificates() []protocol.Certificate {
	lost := f.listLostCertificates()
	if end := &f.storedEnd; f.isRecordAhead(end) && !f.isRecordDiscarded(end) && (len(lost) == 0 || end.isAboveHeader(&lost[len(lost)-1].Header)) {
		return []protocol.Certificate{*end.Certificate}
	}
	isRelayed := f.storedTipHash == f.highest.hash || f.isRecentMember(f.key) && f.getWitnessedHeight() < f.highest.Header.Height
	if len(lost) == 0 && isRelayed {
		return []protocol.Certificate{*f.highest.Certificate}
	}
	return lost
}

// isCertificateRelayed reports an archive that has a's certificate from the end of a history store, or a member that is no witness of it.
func (a *fenceAnswer) isCertificateRelayed() bool {
	return len(a.recorded) == 1 && a.recorded[0].Header == a.certificate.Header
}
