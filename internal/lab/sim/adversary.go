package sim

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

const (
	eventLockWithoutHalf = "Byzantine lock with too few votes from one half"
	eventMessageWithheld = "withheld vote or proposal"
)

// adversary makes a member Byzantine. The member runs the production code, and
// the adversary alters, drops and adds messages around it.
type adversary struct {
	simulation *simulation
	node       *node

	// equivocates sends two valid proposals to different members, and votes in
	// both phases for every proposal.
	equivocates bool
	// forgesBatches proposes batches with consistent roots and invalid content.
	forgesBatches bool
	// forgery, if not nil, is the only kind of forgesBatches in protocol version 4.
	forgery *streamForgery
	// sendsDraftAt, if set, selects the heights whose altered proposals are drafts. Otherwise those are the even ones.
	sendsDraftAt func(protocol.BatchHeight) bool
	// forgesSignatures proposes, in any round, batches with split checks and one
	// invalid owner signature, and adds the votes of all Byzantine members.
	forgesSignatures bool
	// vouchesFalsely vouches for a forged copy of each transfer, and votes in both phases for every proposal.
	vouchesFalsely bool
	// altersMessages flips bits in proofs, certificates, batches and everything else.
	altersMessages bool
	// censors ignores forwarded operations and deliveries.
	censors              bool
	withholdsCheckpoints bool
	// liesAtFence answers that it is intact and at genesis.
	liesAtFence bool
	// withholdsCommits shows its commit certificates to one side only.
	withholdsCommits bool
	// withholdsVotes sends no vote or timeout to a correct member.
	withholdsVotes bool
	// withholdsProposals sends or forwards proposals to one side only.
	withholdsProposals bool
	// colludes names another Byzantine member as the leader in every proposal. If none may lead,
	// it names one anyway, and with restartsCycles it also claims that a new leader cycle begins.
	colludes, restartsCycles bool
	// sendsMalformed signs votes, certificates and proposals whose fields are out of range.
	sendsMalformed bool
	// misroutesOperations forwards the clients' operations to the partitions that do not own their chains.
	misroutesOperations bool
	// claimsPruned shows one member only the certificates of its batches, and the others only the proposals.
	// It answers that it has pruned every batch, and offers its latest certificate as a pivot, which it never serves.
	claimsPruned bool
	// parksMessages proposes valid batches of protocol version 4 in which some chains consume nothing.
	parksMessages bool
	// starvedChain, if set, is the only chain that parksMessages leaves out, and then of every batch.
	starvedChain *protocol.ChainID

	// misroutedCount is the number of the simulation's operations that misroutesOperations has handled.
	misroutedCount int
	// latestCommits holds the latest commit certificate that the member has sent, encoded.
	latestCommits map[protocol.PartitionID][]byte

	// twin, if set, is a second process with the same key. It talks to one side of
	// the nodes, and the node's own process to the other.
	twin  *process
	sides uint64
}

func (s *simulation) makeByzantine(n *node) {
	if s.scenario.onlyForgesSignatures {
		n.adversary = &adversary{simulation: s, node: n, forgesSignatures: true}
		return
	}
	if s.scenario.falseVoucherTime > 0 {
		n.adversary = &adversary{simulation: s, node: n, vouchesFalsely: true}
		return
	}
	isEnabled := func(name string) bool {
		if !s.drawBool(0.35) {
			return false
		}
		s.recordEvent("Byzantine "+name, "node", n.Name)
		return true
	}
	a := &adversary{
		simulation: s, node: n, sides: s.random.Uint64(),
		equivocates: isEnabled("equivocation"), forgesBatches: isEnabled("forged batches"), altersMessages: isEnabled("altered messages"),
		censors: isEnabled("censorship"), withholdsCheckpoints: isEnabled("withheld checkpoints"),
		liesAtFence: isEnabled("fence answers"), withholdsCommits: isEnabled("withheld commits"),
		forgesSignatures: isEnabled("forged owner signatures"),
		withholdsVotes:   isEnabled("withheld votes"), withholdsProposals: isEnabled("withheld proposals"),
		colludes: isEnabled("collusion"), restartsCycles: s.drawBool(0.5), sendsMalformed: isEnabled("malformed messages"),
	}
	if s.scenario.misleadsPeers {
		a.misroutesOperations, a.claimsPruned = true, s.drawBool(0.7)
	}
	a.forgesBatches = a.forgesBatches || s.scenario.forgesBatches
	a.parksMessages = (s.usesStreams() || s.scenario.upgradeTime > 0) && isEnabled("parking")
	a.vouchesFalsely = a.equivocates && s.usesStreams() && s.scenario.validatorCount >= minVouchingCommittee
	n.adversary = a
	if isEnabled("snapshots") {
		n.faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: drawElement(s.random, 0.3, 1)}})
	}
	if a.withholdsCheckpoints {
		s.crashNode(n)
		s.startNode(n)
	}
	if isEnabled("twin") {
		a.twin = s.startProcess(n, n.disk.cloneAfterCrash(s.random))
	}
	s.repeatUntilHealed(time.Second, func() { a.sides = s.random.Uint64() })
}

func (a *adversary) alterOptions(options replica.Options) replica.Options {
	if a != nil && a.withholdsCheckpoints {
		options.Ledger.MaxBatchCheckpoints = 0
	}
	return options
}

func (a *adversary) isOnSecondSide(n *node) bool { return a.sides>>n.index&1 == 1 }

func (a *adversary) interceptOutgoing(sender *process, message envelope) {
	s, kind, isSecondSide := a.simulation, message.getConsensusKind(), a.isOnSecondSide(message.to)
	switch {
	case a.claimsPruned && a.isWithheldForPruningClaim(message):
		s.checker.observeMessage(message)
		return
	case isProposing(kind) && a.twin != nil && (sender == a.twin) != isSecondSide,
		kind == wireCommit && a.withholdsCommits && isSecondSide:
		s.checker.observeMessage(message)
		return
	case (kind == wireVote || kind == wireTimeout) && a.withholdsVotes && message.to.isHonest(),
		isProposing(kind) && a.withholdsProposals && isSecondSide:
		s.counters[eventMessageWithheld]++
		s.checker.observeMessage(message)
		return
	case kind == wireDraft && a.chooseStreamRewrite(isSecondSide) != nil:
		return
	case kind == wireHeader && a.chooseStreamRewrite(isSecondSide) != nil:
		message.payload = sender.draftedProposals[message.partition]
		message.payload = a.rewriteAsDraft(message, a.chooseStreamRewrite(isSecondSide))
	case kind == wireProposal && hasStreamProposal(message) && a.chooseStreamRewrite(isSecondSide) != nil:
		message.payload = a.rewriteAsDraft(message, a.chooseStreamRewrite(isSecondSide))
	case kind == wireProposal && a.equivocates && isSecondSide:
		message.payload = a.rewriteProposal(message, func(p *proposal, _ *protocol.Body) { p.header.Timestamp++ })
	case kind == wireProposal && a.forgesBatches && a.sides>>62 != 0:
		message.payload = a.rewriteProposal(message, forgeBatch)
	case kind == wireProposal && a.forgesSignatures:
		message.payload = a.rewriteProposal(message, a.forgeSignature)
	case kind == wireProposal && a.colludes:
		message.payload = a.rewriteProposal(message, a.nameColluder)
	case kind == wireProposal && a.sendsMalformed:
		message.payload = a.rewriteProposal(message, nameUnknownMember)
	case a.altersMessages && s.drawBool(0.2):
		s.checker.observeMessage(message)
		message.payload = s.flipRandomBit(message.payload)
	}
	s.transmitMessage(message)
}

// interceptIncoming reports whether the node's own process should get message.
func (a *adversary) interceptIncoming(message envelope) bool {
	s, expanded := a.simulation, a.simulation.expandHeader(message)
	kind := expanded.getConsensusKind()
	if a.sendsMalformed && kind == wireProposal && message.from.isHonest() {
		if p, err := codec.Decode[proposal](expanded.payload[wireHeaderBytes:]); err == nil {
			a.sendMalformedMessages(p)
		}
	}
	if a.misroutesOperations {
		a.misrouteNewOperations()
	}
	switch {
	case a.claimsPruned && a.answerAsPruned(message):
		return false
	case a.censors && (message.lane == peer.LaneDelivery || message.lane == peer.LaneReplica):
		return false
	case a.liesAtFence && kind == wireFenceQuery:
		const isIntact, hasPassed, latestEpoch = 1, 1, 0
		answer := slices.Concat([]byte{wireVersion, wireFenceAnswer}, message.payload[wireHeaderBytes:], []byte{isIntact, hasPassed, latestEpoch})
		a.sendMessage(message.from, message.partition, s.genesis.Certificate(message.partition).AppendTo(answer))
		return false
	case (a.equivocates || a.vouchesFalsely) && kind == wireProposal:
		if p, err := codec.Decode[proposal](expanded.payload[wireHeaderBytes:]); err == nil {
			for _, phase := range []protocol.Phase{protocol.PhasePrepare, protocol.PhaseCommit} {
				a.sendMessage(message.from, message.partition, encodeConsensusMessage(wireVote, a.signVote(&p.header, p.round, phase)))
			}
		}
	case (a.equivocates || a.forgesBatches || a.forgesSignatures || a.colludes || a.parksMessages) && kind == wireVote:
		if received, err := codec.Decode[vote](message.payload[wireHeaderBytes:]); err == nil {
			a.certifyIfPossible(received)
		}
	}
	if a.twin != nil {
		a.twin.host.HandleMessage(message.from.Key, message.partition, message.lane, message.payload)
	}
	return true
}

func (a *adversary) sendMessage(to *node, partition protocol.PartitionID, payload []byte) {
	a.simulation.transmitMessage(envelope{a.node, to, partition, peer.LaneConsensus, payload})
}

func (a *adversary) signVote(header *protocol.Header, round protocol.Round, phase protocol.Phase) *vote {
	forged := &vote{height: header.Height, round: round, phase: phase, headerHash: header.ComputeHash()}
	forged.signed.Member, _ = a.simulation.findEpoch(header.Epoch).FindMember(a.node.Key)
	forged.signed.Signature = signer(a.node.Key).Sign(forged.computeDigest(header))
	return forged
}

// certifyIfPossible broadcasts a certificate as soon as the honest votes and
// those of all Byzantine members make a quorum, even for a forged batch.
func (a *adversary) certifyIfPossible(received *vote) {
	s := a.simulation
	batch := s.checker.proposals[received.headerHash]
	if batch == nil {
		return
	}
	committee := s.findEpoch(batch.header.Epoch)
	certificate := &protocol.Certificate{Header: batch.header, Round: received.round, Phase: received.phase}
	for _, member := range committee.Members {
		voter := s.nodesByKey[member.Key]
		cast := s.checker.votes[voteKey{voter, batch.header.Partition, received.height, received.round, received.phase}]
		if !voter.isHonest() {
			cast = voter.adversary.signVote(&batch.header, received.round, received.phase)
		}
		if cast != nil && cast.headerHash == received.headerHash {
			certificate.Votes = append(certificate.Votes, cast.signed)
		}
	}
	if len(certificate.Votes) < committee.Quorum() {
		return
	}
	if protocol.HasQuorum(certificate.Votes, committee.Quorum()) && !certificate.HasEnoughVotes(committee) {
		s.recordEvent(eventLockWithoutHalf, "node", a.node.Name)
	}
	payload := encodeConsensusMessage(wireCommit, certificate)
	if received.phase == protocol.PhasePrepare {
		payload = encodeConsensusMessage(wireLock, certificate)
	}
	for _, n := range s.listNodes(func(n *node) bool {
		return n != a.node && (a.forgesSignatures || a.colludes || a.parksMessages || s.drawBool(0.5))
	}) {
		a.sendMessage(n, batch.header.Partition, payload)
	}
	if a.colludes || a.parksMessages { // Its own process has voted for the header that it built, and must follow this one.
		a.sendMessage(a.node, batch.header.Partition, payload)
	}
}

// rewriteProposal applies alterBatch, and recomputes the roots that need no state.
func (a *adversary) rewriteProposal(message envelope, alterBatch func(*proposal, *protocol.Body)) []byte {
	a.simulation.checker.observeMessage(message)
	p, err := codec.Decode[proposal](message.payload[wireHeaderBytes:])
	if err != nil {
		return message.payload
	}
	body, _, err := protocol.DecodeBody(a.simulation.network, message.partition, p.body)
	if err != nil {
		return message.payload
	}
	alterBatch(p, body)
	summary := body.Summarize(a.simulation.network)
	p.lock, p.body = nil, summary.Encoded
	p.header.BodyHash, p.header.BlocksRoot, p.header.MessagesRoot = summary.BodyHash, summary.BlocksRoot, summary.MessagesRoot
	p.header.SetVersionFields(a.simulation.findEpoch(p.header.Epoch), body, p.header.Nonce)
	return encodeConsensusMessage(wireProposal, p)
}

// forgeEvidence proves ack through a source header that nobody has certified.
func forgeEvidence(p *proposal, ack protocol.Ack) {
	forged := delivery.Delivery{
		Certificate: protocol.Certificate{Header: p.header, Phase: protocol.PhaseCommit},
		Bundles:     []protocol.Bundle{{Destination: p.header.Partition, Acks: []protocol.Ack{ack}}},
	}
	hashes := protocol.ComputeBundleHashes(forged.Bundles)
	forged.Certificate.Header.MessagesRoot, forged.Path = merkle.ComputeListRoot(hashes), merkle.ProveRange(hashes, 0, 1)
	deliveries := codec.ReadList[delivery.Delivery](codec.NewReader(p.evidence), protocol.MaxEvidenceDeliveries)
	p.evidence = codec.AppendList(nil, append(deliveries, forged))
}

func (a *adversary) forgeSignature(p *proposal, body *protocol.Body) {
	for index := range body.Blocks {
		if operations := body.Blocks[index].Operations; len(operations) > 0 {
			operations[0].Operation.Signature[0]++
			p.header.SplitsChecks = !a.simulation.scenario.forgesWithoutSplit
			return
		}
	}
}

// forgeBatch makes one change, the same for every recipient of the proposal.
func forgeBatch(p *proposal, body *protocol.Body) {
	if len(body.Blocks) == 0 {
		return
	}
	switch block, choice := &body.Blocks[0], p.header.BodyHash[0]%6; {
	case choice == 0 && len(body.IncomingAcks) > 0:
		body.IncomingAcks[0].Sequence += 100
		if p.header.BodyHash[1]%2 == 0 {
			forgeEvidence(p, body.IncomingAcks[0])
		}
	case choice <= 1 && len(body.EmittedAcks) > 0:
		body.EmittedAcks[0].Sequence += 100
	case choice <= 2 && len(block.Operations) > 0:
		block.Operations[0].Operation.Signature[0]++
	case choice <= 3 && len(block.Consumed) > 0:
		block.Consumed[0].Leg++
	case choice <= 4 && len(block.Outgoing) > 0:
		block.Outgoing[0].Amount++
	default:
		block.StateHash[0]++
	}
}
