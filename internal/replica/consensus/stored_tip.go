package consensus

import "github.com/corvane-pay/cairn/internal/protocol"

// The uploads of the partitions end at different times, so the ends of a history store need not be a consistent cut. An archive therefore
// tells its peers while its highest batch is one that it has taken from the end of a store. After an ordinary restart some node knows a
// later batch, because an upload follows the certification of the next. Otherwise every machine was rolled back, and only a resume
// statement, which names a consistent cut, lets the members continue.

// MarkTipFromStore reports that the tip with which an archive has started is the end of a history store. It must precede every input.
func (m *Machine) MarkTipFromStore() { m.fence.storedTipHash = m.highest.hash }

// SetStoredEnd supplies the verified last certificate of a history store from which an archive could not continue its log. Until the archive
// learns of that height from a peer, its answers present the certificate like a recorded one. It must precede every input.
func (m *Machine) SetStoredEnd(certificate *protocol.Certificate) {
	m.fence.storedEnd = NewProgressRecord(certificate, certificate.Header.ComputeHash())
}

// listRecordedCertificates returns fenceAnswer.recorded.
func (f *fence) listRecordedCertificates() []protocol.Certificate {
	lost := f.listLostCertificates()
	if end := &f.storedEnd; f.isRecordAhead(end) && !f.isRecordDiscarded(end) && (len(lost) == 0 || end.isAboveHeader(&lost[len(lost)-1].Header)) {
		return []protocol.Certificate{*end.Certificate}
	}
	if len(lost) > 0 || f.storedTipHash != f.highest.hash && !f.isHighestOnlyRelayed() {
		return lost
	}
	return []protocol.Certificate{*f.highest.Certificate}
}

// isCertificateRelayed reports an archive that has a's certificate from the end of a history store, or a member that is no witness of it.
func (a *fenceAnswer) isCertificateRelayed() bool {
	return len(a.recorded) == 1 && a.recorded[0].Header == a.certificate.Header
}

// isHighestOnlyStored reports that the highest known batch is the end of a store, and later than all that this node had when it last ran.
// It relies on the record, because the log can receive that batch from the archive before a further restart.
func (f *fence) isHighestOnlyStored(summary *answerSummary) bool {
	height, ownHeight := f.highest.Header.Height, f.progress.Record.Height
	if ownHeight == 0 {
		ownHeight = f.progress.initialTip.Height
	}
	if summary.anyPassed || ownHeight >= height {
		return false
	}
	for _, archive := range f.config.ListArchives() {
		if answer := f.answers[archive]; answer.isRelayed && answer.height == height {
			return true
		}
	}
	return false
}
