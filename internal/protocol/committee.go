package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// ErrUnauthorized reports too few valid governance signatures.
var ErrUnauthorized = errors.New("governance threshold not met")

// Member is one validator of a committee.
type Member struct {
	Name string    `json:"name"`
	Key  PublicKey `json:"key"`
}

// AppendTo implements codec.Encoder.
func (m *Member) AppendTo(buffer []byte) []byte {
	return append(codec.AppendString(buffer, m.Name), m.Key[:]...)
}

// Decode reads a value written by AppendTo.
func (m *Member) Decode(reader *codec.Reader) {
	m.Name = reader.ReadString(MaxNameBytes)
	reader.ReadFixed(m.Key[:])
}

// EpochRecord names every key that has authority during one epoch.
type EpochRecord struct {
	Epoch               Epoch       `json:"epoch"`
	Members             []Member    `json:"members"`
	GovernanceKeys      []PublicKey `json:"governance_keys"`
	GovernanceThreshold int         `json:"governance_threshold"`
	RegistrarKey        PublicKey   `json:"registrar_key"`
	ProtocolVersion     uint32      `json:"protocol_version"`
	// LeaderTerm is the period of the leader schedule, or 0 for DefaultLeaderTerm. Version 1 has only 0.
	LeaderTerm time.Duration `json:"leader_term_ns,omitempty"`
	// NotAfter, unless it is 0, is the latest timestamp of a batch that may apply the change
	// to this record. Only an epoch of Version3 or later can certify a record that has one.
	NotAfter Timestamp `json:"not_after_ms,omitempty"`
	// DrainSeconds, unless it is 0, makes this a draining epoch, and is the timeout after which the drain is cancelled.
	DrainSeconds uint32 `json:"drain_timeout_s,omitempty"`
	// EpochExtension is zero unless genesis or an epoch of Version4 has started this one.
	EpochExtension
}

// flagNotAfter is added to the encoded governance threshold of a record that has NotAfter. A record without
// one keeps the encoding of Version2, so that a build without Version3 can decode the switch and report it.
const flagNotAfter = 0x80

// flagExtension is added likewise if the record ends with an EpochExtension.
const flagExtension = 0x100

// The default and the range of EpochRecord.LeaderTerm.
const (
	DefaultLeaderTerm = 10 * time.Second
	minLeaderTerm     = 100 * time.Millisecond
	maxLeaderTerm     = time.Hour
)

// GetLeaderTerm returns the period of the leader schedule.
func (r *EpochRecord) GetLeaderTerm() time.Duration { return cmp.Or(r.LeaderTerm, DefaultLeaderTerm) }

// CheckSuccessor reports why next cannot follow r.
func (r *EpochRecord) CheckSuccessor(next *EpochRecord) error {
	if next.ProtocolVersion < r.ProtocolVersion {
		return fmt.Errorf("protocol version is %d, expected at least the current version %d", next.ProtocolVersion, r.ProtocolVersion)
	}
	if next.NotAfter != 0 && !r.HasVersion(Version3) {
		return fmt.Errorf("a deadline needs protocol version %d, but the current version is %d", Version3, r.ProtocolVersion)
	}
	if err := cmp.Or(next.checkVersion(r.ProtocolVersion), r.checkDrainSuccessor(next)); err != nil {
		return err
	}
	return next.Validate()
}

// CheckDeadline reports that the change to r can no longer be applied at time now.
func (r *EpochRecord) CheckDeadline(now Timestamp) error {
	if r.NotAfter != 0 && now > r.NotAfter {
		return fmt.Errorf("the proposal for epoch %d expired at %v", r.Epoch, r.NotAfter.Time())
	}
	return nil
}

// FaultLimit returns f, the number of faulty members that the committee tolerates.
func (r *EpochRecord) FaultLimit() int { return (len(r.Members) - 1) / 3 }

// Quorum returns n - f.
func (r *EpochRecord) Quorum() int { return len(r.Members) - r.FaultLimit() }

// Margin returns the number of votes that a collector waits for when it can.
func (r *EpochRecord) Margin() int { return max(3*len(r.Members)/4+1, r.Quorum()) }

// FindMember returns the index of the member with key.
func (r *EpochRecord) FindMember(key PublicKey) (MemberIndex, bool) {
	index := slices.IndexFunc(r.Members, func(member Member) bool { return member.Key == key })
	return MemberIndex(max(index, 0)), index >= 0
}

// Validate reports the first field that is out of range or repeated.
func (r *EpochRecord) Validate() error {
	switch {
	case len(r.Members) == 0 || len(r.Members) > MaxMembers:
		return fmt.Errorf("committee has %d members, expected 1 to %d", len(r.Members), MaxMembers)
	case len(r.GovernanceKeys) == 0 || len(r.GovernanceKeys) > MaxGovernanceKeys:
		return fmt.Errorf("committee has %d governance keys, expected 1 to %d", len(r.GovernanceKeys), MaxGovernanceKeys)
	case r.GovernanceThreshold < 1 || r.GovernanceThreshold > len(r.GovernanceKeys):
		return fmt.Errorf("governance threshold is %d, expected 1 to %d", r.GovernanceThreshold, len(r.GovernanceKeys))
	case r.RegistrarKey.IsZero():
		return errors.New("registrar key is missing")
	case r.ProtocolVersion == 0 || r.ProtocolVersion >= drainSecondWeight:
		return fmt.Errorf("protocol version is %d, expected 1 to %d", r.ProtocolVersion, drainSecondWeight-1)
	case r.LeaderTerm != 0 && !r.HasVersion(Version2):
		return fmt.Errorf("a leader term needs protocol version %d, but the version is %d", Version2, r.ProtocolVersion)
	case r.GetLeaderTerm() < minLeaderTerm || r.GetLeaderTerm() > maxLeaderTerm:
		return fmt.Errorf("leader term is %s, expected %s to %s", r.LeaderTerm, minLeaderTerm, maxLeaderTerm)
	}
	for index, member := range r.Members {
		if err := checkLength("name", len(member.Name), 1, MaxNameBytes); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
		isRepeated := slices.ContainsFunc(r.Members[:index], func(earlier Member) bool {
			return earlier.Key == member.Key || earlier.Name == member.Name
		})
		if isRepeated || member.Key.IsZero() {
			return fmt.Errorf("member %q has no key, or repeats the name or key of another member", member.Name)
		}
	}
	for index, key := range r.GovernanceKeys {
		if key.IsZero() || slices.Contains(r.GovernanceKeys[:index], key) {
			return fmt.Errorf("governance key %s is zero or repeated", key)
		}
	}
	if err := cmp.Or(r.validateExtension(r.ProtocolVersion), r.validateDrain()); err != nil {
		return err
	}
	if r.HasVersion(Version2) {
		return r.ValidateKeys()
	}
	return nil
}

// ComputeDigest returns the hash that governance keys sign to authorize r.
func (r *EpochRecord) ComputeDigest(networkID Hash) Hash {
	return computeHash(domainEpochRecord, r.AppendTo(slices.Clone(networkID[:])))
}

// VerifyGovernanceSignatures checks that a threshold of r's governance keys signed digest.
func (r *EpochRecord) VerifyGovernanceSignatures(scheme Scheme, digest Hash, signatures []GovernanceSignature) error {
	signers := map[PublicKey]bool{}
	for _, signed := range signatures {
		if slices.Contains(r.GovernanceKeys, signed.Key) && r.SelectScheme(scheme).Verify(signed.Key, digest, signed.Signature) {
			signers[signed.Key] = true
		}
	}
	if len(signers) < r.GovernanceThreshold {
		return fmt.Errorf("%w: %d governance keys of epoch %d signed, expected %d",
			ErrUnauthorized, len(signers), r.Epoch, r.GovernanceThreshold)
	}
	return nil
}

// AppendTo implements codec.Encoder.
func (r *EpochRecord) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUvarint(buffer, r.Epoch), r.Members)
	threshold := r.GovernanceThreshold
	if r.NotAfter != 0 {
		threshold |= flagNotAfter
	}
	if r.hasExtension() {
		threshold |= flagExtension
	}
	buffer = codec.AppendCount(codec.AppendArrays(buffer, r.GovernanceKeys), threshold)
	buffer = codec.AppendUvarint(append(buffer, r.RegistrarKey[:]...), r.encodeVersion())
	if r.HasVersion(Version2) {
		buffer = codec.AppendInt64(buffer, r.LeaderTerm)
	}
	if r.NotAfter != 0 {
		buffer = codec.AppendInt64(buffer, r.NotAfter)
	}
	if r.hasExtension() {
		buffer = r.appendExtension(buffer)
	}
	return buffer
}

// Decode reads a value written by AppendTo.
func (r *EpochRecord) Decode(reader *codec.Reader) {
	r.Epoch = Epoch(reader.ReadUvarint())
	r.Members = codec.ReadList[Member](reader, MaxMembers)
	r.GovernanceKeys = codec.ReadArrays[PublicKey](reader, MaxGovernanceKeys)
	threshold := codec.ReadUnsigned[uint16](reader)
	if threshold >= 2*flagExtension {
		reader.Failf("governance threshold %#x has unknown flags", threshold)
	}
	r.GovernanceThreshold = int(threshold &^ (flagNotAfter | flagExtension))
	reader.ReadFixed(r.RegistrarKey[:])
	r.decodeVersion(codec.ReadUnsigned[uint32](reader))
	if r.HasVersion(Version2) {
		r.LeaderTerm = time.Duration(reader.ReadInt64())
	}
	if threshold&flagNotAfter != 0 {
		r.NotAfter = Timestamp(reader.ReadInt64())
		if r.NotAfter == 0 {
			reader.Failf("record of epoch %d has the deadline 0", r.Epoch)
		}
	}
	if threshold&flagExtension != 0 {
		r.decodeExtension(reader)
	}
}

// GovernanceSignature is one governance key's approval.
type GovernanceSignature struct {
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

// AppendTo implements codec.Encoder.
func (s *GovernanceSignature) AppendTo(buffer []byte) []byte {
	return append(append(buffer, s.Key[:]...), s.Signature[:]...)
}

// Decode reads a value written by AppendTo.
func (s *GovernanceSignature) Decode(reader *codec.Reader) {
	reader.ReadFixed(s.Key[:])
	reader.ReadFixed(s.Signature[:])
}

// CommitteeChange asks the admin chain to start the epoch of Record.
type CommitteeChange struct {
	Record EpochRecord
	// GovernanceSignatures sign Record.ComputeDigest with keys of the previous epoch. A derived successor of a draining epoch has none.
	GovernanceSignatures []GovernanceSignature
	// Readiness holds a certificate of the previous epoch from each partition, in
	// partition order, so that no partition is ever two epochs behind.
	Readiness []Certificate
}

// AppendTo implements codec.Encoder.
func (c *CommitteeChange) AppendTo(buffer []byte) []byte {
	return c.appendAuthorization(c.Record.AppendTo(buffer))
}

// appendAuthorization encodes into a new slice, so that buffer can stay on its caller's stack.
func (c *CommitteeChange) appendAuthorization(buffer []byte) []byte {
	return append(buffer, codec.AppendList(codec.AppendList(nil, c.GovernanceSignatures), c.Readiness)...)
}

// Decode reads a value written by AppendTo.
func (c *CommitteeChange) Decode(reader *codec.Reader) {
	c.Record.Decode(reader)
	c.GovernanceSignatures = codec.ReadList[GovernanceSignature](reader, MaxGovernanceKeys)
	c.Readiness = codec.ReadList[Certificate](reader, MaxPartitions)
}

// EpochChange is the proof of an admin block that applied a committee change.
type EpochChange = BlockProof

// maxEpochChangesBytes bounds a response with committee changes. No signature covers their readiness, so one member can pad them.
const maxEpochChangesBytes = 4 << 20

// LimitEpochChanges returns as many of changes as fit one response: at least the first, and at most maxCount.
func LimitEpochChanges(changes []*EpochChange, maxCount int) []*EpochChange {
	totalBytes := 0
	for index, change := range changes {
		totalBytes += len(codec.Encode(change))
		if index == maxCount || index > 0 && totalBytes > maxEpochChangesBytes {
			return changes[:index]
		}
	}
	return changes
}

// FindCommitteeChange returns the committee change that b applied, or nil.
func (b *Block) FindCommitteeChange() *CommitteeChange {
	if b.Chain != AdminChain {
		return nil
	}
	for index := range b.Operations {
		if executed := &b.Operations[index]; executed.Result == ResultApplied {
			return executed.Operation.Change
		}
	}
	return nil
}

// LostDiskStatement is governance's statement that Member has lost its disk and
// does not run between NotBefore and NotAfter.
type LostDiskStatement struct {
	Member     PublicKey             `json:"member"`
	NotBefore  Timestamp             `json:"not_before_ms"`
	NotAfter   Timestamp             `json:"not_after_ms"`
	Signatures []GovernanceSignature `json:"signatures"`
}

// ComputeDigest returns the hash that governance keys sign.
func (s *LostDiskStatement) ComputeDigest(networkID Hash) Hash {
	return computeHash(domainLostDisk, s.appendSignedFields(slices.Clone(networkID[:])))
}

func (s *LostDiskStatement) appendSignedFields(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendInt64(append(buffer, s.Member[:]...), s.NotBefore), s.NotAfter)
}

// AppendTo implements codec.Encoder.
func (s *LostDiskStatement) AppendTo(buffer []byte) []byte {
	return codec.AppendList(s.appendSignedFields(buffer), s.Signatures)
}

// Decode reads a value written by AppendTo.
func (s *LostDiskStatement) Decode(reader *codec.Reader) {
	reader.ReadFixed(s.Member[:])
	s.NotBefore = Timestamp(reader.ReadInt64())
	s.NotAfter = Timestamp(reader.ReadInt64())
	s.Signatures = codec.ReadList[GovernanceSignature](reader, MaxGovernanceKeys)
}
