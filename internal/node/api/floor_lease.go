package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A host relies on its floor only while it holds a lease from each of its validator's other nodes. Without one, it
// surveys a quorum for each read. So those nodes wait for an unreachable host only until their leases have expired.
//
// The request for a lease is a publication of leaseRequestHeight, and the response has the grantor's floor.
// Its floorHeader identifies the grantor's process.
const (
	leaseRequestHeight   = 0
	leaseDuration        = 2 * time.Second
	leaseRenewalInterval = 500 * time.Millisecond
	// leaseMargin covers the difference between the rates of two clocks.
	leaseMargin = 250 * time.Millisecond
)

// heldLease is the host's side. The zero value is that of a validator with one node.
type heldLease struct {
	mutex      sync.RWMutex
	isRequired bool
	// Until expiresAt, the floor covers every answer that a grantor has given since startedAt.
	startedAt, expiresAt time.Time
	// processIDs identifies the grantors of the latest renewal, in ascending order.
	processIDs []string
	// If hasMinimum, no batch that was certified before startedAt exceeds minimum.
	hasMinimum bool
	minimum    uint64
}

// isHeldLocked also compares wall clocks, because the monotonic clock stops while a machine is suspended.
func (l *heldLease) isHeldLocked() bool {
	now := time.Now()
	return now.Before(l.expiresAt) && now.Round(0).Before(l.expiresAt)
}

// getMinimum returns a height that, together with the floor, covers every answer of the validator if isValid.
func (l *heldLease) getMinimum() (minimum uint64, isValid bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.minimum, !l.isRequired || l.hasMinimum && l.isHeldLocked()
}

func (l *heldLease) needsMinimum() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.isRequired && !l.hasMinimum && l.isHeldLocked()
}

func (l *heldLease) markRequired() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRequired = true
}

// extendTo records a renewal by every grantor. A grantor that has restarted during a gap can have answered and
// lost its floor. The grant of any other covers its answers during the gap.
func (l *heldLease) extendTo(expiresAt time.Time, processIDs []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(processIDs)
	if l.startedAt.IsZero() || !l.isHeldLocked() && !slices.Equal(processIDs, l.processIDs) {
		l.startedAt, l.hasMinimum = time.Now(), false
	}
	l.expiresAt, l.processIDs = expiresAt, processIDs
}

// offerMinimum records that no batch that was certified before since exceeds height.
func (l *heldLease) offerMinimum(height uint64, since time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasMinimum && since.After(l.startedAt) {
		l.hasMinimum, l.minimum = true, height
	}
}

// answerLeaseRequest grants no lease while publications to the host fail: each forwarded answer would wait for its expiry.
func (s *Server) answerLeaseRequest(id protocol.PartitionID, info connect.CallInfo) (*cairnv1.GetChannelsResponse, error) {
	floor := s.getFloor(id)
	if hosts := s.listCandidates(destination{partition: id, routing: cairnv1.Routing_ROUTING_VALIDATOR}); len(hosts) > 0 && floor.hasPublicationFailed.Load() {
		s.startPublication(id, hosts[0])
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
			"this node grants no lease for partition %d until it can call the host at %s", id, hosts[0].Address)
	}
	info.ResponseHeader().Set(floorHeader, s.processID)
	return &cairnv1.GetChannelsResponse{Position: &cairnv1.Position{BatchHeight: floor.grantLease()}}, nil
}

// grantLease returns the floor, which the host must adopt with the lease.
func (f *heightFloor) grantLease() uint64 {
	f.publicationMutex.Lock()
	defer f.publicationMutex.Unlock()
	f.leaseGrantedAt = time.Now()
	return f.acknowledged.Load()
}

// getLeaseExpiry returns when the host holds no lease with less than the present floor.
// An earlier process can have granted one until startedAt.
func (f *heightFloor) getLeaseExpiry(startedAt time.Time) time.Time {
	f.publicationMutex.Lock()
	defer f.publicationMutex.Unlock()
	if f.leaseGrantedAt.IsZero() {
		return startedAt.Add(leaseDuration + leaseMargin)
	}
	return f.leaseGrantedAt.Add(leaseDuration + leaseMargin)
}

// leaseExemption is both the key and the value that mark the context of a read which needs no lease.
type leaseExemption int

const (
	// exemptAlways is for a read whose position is no answer to a client, or follows one that was checked.
	exemptAlways leaseExemption = iota + 1
	// exemptIfStale is for a read of certified history, in which a stale node denies nothing.
	exemptIfStale
)

func exemptFromLease(ctx context.Context, exemption leaseExemption) context.Context {
	return context.WithValue(ctx, exemption, exemption)
}

// findLeaseMinimum returns a height that, together with the floor as loaded afterwards, covers every earlier answer of the validator.
func (p *partition) findLeaseMinimum(ctx context.Context, allowsStale bool) (uint64, error) {
	isStale := allowsStale && p.replica.Status().Staleness != nil
	if ctx.Value(exemptAlways) != nil || isStale && ctx.Value(exemptIfStale) != nil {
		return 0, nil
	}
	if minimum, isValid := p.lease.getMinimum(); isValid {
		return minimum, nil
	}
	arrivedAt := getArrivalTime(ctx)
	minimum, err := p.surveyHeight(arrivedAt)
	if err != nil {
		return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
			"the host of partition %d cannot tell what the other nodes of %s have answered: %v", p.id, p.validator, err)
	}
	p.lease.offerMinimum(minimum, arrivedAt)
	return minimum, nil
}

// listLeaseGrantors returns the validator's nodes that do not host partition id.
func (s *Server) listLeaseGrantors(id protocol.PartitionID) []*nodepool.Endpoint {
	return slices.DeleteFunc(s.pool.ListEndpoints(), func(endpoint *nodepool.Endpoint) bool {
		return endpoint.Key != s.config.Self.Key || endpoint.HostsPartition(id)
	})
}

// startLeaseRenewal must precede the first read of p.
func (s *Server) startLeaseRenewal(p *partition) {
	p.surveyHeight = func(since time.Time) (uint64, error) { return s.surveyHeight(p.id, since) }
	if len(s.listLeaseGrantors(p.id)) > 0 {
		p.lease.markRequired()
	}
	// A survey can take longer than a lease lasts, so each step has its own goroutine.
	for _, runStep := range []func(*partition) error{s.renewLease, s.establishLeaseMinimum} {
		s.tasks.Go(func() {
			for {
				if err := runStep(p); err != nil {
					s.config.Logger.Debug("lease renewal failed", "partition", p.id, "error", err)
				}
				if async.Sleep(s.ctx, leaseRenewalInterval) != nil {
					return
				}
			}
		})
	}
}

func (s *Server) renewLease(p *partition) error {
	expiresAt := time.Now().Add(leaseDuration)
	var requests errgroup.Group
	grantors := s.listLeaseGrantors(p.id)
	processIDs := make([]string, len(grantors))
	for index, grantor := range grantors {
		p.lease.markRequired()
		requests.Go(func() error {
			// A refused connection is no grant: a firewall can refuse it in the name of a running node.
			height, processID, err := s.sendFloor(p.id, grantor, leaseRequestHeight)
			if cairnv1.ConvertError(err).GetReason() == cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED {
				return nil // The grantor runs an earlier release, which keeps no floor for its validator.
			}
			p.floor.raiseTo(height)
			processIDs[index] = processID
			return err
		})
	}
	err := requests.Wait()
	if err == nil {
		p.lease.extendTo(expiresAt, processIDs)
	}
	return err
}

// establishLeaseMinimum makes a new lease valid before a read needs it.
func (s *Server) establishLeaseMinimum(p *partition) error {
	if !p.lease.needsMinimum() {
		return nil
	}
	// A node that cannot call a quorum still has the batches whose absence would make it stale.
	since := time.Now().Add(-replica.ComputeStaleTimeout(s.network))
	if status := p.replica.Status(); status.Serving && status.Staleness == nil {
		p.lease.offerMinimum(uint64(status.AppliedHeight), since)
	}
	_, err := p.findLeaseMinimum(s.ctx, false)
	return err
}
