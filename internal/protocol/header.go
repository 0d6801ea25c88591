package protocol

import (
	"math/bits"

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

// Leadership is the certified input of the leader schedule, in the committee
// that certifies the next batch.
type Leadership struct {
	// Leader leads round 0 of the next height.
	Leader    MemberIndex
	TermStart Timestamp
	// Active holds the members that have been voting.
	Active MemberSet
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
}

// ComputeHash returns the identity of the batch.
func (h *Header) ComputeHash() Hash {
	return computeHash(domainHeader, h.AppendTo(make([]byte, 0, 384)))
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
	buffer = codec.AppendBool(codec.AppendBool(buffer, h.SwitchesEpoch), h.SplitsChecks)
	buffer = codec.AppendInt64(buffer, h.EpochStart)
	buffer = codec.AppendInt64(codec.AppendUvarint(buffer, h.Leadership.Leader), h.Leadership.TermStart)
	for _, word := range h.Leadership.Active {
		buffer = codec.AppendUvarint(buffer, word)
	}
	return buffer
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
	h.SplitsChecks = reader.ReadBool()
	h.EpochStart = Timestamp(reader.ReadInt64())
	h.Leadership.Leader = codec.ReadUnsigned[MemberIndex](reader)
	h.Leadership.TermStart = Timestamp(reader.ReadInt64())
	for index := range h.Leadership.Active {
		h.Leadership.Active[index] = reader.ReadUvarint()
	}
}
