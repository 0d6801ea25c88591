package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// A draft is the input of a batch. A leader sends it before it builds that batch, so that the voters build it at the same
// time, and then proposes only the header. A draft is a hint, whose content the Machine does not read: a voter that cannot
// derive the header's body from it requests the whole proposal. See docs/internals/consensus.md#drafts.

// The limits of the draft of one height.
const (
	MaxDraftParts = 8
	MaxDraftBytes = 1280 << 10
)

// messageCostBytes take as long to send as one more message. A tree saves a draft's leader those messages, because it needs no notices.
const messageCostBytes = 16 << 10

// DraftPart is an authenticated part of the draft that Sender has written for Height. Each is output once, in any order.
type DraftPart struct {
	Height protocol.BatchHeight
	Sender protocol.PublicKey
	Index  int
	// IsComplete reports that this part and the earlier outputs for Height and Sender are the whole draft.
	IsComplete bool
	Content    []byte
	// MustCheckSignature predicts that of the Validation. It is nil if the node should check no signature early.
	MustCheckSignature func(operationDigest protocol.Hash) bool
}

// draftMessage needs a recipient that implements protocol version 4.
type draftMessage struct {
	height protocol.BatchHeight
	index  uint8
	// splitsChecks predicts that field of the header.
	isLast, splitsChecks bool
	forwarders           []protocol.MemberIndex
	content              []byte
	// signature is the leader's, and covers the fields above. It is zero if there are no forwarders.
	signature protocol.Signature
	// payload is the whole message as it was received.
	payload []byte
}

func (*draftMessage) getKind() messageKind { return kindDraft }

func (m *draftMessage) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(slices.Grow(buffer, len(m.content)+2*smallMessageBytes), m.height), m.index)
	buffer = codec.AppendBool(codec.AppendBool(buffer, m.isLast), m.splitsChecks)
	buffer = codec.AppendBytes(codec.AppendUvarints(buffer, m.forwarders), m.content)
	return append(buffer, m.signature[:]...)
}

func (m *draftMessage) Decode(reader *codec.Reader) {
	m.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	if m.index = reader.ReadUint8(); m.index >= MaxDraftParts {
		reader.Failf("draft part has index %d, expected less than %d", m.index, MaxDraftParts)
	}
	m.isLast = reader.ReadBool()
	m.splitsChecks = reader.ReadBool()
	m.forwarders = codec.ReadUvarints[protocol.MemberIndex](reader, protocol.MaxMembers)
	m.content = reader.ReadBytes(MaxDraftBytes)
	reader.ReadFixed(m.signature[:])
}

// headerMessage proposes, in round 0, the batch that the leader's draft gives.
type headerMessage struct {
	header protocol.Header
	// draftBytes is the size of the draft's last part.
	draftBytes uint32
	// forwarders, unless it is empty, carry the votes, the lock and the certificate.
	forwarders []protocol.MemberIndex
}

func (*headerMessage) getKind() messageKind { return kindHeader }

func (m *headerMessage) getPosition() Position { return Position{Height: m.header.Height} }

func (m *headerMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarints(codec.AppendUvarint(m.header.AppendTo(buffer), m.draftBytes), m.forwarders)
}

func (m *headerMessage) Decode(reader *codec.Reader) {
	m.header.Decode(reader)
	if m.draftBytes = codec.ReadUnsigned[uint32](reader); m.draftBytes > MaxDraftBytes {
		reader.Failf("draft has %d bytes, expected at most %d", m.draftBytes, MaxDraftBytes)
	}
	m.forwarders = codec.ReadUvarints[protocol.MemberIndex](reader, protocol.MaxMembers)
}

// draftProgress counts the parts of one draft that a node has sent or received.
type draftProgress struct {
	sender protocol.PublicKey
	// indexes has one bit for each part. partCount is 0 until the last part, whose size is lastPartBytes.
	indexes                             uint8
	partCount, byteCount, lastPartBytes int
	// refusedForwarders holds the members that have sent a part with an invalid signature.
	refusedForwarders protocol.MemberSet
}

func (p *draftProgress) isComplete() bool {
	return p != nil && p.partCount > 0 && int(p.indexes) == 1<<p.partCount-1
}

// canAddPart refuses a repeated part, one above the last, and a last part below another.
func (p *draftProgress) canAddPart(message *draftMessage) bool {
	isAboveLast := p.partCount > 0 && int(message.index) >= p.partCount
	isBelowOther := message.isLast && p.indexes>>message.index != 0
	return p.indexes&(1<<message.index) == 0 && !isAboveLast && !isBelowOther && p.byteCount+len(message.content) <= MaxDraftBytes
}

func (p *draftProgress) addPart(message *draftMessage) {
	p.indexes |= 1 << message.index
	p.byteCount += len(message.content)
	if message.isLast {
		p.partCount, p.lastPartBytes = int(message.index)+1, len(message.content)
	}
}

// draftSet sends, forwards and accepts drafts. It affects only latency.
type draftSet struct {
	*view
	activity *activity
	reports  *reportSet
	tree     *proposalTree
	lists    *signatureLists

	// progress has at most the two heights above the highest certificate.
	progress map[protocol.BatchHeight]*draftProgress
	// awaited is nil, or the round's proposal if that has arrived without its body, at awaitedTime.
	awaited     *headerMessage
	awaitedTime time.Time
}

func (d *draftSet) startRound() { d.awaited = nil }

// getProgress starts the draft of height anew if another leader has begun it.
func (d *draftSet) getProgress(height protocol.BatchHeight, sender protocol.PublicKey) *draftProgress {
	maps.DeleteFunc(d.progress, func(other protocol.BatchHeight, _ *draftProgress) bool { return other <= d.highest.Header.Height })
	if known := d.progress[height]; known == nil || known.sender != sender {
		d.progress[height] = &draftProgress{sender: sender}
	}
	return d.progress[height]
}

// hasCompleteDraft reports whether the node has sent or received the whole draft of the round's leader.
func (d *draftSet) hasCompleteDraft() bool {
	progress := d.progress[d.position.Height]
	return d.position.Round == 0 && progress.isComplete() && progress.sender == d.getLeaderKey()
}

// CanSendDraft reports whether this node leads round 0, and most voters could rebuild its batches. The first batch of a
// term has no draft, because a voter may not know its leader yet. The caller must know that the epoch has protocol version 4.
func (m *Machine) CanSendDraft() bool {
	if !m.canVote() || !m.isLeader() || m.position.Round > 0 || m.leadership.ownBatchCount == 0 {
		return false
	}
	if !m.reports.anyUnavailable {
		return true
	}
	// With more of these, the leader might have to leave a chain out, or would send many bodies.
	spareCount := m.countMembers(m.activity.isVoting) - m.committee.record.Quorum()
	return m.countMembers(m.drafts.needsBody) <= min(spareCount, m.committee.countForwarders())
}

// needsBody reports whether member has announced a chain that it cannot execute.
func (d *draftSet) needsBody(member protocol.MemberIndex) bool {
	return len(d.reports.members[member].report.unavailable) > 0
}

// SendDraftPart sends the next part of the draft for height, and reports whether it could. A part that is not the last
// may be for the height after the current one. After the last part, Propose omits the body, unless WithdrawDraft comes first.
func (m *Machine) SendDraftPart(now time.Time, height protocol.BatchHeight, index int, content []byte, isLast bool) bool {
	m.now = now
	if !m.CanSendDraft() || index >= MaxDraftParts || height != m.position.Height && (isLast || height != m.position.Height+1) {
		return false
	}
	message := &draftMessage{height: height, index: uint8(index), isLast: isLast, content: content}
	message.splitsChecks = m.config.Proposals.SplitMinOperations > 0 && m.canSplitChecks()
	progress := m.drafts.getProgress(height, m.key)
	if !progress.canAddPart(message) {
		m.WithdrawDraft()
		return false
	}
	progress.addPart(message)
	m.drafts.sendPart(message)
	return true
}

// WithdrawDraft makes the proposal at the current height carry its body, because that does not follow from the draft.
func (m *Machine) WithdrawDraft() { delete(m.drafts.progress, m.position.Height) }

// sendPart always prefers the tree for a part that is not the last, because nothing waits for that one yet.
func (d *draftSet) sendPart(message *draftMessage) {
	if message.isLast {
		message.forwarders = d.tree.selectForwarders(len(message.content) + messageCostBytes)
	} else if candidates, count := d.tree.listForwarderCandidates(), d.committee.countForwarders(); len(candidates) >= count && count > 2 {
		message.forwarders = candidates[:count]
	}
	payload := encodeMessage(message)
	if len(message.forwarders) == 0 {
		d.sendPayload(payload, d.tree.listDirectRecipients()...)
		return
	}
	signature := d.config.Signer.Sign(d.computeDraftDigest(payload))
	copy(payload[len(payload)-len(signature):], signature[:])
	for _, forwarder := range message.forwarders {
		d.sendPayload(payload, d.committee.keys[forwarder])
	}
}

// computeDraftDigest covers no epoch or generation. After a recovery has reused a height, a replayed part costs one request for the body.
func (d *draftSet) computeDraftDigest(payload []byte) protocol.Hash {
	return protocol.ComputeDraftDigest(d.network.ID, d.config.Partition, payload[:len(payload)-len(protocol.Signature{})])
}

// sendHeader sends proposal without its body, except to the members that need it. It sets the fields of proposal for a vote tree.
func (d *draftSet) sendHeader(proposal *proposalMessage) {
	d.counters.DraftedProposals++
	d.tree.payload = encodeMessage(proposal)
	var bodyRecipients []protocol.PublicKey
	for member := range protocol.MemberIndex(len(d.committee.keys)) {
		if d.reports.anyUnavailable && member != d.committee.self && d.needsBody(member) {
			bodyRecipients = append(bodyRecipients, d.committee.keys[member])
		}
	}
	if len(bodyRecipients) == 0 && d.tree.shouldShareTree() {
		proposal.forwarders = d.tree.selectForwarders(0)
		proposal.sharesTree = len(proposal.forwarders) > 0
	}
	// The forwarders come first, because they drop a vote that precedes the header.
	var recipients []protocol.PublicKey
	for _, forwarder := range proposal.forwarders {
		recipients = append(recipients, d.committee.keys[forwarder])
	}
	for _, key := range d.tree.listDirectRecipients() {
		if !slices.Contains(bodyRecipients, key) && !slices.Contains(recipients[:len(proposal.forwarders)], key) {
			recipients = append(recipients, key)
		}
	}
	draftBytes := uint32(d.progress[d.position.Height].lastPartBytes)
	d.sendImmediately(&headerMessage{header: proposal.header, draftBytes: draftBytes, forwarders: proposal.forwarders}, recipients...)
	d.sendPayload(d.tree.payload, bodyRecipients...)
	if d.config.ObserveVotes {
		d.output.ObservedProposal = d.tree.payload
	}
}

// handlePart accepts only a part of the current leader, for the next two heights. It does not wait until the node has applied their parent.
func (d *draftSet) handlePart(from protocol.PublicKey, message *draftMessage, isReady bool) {
	member, isFromMember := d.committee.record.FindMember(from)
	known, leader := d.getKnownPosition(), d.getLeaderKey()
	if !isFromMember || !d.committee.isMember || leader == d.key || known.Round > 0 || message.height-known.Height > 1 {
		return
	}
	progress := d.getProgress(message.height, leader)
	if !progress.canAddPart(message) || progress.refusedForwarders.Contains(member) {
		return
	}
	if from == leader {
		d.forwardPart(message)
	} else if !d.config.Verifier.Scheme().Verify(leader, d.computeDraftDigest(message.payload), message.signature) {
		progress.refusedForwarders.Add(member)
		return
	}
	progress.addPart(message)
	if progress.isComplete() {
		d.output.Events = append(d.output.Events, timing.Event{Kind: timing.ProposalReceived, Height: message.height, Time: d.now})
		d.recordForwardingDelay(message.height)
	}
	part := DraftPart{Height: message.height, Sender: leader, Index: int(message.index), IsComplete: progress.isComplete(), Content: message.content}
	if share, isUseful := d.lists.predictShare(message.splitsChecks, isReady); isUseful {
		part.MustCheckSignature = share.containsOperation
	}
	d.output.DraftParts = append(d.output.DraftParts, part)
}

func (d *draftSet) forwardPart(message *draftMessage) {
	c := d.committee
	if index := slices.Index(message.forwarders, c.self); index >= 0 && len(message.forwarders) == c.countForwarders() {
		d.sendPayload(message.payload, c.listLeaves(d.getLeaderKey(), message.forwarders, index)...)
	}
}

func (d *draftSet) recordForwardingDelay(height protocol.BatchHeight) {
	if d.awaited != nil && height == d.position.Height {
		d.tree.recordCopyDelay(d.now.Sub(d.awaitedTime))
	} else {
		d.tree.recordCopyDelay(0)
	}
}

func (m *Machine) handleHeader(member protocol.MemberIndex, message *headerMessage, receiveTime time.Time) error {
	switch {
	case message.getPosition() != m.position || member != m.leader || m.drafts.awaited != nil:
	case m.proposalHash != protocol.Hash{}:
		return m.handleProposal(member, &proposalMessage{header: message.header}, receiveTime) // It only reports a conflict.
	default:
		m.drafts.awaited, m.drafts.awaitedTime = message, receiveTime
		m.voteTree.startHeaderBranch(message)
		if m.drafts.hasCompleteDraft() {
			m.timer.recordProgress(m.now)
		}
	}
	return nil
}

// isRebuilding reports that the node waits only for its driver to derive the body of the round's proposal.
func (d *draftSet) isRebuilding() bool {
	return d.awaited != nil && d.tree.awaitsForwarder() && d.hasCompleteDraft()
}

// checkDraftTimeout requests the whole proposal if a part of its draft is late.
func (d *draftSet) checkDraftTimeout() {
	if d.awaited == nil || !d.tree.awaitsForwarder() || d.hasCompleteDraft() {
		return
	}
	if d.isDue(d.awaitedTime.Add(d.tree.computeForwarderWait(d.awaited.draftBytes, d.leader))) {
		d.tree.requestDirectProposal()
	}
}

// FindAwaitedHeader returns the header of the round's proposal while that needs a call of SupplyBody
// or RequestBody, and otherwise nil. Every part of its leader's draft has been output.
func (m *Machine) FindAwaitedHeader() *protocol.Header {
	if !m.canSign() || !m.drafts.isRebuilding() {
		return nil
	}
	return &m.drafts.awaited.header
}

// SupplyBody completes the proposal of FindAwaitedHeader, which is then checked and validated like any other.
func (m *Machine) SupplyBody(now time.Time, body, evidence []byte) {
	m.now = now
	awaited := m.drafts.awaited
	m.counters.RebuiltProposals++
	m.voteTree.selectParent(awaited.forwarders)
	if m.handleProposal(m.leader, &proposalMessage{header: awaited.header, body: body, evidence: evidence}, m.drafts.awaitedTime) != nil {
		m.counters.InvalidMessages++
		m.drafts.awaited = nil
	}
	m.applyRules()
}

// RequestBody asks the leader for the whole proposal of FindAwaitedHeader.
func (m *Machine) RequestBody(now time.Time) {
	m.now = now
	m.counters.FailedRebuilds++
	m.tree.requestDirectProposal()
	m.applyRules()
}
