package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// hostModel gives each node a host that spends time on every message and byte, and that may be short of CPU time.
type hostModel struct {
	*loadModel
	hosts map[*node]*hostState
}

type hostState struct {
	messageCost, byteCost time.Duration
	// maxSliceGap, unless it is 0, bounds the random time between two time slices of the node's process.
	maxSliceGap         time.Duration
	sliceEnd, busyUntil time.Time
}

// newHostModel keeps the production limits on the size of a batch. configure may be nil.
func newHostModel(t *testing.T, seed uint64, configure func(*scenario)) *hostModel {
	m := &hostModel{loadModel: &loadModel{}, hosts: map[*node]*hostState{}}
	m.simulation = launchFixedScenario(t, seed, func(chosen *scenario) {
		chosen.partitionCount = 1
		chosen.leaderTerm = 10 * time.Second
		chosen.options = replica.DefaultOptions()
		chosen.parameters = new(protocol.DefaultParameters())
		chosen.parameters.PartitionCount = chosen.partitionCount
		if configure != nil {
			configure(chosen)
		}
	})
	for _, n := range m.nodes {
		m.hosts[n] = &hostState{messageCost: 45 * time.Microsecond, byteCost: 30 * time.Nanosecond}
	}
	m.interceptSend = m.delayMessage
	m.submitPayments()
	return m
}

// submitPayments gives the payments of each offerInterval to one node, and repeats none.
func (m *hostModel) submitPayments() {
	m.scheduler.Schedule(offerInterval, m.submitPayments)
	var payments []*protocol.Operation
	for range int(m.rate * offerInterval.Seconds()) {
		sender := protocol.ChainID(m.offeredCount % openChainCount)
		payments = append(payments, m.signPayment(sender, (sender+1)%openChainCount))
		m.offeredCount++
	}
	m.unansweredCount += len(payments)
	m.drawNode((*node).isRunning).process.replicas[0].Submit(payments, func(_ int, result replica.Result) {
		if result.Err == nil {
			m.unansweredCount--
		}
	})
}

// useHost runs action once n has finished its earlier work and the work for size bytes.
func (m *hostModel) useHost(n *node, size int, action func()) {
	const timeSlice = 20 * time.Millisecond
	host, now := m.hosts[n], m.scheduler.Now()
	start := now.Add(max(host.busyUntil.Sub(now), 0))
	if host.maxSliceGap > 0 && start.After(host.sliceEnd) {
		start = start.Add(m.drawDuration(host.maxSliceGap))
		host.sliceEnd = start.Add(timeSlice)
	}
	host.busyUntil = start.Add(host.messageCost + time.Duration(size)*host.byteCost)
	m.scheduler.Schedule(host.busyUntil.Sub(now), action)
}

func (m *hostModel) delayMessage(message envelope) bool {
	m.checker.observeMessage(message)
	if message.from == message.to {
		m.scheduler.Schedule(0, func() { m.deliverMessage(message) })
		return true
	}
	m.useHost(message.from, len(message.payload), func() {
		m.scheduler.Schedule(m.scenario.maxNetworkDelay/2, func() {
			m.useHost(message.to, len(message.payload), func() { m.deliverMessage(message) })
		})
	})
	return true
}

func TestThroughputHoldsWhileEveryBatchIsSlowWhateverItsSize(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		m := newHostModel(t, seed, nil)
		m.rate = 1500
		m.runFor(3 * time.Second)
		for _, host := range m.hosts {
			host.maxSliceGap = 250 * time.Millisecond
		}
		m.runFor(5 * time.Second)
		settledCount := m.offeredCount - m.countBacklog()

		const duration = 20 * time.Second
		batchPeriod := m.measureBatchPeriod(duration)

		throughput := float64(m.offeredCount-m.countBacklog()-settledCount) / duration.Seconds()
		t.Logf("seed %d: %.0f of %.0f payments/s, with a batch every %s", seed, throughput, m.rate, batchPeriod)
		require.NoError(t, m.checker.violation, "seed %d", seed)
		require.Greater(t, batchPeriod, 400*time.Millisecond, "seed %d", seed)
		require.Greater(t, throughput, 0.85*m.rate, "seed %d", seed)
	}
}

// runWithBusyHosts returns a committee whose batches take nearly the batch interval of 40 ms.
func runWithBusyHosts(t *testing.T, seed uint64) *hostModel {
	m := newHostModel(t, seed, func(chosen *scenario) { chosen.leaderTerm = time.Hour })
	for _, host := range m.hosts {
		host.messageCost, host.byteCost = time.Millisecond, 300*time.Nanosecond
	}
	m.rate = 1000
	m.runFor(5 * time.Second)
	return m
}

func (m *hostModel) measureBatchPeriod(duration time.Duration) time.Duration {
	observed := m.nodes[0].process.replicas[0]
	firstHeight := observed.Status().AppliedHeight
	m.runFor(duration)
	return duration / time.Duration(observed.Status().AppliedHeight-firstHeight)
}

// changeLeader returns the next leader, which has seen its predecessor's batches.
func (m *hostModel) changeLeader() *node {
	previous := m.findLeader(0)
	previous.process.replicas[0].SetReadyToLead(false)
	m.waitUntil("next leader", func() bool { return m.findLeader(0) != previous })
	previous.process.replicas[0].SetReadyToLead(true)
	return m.findLeader(0)
}

func TestLeaderKeepsItsTermUntilItIsSteadilyTwiceAsSlow(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		m := runWithBusyHosts(t, seed)
		leader := m.changeLeader()
		usualPeriod := m.measureBatchPeriod(10 * time.Second)
		require.Same(t, leader, m.findLeader(0), "seed %d", seed)

		host, startTime := m.hosts[leader], m.getElapsed()
		host.messageCost, host.byteCost = host.messageCost*5/2, host.byteCost*5/2
		firstHeight := leader.process.replicas[0].Status().AppliedHeight
		m.waitUntil("handover", func() bool { return m.findLeader(0) != leader || m.getElapsed()-startTime > 10*time.Second })

		elapsed := m.getElapsed() - startTime
		slowPeriod := elapsed / time.Duration(leader.process.replicas[0].Status().AppliedHeight-firstHeight)
		t.Logf("seed %d: batches took %s and then %s, for %s", seed, usualPeriod, slowPeriod, elapsed)
		require.NoError(t, m.checker.violation, "seed %d", seed)
		require.Less(t, slowPeriod, usualPeriod*5/2, "seed %d", seed)
		require.Less(t, elapsed, 3*time.Second, "seed %d", seed)
	}
}
