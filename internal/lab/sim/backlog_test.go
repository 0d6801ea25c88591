package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

var loadPercent = flag.Int("sim.load", 79, "load of TestBacklogShrinksOnceAFaultEnds, in percent of the capacity")

const (
	// A host spends this on each message that it sends or receives. Proposals make a leader's the busiest.
	messageCost, byteCost = 100 * time.Microsecond, 2 * time.Microsecond
	// The first packet on a link that was idle for coldLinkAge, or cut, takes up to maxFirstPacketDelay. Others queue behind it.
	coldLinkAge, maxFirstPacketDelay = 3 * time.Second, 2 * time.Second
	// A client gives a payment to another node after resubmitTimeout without an answer, or refusalBackoff after an error.
	resubmitTimeout, refusalBackoff = time.Second, 200 * time.Millisecond
	offerInterval                   = 20 * time.Millisecond
)

// loadModel gives each node a host of limited speed, so that repeated work takes capacity, and runs clients that never give up.
type loadModel struct {
	*simulation
	busyUntil map[*node]time.Time
	links     map[link]linkState
	// rate is in payments per second. unansweredCount of offeredCount payments have no certified result.
	rate, credit                  float64
	offeredCount, unansweredCount int
}

type linkState struct{ useTime, readyTime time.Time }

func newLoadModel(t *testing.T, seed uint64) *loadModel {
	m := &loadModel{busyUntil: map[*node]time.Time{}, links: map[link]linkState{}}
	m.simulation = launchFixedScenario(t, seed, func(chosen *scenario) {
		chosen.leaderTerm, chosen.options.BatchInterval = 5*time.Second, 40*time.Millisecond
		chosen.options.MaxBatchOperations, chosen.options.MaxBatchMessages = 64, 256
		chosen.options.CensorshipTimeout = 3 * time.Second
		chosen.options.Proposals.ListMaxDurationPerOperation = consensus.DefaultProposalOptions().ListMaxDurationPerOperation
		chosen.parameters = new(protocol.DefaultParameters())
		chosen.parameters.PartitionCount = chosen.partitionCount
	})
	m.interceptSend = m.delayMessage
	m.offerPayments()
	return m
}

// useHost runs action once n has finished its earlier work and the work for size bytes.
func (m *loadModel) useHost(n *node, size int, action func()) {
	now := m.scheduler.Now()
	m.busyUntil[n] = now.Add(max(m.busyUntil[n].Sub(now), 0) + messageCost + time.Duration(size)*byteCost)
	m.scheduler.Schedule(m.busyUntil[n].Sub(now), action)
}

func (m *loadModel) delayMessage(message envelope) bool {
	m.checker.observeMessage(message)
	path := link{message.from, message.to}
	receive := func() { m.useHost(message.to, len(message.payload), func() { m.deliverMessage(message) }) }
	switch {
	case message.from == message.to:
		receive()
	case m.cutLinks[path] > 0 || !message.to.isRunning():
		m.links[path] = linkState{useTime: genesisTime.Time().Add(-coldLinkAge)}
	default:
		m.useHost(message.from, len(message.payload), func() {
			now, state := m.scheduler.Now(), m.links[path]
			if !state.useTime.IsZero() && now.Sub(state.useTime) >= coldLinkAge {
				state.readyTime = now.Add(m.drawDuration(maxFirstPacketDelay))
			}
			m.links[path] = linkState{now, state.readyTime}
			m.scheduler.Schedule(max(state.readyTime.Sub(now), 0)+m.scenario.maxNetworkDelay/2, receive)
		})
	}
	return true
}

// offerPayments sends money around a ring of the open chains, at the current rate.
func (m *loadModel) offerPayments() {
	m.scheduler.Schedule(offerInterval, m.offerPayments)
	for m.credit += m.rate * offerInterval.Seconds(); m.credit >= 1; m.credit-- {
		sender := protocol.ChainID(m.offeredCount % openChainCount)
		m.offeredCount++
		m.unansweredCount++
		m.submitUntilAnswered(m.signPayment(sender, (sender+1)%openChainCount), new(false))
	}
}

func (m *loadModel) submitUntilAnswered(payment *protocol.Operation, isAnswered *bool) {
	isResubmitted := false
	resubmit := func() {
		if !*isAnswered && !isResubmitted {
			isResubmitted = true
			m.submitUntilAnswered(payment, isAnswered)
		}
	}
	m.scheduler.Schedule(resubmitTimeout, resubmit)
	if n := m.drawNode((*node).isRunning); n != nil {
		m.submitToNode(n, payment, func(err error) {
			if err != nil {
				m.scheduler.Schedule(refusalBackoff, resubmit)
			} else if !*isAnswered {
				*isAnswered = true
				m.unansweredCount--
			}
		})
	}
}

// countBacklog returns the number of payments that are not yet sent, credited and acknowledged.
func (m *loadModel) countBacklog() int {
	count := m.unansweredCount
	for partition := range m.network.PartitionCount {
		var height protocol.BatchHeight
		outboxCount := 0
		for _, n := range m.listNodes((*node).isRunning) {
			if status := n.process.replicas[partition].Status(); status.AppliedHeight > height {
				height, outboxCount = status.AppliedHeight, int(status.Ledger.OutboxMessages)
			}
		}
		count += outboxCount
	}
	return count
}

// measureCapacity returns the payments per second that settle while enough are under way to fill every batch.
func (m *loadModel) measureCapacity() float64 {
	const concurrency, duration = 1000, 20 * time.Second
	start := m.getElapsed()
	m.waitUntil("end of the measurement", func() bool {
		m.credit = float64(concurrency - m.countBacklog())
		return m.getElapsed()-start >= duration
	})
	m.credit = 0
	capacity := float64(m.offeredCount-m.countBacklog()) / duration.Seconds()
	m.waitUntil("empty backlog", func() bool { return m.countBacklog() == 0 })
	return capacity
}

func TestBacklogShrinksOnceAFaultEnds(t *testing.T) { requireShrinkingBacklog(t, 0) }

// In this schedule, one validator used to lead both partitions after the fault.
func TestBacklogShrinksInAScheduleThatFailed(t *testing.T) { requireShrinkingBacklog(t, 16) }

// requireShrinkingBacklog shifts the scheduler's random draws by those of emptyTaskCount parallel tasks.
func requireShrinkingBacklog(t *testing.T, emptyTaskCount int) {
	t.Parallel()
	const outage, window = 4 * time.Second, 5 * time.Second
	for name, startFault := range map[string]func(m *loadModel) (end func()){
		"no quorum": func(m *loadModel) func() {
			for _, from := range m.nodes {
				for _, to := range m.nodes {
					if from.index%2 != to.index%2 {
						m.cutLinks[link{from, to}]++
					}
				}
			}
			return func() { clear(m.cutLinks) }
		},
		"held delivery": func(m *loadModel) func() {
			m.holdDelivery(true)
			return func() { m.holdDelivery(false) }
		},
		"crash of a leader and a voter": func(m *loadModel) func() {
			leader := m.findLeader(0)
			crashed := []*node{leader, m.drawNode(func(n *node) bool { return n != leader })}
			for _, n := range crashed {
				m.crashNode(n)
			}
			return func() {
				for _, n := range crashed {
					m.startNode(n)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
				m := newLoadModel(t, seed)
				m.scheduler.NewLoop().RunParallel(emptyTaskCount, func(int) {})
				capacity := m.measureCapacity()
				m.rate = capacity * float64(*loadPercent) / 100
				m.runFor(window)
				endFault := startFault(m)
				m.runFor(outage)
				require.Greater(t, m.countBacklog(), int(m.rate*outage.Seconds()/2), "seed %d", seed)
				endFault()
				m.runFor(2 * maxFirstPacketDelay) // The fault lasts until the links are warm and the rounds have a leader.

				backlogs, normalBacklog := []int{m.countBacklog()}, int(m.rate)
				for last := backlogs[0]; last > normalBacklog && m.checker.violation == nil; last = backlogs[len(backlogs)-1] {
					m.runFor(window)
					backlogs = append(backlogs, m.countBacklog())
					require.Less(t, backlogs[len(backlogs)-1], last, "seed %d: backlogs are %v at %.0f of %.0f payments/s", seed, backlogs, m.rate, capacity)
				}
				t.Logf("seed %d: backlogs are %v at %.0f of %.0f payments/s", seed, backlogs, m.rate, capacity)
				require.NoError(t, m.checker.violation, "seed %d", seed)
			}
		})
	}
}

func TestOverloadKeepsMostOfTheCapacity(t *testing.T) {
	t.Parallel()
	const onset, duration = 5 * time.Second, 15 * time.Second
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		m := newLoadModel(t, seed)
		capacity := m.measureCapacity()
		m.rate = 2 * capacity
		m.runFor(onset)
		settledCount := m.offeredCount - m.countBacklog()
		m.runFor(duration)
		throughput := float64(m.offeredCount-m.countBacklog()-settledCount) / duration.Seconds()
		t.Logf("seed %d: %.0f of %.0f payments/s", seed, throughput, capacity)
		require.NoError(t, m.checker.violation, "seed %d", seed)
		require.GreaterOrEqual(t, throughput, 0.8*capacity, "seed %d", seed)
		for _, n := range m.nodes {
			m.collectCounters(n.process)
		}
		require.Zero(t, m.counters["suspicion of withholding"], "seed %d", seed)
	}
}
