package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
)

// rejoiningLoadPercent is the load that a node declares while it has partitions to restore.
const rejoiningLoadPercent = 100

// TypicalBatch is the standard by which the leaders of a node's other partitions judge themselves.
type TypicalBatch = proposer.TypicalBatch

// leaderState says where the node sends the work that waits for a batch.
type leaderState struct {
	current protocol.PublicKey
	// next receives the operations. It is current until a proposal names another.
	next protocol.PublicKey
}

// followLeader hands the waiting work to a new leader.
func (r *Replica) followLeader() {
	leader := r.machine.Leader()
	if !r.isParticipating() || leader.IsZero() {
		return
	}
	if leader != r.leader.current {
		afterTimeout := r.machine.Status().Position.Round > 0 || r.machine.HighestCertificate().Round > 0
		r.leader.current = leader
		r.policy.RecordLeaderChange(r.config.Loop.Now())
		r.delivery.SetLeader(leader)
		if leader != r.self {
			r.checkpoints.namedChains = checkpointQueue{} // Their senders repeat them to the new leader.
		}
		r.forwardCheckpointRequests()
		if afterTimeout {
			r.leader.next = protocol.PublicKey{}
		}
	}
	r.followNextProposer()
}

// followNextProposer forwards the waiting operations as soon as a proposal names
// another leader, so that they arrive in time for its first batch.
func (r *Replica) followNextProposer() {
	next, headerHash, isProposed := r.machine.FindSuccessor()
	if !isProposed {
		next = r.leader.current
	}
	if next == r.leader.next {
		return
	}
	r.leader.next = next
	var proposed []engine.Request
	if isProposed {
		proposed = r.candidates.byHash[headerHash].execution.Authorizations()
	}
	r.mempool.SetProposer(next, proposed)
}

// recordBatchDuration adapts the batch size, and ends the term of this node if it leads slowly.
func (r *Replica) recordBatchDuration(batch *engine.Batch, executed *candidate) {
	counts := batch.Body.CountItems()
	var otherPartitions []proposer.TypicalBatch
	if executed.selection != nil && r.config.ListTypicalBatches != nil {
		otherPartitions = r.config.ListTypicalBatches(r.config.Partition)
	}
	duration, isSlowLeader := r.policy.RecordBatch(r.config.Loop.Now(), proposer.AppliedBatch{
		Certificate: batch.Certificate, Counts: r.drain.weighCheckpoints(&batch.Certificate.Header, counts),
		IsOwnProposal: executed.selection != nil, RoundTrip: r.machine.MarginRoundTrip(), OtherPartitions: otherPartitions,
		HasSpareVoters: r.hasSpareVoters(&batch.Certificate.Header),
		CommitDuration: r.machine.GetCommitDuration(batch.Certificate.Header.Height),
		MarginOverrun:  r.machine.GetMarginOverrun(batch.Certificate.Header.Height),
		Lag:            r.machine.HighestCertificate().Header.Timestamp.Sub(batch.Certificate.Header.Timestamp),
	})
	if batch.Certificate.Round > 0 {
		r.policy.RecordFailover()
	}
	r.serveJoiners(batch.Certificate, counts.Checkpoints, duration, executed.localDuration)
	if isSlowLeader {
		r.machine.ResignLeadership()
	}
}

// hasSpareVoters reports whether the active members of header reach the durability margin.
func (r *Replica) hasSpareVoters(header *protocol.Header) bool {
	epoch, isKnown := r.config.Verifier.FindEpoch(header.NextEpoch())
	return !isKnown || header.Height == 0 || header.Leadership.Active.Count() >= epoch.Margin()
}

// suspectLeaderOfDelay suspects a leader that has left out, for too long, work that waits since waitStart.
func (r *Replica) suspectLeaderOfDelay(waitStart time.Time) {
	if r.policy.IsLeaderCensoring(waitStart) {
		r.machine.SuspectLeader(r.config.Loop.Now())
	}
}

// SetReadyToLead tells the committee whether this member should get terms, until the next
// call or a restart. Status.Consensus.HasWithdrawn shows when stopping it costs no round timeout.
func (r *Replica) SetReadyToLead(isReady bool) {
	r.postTask(func() { r.machine.SetReadyToLead(r.config.Loop.Now(), isReady) })
}

// SetHostLoad gives what leaders weigh when they choose a successor: the CPU
// utilization of the host, in percent, and the process's next garbage collection.
func (r *Replica) SetHostLoad(percent int, forecast consensus.GCForecast) {
	r.postTask(func() {
		if r.isNodeRejoining() {
			percent = rejoiningLoadPercent
		}
		r.machine.SetLoad(percent)
		r.machine.SetGCForecast(forecast)
	})
}
