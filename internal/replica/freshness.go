package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// staleMargin is the age beyond Options.IdleInterval at which a replica's state is stale.
// It covers two consecutive leader changes. See docs/reference/api.md#stale-nodes.
const staleMargin = 3 * time.Second

// recordProgress sets the fields of status from which its age follows. previous may be nil.
func (r *Replica) recordProgress(status, previous *Status) {
	if status.Applied == nil {
		return
	}
	status.appliedTime = r.config.Loop.Now()
	if previous != nil && previous.Applied == status.Applied {
		status.appliedTime = previous.appliedTime
	}
	if status.Phase == PhaseReplaying {
		status.Lag = max(r.getTargetCertificate().Header.Timestamp.Sub(status.Applied.Header.Timestamp), 0)
	}
}

// checkFreshness returns why the state of a serving replica must not be presented as current, or nil.
// It runs outside the loop, which may be blocked. Only its last case depends on the wall clock.
func (r *Replica) checkFreshness(status *Status) error {
	idleTime, limit := r.config.Loop.Now().Sub(status.appliedTime), r.options.IdleInterval+staleMargin
	switch {
	case status.Lag > limit:
		return fmt.Errorf("batch %d is %v behind the latest certified batch", status.AppliedHeight, status.Lag.Round(time.Second))
	case idleTime > limit:
		return fmt.Errorf("the node has applied no batch for %v", idleTime.Round(time.Second))
	}
	// After a pause, a node applies the batches in its socket buffers before it learns of later ones.
	return r.checkAge(&status.Applied.Header)
}

func (r *Replica) checkAge(header *protocol.Header) error {
	if age := r.config.Loop.Now().Sub(header.Timestamp.Time()); age > r.options.IdleInterval+staleMargin+r.network.MaxClockSkew {
		return fmt.Errorf("batch %d is %v old by the node's clock", header.Height, age.Round(time.Second))
	}
	return nil
}

// CheckReadFreshness returns why a read that has seen certificate must not be presented as current, or nil.
// The replica may have become stale, started to serve or caught up since the caller's check before the read.
func (r *Replica) CheckReadFreshness(certificate *protocol.Certificate) error {
	return cmp.Or(r.Status().Staleness, r.checkAge(&certificate.Header))
}

// ComputeStaleTimeout returns the time from the certification of a batch until every replica that lacks it is stale.
// The batch's timestamp can be MaxClockSkew ahead of that replica's clock, and checkFreshness allows as much again.
func ComputeStaleTimeout(network *protocol.Network) time.Duration {
	return consensus.MaxIdle + staleMargin + 2*network.MaxClockSkew
}

// MeasureAge estimates the time since certificate, which has been applied, was certified.
func (r *Replica) MeasureAge(certificate *protocol.Certificate) time.Duration {
	now, status := r.config.Loop.Now(), r.status.Load()
	age := max(now.Sub(certificate.Header.Timestamp.Time()), status.Lag)
	if status.Applied != nil {
		age = max(age, now.Sub(status.appliedTime))
	}
	return age
}

// CheckChain returns the refusal of a chain that is stopped, refused or being restored (P2, P3).
func (r *Replica) CheckChain(id protocol.ChainID) error {
	unavailable := r.status.Load().UnavailableChains
	index, found := slices.BinarySearchFunc(unavailable, id, func(each engine.UnavailableChain, id protocol.ChainID) int {
		return cmp.Compare(each.Chain, id)
	})
	if !found {
		return nil
	}
	return unavailable[index].BuildError()
}
