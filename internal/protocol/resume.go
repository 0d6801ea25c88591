package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// KnownBatch names one certified batch.
type KnownBatch struct {
	Partition PartitionID `json:"partition"`
	Height    BatchHeight `json:"height"`
	Timestamp Timestamp   `json:"timestamp_ms"`
}

// NewKnownBatch names the batch of header.
func NewKnownBatch(header *Header) KnownBatch {
	return KnownBatch{Partition: header.Partition, Height: header.Height, Timestamp: header.Timestamp}
}

// String returns the height and the time of the batch.
func (b KnownBatch) String() string {
	return fmt.Sprintf("%d of %s", b.Height, b.Timestamp.Time().UTC().Format(time.RFC3339Nano))
}

// ResumeStatement is governance's decision that partitions in which no member has an
// intact log continue after Batches. Any later batch that they once certified is lost.
type ResumeStatement struct {
	// Batches has at most one entry for each partition.
	Batches    []KnownBatch          `json:"batches"`
	NotBefore  Timestamp             `json:"not_before_ms"`
	NotAfter   Timestamp             `json:"not_after_ms"`
	Signatures []GovernanceSignature `json:"signatures"`
	// Previous is the highest generation in the retained history. It is 0 before Version4.
	Previous Generation `json:"previous_generation_ms,omitempty"`
}

// ComputeDigest returns the hash that governance keys sign.
func (s *ResumeStatement) ComputeDigest(networkID Hash) Hash {
	buffer := codec.AppendCount(slices.Clone(networkID[:]), len(s.Batches))
	for _, batch := range s.Batches {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, batch.Partition), batch.Height)
		buffer = codec.AppendInt64(buffer, batch.Timestamp)
	}
	buffer = codec.AppendInt64(codec.AppendInt64(buffer, s.NotBefore), s.NotAfter)
	if s.Previous != 0 {
		buffer = codec.AppendInt64(buffer, s.Previous)
	}
	return computeHash(domainResume, buffer)
}

// FindBatch returns the batch that s names for partition.
func (s *ResumeStatement) FindBatch(partition PartitionID) (KnownBatch, bool) {
	index := slices.IndexFunc(s.Batches, func(batch KnownBatch) bool { return batch.Partition == partition })
	if index < 0 {
		return KnownBatch{}, false
	}
	return s.Batches[index], true
}

// VerifyResumeStatement checks statement against the latest governance keys at time now.
func (v *Verifier) VerifyResumeStatement(statement *ResumeStatement, now Timestamp) error {
	if err := v.checkValidityPeriod(statement.NotBefore, statement.NotAfter, now); err != nil {
		return err
	}
	return v.LatestEpoch().VerifyGovernanceSignatures(v.scheme, statement.ComputeDigest(v.network.ID), statement.Signatures)
}

func (v *Verifier) checkValidityPeriod(notBefore, notAfter, now Timestamp) error {
	if now.Add(v.network.MaxClockSkew) < notBefore || now > notAfter {
		return fmt.Errorf("statement is valid from %s to %s, not at %s", notBefore.Time(), notAfter.Time(), now.Time())
	}
	return nil
}
