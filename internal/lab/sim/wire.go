package sim

import (
	"math"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The checker and the adversary read consensus messages as an outside observer
// would. An honest message that does not decode here fails the run.
const (
	wireVersion     = 1
	wireHeaderBytes = 2

	wireProposal    = 1
	wireVote        = 2
	wireLock        = 3
	wireCommit      = 4
	wireTimeout     = 5
	wireFenceQuery  = 8
	wireFenceAnswer = 9
	wireDraft       = 19
	wireHeader      = 20
)

// getConsensusKind returns the kind of a consensus message, or 0 for any other message.
func (e *envelope) getConsensusKind() byte {
	if e.lane != peer.LaneConsensus || len(e.payload) < wireHeaderBytes {
		return 0
	}
	return e.payload[1]
}

// isProposing reports whether kind carries a proposal, or a part of one.
func isProposing(kind byte) bool {
	return kind == wireProposal || kind == wireDraft || kind == wireHeader
}

func encodeConsensusMessage(kind byte, content codec.Encoder) []byte {
	return content.AppendTo([]byte{wireVersion, kind})
}

func decodeCommit(content []byte) (*protocol.Certificate, error) {
	certificate, reader := new(protocol.Certificate), codec.NewReader(content)
	certificate.DecodeWithHints(reader)
	return certificate, reader.Finish()
}

type proposal struct {
	lock       *protocol.Certificate
	header     protocol.Header
	round      protocol.Round
	forwarders []protocol.MemberIndex
	sharesTree bool
	// timeoutCertificate stays encoded, with its presence flag.
	timeoutCertificate, body, evidence []byte
}

func (p *proposal) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendOptional(buffer, p.lock)
	if p.lock == nil {
		buffer = p.header.AppendTo(buffer)
	}
	buffer = codec.AppendUvarints(append(buffer, p.timeoutCertificate...), p.forwarders)
	buffer = codec.AppendBool(buffer, p.sharesTree)
	return codec.AppendBytes(codec.AppendBytes(buffer, p.body), p.evidence)
}

func (p *proposal) Decode(reader *codec.Reader) {
	if p.lock = codec.ReadOptional[protocol.Certificate](reader); p.lock != nil {
		p.header = p.lock.Header
	} else {
		p.header.Decode(reader)
	}
	start := reader.Offset()
	if reader.ReadBool() {
		reader.ReadUvarint() // height
		p.round = codec.ReadUnsigned[protocol.Round](reader) + 1
		for range reader.ReadCount(protocol.MaxMembers) {
			reader.ReadUvarint() // member
			reader.ReadRaw(len(protocol.Signature{}))
		}
	}
	p.timeoutCertificate, p.forwarders = reader.SliceFrom(start), codec.ReadUvarints[protocol.MemberIndex](reader, protocol.MaxMembers)
	p.sharesTree = reader.ReadBool()
	p.body, p.evidence = reader.ReadBytes(math.MaxInt), reader.ReadBytes(math.MaxInt)
}

type vote struct {
	height     protocol.BatchHeight
	round      protocol.Round
	phase      protocol.Phase
	headerHash protocol.Hash
	signed     protocol.Vote
}

func (v *vote) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(codec.AppendUvarint(buffer, v.height), v.round), byte(v.phase))
	return v.signed.AppendTo(append(buffer, v.headerHash[:]...))
}

func (v *vote) Decode(reader *codec.Reader) {
	v.height, v.round = codec.ReadUnsigned[protocol.BatchHeight](reader), codec.ReadUnsigned[protocol.Round](reader)
	v.phase = protocol.Phase(reader.ReadUint8())
	reader.ReadFixed(v.headerHash[:])
	v.signed.Decode(reader)
}

func (v *vote) computeDigest(header *protocol.Header) protocol.Hash {
	return protocol.ComputeVoteDigest(header.Network, header.Epoch, header.Partition, v.height, v.round, v.phase, v.headerHash, v.signed.Excluded)
}
