package consensus

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A proposal of round 0 that its leader would take long to send travels through a tree of two levels. The leader
// sends it to a few forwarders, and each sends the same bytes to its leaves.
// The leader sends each leaf a notice with the hash of those bytes. A leaf accepts
// only a matching copy, and asks the leader for the proposal if none comes in time.

// proposalTree sends the round's proposal from its leader to the voters.
type proposalTree struct {
	*view
	activity   *activity
	reports    *reportSet
	timeouts   *timeoutSet
	positions  *positionExchange
	leadership *leadership

	// payload is the encoded proposal, on the leader only.
	payload []byte
	leaf    leafState
	// forwardedHeight is the last height at which the node forwarded a proposal.
	forwardedHeight protocol.BatchHeight
	// typicalCopyDelay follows the median time from a notice to its copy. A faulty leader can raise it to its
	// limit, for about 20 batches after its term, which costs time only beside a silent forwarder.
	typicalCopyDelay time.Duration
}

func (t *proposalTree) startRound() { t.payload, t.leaf = nil, leafState{} }

// disseminateProposal sends message to every other member, directly or through forwarders.
func (t *proposalTree) disseminateProposal(message *proposalMessage) {
	message.forwarders = t.selectForwarders(len(message.body) + len(message.evidence))
	message.sharesTree = len(message.forwarders) > 0 && t.shouldShareTree()
	t.payload = encodeMessage(message)
	if len(message.forwarders) > 0 {
		t.sendThroughForwarders(message.forwarders)
	} else {
		t.sendPayload(t.payload, t.listDirectRecipients()...)
	}
}

// shouldShareTree reports whether votes should follow the tree. Those of a distant committee go to every member.
func (t *proposalTree) shouldShareTree() bool {
	minMembers := t.config.Proposals.VoteTreeMinMembers
	return minMembers > 0 && len(t.committee.keys) >= minMembers && len(t.listVoteRecipients()) == 1
}

// leafState is the state of a node that gets the round's proposal from a forwarder.
type leafState struct {
	notice     *treeNotice
	noticeTime time.Time
	// copies holds the latest copy from each member, since a copy may precede the notice.
	copies    map[protocol.MemberIndex]*proposalMessage
	requested bool
	// hasCopy reports that the announced copy has arrived, in time or not.
	hasCopy bool
}

// countForwarders minimizes the sum of the copies that the leader and one forwarder send.
func (c *committee) countForwarders() int { return int(math.Sqrt(float64(len(c.keys)))) }

// listLeaves returns the members that get the proposal of leader from forwarders[forwarderIndex].
func (c *committee) listLeaves(leader protocol.PublicKey, forwarders []protocol.MemberIndex, forwarderIndex int) []protocol.PublicKey {
	var leaves []protocol.PublicKey
	leafIndex := 0
	for member, key := range c.keys {
		if key == leader || slices.Contains(forwarders, protocol.MemberIndex(member)) {
			continue
		}
		if leafIndex%len(forwarders) == forwarderIndex {
			leaves = append(leaves, key)
		}
		leafIndex++
	}
	return leaves
}

// selectForwarders returns the forwarders for a proposal of proposalBytes, or nil to send it directly.
func (t *proposalTree) selectForwarders(proposalBytes int) []protocol.MemberIndex {
	c := t.committee
	isTreeFaster := t.estimateSavedSendTime(proposalBytes) > t.estimateForwardingDelay()
	if t.position.Round > 0 || !isTreeFaster && !t.config.Proposals.ForcesTree && !t.shouldShareTree() {
		return nil
	}
	candidates := t.listForwarderCandidates()
	if len(candidates) < c.countForwarders() {
		return nil
	}
	return candidates[:c.countForwarders()]
}

// estimateSavedSendTime returns how long the leader would need for the leaves' copies, less the largest share of a forwarder.
func (t *proposalTree) estimateSavedSendTime(proposalBytes int) time.Duration {
	spareCores := 1.0
	if t.config.GetSpareCores != nil {
		spareCores = t.config.GetSpareCores()
	}
	forwarderCount := t.committee.countForwarders()
	leafCount := len(t.committee.otherKeys) - forwarderCount
	largestShare := (leafCount + forwarderCount - 1) / forwarderCount
	savedKilobytes := float64((leafCount-largestShare)*proposalBytes) / 1000
	return time.Duration(savedKilobytes * float64(t.config.Proposals.SendTimePerKilobyte) / spareCores)
}

// estimateForwardingDelay returns the time that one more hop takes. A busy forwarder first waits for a core.
func (t *proposalTree) estimateForwardingDelay() time.Duration {
	idlePercent := maxLoadPercent - min(t.reports.computeMedianLoad(), maxForwarderLoadPercent)
	hopRoundTrip := min(t.marginRoundTrip, t.config.Proposals.ForwarderWait/forwarderRoundTripDivisor)
	return hopRoundTrip/2 + idleForwardingDelay*maxLoadPercent/time.Duration(idlePercent)
}

// listForwarderCandidates returns the near members that have voted on the previous batch. Their
// order changes with the height, and slow or busy members come last.
func (t *proposalTree) listForwarderCandidates() []protocol.MemberIndex {
	var candidates, slowCandidates []protocol.MemberIndex
	c := t.committee
	order := newRotation(len(c.keys))
	otherLeaders, medianLoad := t.findOtherLeaders(), t.reports.computeMedianLoad()
	for step := range order.size {
		member := order.getSuccessor(c.self, uint64(t.position.Height)*uint64(c.countForwarders())+step)
		if member == c.self || t.activity.isUnreachable(member) || t.activity.members[member].lastVoteHeight < t.tip.Header.Height {
			continue
		}
		if t.reports.isWithdrawn(member) {
			continue
		}
		// Through a forwarder near the leader, a copy crosses a long distance at most once.
		if t.getRoundTrip(member) > t.config.Proposals.ForwarderWait/forwarderRoundTripDivisor {
			continue
		}
		isBusy := medianLoad >= minComparedLoad && (otherLeaders.Contains(member) || t.reports.getLoad(member) >= medianLoad+slowLoadExcess)
		if isBusy || t.leadership.missesCertificates(member) {
			slowCandidates = append(slowCandidates, member)
		} else {
			candidates = append(candidates, member)
		}
	}
	return append(candidates, slowCandidates...)
}

// sendThroughForwarders sends the round's proposal to forwarders and a notice to their leaves.
func (t *proposalTree) sendThroughForwarders(forwarders []protocol.MemberIndex) {
	t.counters.TreeProposals++
	payload := t.payload
	for _, forwarder := range forwarders {
		t.sendPayload(payload, t.committee.keys[forwarder])
	}
	notice := &treeNotice{height: t.position.Height, payloadBytes: uint32(len(payload)), payloadHash: sha256.Sum256(payload)}
	for forwarderIndex, forwarder := range forwarders {
		notice.forwarder = forwarder
		t.sendImmediately(notice, t.committee.listLeaves(t.key, forwarders, forwarderIndex)...)
	}
}

// forwardProposal passes message on if its leader has made this node a forwarder, at
// most once per height. It does not wait until the node has applied the parent batch.
// It returns the leaves that it sent message to.
func (t *proposalTree) forwardProposal(from protocol.PublicKey, message *proposalMessage) (leaves []protocol.PublicKey) {
	c, position := t.committee, message.getPosition()
	forwarderIndex := slices.Index(message.forwarders, c.self)
	if forwarderIndex < 0 || !c.isMember || len(message.forwarders) != c.countForwarders() || message.header.Epoch != c.epoch {
		return nil
	}
	if position == t.getKnownPosition() && position.Round == 0 && position.Height > t.forwardedHeight && from == t.getLeaderKey() {
		t.forwardedHeight = position.Height
		leaves = c.listLeaves(from, message.forwarders, forwarderIndex)
		t.sendPayload(message.payload, leaves...)
	}
	return leaves
}

func (t *proposalTree) recordNotice(member protocol.MemberIndex, notice *treeNotice, receiveTime time.Time) error {
	leaf := &t.leaf
	if notice.getPosition() != t.position || member != t.leader || leaf.notice != nil {
		return nil
	}
	if int(notice.forwarder) >= len(t.committee.keys) {
		return fmt.Errorf("forwarder notice names unknown member %d", notice.forwarder)
	}
	leaf.notice = notice
	leaf.noticeTime = receiveTime
	return nil
}

func (t *proposalTree) recordCopy(member protocol.MemberIndex, message *proposalMessage) {
	leaf := &t.leaf
	isAnnounced := leaf.notice != nil && leaf.notice.forwarder == member
	if !isAnnounced && !t.mayRetainMessage(t.committee.keys[member], len(message.payload)) {
		return
	}
	if leaf.copies == nil {
		leaf.copies = map[protocol.MemberIndex]*proposalMessage{}
	}
	leaf.copies[member] = message
}

// takeCopy returns the copy that the notice authenticates, once, or nil while either is missing.
func (t *proposalTree) takeCopy() (*proposalMessage, error) {
	leaf := &t.leaf
	if leaf.notice == nil || leaf.copies[leaf.notice.forwarder] == nil {
		return nil, nil
	}
	message := leaf.copies[leaf.notice.forwarder]
	leaf.copies = nil
	if sha256.Sum256(message.payload) != leaf.notice.payloadHash {
		t.requestDirectProposal()
		return nil, fmt.Errorf("proposal from forwarder %d differs from the notice of leader %d", leaf.notice.forwarder, t.leader)
	}
	if !leaf.hasCopy {
		leaf.hasCopy = true
		t.recordCopyDelay(t.now.Sub(leaf.noticeTime))
	}
	return message, nil
}

// recordCopyDelay moves typicalCopyDelay one step toward delay. Without that, the leaves of a slow committee would
// request every proposal from the leader too, and so add load when it is highest.
func (t *proposalTree) recordCopyDelay(delay time.Duration) {
	step := t.typicalCopyDelay / copyDelayStepDivisor
	if delay < t.typicalCopyDelay {
		step = -step
	}
	lowest, highest := t.config.Proposals.ForwarderWait/waitToCopyDelayRatio, t.config.Timing.RoundTimeout/2/waitToCopyDelayRatio
	t.typicalCopyDelay = min(max(t.typicalCopyDelay+step, lowest), highest)
}

// checkForwarderTimeout falls back to the leader if the forwarder is unreachable or late.
func (t *proposalTree) checkForwarderTimeout() {
	leaf := &t.leaf
	if leaf.notice == nil || !t.awaitsForwarder() {
		return
	}
	wait := t.computeForwarderWait(leaf.notice.payloadBytes, leaf.notice.forwarder)
	if t.activity.isUnreachable(leaf.notice.forwarder) || t.isDue(leaf.noticeTime.Add(wait)) {
		t.requestDirectProposal()
	}
}

// computeForwarderWait returns how long a leaf waits for payloadBytes from a forwarder that is as distant as member.
func (t *proposalTree) computeForwarderWait(payloadBytes uint32, member protocol.MemberIndex) time.Duration {
	wait := t.config.Proposals.ForwarderWait
	wait += wait * time.Duration(payloadBytes) / forwarderWaitBytes
	wait += forwarderWaitRoundTrips * t.getRoundTrip(member)
	return max(wait, waitToCopyDelayRatio*t.typicalCopyDelay)
}

func (t *proposalTree) awaitsForwarder() bool {
	return !t.leaf.requested && t.proposalHash == protocol.Hash{} && !t.timeouts.timedOut && t.isCurrent()
}

// requestDirectProposal asks once. If the request is lost, remindVoters prompts another.
func (t *proposalTree) requestDirectProposal() {
	if t.awaitsForwarder() {
		t.leaf.requested = true
		t.counters.TreeFallbacks++
		t.positions.sendPosition(purposeProposalRequest, t.committee.keys[t.leader])
	}
}
