package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// If a proposal has sharesTree, or its header message has forwarders, its votes, lock and certificate follow its tree too. A forwarder bundles the
// votes of its leaves, and sends them the lock and the certificate once it has verified those. A leader that
// lacks votes asks their voters, which then deal with it directly for the rest of the round.
//
// The transport authenticates only the forwarder of a bundle. A bundled vote therefore never
// displaces a member's own, and is no evidence of a double vote. See docs/internals/consensus.md#the-tree.

// voteTree routes the votes and certificates of a proposal with sharesTree.
type voteTree struct {
	*view
	activity *activity
	votes    *voteTally

	// proposed holds this node's last two such proposals, since votes that come late still show who is voting.
	proposed [2]treeProposal
	// waitStart is when the leader had votes of waitPhase from more than f members, and isReminded that it has asked for the rest.
	waitStart  time.Time
	waitPhase  protocol.Phase
	isReminded bool
	// parent, if not zero, is the forwarder that gets this node's votes of the round.
	parent protocol.PublicKey
	branch branch
}

type treeProposal struct {
	position   Position
	forwarders []protocol.MemberIndex
}

// branch is a forwarder's state. It lasts until the node is a forwarder again.
type branch struct {
	position Position
	leader   protocol.PublicKey
	leaves   []protocol.PublicKey
	// voterCount is the number of members, this node included, that are expected to vote.
	voterCount int
	// voters and sentPhase say, by phase, who has voted and the last certificate that was sent to the leaves.
	voters    map[protocol.Phase][]protocol.PublicKey
	sentPhase protocol.Phase
	// pending holds the votes that wait for the bundle that is due at dueTime.
	pending []voteMessage
	dueTime time.Time
}

func (t *voteTree) startEpoch() { t.proposed, t.branch = [2]treeProposal{}, branch{} }

func (t *voteTree) startRound() { t.parent, t.waitPhase = protocol.PublicKey{}, 0 }

func (t *voteTree) recordProposal(message *proposalMessage) {
	if message.sharesTree {
		t.proposed = [2]treeProposal{{t.position, message.forwarders}, t.proposed[0]}
	}
}

// isLeadingTree reports whether this node has proposed with sharesTree in the current round.
func (t *voteTree) isLeadingTree() bool { return t.proposed[0].position == t.position }

// startBranch makes this node the forwarder of leaves for the proposal of header in round 0.
func (t *voteTree) startBranch(leader protocol.PublicKey, header *protocol.Header, leaves []protocol.PublicKey) {
	t.sendBundle()
	t.branch = branch{position: Position{Height: header.Height}, leader: leader, leaves: leaves, voterCount: 1, voters: map[protocol.Phase][]protocol.PublicKey{}}
	for _, leaf := range leaves {
		if member, _ := t.committee.record.FindMember(leaf); isActive(header, member) {
			t.branch.voterCount++
		}
	}
}

// startHeaderBranch starts a branch if the header message of the round's leader names this node as a forwarder.
func (t *voteTree) startHeaderBranch(message *headerMessage) {
	c, leader := t.committee, t.committee.keys[t.leader]
	index := slices.Index(message.forwarders, c.self)
	if index >= 0 && c.isMember && len(message.forwarders) == c.countForwarders() && t.branch.position != t.position {
		t.startBranch(leader, &message.header, c.listLeaves(leader, message.forwarders, index))
	}
}

// selectParent makes this node vote through the one of forwarders whose leaf it is, if there is one.
func (t *voteTree) selectParent(forwarders []protocol.MemberIndex) {
	c := t.committee
	if len(forwarders) != c.countForwarders() {
		return
	}
	for index, forwarder := range forwarders {
		if int(forwarder) < len(c.keys) && slices.Contains(c.listLeaves(c.keys[t.leader], forwarders, index), t.key) {
			t.parent = c.keys[forwarder]
		}
	}
}

// listRecipients returns the recipients of this node's vote.
func (t *voteTree) listRecipients() []protocol.PublicKey {
	recipients := t.listVoteRecipients()
	switch {
	case len(recipients) > 1:
		return recipients
	case t.branch.position == t.position:
		return []protocol.PublicKey{t.key}
	case !t.parent.IsZero():
		return []protocol.PublicKey{t.parent}
	}
	return recipients
}

// leaveTree makes a leaf send its later votes of the round to the leader. It reports whether they went to a forwarder.
func (t *voteTree) leaveTree() bool {
	wasLeaf := !t.parent.IsZero()
	t.parent = protocol.PublicKey{}
	return wasLeaf
}

// bundleVote queues message for the leader if from belongs to the branch. The bundle leaves when only
// as many voters are missing as the durability margin can spare, or else after a wait.
func (t *voteTree) bundleVote(from protocol.PublicKey, message *voteMessage) {
	b := &t.branch
	if b.voters == nil || message.position != b.position || slices.Contains(b.voters[message.phase], from) {
		return
	}
	member, _ := t.committee.record.FindMember(from)
	if message.vote.Member != member || from != t.key && !slices.Contains(b.leaves, from) {
		return
	}
	if len(b.pending) == 0 {
		b.dueTime = t.now.Add(t.config.Proposals.ForwarderWait / bundleWaitDivisor)
	}
	b.pending = append(b.pending, *message)
	b.voters[message.phase] = append(b.voters[message.phase], from)
	if len(b.voters[message.phase]) == max(b.voterCount-b.voterCount/membersPerLateVoter, 1) {
		t.sendBundle()
	}
}

func (t *voteTree) sendBundleIfDue() {
	if len(t.branch.pending) > 0 && t.isDue(t.branch.dueTime) {
		t.sendBundle()
	}
}

func (t *voteTree) sendBundle() {
	if len(t.branch.pending) > 0 {
		t.sendImmediately(&voteBundle{t.branch.pending}, t.branch.leader)
		t.branch.pending = nil
	}
}

// handleBundle counts the votes that forwarder was entitled to bundle.
func (t *voteTree) handleBundle(from protocol.PublicKey, bundle *voteBundle) {
	forwarder, isMember := t.committee.record.FindMember(from)
	for _, proposal := range t.proposed {
		index := slices.Index(proposal.forwarders, forwarder)
		if !isMember || index < 0 {
			continue
		}
		voters := append(t.committee.listLeaves(t.key, proposal.forwarders, index), from)
		for _, message := range bundle.votes {
			member := message.vote.Member
			if message.position != proposal.position || int(member) >= len(t.committee.keys) || !slices.Contains(voters, t.committee.keys[member]) {
				continue
			}
			t.activity.recordActivity(member, message.position.Height)
			if message.position == t.position && message.headerHash == t.proposalHash {
				t.votes.getCollector(message.phase).addBundledVote(message.vote)
			}
		}
	}
}

// sendCertificate sends a lock or a certificate of this leader's proposal to everybody who expects it from the leader.
func (t *voteTree) sendCertificate(certificate *protocol.Certificate) {
	isCommit := certificate.Phase == protocol.PhaseCommit
	switch {
	case t.isLeadingTree():
		t.sendImmediately(newCertificateMessage(certificate), t.listDirectRecipients(isCommit)...)
	case isCommit:
		t.broadcastImmediately(newCertificateMessage(certificate))
	default:
		t.sendImmediately(newCertificateMessage(certificate), t.committee.otherKeys...)
	}
}

// listDirectRecipients returns the forwarders, the members that have voted directly and, for a commit
// certificate, the archives and the next epoch's new members. Other observers poll.
func (t *voteTree) listDirectRecipients(isCommit bool) (recipients []protocol.PublicKey) {
	for index, key := range t.committee.keys {
		member := protocol.MemberIndex(index)
		hasVotedDirectly := t.votes.prepares.senders.Contains(member) || t.votes.commits.senders.Contains(member)
		if key != t.key && (hasVotedDirectly || slices.Contains(t.proposed[0].forwarders, member)) {
			recipients = append(recipients, key)
		}
	}
	if !isCommit {
		return recipients
	}
	for _, member := range t.config.Verifier.LatestEpoch().Members {
		if !slices.Contains(t.committee.keys, member.Key) {
			recipients = append(recipients, member.Key)
		}
	}
	return append(recipients, t.config.ListArchives()...)
}

// forwardCertificate sends the leaves a verified lock or certificate of the branch's round, once.
func (t *voteTree) forwardCertificate(certificate *protocol.Certificate) {
	b := &t.branch
	if b.position == (Position{certificate.Header.Height, certificate.Round}) && certificate.Phase > b.sentPhase {
		b.sentPhase = certificate.Phase
		t.sendImmediately(newCertificateMessage(certificate), b.leaves...)
	}
}

// isReminderDue reports, once per phase, that a leader has waited for its forwarders long enough.
func (t *voteTree) isReminderDue() bool {
	phase := protocol.PhasePrepare
	if t.votes.prepares.complete {
		phase = protocol.PhaseCommit
	}
	if !t.isLeadingTree() || t.waitPhase != phase && len(t.votes.getCollector(phase).votes) <= t.committee.record.FaultLimit() {
		return false
	}
	if t.waitPhase != phase {
		t.waitPhase = phase
		t.waitStart = t.now
		t.isReminded = false
	}
	if t.isReminded || !t.isDue(t.waitStart.Add(t.config.Proposals.ForwarderWait)) {
		return false
	}
	t.isReminded = true
	return true
}
