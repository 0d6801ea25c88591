package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

const (
	// expectedRoundTrips covers a batch's votes, and one step of a congestion window's growth.
	expectedRoundTrips = 3
	// handoverDivisor gives the part of a batch interval for which a new leader waits
	// for the deliveries of its validator's other partitions.
	handoverDivisor = 4
)

// proposer is the state of the height that is being decided.
type proposer struct {
	// isBuilding is set from the decision to propose until the batch is built.
	isBuilding       bool
	lastProposalTime time.Time
	lastApplyTime    time.Time
	pacer            batchPacer
	sizer            batchSizer
	// typicalDuration averages the time from proposal to application under other
	// leaders, and typicalCost the cost of their batches.
	typicalDuration time.Duration
	typicalCost     int
	// deadline is when the node's next proposal is due, or zero.
	deadline time.Time
	// drainingHeight and drainedHeight are the last heights for which drainQueue has started and finished.
	drainingHeight, drainedHeight protocol.BatchHeight

	leader protocol.PublicKey
	// nextProposer receives the operations. It is leader until a proposal names another.
	nextProposer protocol.PublicKey
	// handoverEnd is the earliest time of the leader's first proposal in round 0.
	handoverEnd time.Time
	// progressTime is when the leader last changed, or certified a full batch or the oldest
	// waiting operation, or when this node last lagged. An operation's wait counts as censorship only from then.
	progressTime time.Time
}

// proposeIfDue starts to build a batch if the node leads, and otherwise sets the time at which to ask again.
func (r *Replica) proposeIfDue() {
	r.proposer.deadline = time.Time{}
	round, canPropose := r.machine.CanPropose()
	if !canPropose || !r.isParticipating() || r.proposer.isBuilding {
		return
	}
	now := r.config.Loop.Now()
	height := r.follower.applied.Header.Height + 1
	switch due := r.findProposalTime(now); {
	case round == 0 && now.Before(due):
		r.proposer.deadline = due
	case r.mempool.IsChecking() && r.admission.precedesProposal:
	case r.proposer.drainedHeight < height && r.queue.countBytes() > 0:
		// The queued messages include the credits that the parent batch sent within this partition.
		r.drainQueue(height)
	default:
		r.proposer.isBuilding = true
		r.runExecution(func() (work, done func()) { return r.prepareBuild(height, round) })
	}
}

// drainQueue lets the proposal at height follow the messages that are queued now.
func (r *Replica) drainQueue(height protocol.BatchHeight) {
	if r.proposer.drainingHeight < height {
		r.proposer.drainingHeight = height
		r.postTask(func() { r.proposer.drainedHeight = height })
	}
}

// isProposalOpen reports whether the node has proposed a batch at a height that has no certificate yet.
func (r *Replica) isProposalOpen() bool {
	return r.candidates.hasOwnProposal && r.machine.HighestCertificate().Header.Height == r.follower.applied.Header.Height
}

// findProposalTime returns when the proposal of round 0 is due, or a later time than now at which to ask again.
func (r *Replica) findProposalTime(now time.Time) time.Time {
	proposer := &r.proposer
	earliest := selectLatest(proposer.pacer.getNextTokenTime(), proposer.handoverEnd)
	if now.Before(earliest) || r.hasUrgentWork() {
		return earliest
	}
	deferredTime := proposer.lastProposalTime.Add(min(deferrableWorkDelay, r.options.IdleInterval))
	if proposer.sizer.wasFull {
		deferredTime = now
	}
	if now.Before(deferredTime) || r.delivery.HasWork() || r.ledger.HasDueCheckpoints(protocol.NewTimestamp(now), r.machine.IsChainBlocked) {
		return deferredTime
	}
	return proposer.lastProposalTime.Add(r.options.IdleInterval)
}

// hasUrgentWork reports whether a client or a member waits for the next batch.
func (r *Replica) hasUrgentWork() bool {
	return r.mempool.CountVerified() > 0 || r.delivery.HasMessages() || r.machine.IsBatchAwaited() || r.hasRequestedCheckpoints() ||
		r.config.Verifier.LatestEpoch().Epoch > r.follower.applied.Header.Epoch
}

// recordProposal notes that the node makes or receives a proposal now.
func (r *Replica) recordProposal(now time.Time) {
	r.proposer.lastProposalTime = now
	r.proposer.pacer.recordProposal(now, r.chooseBatchInterval())
}

func selectLatest(first, second time.Time) time.Time {
	if first.Before(second) {
		return second
	}
	return first
}

// canProposeAt reports whether the machine still waits for this node's batch at height and round.
func (r *Replica) canProposeAt(height protocol.BatchHeight, round protocol.Round) bool {
	currentRound, canPropose := r.machine.CanPropose()
	return canPropose && currentRound == round && r.ledger.NextHeight() == height
}

// prepareBuild selects the input of a batch, and returns the execution that builds and then proposes it.
func (r *Replica) prepareBuild(height protocol.BatchHeight, round protocol.Round) (work, done func()) {
	epoch, isKnown := r.config.Verifier.FindEpoch(r.follower.applied.Header.NextEpoch())
	switch {
	case !r.canProposeAt(height, round):
		r.runTask(func() { r.proposer.isBuilding = false })
		return nil, nil
	case !isKnown:
		r.stopPartition(fmt.Errorf("propose batch %d: %w %d", height, protocol.ErrUnknownEpoch, r.follower.applied.Header.NextEpoch()))
		return nil, nil
	}
	r.recordProposal(r.config.Loop.Now())
	// A leader that cannot serve a chain with waiting work ends its term.
	skipped, mustResign := r.machine.ListSkippedChains(), false
	skipChain := func(id protocol.ChainID) bool {
		_, isSkipped := slices.BinarySearch(skipped, id)
		isRunning := r.ledger.IsRunning(id)
		mustResign = mustResign || !isSkipped && !isRunning
		return isSkipped || !isRunning
	}
	built := &candidate{}
	var header *protocol.Header
	var evidence []byte
	var err error
	var input ledger.Input
	input, built.selection = r.selectInput(epoch, round, skipChain)
	work = func() {
		built.execution, err = r.ledger.Build(input)
		if err == nil {
			header, evidence = r.newHeader(&input, built.execution), built.selection.EncodeEvidence(round)
		}
	}
	return work, func() {
		r.proposer.isBuilding = false
		if mustResign {
			r.machine.ResignLeadership()
		}
		if err == nil && r.canProposeAt(height, round) {
			built.headerHash, err = r.machine.Propose(r.config.Loop.Now(), header, built.execution.Summary.Encoded, evidence)
			r.candidates.addCandidate(built)
		}
		if err != nil {
			r.stopPartition(fmt.Errorf("propose batch %d: %w", height, err))
		}
	}
}

func (r *Replica) selectInput(epoch *protocol.EpochRecord, round protocol.Round, skipChain func(protocol.ChainID) bool) (ledger.Input, *delivery.Selection) {
	now, parent := r.config.Loop.Now(), &r.follower.applied.Header
	// Messages come first: they complete payments, and operations cause more of them.
	costLimit := r.proposer.sizer.getLimit(round)
	reservedCost := min(operationCost*r.mempool.CountVerified(), costLimit/operationShareDivisor)
	selection := r.delivery.Select(round, min(costLimit-reservedCost, r.options.MaxBatchMessages), skipChain)
	operationLimit := max(reservedCost, costLimit-len(selection.Messages)-len(selection.Acks)) / operationCost
	input := ledger.Input{
		Timestamp:      max(protocol.NewTimestamp(now), parent.Timestamp, selection.MinimumTimestamp),
		Epoch:          epoch,
		Operations:     r.mempool.SelectRequests(min(operationLimit, r.options.MaxBatchOperations), costLimit/operationShareDivisor, skipChain),
		Messages:       selection.Messages,
		Acks:           selection.Acks,
		Checkpoints:    r.takeRequestedCheckpoints(),
		MaxCheckpoints: costLimit / checkpointShareDivisor,
		Skip:           skipChain,
	}
	input.Operations = slices.DeleteFunc(input.Operations, func(request chain.Request) bool { return changesOtherEpoch(request.Operation, epoch.Epoch) })
	if changes := r.config.Verifier.ListEpochChanges(epoch.Epoch); len(changes) > 0 {
		input.EpochChange = changes[0]
	}
	return input, selection
}

// newHeader sets the fields that Machine.Propose leaves to its caller.
func (r *Replica) newHeader(input *ledger.Input, execution *ledger.Execution) *protocol.Header {
	summary := execution.Summary
	header := &protocol.Header{
		Timestamp: input.Timestamp, BodyHash: summary.BodyHash, BlocksRoot: summary.BlocksRoot, MessagesRoot: summary.MessagesRoot,
		ManifestRoot: execution.ManifestRoot, ReplayFrom: execution.ReplayFrom, SwitchesEpoch: summary.SwitchesEpoch,
		SplitsChecks: r.options.Proposals.ShouldSplitChecks(len(execution.Authorizations)),
	}
	header.SetVersionFields(input.Epoch, execution.Body, protocol.DrawNonce(r.config.Rand))
	return header
}

// recordBatchDuration adapts the batch size. It also ends the term of a leader that is
// much slower than the others were, such as one whose machine is short of CPU time.
func (r *Replica) recordBatchDuration(batch *protocol.CertifiedBatch, isOwnProposal bool) {
	const smoothingFactor, slownessFactor = 32, 3
	proposer, now, cost := &r.proposer, r.config.Loop.Now(), computeBatchCost(batch.Body)
	proposer.sizer.roundTrip = r.machine.MarginRoundTrip()
	duration := min(now.Sub(proposer.lastProposalTime), r.options.CensorshipTimeout)
	// The header's timestamp adds the time to build and send the proposal. Local times bound its skew.
	totalDuration := min(max(duration, now.Sub(batch.Certificate.Header.Timestamp.Time())), now.Sub(proposer.lastApplyTime), r.options.CensorshipTimeout)
	if proposer.lastApplyTime = now; proposer.sizer.recordBatch(cost, totalDuration, r.options) {
		proposer.progressTime = now
	}
	if r.machine.HighestCertificate().Header.Timestamp.Sub(batch.Certificate.Header.Timestamp) > r.options.CensorshipTimeout/2 {
		proposer.progressTime = now
	}
	r.throttleServingIfLate(totalDuration)
	expectedDuration := max(proposer.typicalDuration, r.options.getNominalInterval(), expectedRoundTrips*r.machine.MarginRoundTrip())
	if cost > max(2*proposer.typicalCost, minBatchCost) {
		expectedDuration = max(expectedDuration, proposer.sizer.getTargetDuration(r.options))
	}
	if !isOwnProposal {
		proposer.typicalDuration += (duration - proposer.typicalDuration) / smoothingFactor
		proposer.typicalCost += (cost - proposer.typicalCost) / smoothingFactor
	} else if duration > slownessFactor*expectedDuration {
		r.machine.ResignLeadership()
	}
}

// suspectLeaderOfDelay suspects a leader whose batches have omitted work for the censorship timeout
// since waitStart. Time in which the node was cut off or lagging is no evidence of that.
func (r *Replica) suspectLeaderOfDelay(waitStart time.Time) {
	applyTime := r.proposer.lastApplyTime
	if min(applyTime.Sub(waitStart), applyTime.Sub(r.proposer.progressTime)) >= r.options.CensorshipTimeout {
		r.machine.SuspectLeader(r.config.Loop.Now())
	}
}

// followLeader hands the waiting work to a new leader.
func (r *Replica) followLeader() {
	leader := r.machine.Leader()
	if !r.isParticipating() || leader.IsZero() {
		return
	}
	if leader != r.proposer.leader {
		afterTimeout := r.machine.Status().Position.Round > 0 || r.machine.HighestCertificate().Round > 0
		r.proposer.leader, r.proposer.progressTime = leader, r.config.Loop.Now()
		r.proposer.handoverEnd = r.proposer.progressTime.Add(r.chooseBatchInterval() / handoverDivisor)
		r.delivery.SetLeader(leader, afterTimeout)
		r.forwardCheckpointRequests()
		if afterTimeout {
			r.proposer.nextProposer = protocol.PublicKey{}
		}
	}
	r.followNextProposer()
}

// followNextProposer forwards the waiting operations as soon as a proposal names
// another leader, so that they arrive in time for its first batch.
func (r *Replica) followNextProposer() {
	next, headerHash, isProposed := r.machine.FindSuccessor()
	if !isProposed {
		next = r.proposer.leader
	}
	if next == r.proposer.nextProposer {
		return
	}
	r.proposer.nextProposer = next
	var proposed []chain.Request
	if isProposed {
		proposed = r.candidates.byHash[headerHash].execution.Authorizations
	}
	r.mempool.SetProposer(next, proposed)
}
