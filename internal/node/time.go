package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/clock"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// clockQueryTimeout bounds the wait for the peers' clocks.
	clockQueryTimeout = time.Second
	// maxWitnessesPerMember bounds the processes of one member that clockWitnesses remembers.
	maxWitnessesPerMember = protocol.MaxPartitions
)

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
	agreedCount := 1
	for _, member := range committee.Members {
		agreedCount += min(len(w[member.Key]), 1)
	}
	if step < 0 || agreedCount < committee.Quorum() {
		return len(confirming) > committee.FaultLimit()
	}
	return len(witnessing) > committee.FaultLimit() || len(confirming) >= committee.Quorum()
}

// watchClock applies confirmed steps of the wall clock, and warns of the others, until ctx ends.
func (n *node) watchClock(ctx context.Context) error {
	witnesses := clockWitnesses{}
	for async.Sleep(ctx, maintenanceInterval) == nil {
		committee := n.verifier.LatestEpoch()
		witnesses.addAgreeing(n.measureClockOffsets(ctx, func(process peer.Process) bool {
			_, isMember := committee.FindMember(process.Key)
			return isMember && !witnesses.hasProcess(process)
		}), n.genesis.MaxClockSkew)
		var stepErr error
		isConfirmed := func(step time.Duration) bool {
			return witnesses.isStepConfirmed(committee, n.measureClockOffsets(ctx, func(peer.Process) bool { return true }), step)
		}
		if step := n.clock.FollowWallClock(n.faults.Settings().WallClockOffset, isConfirmed); step != 0 {
			stepErr = fmt.Errorf("ignoring a step of the system clock by %s that the other validators do not confirm: "+
				"correct the clock or, if it is correct, restart the node", step.Round(time.Millisecond))
		}
		n.warnings.setWarning(warningClockStep, stepErr)
		n.warnings.setWarning(warningCertifiedTime, n.checkCertifiedTime())
	}
	return nil
}

func (n *node) measureClockOffsets(ctx context.Context, isSelected func(peer.Process) bool) map[peer.Process]time.Duration {
	set := n.replicas.Load()
	if set == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, clockQueryTimeout)
	defer cancel()
	return set.transport.MeasureClockOffsets(ctx, isSelected)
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
