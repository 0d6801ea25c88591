package consensus

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The uploads of the partitions end at different times, so the ends of a history store need not be a consistent cut. An archive therefore
// tells its peers while its highest batch is one that it has taken from the end of a store. After an ordinary restart some node knows a
// later batch, because an upload follows the certification of the next. Otherwise every machine was rolled back, and only a resume
// statement, which names a consistent cut, lets the members continue.

// MarkTipFromStore reports that the tip with which an archive has started is the end of a history store. It must precede every input.
func (m *Machine) MarkTipFromStore() { m.fence.storedTipHash = m.highest.hash }

// listRecordedCertificates returns fenceAnswer.recorded.
func (f *fence) listRecordedCertificates() []protocol.Certificate {
	if lost := f.listLostCertificates(); len(lost) > 0 || f.storedTipHash != f.highest.hash {
		return lost
	}
	return []protocol.Certificate{*f.highest.Certificate}
}

// findStoredTipHeight returns the height of a's certificate if the sender has it from the end of a history store, or 0.
func (a *fenceAnswer) findStoredTipHeight() protocol.BatchHeight {
	if len(a.recorded) == 1 && a.recorded[0].Header == a.certificate.Header {
		return a.certificate.Header.Height
	}
	return 0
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
		if f.answers[archive].storedTipHeight == height {
			return true
		}
	}
	return false
}

// checkStoredTip is checkContinuation for a node for which isHighestOnlyStored holds. Its success depends on the resumeGuard.
func (f *fence) checkStoredTip(summary *answerSummary) error {
	highest := &f.highest.Header
	if f.checkAuthorization(summary.anyAuthorized && highest.Height > launchBatchCount) == nil {
		return nil
	}
	return oldStateError(fmt.Sprintf(`partition %d: the state may be old: the last known batch, %s, is from a history store, `+
		`whose partitions can end at different times: bring back a later disk, or give up any later batch with "cairn resume"`,
		highest.Partition, protocol.NewKnownBatch(highest)))
}
