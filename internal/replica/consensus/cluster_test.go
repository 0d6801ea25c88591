package consensus

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// cluster runs Machines on a simulated clock, network and disks.
type cluster struct {
	*fixture
	checker
	random *rand.Rand
	now    time.Time
	events eventQueue
	nodes  []*node

	timing          Timing
	proposalOptions ProposalOptions
	archives        []protocol.PublicKey
	batchInterval   time.Duration
	// maxDelay bounds the duration of a message, a write and a validation.
	maxDelay             time.Duration
	lossProbability      float64
	duplicateProbability float64
	// getDelay, if set, adds to the duration of a message. getRoundTrip, if set, is what nodes measure.
	getDelay, getRoundTrip func(from, to *node) time.Duration
	// filter, if set, may modify a message and returns false to drop it.
	filter func(from, to *node, sent message) bool
	// afterInput, if set, may modify a node's Machine.
	afterInput func(*node)
	// targetEpoch makes leaders switch the epoch until it is reached.
	targetEpoch protocol.Epoch
}

type event struct {
	time     time.Time
	sequence uint64
	run      func()
}

type eventQueue struct {
	events       []event
	nextSequence uint64
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(e any)    { q.events = append(q.events, e.(event)) }

func (q *eventQueue) Less(i, j int) bool {
	if order := q.events[i].time.Compare(q.events[j].time); order != 0 {
		return order < 0
	}
	return q.events[i].sequence < q.events[j].sequence
}

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}

// newCluster returns stopped nodes: the members of epoch 0, and then observerCount
// others. In each later epoch the next observer replaces the lowest member.
func newCluster(seed uint64, memberCount, observerCount int) *cluster {
	c := &cluster{
		fixture: newFixture(memberCount, observerCount), checker: newChecker(),
		random: rand.New(rand.NewPCG(seed, 0)), now: genesisTime,
		timing: DefaultTiming(), proposalOptions: DefaultProposalOptions(),
		batchInterval: 50 * time.Millisecond, maxDelay: 4 * time.Millisecond,
	}
	for index, signer := range c.signers {
		c.nodes = append(c.nodes, &node{cluster: c, index: index, signer: signer})
	}
	return c
}

func (c *cluster) scheduleEvent(at time.Time, run func()) {
	c.events.nextSequence++
	heap.Push(&c.events, event{time: at, sequence: c.events.nextSequence, run: run})
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit))) + 1
}

// runUntil reports whether condition became true within timeout of simulated time.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now.Add(timeout)
	for !condition() {
		if c.violation != nil || c.events.Len() == 0 || c.events.events[0].time.After(deadline) {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.time
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// runBatches reports whether count more batches were certified within timeout.
func (c *cluster) runBatches(count protocol.BatchHeight, timeout time.Duration) bool {
	target := c.certifiedHeight + count
	return c.runUntil(timeout, func() bool { return c.certifiedHeight >= target })
}

// runUntilVoting returns an error unless, within timeout, every running honest
// node passes its fence and applies a batch that is not certified yet.
func (c *cluster) runUntilVoting(timeout time.Duration) error {
	target := c.certifiedHeight + 1
	done := c.runUntil(timeout, func() bool {
		for _, n := range c.nodes {
			if n.machine != nil && !n.byzantine && (n.machine.Fence() != FencePassed || n.disk.getHeight() < target) {
				return false
			}
		}
		return true
	})
	if done || c.violation != nil {
		return c.violation
	}
	description := ""
	for _, n := range c.nodes {
		if n.machine != nil {
			s := n.machine.Status()
			description += fmt.Sprintf("\nnode %d: epoch %d at %v, fence %s at %v, intact %t, waiting for %d, timeout %s (%s)",
				n.index, s.Epoch, s.Position, s.Fence, s.FencePosition, s.Intact, len(s.WaitingFor), s.RoundTimeout, s.TimeoutReason)
		}
	}
	return fmt.Errorf("%w: height %d not reached within %s:%s", errNoProgress, target, timeout, description)
}

func (c *cluster) startStoppedNodes() {
	for _, n := range c.nodes {
		if n.machine == nil {
			n.startProcess()
		}
	}
}

// findLeader returns the leader in the view of the first running node.
func (c *cluster) findLeader() *node {
	for _, viewer := range c.nodes {
		for _, n := range c.nodes {
			if viewer.machine != nil && n.signer.PublicKey() == viewer.machine.Leader() {
				return n
			}
		}
	}
	return nil
}

func (c *cluster) sendMessages(from *node, messages []Message) {
	for _, sent := range messages {
		c.checkMessage(from, sent.Payload)
		if len(sent.To) > 1 {
			c.recordBroadcastVote(sent.Payload, c.records[0].Quorum())
		}
		for _, to := range c.nodes {
			addressed := sent.Broadcast && to.signer.PublicKey() != from.signer.PublicKey()
			for _, key := range sent.To {
				addressed = addressed || key == to.signer.PublicKey()
			}
			if addressed {
				c.transmitPayload(from, to, sent.Payload)
			}
		}
	}
}

func (c *cluster) transmitPayload(from, to *node, payload []byte) {
	if c.filter != nil {
		decoded, err := decodeMessage(payload)
		if err != nil || !c.filter(from, to, decoded) {
			return
		}
		payload = encodeMessage(decoded)
	}
	if from != to && (!from.canReach(to) || c.random.Float64() < c.lossProbability) {
		return
	}
	deliver := func() {
		if err := to.machine.HandleMessage(to.getTime(), from.signer.PublicKey(), payload); err != nil {
			to.messageErr = err
		}
	}
	delay := c.drawDuration(c.maxDelay)
	if c.getDelay != nil {
		delay += c.getDelay(from, to)
	}
	to.scheduleInput(delay, deliver)
	if c.random.Float64() < c.duplicateProbability {
		// The duplicate may reach a later incarnation of the node.
		c.scheduleEvent(c.now.Add(c.drawDuration(3*time.Second)), func() { to.scheduleInput(0, deliver) })
	}
}
