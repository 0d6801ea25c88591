package protocol

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Phase is one of the two votes of a round.
type Phase uint8

// A quorum of prepare votes is a lock. A quorum of commit votes certifies a batch.
const (
	PhasePrepare Phase = iota + 1
	PhaseCommit
)

var phaseNames = []string{"", "prepare", "commit"}

func (p Phase) String() string { return formatEnum(phaseNames, p) }

// Vote is one member's signature over ComputeVoteDigest.
type Vote struct {
	// Excluded lists, in ascending order, the chains that the vote does not cover.
	Excluded  []ChainID
	Member    MemberIndex
	Signature Signature
}

// ComputeVoteDigest returns the hash that a vote signs. It repeats the position
// that headerHash commits to, so that two votes alone prove an equivocation.
func ComputeVoteDigest(
	network Hash, epoch Epoch, partition PartitionID, height BatchHeight, round Round, phase Phase,
	headerHash Hash, excluded []ChainID,
) Hash {
	buffer := codec.AppendUvarint(append(make([]byte, 0, 128), network[:]...), epoch)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, partition), height)
	buffer = append(codec.AppendUvarint(buffer, round), byte(phase))
	return computeHash(domainVote, codec.AppendUvarints(append(buffer, headerHash[:]...), excluded))
}

// ComputeSignatureListDigest returns what a leader signs to authenticate encodedList, which no certificate covers.
func ComputeSignatureListDigest(network Hash, partition PartitionID, encodedList []byte) Hash {
	return computeHash(domainSignatureList, append(codec.AppendUvarint(network[:], partition), encodedList...))
}

// ComputeDraftDigest returns what a leader signs to authenticate encodedPart, which no certificate covers.
func ComputeDraftDigest(network Hash, partition PartitionID, encodedPart []byte) Hash {
	partHash := computeHash(domainDraft, encodedPart)
	return computeHash(domainDraft, append(codec.AppendUvarint(network[:], partition), partHash[:]...))
}

// AppendTo implements codec.Encoder.
func (v *Vote) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUvarints(codec.AppendUvarint(buffer, v.Member), v.Excluded), v.Signature[:]...)
}

// Decode reads a value written by AppendTo.
func (v *Vote) Decode(reader *codec.Reader) {
	v.Member = codec.ReadUnsigned[MemberIndex](reader)
	if v.Member >= MaxMembers {
		reader.Failf("voter index is %d, expected less than %d", v.Member, MaxMembers)
	}
	v.Excluded = codec.ReadUvarints[ChainID](reader, MaxExcludedChains)
	for index := 1; index < len(v.Excluded); index++ {
		if v.Excluded[index-1] >= v.Excluded[index] {
			reader.Failf("excluded chain %d is out of order", v.Excluded[index])
		}
	}
	reader.ReadFixed(v.Signature[:])
}

// HasQuorum reports whether votes, from distinct members, number at least
// quorum overall and for each chain.
func HasQuorum(votes []Vote, quorum int) bool {
	exclusionCounts := map[ChainID]int{}
	for index := range votes {
		for _, chain := range votes[index].Excluded {
			if exclusionCounts[chain]++; len(votes)-exclusionCounts[chain] < quorum {
				return false
			}
		}
	}
	return len(votes) >= quorum
}

// Certificate is a header with a quorum of votes, in ascending member order.
type Certificate struct {
	Header Header
	Round  Round
	Phase  Phase
	Votes  []Vote
	// VoteHints is empty, or has the hint for each vote's commitment. It may be wrong, and only AppendWithHints encodes it.
	VoteHints []byte
}

// AppendTo implements codec.Encoder.
func (c *Certificate) AppendTo(buffer []byte) []byte {
	const typicalHeaderBytes, typicalVoteBytes = 448, 66
	buffer = slices.Grow(buffer, typicalHeaderBytes+typicalVoteBytes*len(c.Votes))
	buffer = append(codec.AppendUvarint(c.Header.AppendTo(buffer), c.Round), byte(c.Phase))
	return codec.AppendList(buffer, c.Votes)
}

// Decode reads a value written by AppendTo.
func (c *Certificate) Decode(reader *codec.Reader) {
	c.Header.Decode(reader)
	c.Round = codec.ReadUnsigned[Round](reader)
	c.Phase = readEnum[Phase](reader, phaseNames)
	c.Votes = codec.ReadList[Vote](reader, MaxMembers)
}

// AppendWithHints is AppendTo for the end of a message between peers. Only a certificate of Version4 keeps its hints.
func (c *Certificate) AppendWithHints(buffer []byte) []byte {
	if !c.Header.HasVersion(Version4) || len(c.VoteHints) != HintBytes*len(c.Votes) {
		return c.AppendTo(buffer)
	}
	return append(c.AppendTo(buffer), c.VoteHints...)
}

// DecodeWithHints reads a value written by AppendWithHints.
func (c *Certificate) DecodeWithHints(reader *codec.Reader) {
	c.Decode(reader)
	if c.Header.HasVersion(Version4) && reader.Remaining() > 0 {
		c.VoteHints = slices.Clone(reader.ReadRaw(HintBytes * len(c.Votes)))
	}
}

// CertifiedBatch is a decoded batch with its certificate. It is immutable.
type CertifiedBatch struct {
	Certificate *Certificate
	Body        *Body
	Summary     *Summary
}

// ProveBlock returns the proof of the block at index in the order of Body.GetBlock.
func (b *CertifiedBatch) ProveBlock(index int) *BlockProof {
	return &BlockProof{b.Certificate, b.Body.GetBlock(index), merkle.ProveRange(b.Summary.BlockHashes, index, index+1)}
}

// BlockProof certifies one block.
type BlockProof struct {
	Certificate *Certificate
	Block       *Block
	Path        merkle.RangeProof
}

// AppendTo implements codec.Encoder.
func (p *BlockProof) AppendTo(buffer []byte) []byte {
	return p.Path.AppendTo(p.Block.AppendTo(p.Certificate.AppendTo(buffer)))
}

// Decode reads a value written by AppendTo.
func (p *BlockProof) Decode(reader *codec.Reader) {
	p.Certificate, p.Block = &Certificate{}, &Block{}
	p.Certificate.Decode(reader)
	p.Block.Decode(reader)
	p.Path.Decode(reader)
}
