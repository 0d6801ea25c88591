package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A leader lists the owner signatures of a batch before it builds that batch, so that voters check their share
// while the proposal is built, sent and executed. The driver uses a result only for the key, digest and signature
// that its own execution names. The leader signs the list only so that no other member can displace it, or
// cause work. See docs/internals/consensus.md#signature-lists.

const (
	// MaxListedSignatures bounds the checks that the list or the draft of one height can cause.
	MaxListedSignatures = 4096
	// listPenalty is how long a node ignores the lists of a member that has sent a useless one.
	listPenalty = 10 * time.Second
)

// SignatureList is this node's share of the owner signatures that the batch at Height will probably need.
type SignatureList struct {
	Height protocol.BatchHeight
	// Sender is the leader that wrote the list, and not its forwarder.
	Sender protocol.PublicKey
	Checks []protocol.SignatureCheck
	// IsPartial reports that more checks for Height will probably follow.
	IsPartial bool
}

// signatureListMessage needs a recipient for which Config.HasCurrentWireVersion holds.
type signatureListMessage struct {
	height protocol.BatchHeight
	// splitsChecks predicts that field of the header.
	splitsChecks bool
	checks       []protocol.SignatureCheck
	// signature is the leader's, and covers the fields above.
	signature protocol.Signature
	// leaves lists the members to which the recipient forwards the message.
	leaves []protocol.MemberIndex
}

func (*signatureListMessage) getKind() messageKind { return kindSignatureList }

func (m *signatureListMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarints(append(m.appendSignedFields(buffer), m.signature[:]...), m.leaves)
}

func (m *signatureListMessage) appendSignedFields(buffer []byte) []byte {
	const checkBytes = len(protocol.PublicKey{}) + len(protocol.Hash{}) + len(protocol.Signature{})
	buffer = slices.Grow(buffer, smallMessageBytes+checkBytes*len(m.checks))
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, m.height), m.splitsChecks)
	buffer = codec.AppendCount(buffer, len(m.checks))
	for index := range m.checks {
		check := &m.checks[index]
		buffer = append(append(append(buffer, check.Key[:]...), check.Digest[:]...), check.Signature[:]...)
	}
	return buffer
}

func (m *signatureListMessage) Decode(reader *codec.Reader) {
	m.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	m.splitsChecks = reader.ReadBool()
	m.checks = codec.ReadListFunc(reader, MaxListedSignatures, func(check *protocol.SignatureCheck) {
		reader.ReadFixed(check.Key[:])
		reader.ReadFixed(check.Digest[:])
		reader.ReadFixed(check.Signature[:])
	})
	reader.ReadFixed(m.signature[:])
	m.leaves = codec.ReadUvarints[protocol.MemberIndex](reader, protocol.MaxMembers)
}

func (m *signatureListMessage) isForHalf(half protocol.Half) bool {
	return !m.splitsChecks || len(m.checks) > 0 && protocol.GetOperationHalf(m.checks[0].Digest) == half
}

// signatureLists sends, forwards and accepts at most one list per height. It affects only latency.
type signatureLists struct {
	*view
	activity *activity
	tree     *proposalTree

	forwardedHeight, acceptedHeight protocol.BatchHeight
	// penaltyTimes holds the time of each leader's latest useless list.
	penaltyTimes map[protocol.PublicKey]time.Time
}

// SendSignatureList announces the owner signatures of the batch that this node is about to build. Its parent took parentDuration.
func (m *Machine) SendSignatureList(now time.Time, checks []protocol.SignatureCheck, parentDuration time.Duration) {
	m.now = now
	if round, canPropose := m.CanPropose(); !canPropose || round > 0 || !m.config.Proposals.isListUseful(len(checks), parentDuration) {
		return
	}
	splitsChecks := m.config.Proposals.ShouldSplitChecks(len(checks)) && m.canSplitChecks()
	m.lists.sendLists(checks[:min(len(checks), MaxListedSignatures)], splitsChecks)
}

func (o *ProposalOptions) isListUseful(operationCount int, parentDuration time.Duration) bool {
	return o.ListMinOperations > 0 && operationCount >= o.ListMinOperations && o.AreSignaturesSignificant(operationCount, parentDuration)
}

// AreSignaturesSignificant reports whether cheaper or earlier checks of a batch are worth more bytes. Its parent took parentDuration.
func (o *ProposalOptions) AreSignaturesSignificant(operationCount int, parentDuration time.Duration) bool {
	return parentDuration <= time.Duration(operationCount)*o.ListMaxDurationPerOperation
}

// PenalizeSignatureList reports that the list of sender had an invalid signature, or mostly ones that the batch did not need.
func (m *Machine) PenalizeSignatureList(now time.Time, sender protocol.PublicKey) {
	m.lists.penaltyTimes[sender] = now
}

// sendLists sends each half of the committee only its own share, if splitsChecks is set.
func (s *signatureLists) sendLists(checks []protocol.SignatureCheck, splitsChecks bool) {
	recipients := slices.DeleteFunc(s.tree.listForwarderCandidates(), s.lacksSupport)
	if !splitsChecks {
		s.sendThroughForwarders(&signatureListMessage{height: s.position.Height, checks: checks}, recipients)
		return
	}
	var shares [protocol.HalfCount][]protocol.SignatureCheck
	for index := range checks {
		half := protocol.GetOperationHalf(checks[index].Digest)
		shares[half] = append(shares[half], checks[index])
	}
	var halves [protocol.HalfCount][]protocol.MemberIndex
	for _, member := range recipients {
		half := protocol.GetMemberHalf(member)
		halves[half] = append(halves[half], member)
	}
	for half, members := range halves {
		s.sendThroughForwarders(&signatureListMessage{height: s.position.Height, splitsChecks: true, checks: shares[half]}, members)
	}
}

// sendThroughForwarders divides recipients into branches of the proposal tree's size. The first ones forward.
func (s *signatureLists) sendThroughForwarders(message *signatureListMessage, recipients []protocol.MemberIndex) {
	if len(recipients) == 0 {
		return
	}
	message.signature = s.config.Signer.Sign(s.computeListDigest(message))
	branchSize := 1 + s.committee.countForwarders()
	branchCount := (len(recipients) + branchSize - 1) / branchSize
	for branch, forwarder := range recipients[:branchCount] {
		message.leaves = message.leaves[:0]
		for index := branch + branchCount; index < len(recipients); index += branchCount {
			message.leaves = append(message.leaves, recipients[index])
		}
		s.sendImmediately(message, s.committee.keys[forwarder])
	}
}

func (s *signatureLists) computeListDigest(message *signatureListMessage) protocol.Hash {
	return protocol.ComputeSignatureListDigest(s.network.ID, s.config.Partition, message.appendSignedFields(nil))
}

func (s *signatureLists) lacksSupport(member protocol.MemberIndex) bool {
	return s.lacksCurrentWireVersion(s.committee.keys[member])
}

// predictShare returns this node's share of the leader's next batch, and whether to check it early. A node that lags
// by more than the parent batch, or whose vote no leader expects, will probably skip those signatures.
func (s *signatureLists) predictShare(splitsChecks, isReady bool) (share signatureShare, isUseful bool) {
	isPenalized := s.now.Sub(s.penaltyTimes[s.getLeaderKey()]).Abs() < listPenalty
	if isPenalized || !isReady || s.highest.Header.Height > s.position.Height || !s.activity.isOwnVoteExpected() {
		return share, false
	}
	// The parent has the same active members and leader as most proposals.
	predicted := s.highest.Header
	predicted.SplitsChecks = splitsChecks
	return s.computeSignatureShare(&predicted), true
}

// handleList does not wait until the node has applied the parent batch.
func (s *signatureLists) handleList(from protocol.PublicKey, message *signatureListMessage, isReady bool) {
	_, isFromMember := s.committee.record.FindMember(from)
	if !isFromMember || !s.committee.isMember || s.getKnownPosition() != (Position{Height: message.height}) {
		return
	}
	leader := s.getLeaderKey()
	if from == leader && message.height > s.forwardedHeight {
		s.forwardedHeight = message.height
		s.forwardList(message)
	}
	share, isUseful := s.predictShare(message.splitsChecks, isReady)
	if message.height <= s.acceptedHeight || !isUseful {
		return
	}
	if !message.isForHalf(protocol.GetMemberHalf(s.committee.self)) ||
		from != leader && !s.config.Verifier.Scheme().Verify(leader, s.computeListDigest(message), message.signature) {
		return
	}
	s.acceptedHeight = message.height
	s.output.SignatureList = &SignatureList{
		Height: message.height, Sender: leader,
		Checks: slices.DeleteFunc(message.checks, func(check protocol.SignatureCheck) bool { return !share.containsOperation(check.Digest) }),
	}
}

func (s *signatureLists) forwardList(message *signatureListMessage) {
	var keys []protocol.PublicKey
	for _, leaf := range message.leaves[:min(len(message.leaves), s.committee.countForwarders())] {
		if int(leaf) < len(s.committee.keys) && !s.lacksSupport(leaf) {
			keys = append(keys, s.committee.keys[leaf])
		}
	}
	if len(keys) > 0 {
		message.leaves = nil
		s.sendImmediately(message, keys...)
	}
}
