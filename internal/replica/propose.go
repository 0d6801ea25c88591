package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

const (
	// operationShareDivisor gives the part of a full batch that messages leave to operations.
	operationShareDivisor = 4
	// checkpointShareDivisor bounds the checkpoints, which come on top of the cost limit.
	checkpointShareDivisor = 2
)

// proposalState is the node's progress toward its next proposal.
type proposalState struct {
	// deadline is when to ask the policy again, or zero.
	deadline time.Time
	// drainingHeight and drainedHeight are the last heights for which drainQueue has started and finished.
	drainingHeight, drainedHeight protocol.BatchHeight
	// isBuilding is set from the decision to propose until the batch is built.
	isBuilding bool
}

func (r *Replica) newPolicy() *proposer.Policy {
	options := r.options
	config := proposer.Config{
		BatchInterval: options.BatchInterval, IdleInterval: options.IdleInterval,
		RoundTimeout: options.Consensus.RoundTimeout, CensorshipTimeout: options.CensorshipTimeout,
	}
	if r.config.GetSpareCores != nil {
		config.MeasureInterval = func() time.Duration {
			return proposer.ComputeInterval(len(r.config.Verifier.LatestEpoch().Members), r.config.HostedPartitionCount, r.config.GetSpareCores())
		}
	}
	return proposer.NewPolicy(config)
}

// proposeIfDue starts to build a batch if the node leads, and otherwise sets the time at which to ask again.
func (r *Replica) proposeIfDue() {
	r.proposal.deadline = time.Time{}
	round, canPropose := r.machine.CanPropose()
	if !canPropose || !r.isParticipating() || r.proposal.isBuilding || r.recovery.checkVoting() != nil {
		return
	}
	now := r.config.Loop.Now()
	height := r.follower.applied.Header.Height + 1
	switch due := r.policy.FindProposalTime(now, r.hasUrgentWork, r.hasDeferrableWork); {
	case round == 0 && now.Before(due):
		r.proposal.deadline = due
	case round == 0 && now.Before(r.machine.GetProposalHoldEnd()):
		r.proposal.deadline = r.machine.GetProposalHoldEnd()
	case r.mempool.IsChecking() && r.admission.precedesProposal:
	case r.proposal.drainedHeight < height && r.queue.countBytes() > 0:
		// The queued messages include the credits that the parent batch sent within this partition.
		r.drainQueue(height)
	default:
		r.proposal.isBuilding = true
		r.runExecution(func() (work, done func()) { return r.prepareBuild(height, round) })
	}
}

// drainQueue lets the proposal at height follow the messages that are queued now.
func (r *Replica) drainQueue(height protocol.BatchHeight) {
	if r.proposal.drainingHeight < height {
		r.proposal.drainingHeight = height
		r.postTask(func() { r.proposal.drainedHeight = height })
	}
}

// isProposalOpen reports whether the node has proposed a batch at a height that has no certificate yet.
func (r *Replica) isProposalOpen() bool {
	return r.candidates.hasOwnProposal && r.machine.HighestCertificate().Header.Height == r.follower.applied.Header.Height
}

// hasUrgentWork reports whether a client or a member waits for the next batch.
func (r *Replica) hasUrgentWork() bool {
	return r.mempool.CountVerified() > 0 || r.delivery.HasMessages() || r.machine.IsBatchAwaited() || r.hasRequestedCheckpoints() ||
		r.config.Verifier.LatestEpoch().Epoch > r.follower.applied.Header.Epoch || r.drain.findDrainingEpoch(&r.follower.applied.Header) != nil
}

// hasDeferrableWork reports whether acks or checkpoints are due.
func (r *Replica) hasDeferrableWork() bool {
	return r.delivery.HasWork() || r.ledger.HasDueCheckpoints(protocol.NewTimestamp(r.config.Loop.Now()), r.machine.IsChainBlocked)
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
		r.runTask(func() { r.proposal.isBuilding = false })
		return nil, nil
	case !isKnown:
		r.stopPartition(fmt.Errorf("propose batch %d: %w %d", height, protocol.ErrUnknownEpoch, r.follower.applied.Header.NextEpoch()))
		return nil, nil
	}
	r.policy.RecordProposal(r.config.Loop.Now())
	r.timing.Record(timing.BuildStarted, height)
	r.shedder.promptHeight = height
	// A leader that cannot serve a chain with waiting work ends its term.
	mustSkip, mustResign := r.machine.NewSkipFilter(), false
	skipChain := func(id protocol.ChainID) bool {
		isSkipped := mustSkip(id)
		isRunning := r.ledger.IsRunning(id)
		mustResign = mustResign || !isSkipped && !isRunning
		return isSkipped || !isRunning
	}
	built := &candidate{}
	header := &protocol.Header{}
	var evidence []byte
	var err error
	input := r.selectInput(epoch, round, skipChain)
	built.selection = input.Selection
	vouched := r.mempool.ListVouched(input.Operations)
	r.draftSender.announceInput(height, &input)
	work = func() {
		built.execution, err = r.ledger.Build(input, header)
		if err == nil {
			header.SplitsChecks = r.options.Proposals.ShouldSplitChecks(len(built.execution.Authorizations()))
			evidence = built.selection.EncodeEvidence(round)
		}
	}
	return work, func() {
		r.proposal.isBuilding, built.localDuration = false, r.config.Loop.Now().Sub(r.policy.ProposalTime())
		if mustResign {
			r.machine.ResignLeadership()
		}
		if err == nil && r.canProposeAt(height, round) {
			r.draftSender.confirmEvidence(evidence)
			built.headerHash, err = r.machine.Propose(r.config.Loop.Now(), header, built.execution.Body().Encoded(), evidence)
			built.vouched = r.vouchers.watchProposal(r.machine, header, vouched, r.policy.LastDuration())
			r.candidates.addCandidate(built)
		}
		if err != nil {
			r.handleLedgerError(r.ledger, fmt.Errorf("propose batch %d: %w", height, err))
		}
	}
}

func (r *Replica) selectInput(epoch *protocol.EpochRecord, round protocol.Round, skipChain func(protocol.ChainID) bool) engine.BuildInput {
	now, parent := r.config.Loop.Now(), &r.follower.applied.Header
	// Messages come first: they complete payments, and operations cause more of them.
	costLimit := r.policy.GetCostLimit(round)
	reservedCost := min(proposer.OperationCost*r.mempool.CountVerified(), costLimit/operationShareDivisor)
	selection := r.delivery.Select(round, min(costLimit-reservedCost, r.options.MaxBatchMessages), skipChain)
	operationLimit := max(reservedCost, costLimit-selection.CountItems()) / proposer.OperationCost
	input := engine.BuildInput{
		Timestamp:      max(protocol.NewTimestamp(now), parent.Timestamp, selection.MinimumTimestamp(), r.findResumeTimestamp(parent)),
		Nonce:          protocol.DrawNonce(r.config.Rand),
		Epoch:          epoch,
		Operations:     r.mempool.SelectRequests(min(operationLimit, r.options.MaxBatchOperations), costLimit/operationShareDivisor, skipChain),
		Selection:      selection,
		Checkpoints:    r.takeRequestedCheckpoints(),
		MaxCheckpoints: costLimit / checkpointShareDivisor,
		Skip:           skipChain,
	}
	input.Operations = slices.DeleteFunc(input.Operations, func(request engine.Request) bool { return changesOtherEpoch(request.Operation, epoch.Epoch) })
	input.Generation = r.config.Verifier.SelectGeneration(parent, input.Timestamp)
	r.drain.appendEnd(&input, parent)
	input.EpochChange = r.config.Verifier.FindEpochChange(epoch.Epoch)
	return input
}
