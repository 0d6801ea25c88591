package api

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestForwarderWaitsForAnUnreachableHostOnlyUntilItsLeaseExpires(t *testing.T) {
	t.Parallel()
	for name, refusesConnections := range map[string]bool{"the host fails": false, "connections are refused": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForwardingFixture(4)
			f.addMembers(t, stubNode{fixture: f})
			host := f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, &unreachableHost{stubNode: stubNode{fixture: f}, failureCount: math.MaxInt64})
			server, _ := f.startForwarder(t, forwarderSigner)
			if refusesConnections {
				host.Close()
			}
			ctx, cancel := context.WithTimeout(t.Context(), replica.ComputeStaleTimeout(server.network)-time.Second)
			defer cancel()
			for height := range uint64(20) {
				server.getFloor(0).raiseTo(height + 1)
				require.NoError(t, server.publishFloor(ctx, 0))
				require.Greater(t, time.Since(server.startedAt), 2*time.Second, "an earlier process can have granted a lease")
			}
		})
	}
}

// startLaggingHost returns a host whose replica applies no batch, the validator's other node, and a read of the host.
func startLaggingHost(t *testing.T) (host, grantor *Server, p *partition, readChain func() error) {
	lagging, f := newReadFixture(t), newForwardingFixture(4)
	lagging.runLoopInline()
	f.committee, p = lagging.committee, lagging.partition
	f.addMembers(t, stubNode{fixture: f})
	grantor, _ = f.startForwarder(t, forwarderSigner)
	f.nodes = append(f.nodes, nodepool.Node{Key: forwarderSigner.PublicKey(), Address: grantor.config.Self.Address, Partitions: []protocol.PartitionID{1}})
	host, _ = f.startForwarder(t, forwarderSigner)
	p.surveyHeight = func(since time.Time) (uint64, error) { return host.surveyHeight(0, since) }
	p.lease.markRequired()
	return host, grantor, p, func() error {
		_, _, err := p.readChain(t.Context(), uint64(payerID), &cairnv1.ReadOptions{AllowStale: true})
		return err
	}
}

func TestLaggingHostAnswersNoReadAfterAGapInItsLease(t *testing.T) {
	t.Parallel()
	host, grantor, p, readChain := startLaggingHost(t)
	require.NoError(t, host.renewLease(p))
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, readChain())
	require.NoError(t, grantor.httpServer.Close())
	require.Error(t, host.renewLease(p), "a refused connection is no grant")
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, readChain())
}

func TestLeaseCarriesTheFloorOfItsGrantor(t *testing.T) {
	t.Parallel()
	host, grantor, p, readChain := startLaggingHost(t)
	p.lease.expiresAt, p.lease.hasMinimum = time.Now().Add(time.Hour), true
	require.NoError(t, readChain())
	grantor.getFloor(0).raiseTo(50)
	require.NoError(t, host.renewLease(p))
	require.EqualValues(t, 50, p.floor.acknowledged.Load())
}

func TestGapInALeaseDiscardsItsMinimumOnlyIfAGrantorHasRestarted(t *testing.T) {
	t.Parallel()
	host, grantor, p, _ := startLaggingHost(t)
	require.NoError(t, host.renewLease(p))
	require.Equal(t, []string{grantor.processID}, p.lease.processIDs)
	p.lease.hasMinimum, p.lease.expiresAt = true, time.Time{}
	require.NoError(t, host.renewLease(p))
	require.True(t, p.lease.hasMinimum)

	p.lease.processIDs, p.lease.expiresAt = []string{host.processID}, time.Time{}
	require.NoError(t, host.renewLease(p))
	require.False(t, p.lease.hasMinimum)
}

func TestForwarderGrantsNoLeaseUntilItCanCallTheHost(t *testing.T) {
	t.Parallel()
	f := newForwardingFixture(4)
	host := &unreachableHost{stubNode: stubNode{fixture: f}, failureCount: 2}
	f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, host)
	server, service := f.startForwarder(t, forwarderSigner)
	requestLease := func() error {
		_, _, err := server.sendFloor(0, &nodepool.Endpoint{Service: service}, leaseRequestHeight)
		return err
	}
	require.NoError(t, requestLease())
	floor := server.getFloor(0)
	floor.raiseTo(1)
	expiry := floor.getLeaseExpiry(server.startedAt)
	<-server.startPublication(0, server.listCandidates(destination{routing: cairnv1.Routing_ROUTING_VALIDATOR})[0])
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, requestLease())
	require.Equal(t, expiry, floor.getLeaseExpiry(server.startedAt))
	require.Eventually(t, func() bool { return requestLease() == nil }, time.Minute, 10*time.Millisecond, "a refusal repeats the publication")
}

func TestReadsOfOneRequestShareASurvey(t *testing.T) {
	t.Parallel()
	p := newReadFixture(t).partition
	p.lease.markRequired()
	runCount := 0
	p.surveyHeight = func(since time.Time) (uint64, error) {
		return p.floor.survey.getHeight(since, 0, func() (uint64, error) { runCount++; return 0, nil })
	}
	findMinimum := func(ctx context.Context) {
		_, err := p.findLeaseMinimum(ctx, false)
		require.NoError(t, err)
	}
	ctx := recordArrivalTime(t.Context())
	findMinimum(ctx)
	findMinimum(ctx)
	require.Equal(t, 1, runCount)
	findMinimum(recordArrivalTime(t.Context()))
	require.Equal(t, 2, runCount)

	p.floor.survey.mutex.Lock() // The survey of a later request is running.
	defer p.floor.survey.mutex.Unlock()
	findMinimum(ctx)
}

// TestCommitVotersReportTheNextBatch checks after each event that every quorum covers the highest certified batch.
func TestCommitVotersReportTheNextBatch(t *testing.T) {
	f := newReadFixture(t)
	views := map[protocol.PublicKey]*replica.View{}
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool {
		for key, member := range f.replicas {
			if views[key] == nil {
				member.Read(func(view *replica.View, _ error) { views[key] = view })
				return false
			}
		}
		return true
	}))
	// A batch can be certified once a quorum has sent commit votes, which take a millisecond to arrive.
	var previous []protocol.BatchHeight
	idleCount, firstHeight := 0, f.partition.replica.Status().AppliedHeight
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool {
		var highest protocol.BatchHeight
		var bounds []protocol.BatchHeight
		for _, view := range views {
			bound := view.Certificate().Header.Height
			highest = max(highest, bound)
			if view.MayHaveCommittedNext() {
				bound++
			} else {
				idleCount++
			}
			bounds = append(bounds, bound)
		}
		lowCount := 0
		for _, bound := range previous {
			if bound < highest {
				lowCount++
			}
		}
		require.LessOrEqual(t, lowCount, 1, "bounds %v preceded the application of batch %d", previous, highest)
		previous = bounds
		return highest > firstHeight+5
	}))
	require.Positive(t, idleCount)
}
