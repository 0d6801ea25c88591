package replica

import (
	"errors"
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
	// candidates holds the batches that this node proposed or found valid.
	candidates       map[protocol.Hash]*candidate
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
	progressTime      time.Time
	equivocationCount uint64
}

type candidate struct {
	execution *ledger.Execution
	// selection is nil unless this node built the batch.
	selection *delivery.Selection
	// awaitsSources is set while a source batch is not known to be certified.
	awaitsSources bool
}

// proposeIfDue reports whether it proposed a batch.
func (r *Replica) proposeIfDue() bool {
	r.proposer.deadline = time.Time{}
	round, canPropose := r.machine.CanPropose()
	if !canPropose || !r.isParticipating() {
		return false
	}
	r.followLeader()
	now := r.config.Loop.Now()
	due := r.findProposalTime(now)
	if round == 0 && now.Before(due) {
		r.proposer.deadline = due
		return false
	}
	if r.mempool.IsChecking() && r.signatures.precedesProposal {
		return false
	}
	// The queued messages include the credits that the parent batch sent within this partition.
	if height := r.follower.applied.Header.Height + 1; r.proposer.drainedHeight < height && r.queue.countBytes() > 0 {
		r.drainQueue(height)
		return false
	}
	r.recordProposal(now)
	if err := r.proposeBatch(now, round); err != nil {
		r.stopPartition(fmt.Errorf("propose batch %d: %w", r.follower.applied.Header.Height+1, err))
	}
	return true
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
	return r.proposer.candidates[protocol.Hash{}] != nil && r.machine.HighestCertificate().Header.Height == r.follower.applied.Header.Height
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

func (r *Replica) proposeBatch(now time.Time, round protocol.Round) error {
	parent := &r.follower.applied.Header
	epoch, known := r.config.Verifier.FindEpoch(parent.NextEpoch())
	if !known {
		return fmt.Errorf("%w %d", protocol.ErrUnknownEpoch, parent.NextEpoch())
	}
	// A leader that cannot serve a chain with waiting work ends its term.
	skipChain := func(id protocol.ChainID) bool {
		isBlocked, isRunning := r.machine.MustSkipChain(id), r.ledger.IsRunning(id)
		if !isBlocked && !isRunning {
			r.machine.ResignLeadership()
		}
		return isBlocked || !isRunning
	}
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
	execution, err := r.ledger.Build(input)
	if err != nil {
		return err
	}
	summary := execution.Summary
	header := &protocol.Header{
		Timestamp: input.Timestamp, BodyHash: summary.BodyHash, BlocksRoot: summary.BlocksRoot, MessagesRoot: summary.MessagesRoot,
		ManifestRoot: execution.ManifestRoot, ReplayFrom: execution.ReplayFrom, SwitchesEpoch: summary.SwitchesEpoch,
		SplitsChecks: r.options.Proposals.ShouldSplitChecks(len(execution.Authorizations)),
	}
	header.SetVersionFields(epoch, execution.Body, protocol.DrawNonce(r.config.Rand))
	// Propose votes, and so lists the excluded chains, before it returns the header's hash.
	built := &candidate{execution: execution, selection: selection}
	r.proposer.candidates[protocol.Hash{}] = built
	headerHash, err := r.machine.Propose(now, header, summary.Encoded, selection.EncodeEvidence(round))
	r.proposer.candidates[headerHash] = built
	return err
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

func (r *Replica) listExcluded(headerHash protocol.Hash) []protocol.ChainID {
	voted := r.proposer.candidates[headerHash]
	if voted == nil {
		voted = r.proposer.candidates[protocol.Hash{}]
	}
	r.ledger.ExecuteRepairedChains(voted.execution, func(requests []chain.Request) bool {
		return errors.Join(r.verifyAuthorizations(requests)...) == nil
	})
	return r.ledger.ListExcluded(voted.execution)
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
		proposed = r.proposer.candidates[headerHash].execution.Authorizations
	}
	r.mempool.SetProposer(next, proposed)
}
