package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/clock"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// clockQueryTimeout bounds the wait for the peers' clocks.
	clockQueryTimeout = time.Second
	// maxWitnessesPerMember bounds the processes of one member that clockWitnesses remembers.
	maxWitnessesPerMember = protocol.MaxPartitions
)

// errClockSetBack makes Run restart the services, because their deadlines are from the earlier clock.
var errClockSetBack = errors.New("the clock was set back to that of the running members")

// clockWitnesses holds, by member, the incarnations whose clocks have agreed with this node's. A process that
// has started since a step has taken the wall clock unchecked, so it may only repeat the error of a time server.
type clockWitnesses map[protocol.PublicKey][]uint64

func (w clockWitnesses) hasProcess(process peer.Process) bool {
	return slices.Contains(w[process.Key], process.Incarnation)
}

func (w clockWitnesses) addAgreeing(offsets map[peer.Process]time.Duration, maxSkew time.Duration) {
	for process, offset := range offsets {
		if known := w[process.Key]; offset.Abs() <= maxSkew {
			w[process.Key] = append(known[max(len(known)-maxWitnessesPerMember+1, 0):], process.Incarnation)
		}
	}
}

// hasQuorum reports whether a quorum, with this node, has agreed with its clock.
func (w clockWitnesses) hasQuorum(committee *protocol.EpochRecord) bool {
	agreedCount := 1
	for _, member := range committee.Members {
		agreedCount += min(len(w[member.Key]), 1)
	}
	return agreedCount >= committee.Quorum()
}

// findLeadOverMembers returns how far, at least, the clock is ahead of those of f+1 other members, or 0 if that is within maxSkew.
// Without those members, no quorum can certify the node's time.
func findLeadOverMembers(committee *protocol.EpochRecord, offsets map[peer.Process]time.Duration, maxSkew time.Duration) time.Duration {
	leadsByMember := map[protocol.PublicKey]time.Duration{}
	for process, offset := range offsets {
		if _, isMember := committee.FindMember(process.Key); isMember && -offset > maxSkew {
			leadsByMember[process.Key] = -offset
		}
	}
	leads := slices.Sorted(maps.Values(leadsByMember))
	if len(leads) <= committee.FaultLimit() {
		return 0
	}
	return leads[len(leads)-1-committee.FaultLimit()]
}

// hasQuorumStartedWithStep reports whether a quorum of members has started with clocks that confirm step. own is this node's key, if it has.
func hasQuorumStartedWithStep(committee *protocol.EpochRecord, startOffsets map[peer.Process]time.Duration, step time.Duration, own *protocol.PublicKey) bool {
	return step > 0 && countConfirmingMembers(committee, startOffsets, step, own) >= committee.Quorum()
}

// countConfirmingMembers counts the members whose offsets confirm step, and own if it is not nil.
func countConfirmingMembers(committee *protocol.EpochRecord, offsets map[peer.Process]time.Duration, step time.Duration, own *protocol.PublicKey) int {
	confirming := map[protocol.PublicKey]bool{}
	for process, offset := range offsets {
		confirming[process.Key] = confirming[process.Key] || clock.ConfirmsStep(offset, step)
	}
	count := 0
	for _, member := range committee.Members {
		if confirming[member.Key] || own != nil && member.Key == *own {
			count++
		}
	}
	return count
}

// deferStartStep reports whether it has set the clock back to that of f+1 members. Otherwise a rolling restart after a step of every
// wall clock would leave neither the old time nor the new one with a quorum. A member counts only if a quorum has agreed with its
// clock, because one that has just started may have the time of its shutdown.
func (n *node) deferStartStep(ctx context.Context, committee *protocol.EpochRecord, offsets map[peer.Process]time.Duration) bool {
	if findLeadOverMembers(committee, offsets, n.genesis.MaxClockSkew) == 0 {
		return false
	}
	offsets = n.measureClockOffsets(ctx, (*peer.Transport).MeasureAgreedClockOffsets, func(peer.Process) bool { return true })
	lead := findLeadOverMembers(committee, offsets, n.genesis.MaxClockSkew)
	var certified protocol.Timestamp
	for _, hosted := range n.listPartitions() {
		if applied := hosted.replica.Status().Applied; applied != nil {
			certified = max(certified, applied.Header.Timestamp)
		}
	}
	lag := n.clock.Now().Add(-lead).Sub(certified.Time())
	if lead == 0 || lag < -n.genesis.MaxClockSkew || !n.clock.DeferStep(lead) {
		return false
	}
	n.logger.Warn("the system clock is ahead of the running members; using their time until a quorum has restarted", "lead", lead)
	return true
}

// isStepConfirmed reports whether step moves the clock towards those of f+1 other members, so of a correct one. Certified time never goes
// back, so if a quorum has agreed with the clock, a forward step needs f+1 witnesses, or a quorum that can certify it without this node.
func (w clockWitnesses) isStepConfirmed(committee *protocol.EpochRecord, offsets map[peer.Process]time.Duration, step time.Duration) bool {
	confirming, witnessing := map[protocol.PublicKey]bool{}, map[protocol.PublicKey]bool{}
	for process, offset := range offsets {
		if _, isMember := committee.FindMember(process.Key); isMember && clock.ConfirmsStep(offset, step) {
			confirming[process.Key] = true
			if w.hasProcess(process) {
				witnessing[process.Key] = true
			}
		}
	}
	if step < 0 || !w.hasQuorum(committee) {
		return len(confirming) > committee.FaultLimit()
	}
	return len(witnessing) > committee.FaultLimit() || len(confirming) >= committee.Quorum()
}

// watchClock applies confirmed steps of the wall clock, and warns of the others, until ctx ends.
func (n *node) watchClock(ctx context.Context) error {
	witnesses := n.witnesses
	for async.Sleep(ctx, maintenanceInterval) == nil {
		committee := n.verifier.LatestEpoch()
		offsets := n.measureClockOffsets(ctx, (*peer.Transport).MeasureClockOffsets, func(process peer.Process) bool {
			_, isMember := committee.FindMember(process.Key)
			return isMember && !witnesses.hasProcess(process)
		})
		witnesses.addAgreeing(offsets, n.genesis.MaxClockSkew)
		n.clock.SetAgreed(witnesses.hasQuorum(committee))
		if !n.clock.IsAgreed() && n.deferStartStep(ctx, committee, offsets) {
			clear(witnesses)
			return errClockSetBack
		}
		var stepErr error
		isConfirmed := func(step time.Duration) bool {
			selectAll := func(peer.Process) bool { return true }
			var own *protocol.PublicKey
			if n.clock.HasDeferredStep() {
				own = new(n.signer.PublicKey())
			}
			return witnesses.isStepConfirmed(committee, n.measureClockOffsets(ctx, (*peer.Transport).MeasureClockOffsets, selectAll), step) ||
				step > 0 && hasQuorumStartedWithStep(committee, n.measureClockOffsets(ctx, (*peer.Transport).MeasureStartClockOffsets, selectAll), step, own)
		}
		if step := n.clock.FollowWallClock(n.faults.Settings().WallClockOffset, isConfirmed); step != 0 {
			stepErr = fmt.Errorf("ignoring a step of the system clock by %s that the other validators do not confirm: "+
				"correct the clock or, if it is correct, restart the node", step.Round(time.Millisecond))
			if n.clock.HasDeferredStep() {
				stepErr = fmt.Errorf("ignoring a step of the system clock by %s that the other validators do not confirm: "+
					"correct the clock or, if it is correct, restart the others until a quorum has started with it", step.Round(time.Millisecond))
			}
		}
		n.warnings.setWarning(warningClockStep, stepErr)
		n.warnings.setWarning(warningCertifiedTime, n.checkCertifiedTime())
	}
	return nil
}

// offsetMeasurement is a method of peer.Transport that measures one of the peers' clocks.
type offsetMeasurement func(*peer.Transport, context.Context, func(peer.Process) bool) map[peer.Process]time.Duration

func (n *node) measureClockOffsets(ctx context.Context, measure offsetMeasurement, isSelected func(peer.Process) bool) map[peer.Process]time.Duration {
	set := n.replicas.Load()
	if set == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, clockQueryTimeout)
	defer cancel()
	return measure(set.transport, ctx, isSelected)
}

func (n *node) checkCertifiedTime() error {
	for _, hosted := range n.listPartitions() {
		applied := hosted.replica.Status().Applied
		if applied == nil {
			continue
		}
		if lead := applied.Header.Timestamp.Time().Sub(n.clock.Now()); lead > n.genesis.MaxClockSkew {
			return fmt.Errorf("the certified time of partition %d is %s ahead of this node's clock", applied.Header.Partition, lead.Round(time.Second))
		}
	}
	return nil
}
