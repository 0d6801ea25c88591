package replica

import (
	"fmt"
	"slices"
	"time"
)

// stage is what a replica has open. A restore returns it to stageClosed.
type stage uint8

const (
	// stageClosed has no ledger. The replica looks for a savepoint, or downloads one.
	stageClosed stage = iota
	// stageReplaying has a ledger that is behind the log or the machine, or a fence that still queries.
	stageReplaying
	// stageParticipating also has a delivery service. The replica can propose.
	stageParticipating
	// stageStopped has a failure and no ledger, until the process restarts (P3).
	stageStopped
)

var nextStages = [...][]stage{
	stageClosed:        {stageClosed, stageReplaying, stageStopped},
	stageReplaying:     {stageClosed, stageParticipating, stageStopped},
	stageParticipating: {stageClosed, stageStopped},
	stageStopped:       nil,
}

func (r *Replica) enterStage(next stage) {
	if !slices.Contains(nextStages[r.stage], next) {
		panic(fmt.Sprintf("partition %d cannot go from stage %d to stage %d", r.config.Partition, r.stage, next))
	}
	r.stage = next
}

// A ready replica is at most maxReadyLagBatches or maxReadyLagTime behind the highest certificate.
const (
	maxReadyLagBatches = 3
	maxReadyLagTime    = 120 * time.Millisecond
)

// Phase is a replica's progress from its start to voting, as operators see it.
type Phase string

// The phases, in order.
const (
	PhaseStarting  Phase = "starting"
	PhaseRestoring Phase = "restoring"
	PhaseReplaying Phase = "replaying"
	PhaseFenced    Phase = "fenced"
	PhaseReady     Phase = "ready"
	// PhaseStale replaces PhaseReady while Status.Staleness is set.
	PhaseStale   Phase = "stale"
	PhaseStopped Phase = "stopped"
)

func (r *Replica) getPhase() Phase {
	switch {
	case r.stage == stageStopped:
		return PhaseStopped
	case r.stage == stageClosed && (r.startup.isRestoring || r.startup.isImporting):
		return PhaseRestoring
	case r.stage == stageClosed:
		return PhaseStarting
	case r.isLagging() || r.startup.standby.isActive:
		return PhaseReplaying
	}
	if status := r.machine.Status(); !r.isServing() || status.Member && !status.Voting {
		return PhaseFenced
	}
	return PhaseReady
}

func (r *Replica) isLagging() bool {
	applied, target := r.follower.applied, &r.getTargetCertificate().Header
	return applied == nil || applied.Header.Height < r.follower.machineTip.Header.Height ||
		applied.Header.Height+maxReadyLagBatches < target.Height && target.Timestamp.Sub(applied.Header.Timestamp) > maxReadyLagTime
}

// stopPartition makes the replica sign, send and answer nothing until restart (P3).
func (r *Replica) stopPartition(cause error) {
	if r.stage == stageStopped {
		return
	}
	r.enterStage(stageStopped)
	r.failure = fmt.Errorf("%w until restart: partition %d: %w", ErrStopped, r.config.Partition, cause)
	r.publishLedger()
	r.config.Logger.Error("every chain of the partition is stopped until restart", "error", cause)
	if r.config.Observer != nil {
		r.config.Observer.ObserveFailure(r.config.Partition, cause)
	}
	r.engine.Close()
	r.closeLedger(r.failure)
}

func (r *Replica) isParticipating() bool { return r.stage == stageParticipating }

// isServing reports whether the ledger has also reached the height of the signing fence (P5).
func (r *Replica) isServing() bool {
	return r.isParticipating() && r.machine.CanServeReads() && !r.fork.isRefuted
}

func (r *Replica) checkServing() error {
	if r.failure == nil && !r.isServing() {
		return fmt.Errorf("%w: partition %d is %s", ErrNotReady, r.config.Partition, r.getPhase())
	}
	return r.failure
}
