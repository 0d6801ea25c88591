package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ErrDiscardedBatch reports a batch that has valid votes, but that a resume statement has removed from the history.
var ErrDiscardedBatch = errors.New("was discarded by a recovery")

// A resume record is resumeRecordMagic and an accepted ResumeStatement. Its name is its hash and ResumeRecordSuffix.
const (
	resumeRecordMagic = "cairn resume 1\n"
	// ResumeRecordSuffix ends the name of each resume record.
	ResumeRecordSuffix = ".resume"
)

// DiscardsBatch reports whether batch follows the one that s names, and was certified before s. No batch
// of the resumed history has a timestamp below NotBefore, so this also covers the batches that were lost.
func (s *ResumeStatement) DiscardsBatch(batch KnownBatch) bool {
	if batch.Timestamp >= s.NotBefore {
		return false
	}
	named, found := s.FindBatch(batch.Partition)
	return found && batch.Height > named.Height
}

// ExcludesBatch reports whether no member may vote for batch after s. Besides the discarded batches, that is each earlier
// alternative to the named one, which may be only locked.
func (s *ResumeStatement) ExcludesBatch(batch KnownBatch) bool {
	named, found := s.FindBatch(batch.Partition)
	return found && batch.Timestamp < s.NotBefore && batch.Height >= named.Height && batch != named
}

// AppendTo implements codec.Encoder.
func (b *KnownBatch) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarint(codec.AppendUvarint(buffer, b.Partition), b.Height), b.Timestamp)
}

// Decode reads a value written by AppendTo.
func (b *KnownBatch) Decode(reader *codec.Reader) {
	b.Partition = codec.ReadUnsigned[PartitionID](reader)
	b.Height = codec.ReadUnsigned[BatchHeight](reader)
	b.Timestamp = Timestamp(reader.ReadInt64())
}

// flagPrevious is added to the count of Batches in a statement that has Previous.
const flagPrevious = 2 * MaxPartitions

// AppendTo implements codec.Encoder.
func (s *ResumeStatement) AppendTo(buffer []byte) []byte {
	if s.Previous == 0 {
		buffer = codec.AppendCount(buffer, len(s.Batches))
	} else {
		buffer = codec.AppendInt64(codec.AppendCount(buffer, flagPrevious+len(s.Batches)), s.Previous)
	}
	for index := range s.Batches {
		buffer = s.Batches[index].AppendTo(buffer)
	}
	return codec.AppendList(codec.AppendInt64(codec.AppendInt64(buffer, s.NotBefore), s.NotAfter), s.Signatures)
}

// Decode reads a value written by AppendTo.
func (s *ResumeStatement) Decode(reader *codec.Reader) {
	*s = ResumeStatement{}
	count := reader.ReadUvarint()
	if count >= flagPrevious {
		count -= flagPrevious
		if s.Previous = Generation(reader.ReadInt64()); s.Previous == 0 {
			reader.Failf("resume statement flags a previous generation of 0")
		}
	}
	if count > MaxPartitions {
		reader.Failf("resume statement has %d batches, expected at most %d", count, MaxPartitions)
		return
	}
	for range count {
		var batch KnownBatch
		batch.Decode(reader)
		s.Batches = append(s.Batches, batch)
	}
	s.NotBefore = Timestamp(reader.ReadInt64())
	s.NotAfter = Timestamp(reader.ReadInt64())
	s.Signatures = codec.ReadList[GovernanceSignature](reader, MaxListItems)
}

// EncodeRecord returns the file in which data directories and history stores keep s.
func (s *ResumeStatement) EncodeRecord() (name string, content []byte) {
	content = s.AppendTo([]byte(resumeRecordMagic))
	return merkle.ComputeHash(content).String() + ResumeRecordSuffix, content
}

// DecodeResumeRecord checks content against its name. It does not verify the signatures.
func DecodeResumeRecord(name string, content []byte) (*ResumeStatement, error) {
	statement, err := codec.Decode[ResumeStatement](content[min(len(content), len(resumeRecordMagic)):])
	if err != nil {
		return nil, err
	}
	if expected, _ := statement.EncodeRecord(); name != expected {
		return nil, errors.New("the content does not match the name")
	}
	return statement, nil
}

// VerifyPastResumeStatement checks that governance has signed statement, which may have expired.
// It accepts the keys of every known epoch that had not ended before the statement.
func (v *Verifier) VerifyPastResumeStatement(statement *ResumeStatement) error {
	digest := statement.ComputeDigest(v.network.ID)
	for _, change := range v.ListEpochChanges(0) {
		header := &change.Certificate.Header
		record, _ := v.FindEpoch(header.Epoch)
		if header.Timestamp >= statement.NotBefore && record.VerifyGovernanceSignatures(v.scheme, digest, statement.Signatures) == nil {
			return nil
		}
	}
	return v.LatestEpoch().VerifyGovernanceSignatures(v.scheme, digest, statement.Signatures)
}

// AcceptResumeStatement makes v reject the batches that statement discards, on the caller's authority.
func (v *Verifier) AcceptResumeStatement(statement *ResumeStatement) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.HasResumeStatement(statement) {
		v.resumeStatements.Store(new(append(slices.Clip(v.ListResumeStatements()), statement)))
	}
}

// ListResumeStatements returns the accepted statements, which the caller must not modify.
func (v *Verifier) ListResumeStatements() []*ResumeStatement {
	if statements := v.resumeStatements.Load(); statements != nil {
		return *statements
	}
	return nil
}

// HasEqualContent reports whether s and other differ at most in their signatures.
func (s *ResumeStatement) HasEqualContent(other *ResumeStatement) bool {
	return s.NotBefore == other.NotBefore && s.NotAfter == other.NotAfter && s.Previous == other.Previous && slices.Equal(s.Batches, other.Batches)
}

// HasResumeStatement reports whether v has accepted statement.
func (v *Verifier) HasResumeStatement(statement *ResumeStatement) bool {
	return slices.ContainsFunc(v.ListResumeStatements(), statement.HasEqualContent)
}

// FindRetainedHeight returns the height of batch or, if that is discarded, of its last ancestor that is not.
func (v *Verifier) FindRetainedHeight(batch KnownBatch) BatchHeight {
	height := batch.Height
	for _, statement := range v.ListResumeStatements() {
		if statement.DiscardsBatch(batch) {
			named, _ := statement.FindBatch(batch.Partition)
			height = min(height, named.Height)
		}
	}
	return height
}

// IsBatchDiscarded reports whether an accepted statement discards batch.
func (v *Verifier) IsBatchDiscarded(batch KnownBatch) bool {
	return v.FindRetainedHeight(batch) < batch.Height
}

// IsBatchExcluded reports whether an accepted statement excludes batch.
func (v *Verifier) IsBatchExcluded(batch KnownBatch) bool {
	return slices.ContainsFunc(v.ListResumeStatements(), func(statement *ResumeStatement) bool { return statement.ExcludesBatch(batch) })
}

// CheckBatchRetained returns an error that wraps ErrDiscardedBatch if an accepted statement discards the batch of header.
func (v *Verifier) CheckBatchRetained(header *Header) error {
	if v.IsBatchDiscarded(NewKnownBatch(header)) {
		return fmt.Errorf("%w: batch %s of partition %d %w", ErrInvalidCertificate, NewKnownBatch(header), header.Partition, ErrDiscardedBatch)
	}
	return nil
}
