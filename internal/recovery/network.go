package recovery

import "github.com/corvane-pay/cairn/internal/protocol"

// State is what one member's node of a partition reports to the other partitions. Its values are sent between nodes.
type State uint8

const (
	// StateUnknown means that the node is silent, or that its fence has no result.
	StateUnknown State = iota
	// StateInDoubt means that the node has lost its log, and lacks the answers to judge its History.
	StateInDoubt
	// StateRefused means that the node's History needs governance.
	StateRefused
	// StateSettled means that its History is settled, or that governance has given up the lost batches.
	StateSettled
	// StatePassed is StateSettled of a node that has passed its fence.
	StatePassed
)

// IsUnsettled reports evidence that batches may be lost. StateUnknown is no evidence.
func (s State) IsUnsettled() bool { return s == StateInDoubt || s == StateRefused }

// ApplyReport returns the state of a node that had s and now reports next. A restart withdraws no objection.
func (s State) ApplyReport(next State) State {
	if next > StatePassed {
		next = StateUnknown
	}
	if next == StateUnknown && s.IsUnsettled() {
		return s
	}
	return next
}

// Reports counts the members by the State of their nodes of one partition.
type Reports [StatePassed + 1]int

// Add counts one member. It ignores an invalid state.
func (r *Reports) Add(state State) {
	if int(state) < len(r) {
		r[state]++
	}
}

// IsRunning reports that more than faultLimit members have passed their fences.
func (r *Reports) IsRunning(faultLimit int) bool {
	return Answers{FaultLimit: faultLimit, PassedCount: r[StatePassed]}.IsRunning()
}

// Partition is what a member knows of one partition.
type Partition struct {
	// Own is the state of its own validator's node, which it trusts.
	Own State
	// Members holds the current reports of all members, of which it believes f+1.
	Members Reports
	// Tip, which may be nil, is the end from which the partition continues.
	Tip *Tip
	// ConfirmedHash is the Tip.HeaderHash of Evidence.Self after which the sender of Tip uses no lost batch of that partition.
	ConfirmedHash protocol.Hash
	// CheckedCount is the number of members of Evidence.Self that know the two tips to agree. It replaces a missing Tip.
	CheckedCount int
	// HasMismatch reports a certified header of the partition that contradicts Evidence.Self about a stream.
	HasMismatch bool
}

// Evidence is what one member knows of the whole network.
type Evidence struct {
	// Self is the partition in which the member votes.
	Self protocol.PartitionID
	// IsRunning reports that the member has seen Self run since its own start.
	IsRunning  bool
	FaultLimit int
	// Partitions is indexed by protocol.PartitionID.
	Partitions []Partition
	// ChecksCut reports that the headers commit to streams, as they do from protocol version 4.
	ChecksCut bool
	// HasCheckedCut reports that the member has passed that check since its start. Tips then change with every batch.
	HasCheckedCut bool
}

// IsCold reports that at most f members of Self are known to have passed their fences.
func (e *Evidence) IsCold() bool {
	return !e.IsRunning && !e.Partitions[e.Self].Members.IsRunning(e.FaultLimit)
}

// Decide says whether the member may vote. Among equally strict causes, one of another partition precedes one of Self.
func Decide(e *Evidence) Decision {
	decision, isCold := Decision{Cause: CauseSettled}, e.IsCold()
	for offset := range e.Partitions {
		id := protocol.PartitionID((int(e.Self) + 1 + offset) % len(e.Partitions))
		if e.Partitions[id].HasMismatch {
			decision = selectStricter(decision, Decision{CauseInconsistentStream, id})
		}
		switch e.judgePartition(id) {
		case StateRefused:
			decision = selectStricter(decision, Decision{CausePartitionRefused, id})
		case StateInDoubt:
			decision = selectStricter(decision, Decision{CausePartitionInDoubt, id})
		case StateUnknown:
			// The outage of one partition must not stop those that run.
			if isCold {
				decision = selectStricter(decision, Decision{CausePartitionUnknown, id})
			}
		case StateSettled, StatePassed:
		}
	}
	if e.ChecksCut {
		decision = selectStricter(decision, checkCut(e).decide())
	}
	return decision
}

// judgePartition combines the reports about partition id. It returns StatePassed only if that partition runs.
// Each member whose own node is unsettled casts no vote, so f+1 of them leave no partition a quorum.
func (e *Evidence) judgePartition(id protocol.PartitionID) State {
	partition := &e.Partitions[id]
	members := &partition.Members
	switch {
	case members.IsRunning(e.FaultLimit) || id == e.Self && e.IsRunning:
		return StatePassed
	case partition.Own == StateRefused || members[StateRefused] > e.FaultLimit:
		return StateRefused
	case partition.Own == StateInDoubt || members[StateInDoubt]+members[StateRefused] > e.FaultLimit:
		return StateInDoubt
	case partition.Own != StateUnknown || members[StateSettled]+members[StatePassed] > e.FaultLimit:
		return StateSettled
	}
	return StateUnknown
}
