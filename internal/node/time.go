package node

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/clock"
)

// clockQueryTimeout bounds the wait for the peers' clocks.
const clockQueryTimeout = time.Second

// watchClock applies confirmed steps of the wall clock, and warns of the others, until ctx ends.
func (n *node) watchClock(ctx context.Context) error {
	for async.Sleep(ctx, maintenanceInterval) == nil {
		var stepErr error
		isConfirmed := func(step time.Duration) bool { return n.isClockStepConfirmed(ctx, step) }
		if step := n.clock.FollowWallClock(n.faults.Settings().WallClockOffset, isConfirmed); step != 0 {
			stepErr = fmt.Errorf("ignoring a step of the system clock by %s that the other validators do not confirm: "+
				"correct the clock or, if it is correct, restart the node", step.Round(time.Millisecond))
		}
		n.warnings.setWarning(warningClockStep, stepErr)
		n.warnings.setWarning(warningCertifiedTime, n.checkCertifiedTime())
	}
	return nil
}

// isClockStepConfirmed reports whether step moves the clock towards those of f+1 other members, so of a correct one.
func (n *node) isClockStepConfirmed(ctx context.Context, step time.Duration) bool {
	set := n.replicas.Load()
	if set == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, clockQueryTimeout)
	defer cancel()
	committee, confirmationCount := n.verifier.LatestEpoch(), 0
	for key, offset := range set.transport.MeasureClockOffsets(ctx) {
		if _, isMember := committee.FindMember(key); isMember && clock.ConfirmsStep(offset, step) {
			confirmationCount++
		}
	}
	return confirmationCount > committee.FaultLimit()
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
