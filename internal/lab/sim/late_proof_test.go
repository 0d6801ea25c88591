package sim

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const lateSource, lateDestination protocol.PartitionID = 0, 1

// sourceClockLead is just within the skew bound.
const sourceClockLead = 900 * time.Millisecond

// wireSiblingReport is the first byte of that message on peer.LaneReplica.
const wireSiblingReport = 11

// stallStage is how far the next batch of lateDestination gets.
type stallStage int

const (
	stallProposals stallStage = iota
	stallPrepareVotes
	stallCommitVotes
)

// lateProof stalls lateDestination while it receives the messages of lateSource, which then returns to images from before them.
type lateProof struct {
	stage stallStage
	// downtime separates the restart from the arrival of the last message that precedes the rollback.
	downtime time.Duration
	// sourceClockLead is the lead of the source's clocks until the rollback.
	sourceClockLead time.Duration
	// hasArchive adds an archive that receives none of the lost batches.
	hasArchive bool
	// restartsDestination gives lateDestination a power loss at the instant of the rollback.
	restartsDestination bool
	// countUninformed, if not nil, returns the number of members that never learn of the cold start, and so keep their lost proofs.
	countUninformed func(*protocol.EpochRecord) int
}

// lateProofRun is a simulation just after the restart of lateSource.
type lateProofRun struct {
	*simulation
	isStalled        [2]bool
	blocksDeliveries bool
	keptAnswerCount  int
	// kept names the last batch of each partition that the rollback has left.
	kept []protocol.KnownBatch
	// voters holds the senders of the blocked votes for each batch, and undecided the latest batch with a quorum of those.
	voters    map[protocol.Hash][]*node
	undecided *proposal
}

// isBlocked also records the blocked votes.
func (s *lateProofRun) isBlocked(message envelope, stage stallStage) bool {
	switch kind := message.getConsensusKind(); {
	case stage == stallProposals:
		return isProposing(kind)
	case kind != wireVote:
		return stage == stallPrepareVotes && kind == wireTimeout && s.undecided != nil
	}
	cast, err := codec.Decode[vote](message.payload[wireHeaderBytes:])
	if err != nil || stage == stallCommitVotes && cast.phase != protocol.PhaseCommit {
		return false
	}
	if voters := s.voters[cast.headerHash]; !slices.Contains(voters, message.from) {
		s.voters[cast.headerHash] = append(voters, message.from)
	}
	if len(s.voters[cast.headerHash]) >= s.getLatestEpoch().Quorum() {
		s.undecided = s.checker.proposals[cast.headerHash]
	}
	return true
}

// hideColdStart reports whether it has replaced message, which is a report with a cold start for one of the first memberCount members.
func (s *lateProofRun) hideColdStart(message envelope, memberCount int) bool {
	const timestampBytes = 6
	member, isMember := s.getLatestEpoch().FindMember(message.to.Key)
	// Any other report ends with a boolean or a zero.
	if !isMember || int(member) >= memberCount || message.lane != peer.LaneReplica ||
		message.payload[0] != wireSiblingReport || message.payload[len(message.payload)-1] <= 1 {
		return false
	}
	message.payload = slices.Concat(message.payload[:len(message.payload)-timestampBytes], []byte{0})
	s.transmitMessage(message)
	return true
}

func (p lateProof) startRun(seed uint64) (*lateProofRun, error) {
	drawn := drawScenario(seed, protocol.Version4)
	drawn.partitionCount, drawn.hasArchive, drawn.splitsValidators = 2, p.hasArchive, true
	s := &lateProofRun{simulation: newSimulation(seed, drawn, getTrace()), isStalled: [2]bool{true, true}, voters: map[protocol.Hash][]*node{}}
	if err := s.createNetwork(); err != nil {
		return nil, err
	}
	s.waitUntil("launch", s.areNodesReady)
	s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
	s.runFor(2 * time.Second)

	stage, isArchiveCut := stallProposals, false
	s.interceptSend = func(message envelope) bool {
		if p.countUninformed != nil && s.hideColdStart(message, p.countUninformed(s.getLatestEpoch())) {
			return true
		}
		if s.blocksDeliveries && message.partition == lateDestination && message.lane == peer.LaneDelivery && message.payload[0] == wireStreamDelivery {
			return true
		}
		return isArchiveCut && message.to.Archive || s.isStalled[message.partition] && s.isBlocked(message, stage)
	}
	s.runFor(time.Second)
	s.keptAnswerCount = len(s.checker.answers)
	for _, partition := range []protocol.PartitionID{lateSource, lateDestination} {
		header := &s.checker.proposals[s.checker.certified[batchKey{partition, s.checker.tips[partition]}]].header
		s.kept = append(s.kept, protocol.NewKnownBatch(header))
	}
	images := map[*node]machineImage{}
	for _, n := range s.listNodes(func(n *node) bool { return !n.Archive && n.hostsPartition(lateSource) }) {
		images[n] = machineImage{n.disk.cloneAfterCrash(s.random), maps.Clone(n.progress)}
		n.setClockSkew(p.sourceClockLead)
	}
	s.isStalled[lateSource], isArchiveCut = false, true
	s.runFor(4 * time.Second)
	if stage = p.stage; stage != stallProposals {
		s.waitUntil("undecided batch", func() bool { return s.undecided != nil })
		s.runFor(time.Second)
	}

	for _, n := range s.nodes {
		if image, isRolledBack := images[n]; isRolledBack {
			s.crashNode(n)
			n.disk, n.progress = image.disk, image.progress
		} else if p.restartsDestination {
			s.crashNode(n)
		}
	}
	// Only the checker has this statement. It makes the audit forget the lost batches.
	s.checker.discardBatches(&protocol.ResumeStatement{
		Batches: s.kept, NotBefore: protocol.NewTimestamp(s.scheduler.Now()),
	}, s.keptAnswerCount)
	s.hasLostBatches = true
	if p.sourceClockLead > 0 {
		s.checker.statement.NotBefore = 0 // The new batches are earlier than the lost ones.
	}
	isArchiveCut = false
	s.runFor(s.scenario.maxNetworkDelay + p.downtime)
	s.healNetwork()
	return s, nil
}

// usesLostBatch reports whether undecided has an ack or a message that the kept batches of lateSource lack.
func (s *lateProofRun) usesLostBatch(undecided *proposal) (bool, error) {
	var sentLength uint64
	for hash := s.checker.certified[batchKey{lateSource, s.kept[lateSource].Height}]; s.checker.proposals[hash] != nil; {
		batch, err := s.checker.proposals[hash].decodeStreamBatch(s.network)
		if err != nil {
			return false, err
		}
		for _, outgoing := range batch.Outgoing {
			if outgoing.Partition == lateDestination {
				sentLength = max(sentLength, outgoing.End())
			}
		}
		hash = s.checker.proposals[hash].header.Parent
	}
	batch, err := undecided.decodeStreamBatch(s.network)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(batch.Acks, func(ack v4.Ack) bool { return ack.Partition == lateSource && ack.Height > s.kept[lateSource].Height }) ||
		slices.ContainsFunc(batch.Incoming, func(incoming v4.Range) bool { return incoming.Partition == lateSource && incoming.End() > sentLength }), nil
}

func (s *lateProofRun) hasSourceContinued() bool {
	return s.checker.tips[lateSource] > s.kept[lateSource].Height
}

// runUnattended requires that lateDestination uses no lost batch once lateSource has continued. The source must
// wait exactly if the undecided batch uses one. It then needs governance if that batch is certified.
func (p lateProof) runUnattended(seed uint64) (hasWaited, needsGovernance bool, _ error) {
	s, err := p.startRun(seed)
	if err != nil {
		return false, false, err
	}
	if s.undecided != nil {
		if hasWaited, err = s.usesLostBatch(s.undecided); err != nil {
			return false, false, err
		}
	}
	if hasWaited {
		s.runFor(10 * time.Second)
		if s.hasSourceContinued() {
			return true, false, errors.New("the source has not waited for the undecided batch")
		}
		s.isStalled[lateDestination] = false
	}
	s.waitUntil("batch or suspension", func() bool { return s.hasSourceContinued() || hasWaited && s.needsGovernance() })
	if !s.hasSourceContinued() {
		return hasWaited, true, s.checker.violation
	}
	s.isStalled[lateDestination] = false
	s.requireRecovery()
	return hasWaited, false, s.checker.violation
}

func TestProofOfALostBatchIsNotUsedAfterTheCutCheck(t *testing.T) {
	t.Parallel()
	for name, chosen := range map[string]lateProof{
		"received":                         {stage: stallProposals, downtime: 2 * time.Second},
		"received just before the restart": {stage: stallProposals},
		"dated after the restart":          {stage: stallProposals, sourceClockLead: sourceClockLead},
		"prepared before a power loss":     {stage: stallPrepareVotes, downtime: 2 * time.Second, restartsDestination: true},
		"prepared":                         {stage: stallPrepareVotes, downtime: 2 * time.Second},
		"locked":                           {stage: stallCommitVotes, downtime: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waitCount, suspensionCount := 0, 0
			for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
				hasWaited, needsGovernance, err := chosen.runUnattended(seed)
				require.NoError(t, err, "seed %d", seed)
				if hasWaited {
					waitCount++
				}
				if needsGovernance {
					suspensionCount++
				}
			}
			t.Logf("%d waits, %d suspensions", waitCount, suspensionCount)
			require.Equal(t, chosen.stage != stallProposals, waitCount > 0, "whether a seed has an undecided batch with a lost input")
			require.True(t, chosen.stage != stallCommitVotes || suspensionCount > 0, "no seed has certified a locked batch with a lost input")
		})
	}
}

func TestFaultyLeadersCannotUseALostBatchThatIsDatedAfterTheRestart(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		s, err := lateProof{sourceClockLead: sourceClockLead, countUninformed: (*protocol.EpochRecord).FaultLimit}.startRun(seed)
		require.NoError(t, err)
		s.blocksDeliveries = true // A new message would replace the lost ones.
		s.waitUntil("batch of the source", s.hasSourceContinued)
		s.isStalled[lateDestination] = false
		s.runFor(20 * time.Second)
		s.blocksDeliveries = false
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}

// No member rejects the lost headers here, so only the mismatch is left. See journal/cut-check.md.
func TestLostBatchThatPassesTheCutCheckCannotChangeTheSupply(t *testing.T) {
	t.Parallel()
	resumeCount, countMembers := 0, func(committee *protocol.EpochRecord) int { return len(committee.Members) }
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		s, err := lateProof{sourceClockLead: sourceClockLead, hasArchive: true, countUninformed: countMembers}.startRun(seed)
		require.NoError(t, err)
		s.checker.allowsReplacedAcks = true
		s.isStalled[lateDestination] = false
		s.runFor(10 * time.Second)
		if s.needsGovernance() {
			resumeCount++
			s.injectPowerLoss(nil) // The manual demands a restart after a conflict of certified prefixes.
			s.healNetwork()
			s.runFor(6 * s.scenario.options.Consensus.LongFenceGrace)
			s.waitUntil("demand for a resume statement", s.needsGovernance)
			statement, err := s.proposeResume()
			require.NoError(t, err, "seed %d", seed)
			s.checker.discardBatches(statement, s.keptAnswerCount)
			s.resumeNetwork(statement)
		}
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
	t.Logf("%d resumes", resumeCount)
	require.Positive(t, resumeCount, "no seed has used a lost batch")
}

// Every header of the first minute is in doubt here, so a credit needs the retention notices.
func TestColdStartDelaysNoDelivery(t *testing.T) {
	t.Parallel()
	const bound = 5 * time.Second
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		s := launchVersion4(t, seed, func(chosen *scenario) {
			parameters := newParameters(chosen.partitionCount)
			parameters.MaxClockSkew, parameters.OperationTTL, parameters.OutcomeRetention = 30*time.Second, 2*time.Minute, 3*time.Minute
			chosen.parameters, chosen.splitsValidators = &parameters, seed%2 == 0
		})
		s.runFor(2 * time.Second)
		s.injectPowerLoss(nil)
		s.healNetwork()
		s.waitUntil("restart", s.areNodesReady)
		start := s.getElapsed()
		s.requirePayments()
		s.waitForEmptyOutboxes()
		require.Less(t, s.getElapsed()-start, bound, "seed %d", seed)
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}
