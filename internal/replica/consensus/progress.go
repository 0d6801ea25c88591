package consensus

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// ProgressRecord names the last batch that a node has logged. The node keeps it outside
// its data directory, so it outlasts a wipe or a rollback. Height 0 means that there is none.
type ProgressRecord struct {
	Height     protocol.BatchHeight
	Epoch      protocol.Epoch
	Timestamp  protocol.Timestamp
	HeaderHash protocol.Hash
	// Certificate proves the record to other nodes. It is nil if it has been lost.
	Certificate *protocol.Certificate
	// Unchecked holds at most MaxUncheckedRecords earlier records that the node has not found in
	// the history yet. They have neither a Certificate nor Unchecked records of their own.
	Unchecked []ProgressRecord
}

// MaxUncheckedRecords bounds ProgressRecord.Unchecked, so that a record without its certificate fits in one disk sector.
const MaxUncheckedRecords = 7

// NewProgressRecord returns the record of the batch that certificate, whose header hash is headerHash, certifies.
func NewProgressRecord(certificate *protocol.Certificate, headerHash protocol.Hash) ProgressRecord {
	header := &certificate.Header
	return ProgressRecord{Height: header.Height, Epoch: header.Epoch, Timestamp: header.Timestamp, HeaderHash: headerHash, Certificate: certificate}
}

// AppendTo appends the encoding with which a validator's nodes exchange a record.
func (r *ProgressRecord) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendOptional(r.appendBatchFields(buffer), r.Certificate), len(r.Unchecked))
	for index := range r.Unchecked {
		buffer = r.Unchecked[index].appendBatchFields(buffer)
	}
	return buffer
}

func (r *ProgressRecord) appendBatchFields(buffer []byte) []byte {
	buffer = codec.AppendInt64(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Height), r.Epoch), r.Timestamp)
	return append(buffer, r.HeaderHash[:]...)
}

// Decode is the inverse of AppendTo.
func (r *ProgressRecord) Decode(reader *codec.Reader) {
	r.decodeBatchFields(reader)
	r.Certificate, r.Unchecked = codec.ReadOptional[protocol.Certificate](reader), nil
	for range reader.ReadCount(MaxUncheckedRecords) {
		var unchecked ProgressRecord
		unchecked.decodeBatchFields(reader)
		r.Unchecked = append(r.Unchecked, unchecked)
	}
}

func (r *ProgressRecord) decodeBatchFields(reader *codec.Reader) {
	r.Height, r.Epoch = codec.ReadUnsigned[protocol.BatchHeight](reader), codec.ReadUnsigned[protocol.Epoch](reader)
	r.Timestamp = protocol.Timestamp(reader.ReadInt64())
	reader.ReadFixed(r.HeaderHash[:])
}

// ConflictsWithHeader reports whether header shows that it cannot be in one history with the recorded batch.
func (r *ProgressRecord) ConflictsWithHeader(header *protocol.Header) bool {
	return header.Height < r.Height && header.Timestamp > r.Timestamp ||
		header.Height == r.Height && header.ComputeHash() != r.HeaderHash ||
		header.Height == r.Height+1 && header.Parent != r.HeaderHash
}

// Progress is what a node knows about its earlier incarnations, apart from its log.
type Progress struct {
	Record ProgressRecord
	// WasUnhosted reports that the node has run without the partition since it wrote
	// Record and its log. Another node may have signed with its key meanwhile.
	WasUnhosted bool
	// IsOutdated reports that the validator may have logged later batches than Record. It says nothing about the log.
	IsOutdated bool
	// EarlierCertificates holds the last recorded certificate of at most MaxEarlierCertificates epochs before that
	// of Record, in ascending order. They prove a loss to nodes that have also lost the committee changes.
	EarlierCertificates []protocol.Certificate
	// IsDamaged reports that the stored record was invalid, so it cannot show whether the log is old.
	IsDamaged bool
	// DirectoryTime is when the data directory was created, or 0. An earlier one may have held any batch up to that time.
	DirectoryTime protocol.Timestamp
	// Err is why the node cannot update Record, which may then be old.
	Err error
}

// MaxEarlierCertificates bounds Progress.EarlierCertificates.
const MaxEarlierCertificates = 8

// ListEarlierCertificates returns the EarlierCertificates that belong to next, which replaces Record.
func (p *Progress) ListEarlierCertificates(next *ProgressRecord) []protocol.Certificate {
	certificates := p.EarlierCertificates
	if next.Epoch == p.Record.Epoch {
		return certificates
	}
	certificates = slices.DeleteFunc(slices.Clone(certificates), func(earlier protocol.Certificate) bool {
		return earlier.Header.Epoch >= next.Epoch || earlier.Header.Epoch == p.Record.Epoch && p.Record.Certificate != nil
	})
	if p.Record.Certificate != nil && p.Record.Epoch < next.Epoch {
		certificates = append(certificates, *p.Record.Certificate)
	}
	return certificates[max(len(certificates)-MaxEarlierCertificates, 0):]
}

// progressCheck compares a node's Progress with what its peers know. It is used only in FenceQuerying.
type progressCheck struct {
	Progress
	// isRolledBack reports a log that is intact, except that it ended below Record at this start or an earlier one.
	// The voting state holds it until the node passes its fence.
	isRolledBack bool
	// hadIntactLog reports that the log was intact at this start, before it was compared with Progress.
	hadIntactLog bool
	// isRecordReplaced reports a certificate that cannot be in one history with the batch of Record.
	isRecordReplaced bool
	// isRecordAdopted reports that Record is from another node of the validator, and so need not be the validator's last.
	isRecordAdopted bool
	// initialTip is the tip with which the node has started.
	initialTip *protocol.Header
	// votedHeight is the highest height that the recovered voting state has locked or left.
	votedHeight protocol.BatchHeight
	// peerRecords holds the verified records with which peers have answered.
	peerRecords map[protocol.PublicKey]ProgressRecord
	// peerLocks holds the latest lock of each peer. A lock is verified only when a record needs it.
	peerLocks map[protocol.PublicKey]*hashedCertificate
	// lockedHashes holds the header hashes of the recorded batches that have a verified lock.
	lockedHashes []protocol.Hash
}

// ShouldRecordBatch reports whether the batch at height, once it is durable, must replace the node's
// ProgressRecord before the driver applies it. A batch below the fence height may be below an earlier incarnation's last.
func (m *Machine) ShouldRecordBatch(height protocol.BatchHeight) bool {
	return m.fence.state != FenceQuerying && height >= m.fence.proven.Height
}

// restoreProgress follows restoreVotingState. A log that is known to be old is not intact.
func (f *fence) restoreProgress(progress Progress) {
	f.progress.Progress, f.progress.initialTip, f.progress.hadIntactLog = progress, &f.highest.Header, f.intact
	if progress.WasUnhosted && f.progress.isRolledBack {
		f.progress.isRolledBack, f.stateChanged = false, true
	}
	f.detectOldLog()
	f.progress.peerRecords = map[protocol.PublicKey]ProgressRecord{}
	f.progress.peerLocks = map[protocol.PublicKey]*hashedCertificate{}
	if lock := f.locks.lock; lock != nil {
		f.progress.lockedHashes = append(f.progress.lockedHashes, lock.hash)
	}
}

func (f *fence) detectOldLog() {
	progress := &f.progress
	isBelowRecord := progress.Record.isAboveHeader(progress.initialTip) && progress.Record.Timestamp >= progress.initialTip.Timestamp
	if f.intact && (progress.WasUnhosted || progress.IsDamaged || isBelowRecord) {
		f.intact, f.stateChanged, f.guard.authorizedHeight = false, true, 0
		progress.isRolledBack = !progress.WasUnhosted
	}
}

// AdoptProgressRecord replaces the node's record with a later one of another node of its validator. It has no effect after FenceQuerying.
func (m *Machine) AdoptProgressRecord(now time.Time, record ProgressRecord) {
	if m.fence.state != FenceQuerying {
		return
	}
	m.fence.progress.Record, m.fence.progress.isRecordAdopted, m.fence.guard.hasLaunched = record, true, true
	m.fence.detectOldLog()
	m.Tick(now)
}

// RestoreLateProgress supplies a valid record that did not arrive in time for New, and judges the log
// again. It keeps an adopted record that is later. It has no effect after FenceQuerying.
func (m *Machine) RestoreLateProgress(now time.Time, late Progress) {
	fence, progress := &m.fence, &m.fence.progress
	if fence.state != FenceQuerying {
		return
	}
	progress.IsDamaged, progress.IsOutdated, progress.Err, fence.guard.hasLaunched = false, late.IsOutdated, late.Err, true
	if late.Record.Timestamp >= progress.Record.Timestamp {
		progress.Record, progress.EarlierCertificates, progress.isRecordAdopted = late.Record, late.EarlierCertificates, false
	}
	if progress.hadIntactLog {
		fence.intact, progress.isRolledBack, fence.stateChanged = true, false, true
	}
	fence.detectOldLog()
	m.Tick(now)
}

// MarkRecordReplaced reports a certified batch that conflicts with the node's record. It has no effect after FenceQuerying.
func (m *Machine) MarkRecordReplaced(now time.Time) {
	m.fence.progress.isRecordReplaced = true
	m.Tick(now)
}

// isAboveHeader reports whether the recorded batch is above header. The batches of a retired committee do not count.
func (r *ProgressRecord) isAboveHeader(header *protocol.Header) bool {
	return r.Epoch > header.Epoch || r.Epoch == header.Epoch && r.Height > header.Height
}

func (f *fence) isRecordAhead(record *ProgressRecord) bool {
	return record.isAboveHeader(&f.highest.Header)
}

func (f *fence) isRecordDiscarded(record *ProgressRecord) bool {
	return f.config.Verifier.IsBatchDiscarded(protocol.KnownBatch{Partition: f.config.Partition, Height: record.Height, Timestamp: record.Timestamp})
}

// isBatchLost reports whether no node has the batch of record. Lock adoption makes the committee certify a locked batch again.
func (f *fence) isBatchLost(record *ProgressRecord) bool {
	return f.isRecordAhead(record) && (record.Height > f.highest.Header.Height+1 || !f.isBatchLocked(record.HeaderHash))
}

func (f *fence) isBatchLocked(headerHash protocol.Hash) bool {
	progress := &f.progress
	if slices.Contains(progress.lockedHashes, headerHash) {
		return true
	}
	for peer, lock := range progress.peerLocks {
		if lock.hash != headerHash {
			continue
		}
		if err := f.config.Verifier.VerifyLock(lock.Certificate); err == nil {
			progress.lockedHashes = append(progress.lockedHashes, headerHash)
			return true
		} else if !errors.Is(err, protocol.ErrUnknownEpoch) {
			delete(progress.peerLocks, peer)
		}
	}
	return false
}

// observeLock notes an unverified lock of peer, which may be nil.
func (f *fence) observeLock(peer protocol.PublicKey, lock *protocol.Certificate) {
	if f.state == FenceQuerying && lock != nil {
		f.progress.peerLocks[peer] = hashCertificate(lock)
	}
}

// detectReplacedRecord compares the node's record with the highest certificate. The result
// is kept, because a later certificate of the same history no longer shows the conflict.
func (f *fence) detectReplacedRecord() {
	record, highest := &f.progress.Record, &f.highest.Header
	if record.Height == 0 || record.Epoch != highest.Epoch {
		return
	}
	f.progress.isRecordReplaced = f.progress.isRecordReplaced || record.ConflictsWithHeader(highest)
}

// isRecordedBatchLost reports whether this node's record forbids it to continue. That ends when
// a resume statement has discarded the batch and the partition has certified a later one.
func (f *fence) isRecordedBatchLost() bool {
	record := &f.progress.Record
	if f.isRecordDiscarded(record) {
		return f.isBatchLost(record) && record.Timestamp >= f.highest.Header.Timestamp
	}
	return f.progress.isRecordReplaced || f.isBatchLost(record)
}

// listLostCertificates returns the certificates that a fence answer must carry, in ascending order.
func (f *fence) listLostCertificates() (certificates []protocol.Certificate) {
	record := &f.progress.Record
	if f.state != FenceQuerying || !f.isBatchLost(record) || f.isRecordDiscarded(record) {
		return nil
	}
	// The recipient cannot learn the epoch of the record from this node.
	if record.Epoch > f.getLatestEpoch() {
		certificates = slices.Clone(f.progress.EarlierCertificates)
	}
	if record.Certificate != nil {
		certificates = append(certificates, *record.Certificate)
	}
	return certificates
}

// addPeerRecord verifies a recorded certificate in the fence answer of peer. One that is
// not valid is ignored, so a faulty peer gains nothing that it could not gain by presenting a certificate as its highest.
func (f *fence) addPeerRecord(peer protocol.PublicKey, certificate *protocol.Certificate) {
	if certificate.Header.Partition != f.config.Partition {
		return
	}
	record := NewProgressRecord(certificate, certificate.Header.ComputeHash())
	if f.isRecordAhead(&record) && f.config.Verifier.VerifyCertificate(certificate) == nil {
		f.progress.peerRecords[peer] = record
	}
}

// findLostPeerRecord returns the latest record of a peer whose batch is lost, or a zero record.
func (f *fence) findLostPeerRecord() (latest ProgressRecord) {
	for _, record := range f.progress.peerRecords {
		if !f.isRetired(record.Epoch) && !f.isRecordDiscarded(&record) && f.isBatchLost(&record) && record.Height > latest.Height {
			latest = record
		}
	}
	return latest
}
