package protocol

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// MemberSet is a set of member indexes. The zero value is empty.
type MemberSet [MaxMembers / 64]uint64

// Add inserts member, which must be below MaxMembers.
func (s *MemberSet) Add(member MemberIndex) { s[member/64] |= 1 << (member % 64) }

// Contains reports whether member is in s.
func (s MemberSet) Contains(member MemberIndex) bool {
	return member < MaxMembers && s[member/64]&(1<<(member%64)) != 0
}

// Count returns the number of members in s.
func (s MemberSet) Count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// AppendTo implements codec.Encoder.
func (s *MemberSet) AppendTo(buffer []byte) []byte {
	for _, word := range s {
		buffer = codec.AppendUvarint(buffer, word)
	}
	return buffer
}

// Decode reads a value written by AppendTo.
func (s *MemberSet) Decode(reader *codec.Reader) {
	for index := range s {
		s[index] = reader.ReadUvarint()
	}
}

// Leadership is the certified input of the leader schedule, in the committee
// that certifies the next batch.
type Leadership struct {
	// Leader leads round 0 of the next height.
	Leader    MemberIndex
	TermStart Timestamp
	// Active holds the members that have been voting.
	Active MemberSet
	// PastLeaders holds the members that have had a term in the current leader cycle,
	// Leader included. It exists from Version2 on, and is otherwise empty.
	PastLeaders MemberSet
}

// Header is what a vote signs: it commits to one batch of one partition.
type Header struct {
	Network      Hash
	Epoch        Epoch
	Partition    PartitionID
	Height       BatchHeight
	Parent       Hash
	Timestamp    Timestamp
	BodyHash     Hash
	BlocksRoot   Hash
	MessagesRoot Hash
	ManifestRoot merkle.Ref
	// ReplayFrom is the oldest batch with an effect that no checkpoint covers, or Height+1.
	ReplayFrom BatchHeight
	// SwitchesEpoch reports that the body has an EpochChange.
	SwitchesEpoch bool
	// SplitsChecks reports that each voter checks only the owner signatures of its Half.
	SplitsChecks bool
	// EpochStart is the timestamp of the partition's latest epoch switch, or of genesis.
	EpochStart Timestamp
	Leadership Leadership

	// The remaining fields exist from Version2 on, and are otherwise zero.

	// ProtocolVersion repeats that of the epoch's record, which a node lacks for a batch before its trust root.
	ProtocolVersion uint32
	// Nonce is the leader's random input to the salts of the payment entries.
	Nonce Salt
	// PaymentsRoot is the list root of the salted payment entries, which receipts prove.
	PaymentsRoot Hash

	// The next three fields are zero except in a draining epoch.

	// IsDraining repeats that property of the epoch's record, which a replay from before a trust root lacks.
	IsDraining bool
	// DrainedSince, unless it is 0, is the timestamp of the first of the consecutive batches, up to this
	// one, after which the manifest has covered every chain and listed no unfinished message.
	DrainedSince Timestamp
	// Converts reports that the batch switches to an epoch of Version4. Such a batch is drained.
	Converts bool

	// The remaining fields exist from Version4 on, and are otherwise zero. MessagesRoot then commits to the streams.

	// Generation is the latest recovery that the partition has certified. It never decreases.
	Generation Generation
	// StateHash covers the partition's state that belongs to no chain and no stream.
	StateHash Hash
	// CongestionHash covers the partition's congested chains. It is zero if there are none.
	CongestionHash Hash
}

// The bits of a header's flags byte.
const (
	flagSplitsChecks = 1 << iota
	flagVersion2
	flagDrained
	flagConverts
	flagDraining
)

// GetVersion returns the protocol version whose rules the batch follows.
func (h *Header) GetVersion() uint32 { return max(h.ProtocolVersion, Version1) }

// HasVersion reports whether the rules that version introduced apply to the batch.
func (h *Header) HasVersion(version uint32) bool { return h.GetVersion() >= version }

// NextVersion returns the protocol version of the state after the batch. It is Version4 if the batch converts.
func (h *Header) NextVersion() uint32 {
	if h.Converts {
		return Version4
	}
	return h.GetVersion()
}

// SetVersionFields sets the fields that the protocol version of epoch requires for body.
func (h *Header) SetVersionFields(epoch *EpochRecord, body *Body, nonce Salt) {
	if epoch.HasVersion(Version2) {
		h.ProtocolVersion, h.Nonce, h.PaymentsRoot = epoch.ProtocolVersion, nonce, body.ComputePaymentsRoot(nonce)
		h.IsDraining = epoch.IsDraining()
	}
}

// DrawNonce returns a Header.Nonce. random must be unpredictable outside a simulation.
func DrawNonce(random *rand.Rand) (nonce Salt) {
	binary.LittleEndian.PutUint64(nonce[:], random.Uint64())
	binary.LittleEndian.PutUint64(nonce[8:], random.Uint64())
	return nonce
}

// ComputeHash returns the identity of the batch.
func (h *Header) ComputeHash() Hash {
	if !h.HasVersion(Version2) {
		return h.computeContentHash()
	}
	redacted := h.redact()
	return redacted.ComputeHash()
}

func (h *Header) computeContentHash() Hash {
	return computeHash(domainHeader, h.AppendTo(make([]byte, 0, 512)))
}

// NextEpoch returns the epoch whose committee certifies the next batch.
func (h *Header) NextEpoch() Epoch {
	if h.SwitchesEpoch {
		return h.Epoch + 1
	}
	return h.Epoch
}

// AppendTo implements codec.Encoder.
func (h *Header) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, h.Network[:]...), h.Epoch)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, h.Partition), h.Height)
	buffer = codec.AppendInt64(append(buffer, h.Parent[:]...), h.Timestamp)
	buffer = append(buffer, h.BodyHash[:]...)
	buffer = append(buffer, h.BlocksRoot[:]...)
	buffer = append(buffer, h.MessagesRoot[:]...)
	buffer = codec.AppendUvarint(h.ManifestRoot.AppendTo(buffer), h.ReplayFrom)
	buffer = append(codec.AppendBool(buffer, h.SwitchesEpoch), h.encodeFlags())
	buffer = codec.AppendInt64(buffer, h.EpochStart)
	buffer = codec.AppendInt64(codec.AppendUvarint(buffer, h.Leadership.Leader), h.Leadership.TermStart)
	buffer = h.Leadership.Active.AppendTo(buffer)
	if h.HasVersion(Version2) {
		buffer = append(codec.AppendUvarint(buffer, h.ProtocolVersion), h.Nonce[:]...)
		buffer = append(buffer, h.PaymentsRoot[:]...)
		buffer = h.Leadership.PastLeaders.AppendTo(buffer)
	}
	if h.DrainedSince != 0 {
		buffer = codec.AppendInt64(buffer, h.DrainedSince)
	}
	if h.HasVersion(Version4) {
		buffer = append(codec.AppendUvarint(buffer, uint64(h.Generation)), h.StateHash[:]...)
		buffer = append(buffer, h.CongestionHash[:]...)
	}
	return buffer
}

func (h *Header) encodeFlags() (flags byte) {
	if h.SplitsChecks {
		flags |= flagSplitsChecks
	}
	if h.HasVersion(Version2) {
		flags |= flagVersion2
	}
	if h.DrainedSince != 0 {
		flags |= flagDrained
	}
	if h.Converts {
		flags |= flagConverts
	}
	if h.IsDraining {
		flags |= flagDraining
	}
	return flags
}

// Decode reads a value written by AppendTo.
func (h *Header) Decode(reader *codec.Reader) {
	reader.ReadFixed(h.Network[:])
	h.Epoch = Epoch(reader.ReadUvarint())
	h.Partition = codec.ReadUnsigned[PartitionID](reader)
	h.Height = BatchHeight(reader.ReadUvarint())
	reader.ReadFixed(h.Parent[:])
	h.Timestamp = Timestamp(reader.ReadInt64())
	reader.ReadFixed(h.BodyHash[:])
	reader.ReadFixed(h.BlocksRoot[:])
	reader.ReadFixed(h.MessagesRoot[:])
	h.ManifestRoot.Decode(reader)
	h.ReplayFrom = BatchHeight(reader.ReadUvarint())
	h.SwitchesEpoch = reader.ReadBool()
	flags := reader.ReadUint8()
	if flags >= 2*flagDraining {
		reader.Failf("header has unknown flags %#x", flags)
	}
	h.SplitsChecks = flags&flagSplitsChecks != 0
	h.EpochStart = Timestamp(reader.ReadInt64())
	h.Leadership.Leader = codec.ReadUnsigned[MemberIndex](reader)
	h.Leadership.TermStart = Timestamp(reader.ReadInt64())
	h.Leadership.Active.Decode(reader)
	h.Leadership.PastLeaders = MemberSet{}
	h.Generation, h.StateHash, h.CongestionHash = 0, Hash{}, Hash{}
	if flags&flagVersion2 == 0 {
		h.ProtocolVersion, h.Nonce, h.PaymentsRoot = 0, Salt{}, Hash{}
		h.decodeDrain(reader, flags)
		return
	}
	h.ProtocolVersion = codec.ReadUnsigned[uint32](reader)
	if h.ProtocolVersion < Version2 {
		reader.Failf("header names protocol version %d, expected at least %d", h.ProtocolVersion, Version2)
	}
	reader.ReadFixed(h.Nonce[:])
	reader.ReadFixed(h.PaymentsRoot[:])
	h.Leadership.PastLeaders.Decode(reader)
	h.decodeDrain(reader, flags)
	if h.HasVersion(Version4) {
		h.Generation = Generation(reader.ReadUvarint())
		reader.ReadFixed(h.StateHash[:])
		reader.ReadFixed(h.CongestionHash[:])
	}
}

func (h *Header) decodeDrain(reader *codec.Reader, flags byte) {
	h.IsDraining, h.DrainedSince, h.Converts = flags&flagDraining != 0, 0, flags&flagConverts != 0
	if flags&flagDrained != 0 {
		h.DrainedSince = Timestamp(reader.ReadInt64())
	}
	isDrained := flags&(flagDrained|flagConverts) != 0
	if (isDrained || h.IsDraining) && h.ProtocolVersion != Version3 || isDrained && h.DrainedSince == 0 || h.Converts && !h.SwitchesEpoch {
		reader.Failf("header of protocol version %d has the flags %#x, and is drained since %d", h.GetVersion(), flags, h.DrainedSince)
	}
}
