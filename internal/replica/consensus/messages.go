package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// messageKind is the byte that follows the format version in a payload.
type messageKind uint8

const (
	kindProposal messageKind = iota + 1
	kindVote
	kindLock
	kindCommit
	kindTimeout
	kindTimeoutCertificate
	kindPosition
	kindFenceQuery
	kindFenceAnswer
	kindBodyRequest
	kindBodyResponse
	kindReport
	kindTreeNotice
	kindVoteBundle
	kindResume
	kindReportOverflow
	kindSignatureList
	kindGeneration
	kindDraft
	kindHeader
)

type message interface {
	codec.Encoder
	Decode(reader *codec.Reader)
	getKind() messageKind
}

// roundMessage is a message that can be handled only at its own height.
type roundMessage interface {
	message
	// getPosition returns a position that the sender claims to have reached.
	getPosition() Position
}

// IsVotingMessage reports whether payload, which a Machine has output, is of use only to a member that can vote on its batch.
func IsVotingMessage(payload []byte) bool {
	return slices.Contains([]messageKind{kindSignatureList, kindDraft, kindHeader, kindProposal, kindTreeNotice, kindVote, kindLock}, messageKind(payload[1]))
}

// IsCertificateMessage reports whether such a payload is a commit certificate.
func IsCertificateMessage(payload []byte) bool { return messageKind(payload[1]) == kindCommit }

func newMessage(kind messageKind) message {
	switch kind {
	case kindProposal:
		return &proposalMessage{}
	case kindVote:
		return &voteMessage{}
	case kindLock:
		return &lockMessage{}
	case kindCommit:
		return &commitMessage{}
	case kindTimeout:
		return &timeoutMessage{}
	case kindTimeoutCertificate:
		return &timeoutCertificate{}
	case kindPosition:
		return &positionMessage{}
	case kindFenceQuery:
		return &fenceQuery{}
	case kindFenceAnswer:
		return &fenceAnswer{}
	case kindBodyRequest:
		return &bodyRequest{}
	case kindBodyResponse:
		return &bodyResponse{}
	case kindReport:
		return &reportMessage{}
	case kindReportOverflow:
		return &reportOverflow{}
	case kindTreeNotice:
		return &treeNotice{}
	case kindGeneration:
		return &generationMessage{}
	case kindResume:
		return &resumeMessage{}
	case kindVoteBundle:
		return &voteBundle{}
	case kindSignatureList:
		return &signatureListMessage{}
	case kindDraft:
		return &draftMessage{}
	case kindHeader:
		return &headerMessage{}
	}
	return nil
}

func encodeMessage(encoded message) []byte {
	return encoded.AppendTo(append(make([]byte, 0, smallMessageBytes), formatVersion, byte(encoded.getKind())))
}

func decodeMessage(payload []byte) (message, error) {
	reader := codec.NewReader(payload)
	version, kind := reader.ReadUint8(), messageKind(reader.ReadUint8())
	decoded := newMessage(kind)
	if version != formatVersion || decoded == nil {
		return nil, fmt.Errorf("unknown format version %d or message kind %d: %w", version, kind, codec.ErrMalformed)
	}
	decoded.Decode(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("message kind %d: %w", kind, err)
	}
	switch forwardable := decoded.(type) {
	case *proposalMessage:
		forwardable.payload = payload
	case *draftMessage:
		forwardable.payload = payload
	}
	return decoded, nil
}

func appendPosition(buffer []byte, position Position) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, position.Height), position.Round)
}

func readPosition(reader *codec.Reader) Position {
	return Position{Height: codec.ReadUnsigned[protocol.BatchHeight](reader), Round: codec.ReadUnsigned[protocol.Round](reader)}
}

// proposalMessage carries a batch from the leader to the voters.
type proposalMessage struct {
	// lock justifies a batch that is proposed again. Its header is then not repeated.
	lock   *protocol.Certificate
	header protocol.Header
	// timeoutCertificate ended the previous round. It is nil in round 0.
	timeoutCertificate *timeoutCertificate
	// forwarders lists the members that forward the proposal, if any do.
	forwarders []protocol.MemberIndex
	// sharesTree makes the votes, the lock and the certificate pass through forwarders too.
	sharesTree     bool
	body, evidence []byte
	// payload is the whole message as it was received.
	payload []byte
}

func (*proposalMessage) getKind() messageKind { return kindProposal }

func (p *proposalMessage) getPosition() Position {
	if p.timeoutCertificate != nil {
		return p.timeoutCertificate.getPosition()
	}
	return Position{Height: p.header.Height}
}

func (p *proposalMessage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendOptional(buffer, p.lock)
	if p.lock == nil {
		buffer = p.header.AppendTo(buffer)
	}
	buffer = codec.AppendUvarints(codec.AppendOptional(buffer, p.timeoutCertificate), p.forwarders)
	buffer = codec.AppendBool(buffer, p.sharesTree)
	buffer = slices.Grow(buffer, len(p.body)+len(p.evidence)+smallMessageBytes)
	return codec.AppendBytes(codec.AppendBytes(buffer, p.body), p.evidence)
}

func (p *proposalMessage) Decode(reader *codec.Reader) {
	p.lock = codec.ReadOptional[protocol.Certificate](reader)
	if p.lock != nil {
		p.header = p.lock.Header
	} else {
		p.header.Decode(reader)
	}
	p.timeoutCertificate = readTimeoutCertificate(reader, p.header.Height)
	p.forwarders = codec.ReadUvarints[protocol.MemberIndex](reader, protocol.MaxMembers)
	p.sharesTree = reader.ReadBool()
	p.body = reader.ReadBytes(protocol.MaxBodyBytes)
	p.evidence = reader.ReadBytes(protocol.MaxEvidenceBytes)
}

// treeNotice tells a voter which forwarder forwards the proposal of round 0 to it.
type treeNotice struct {
	height       protocol.BatchHeight
	forwarder    protocol.MemberIndex
	payloadBytes uint32
	payloadHash  protocol.Hash
}

func (*treeNotice) getKind() messageKind { return kindTreeNotice }

func (n *treeNotice) getPosition() Position { return Position{Height: n.height} }

func (n *treeNotice) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, n.height), n.forwarder)
	return append(codec.AppendUvarint(buffer, n.payloadBytes), n.payloadHash[:]...)
}

func (n *treeNotice) Decode(reader *codec.Reader) {
	n.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	n.forwarder = codec.ReadUnsigned[protocol.MemberIndex](reader)
	n.payloadBytes = codec.ReadUnsigned[uint32](reader)
	reader.ReadFixed(n.payloadHash[:])
}

// voteMessage carries a prepare or commit vote to the leader, or to every member.
type voteMessage struct {
	position   Position
	phase      protocol.Phase
	headerHash protocol.Hash
	vote       protocol.Vote
}

func (*voteMessage) getKind() messageKind { return kindVote }

func (v *voteMessage) getPosition() Position { return v.position }

func (v *voteMessage) AppendTo(buffer []byte) []byte {
	buffer = append(appendPosition(buffer, v.position), byte(v.phase))
	return v.vote.AppendTo(append(buffer, v.headerHash[:]...))
}

func (v *voteMessage) Decode(reader *codec.Reader) {
	v.position = readPosition(reader)
	v.phase = protocol.Phase(reader.ReadUint8())
	if v.phase != protocol.PhasePrepare && v.phase != protocol.PhaseCommit {
		reader.Failf("unknown vote phase %d", v.phase)
	}
	reader.ReadFixed(v.headerHash[:])
	v.vote.Decode(reader)
}

// voteBundle carries votes from a forwarder to the leader.
type voteBundle struct{ votes []voteMessage }

func (*voteBundle) getKind() messageKind { return kindVoteBundle }

func (b *voteBundle) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, b.votes) }

func (b *voteBundle) Decode(reader *codec.Reader) {
	b.votes = codec.ReadList[voteMessage](reader, protocol.MaxMembers)
}

// newCertificateMessage returns the message that carries a certificate of either phase.
func newCertificateMessage(certificate *protocol.Certificate) message {
	if certificate.Phase == protocol.PhaseCommit {
		return &commitMessage{*certificate}
	}
	return &lockMessage{*certificate}
}

// lockMessage carries a prepare certificate from the leader to the voters.
type lockMessage struct{ protocol.Certificate }

func (*lockMessage) getKind() messageKind { return kindLock }

func (l *lockMessage) AppendTo(buffer []byte) []byte { return l.AppendWithHints(buffer) }

func (l *lockMessage) Decode(reader *codec.Reader) { l.DecodeWithHints(reader) }

func (l *lockMessage) getPosition() Position {
	return Position{Height: l.Header.Height, Round: l.Round}
}

// commitMessage carries a commit certificate.
type commitMessage struct{ protocol.Certificate }

func (*commitMessage) getKind() messageKind { return kindCommit }

func (c *commitMessage) AppendTo(buffer []byte) []byte { return c.AppendWithHints(buffer) }

func (c *commitMessage) Decode(reader *codec.Reader) { c.DecodeWithHints(reader) }

// timeoutMessage states that its sender votes at no position up to position.
type timeoutMessage struct {
	position  Position
	signature protocol.Signature
	intact    bool
	lock      *protocol.Certificate
}

func (*timeoutMessage) getKind() messageKind { return kindTimeout }

func (t *timeoutMessage) getPosition() Position { return t.position }

func (t *timeoutMessage) AppendTo(buffer []byte) []byte {
	buffer = append(appendPosition(buffer, t.position), t.signature[:]...)
	return codec.AppendOptional(codec.AppendBool(buffer, t.intact), t.lock)
}

func (t *timeoutMessage) Decode(reader *codec.Reader) {
	t.position = readPosition(reader)
	reader.ReadFixed(t.signature[:])
	t.intact = reader.ReadBool()
	t.lock = codec.ReadOptional[protocol.Certificate](reader)
}

// timeoutCertificate is a quorum of timeouts for position, sorted by member. It
// proves the next round. Its votes exclude no chains.
type timeoutCertificate struct {
	position Position
	votes    []protocol.Vote
}

func (*timeoutCertificate) getKind() messageKind { return kindTimeoutCertificate }

func (t *timeoutCertificate) getPosition() Position {
	return Position{Height: t.position.Height, Round: t.position.Round + 1}
}

func (t *timeoutCertificate) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(appendPosition(buffer, t.position), len(t.votes))
	for _, vote := range t.votes {
		buffer = append(codec.AppendUvarint(buffer, vote.Member), vote.Signature[:]...)
	}
	return buffer
}

func (t *timeoutCertificate) Decode(reader *codec.Reader) {
	t.position = readPosition(reader)
	t.votes = codec.ReadListFunc(reader, protocol.MaxMembers, func(vote *protocol.Vote) {
		vote.Member = codec.ReadUnsigned[protocol.MemberIndex](reader)
		reader.ReadFixed(vote.Signature[:])
	})
}

// readTimeoutCertificate reads an optional timeout certificate of height.
func readTimeoutCertificate(reader *codec.Reader, height protocol.BatchHeight) *timeoutCertificate {
	certificate := codec.ReadOptional[timeoutCertificate](reader)
	if certificate != nil && certificate.position.Height != height {
		reader.Failf("timeout certificate has height %d, expected %d", certificate.position.Height, height)
	}
	return certificate
}

// positionPurpose says what a positionMessage asks of a peer at the same position.
type positionPurpose uint8

const (
	purposePoll positionPurpose = iota
	// purposeHeartbeat: the leader is alive and has not proposed yet.
	purposeHeartbeat
	// purposeProposalNotice: the leader has proposed and lacks the peer's vote.
	purposeProposalNotice
	purposeProposalRequest
	purposeTimeoutRequest
	// purposeNoLock answers purposeTimeoutRequest, whose position it repeats. The sender is not intact and holds no lock there.
	purposeNoLock
	// purposeStalled: the leader of round 0 has not applied the parent batch yet. It needs Config.HasCurrentWireVersion.
	purposeStalled
)

// positionMessage states its sender's position without proof.
type positionMessage struct {
	position Position
	purpose  positionPurpose
	// awaitsBatch reports that the sender needs more batches to pass its fence.
	awaitsBatch bool
}

func (*positionMessage) getKind() messageKind { return kindPosition }

func (p *positionMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(append(appendPosition(buffer, p.position), byte(p.purpose)), p.awaitsBatch)
}

func (p *positionMessage) Decode(reader *codec.Reader) {
	p.position = readPosition(reader)
	p.purpose = positionPurpose(reader.ReadUint8())
	if p.purpose > purposeStalled {
		reader.Failf("unknown position purpose %d", p.purpose)
	}
	p.awaitsBatch = reader.ReadBool()
}

// fenceQuery asks for a fenceAnswer.
type fenceQuery struct{ nonce Nonce }

func (*fenceQuery) getKind() messageKind { return kindFenceQuery }

func (q *fenceQuery) AppendTo(buffer []byte) []byte { return append(buffer, q.nonce[:]...) }

func (q *fenceQuery) Decode(reader *codec.Reader) { reader.ReadFixed(q.nonce[:]) }

// fenceAnswer proves its sender's position with the certificates that led to it.
type fenceAnswer struct {
	nonce          Nonce
	intact, passed bool
	// authorized reports that the sender may continue after certificate although no member is intact.
	authorized bool
	// latestEpoch reveals a committee change to which the partition may have switched.
	latestEpoch        protocol.Epoch
	certificate        protocol.Certificate
	timeoutCertificate *timeoutCertificate
	// recorded certifies batches that the sender once logged, the last of which no node has in its view. It is
	// encoded only if it is not empty. Earlier releases reject such an answer, and so keep waiting for the sender.
	// An archive whose log is below the end of a history store can send that end instead: see SetStoredEnd.
	// An archive whose certificate is the end of a history store repeats that one here. So does a member that is no witness of it.
	recorded []protocol.Certificate
}

func (*fenceAnswer) getKind() messageKind { return kindFenceAnswer }

func (a *fenceAnswer) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(append(buffer, a.nonce[:]...), a.intact), a.passed)
	buffer = codec.AppendBool(buffer, a.authorized)
	buffer = a.certificate.AppendTo(codec.AppendUvarint(buffer, a.latestEpoch))
	buffer = codec.AppendOptional(buffer, a.timeoutCertificate)
	for index := range a.recorded {
		buffer = a.recorded[index].AppendTo(buffer)
	}
	return buffer
}

func (a *fenceAnswer) Decode(reader *codec.Reader) {
	reader.ReadFixed(a.nonce[:])
	a.intact = reader.ReadBool()
	a.passed = reader.ReadBool()
	a.authorized = reader.ReadBool()
	a.latestEpoch = codec.ReadUnsigned[protocol.Epoch](reader)
	a.certificate.Decode(reader)
	a.timeoutCertificate = readTimeoutCertificate(reader, a.certificate.Header.Height+1)
	for reader.Err() == nil && reader.Remaining() > 0 && len(a.recorded) <= MaxEarlierCertificates {
		a.recorded = append(a.recorded, protocol.Certificate{})
		a.recorded[len(a.recorded)-1].Decode(reader)
	}
}

// bodyRequest asks the holder of a lock for its body.
type bodyRequest struct{ headerHash protocol.Hash }

func (*bodyRequest) getKind() messageKind { return kindBodyRequest }

func (r *bodyRequest) AppendTo(buffer []byte) []byte { return append(buffer, r.headerHash[:]...) }

func (r *bodyRequest) Decode(reader *codec.Reader) { reader.ReadFixed(r.headerHash[:]) }

// bodyResponse answers a bodyRequest.
type bodyResponse struct {
	headerHash protocol.Hash
	body       []byte
}

func (*bodyResponse) getKind() messageKind { return kindBodyResponse }

func (r *bodyResponse) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, r.headerHash[:]...), r.body)
}

func (r *bodyResponse) Decode(reader *codec.Reader) {
	reader.ReadFixed(r.headerHash[:])
	r.body = reader.ReadBytes(protocol.MaxBodyBytes)
}

// maxOverflowChains bounds a reportOverflow. It exceeds the chains of a partition many times.
const maxOverflowChains = 1 << 18

// reportOverflow precedes each reportMessage whose list is full, and continues that list. Earlier releases ignore it.
type reportOverflow struct{ unavailable []protocol.ChainID }

func (*reportOverflow) getKind() messageKind { return kindReportOverflow }

func (r *reportOverflow) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, r.unavailable)
}

func (r *reportOverflow) Decode(reader *codec.Reader) {
	r.unavailable = codec.ReadUvarints[protocol.ChainID](reader, maxOverflowChains)
	if !slices.IsSorted(r.unavailable) {
		reader.Failf("unavailable chains are not in ascending order")
	}
}

// reportMessage replaces its sender's previous report.
type reportMessage struct {
	// unavailable lists, in ascending order, the chains that the sender cannot sign for.
	unavailable []protocol.ChainID
	// suspects reports that the sender suspects leader in the term from termStart.
	suspects  bool
	leader    protocol.MemberIndex
	termStart protocol.Timestamp
	// marginMissed reports that the sender collects certificates without the durability margin.
	marginMissed bool
	// withdrawn reports that the sender is not ready to lead.
	withdrawn bool
	// loadPercent is the CPU utilization of the sender's host, or 0 if it is unknown.
	loadPercent uint8
	// collectsSoon reports that a garbage collection would end the sender's term early.
	collectsSoon bool
}

func (*reportMessage) getKind() messageKind { return kindReport }

func (r *reportMessage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUvarints(buffer, r.unavailable), r.suspects)
	buffer = codec.AppendBool(buffer, r.marginMissed)
	buffer = codec.AppendBool(append(codec.AppendBool(buffer, r.withdrawn), r.loadPercent), r.collectsSoon)
	return codec.AppendInt64(codec.AppendUvarint(buffer, r.leader), r.termStart)
}

func (r *reportMessage) Decode(reader *codec.Reader) {
	r.unavailable = codec.ReadUvarints[protocol.ChainID](reader, protocol.MaxExcludedChains)
	if !slices.IsSorted(r.unavailable) {
		reader.Failf("unavailable chains are not in ascending order")
	}
	r.suspects = reader.ReadBool()
	r.marginMissed = reader.ReadBool()
	r.withdrawn = reader.ReadBool()
	r.loadPercent = reader.ReadUint8()
	if r.loadPercent > maxLoadPercent {
		reader.Failf("load is %d%%, expected at most %d%%", r.loadPercent, maxLoadPercent)
	}
	r.collectsSoon = reader.ReadBool()
	r.leader = codec.ReadUnsigned[protocol.MemberIndex](reader)
	r.termStart = protocol.Timestamp(reader.ReadInt64())
}
