package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// writtenChainCount keeps each chain within its quota of unpaid bytes.
const writtenChainCount = 64

// slowLink is the link of one node. Like TCP, it shares its rate equally between the
// connections that have data for the node, and keeps the order within each.
type slowLink struct {
	cluster *testCluster
	node    *testNode
	// stoppedLoop is the loop of node until its restart.
	stoppedLoop   *eventloop.VirtualLoop
	bitsPerSecond int
	roundTrip     time.Duration

	// connections holds those that have data, in the order of their next segments.
	connections []*slowConnection
	bulkBytes   map[protocol.PublicKey]uint64
	totalBytes  int
}

type slowConnection struct {
	from   protocol.PublicKey
	isBulk bool
	queue  []*slowMessage
}

type slowMessage struct {
	remainingBytes int
	deliver        func()
}

// slowSender routes the messages to and from link.node through link.
type slowSender struct {
	peer.Sender
	self protocol.PublicKey
	link *slowLink
}

func (s slowSender) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	deliver := func() { s.Sender.Send(to, partition, lane, payload) }
	switch link := s.link; {
	case link.node == nil || to == s.self:
		deliver()
	case to == link.node.self && link.node.loop == link.stoppedLoop:
	case to == link.node.self:
		link.cluster.Schedule(link.roundTrip/2, func() { link.enqueueMessage(s.self, lane.IsBulk(), &slowMessage{len(payload), deliver}) })
	case s.self == link.node.self:
		link.cluster.Schedule(link.roundTrip/2, deliver)
	default:
		deliver()
	}
}

func (l *slowLink) enqueueMessage(from protocol.PublicKey, isBulk bool, message *slowMessage) {
	for _, connection := range l.connections {
		if connection.from == from && connection.isBulk == isBulk {
			connection.queue = append(connection.queue, message)
			return
		}
	}
	l.connections = append(l.connections, &slowConnection{from, isBulk, []*slowMessage{message}})
	if len(l.connections) == 1 {
		l.transmitSegment()
	}
}

func (l *slowLink) transmitSegment() {
	connection := l.connections[0]
	message := connection.queue[0]
	segmentBytes := min(message.remainingBytes, 16<<10)
	l.cluster.Schedule(l.computeDuration(segmentBytes), func() {
		l.connections, l.totalBytes, message.remainingBytes = l.connections[1:], l.totalBytes+segmentBytes, message.remainingBytes-segmentBytes
		if connection.isBulk {
			l.bulkBytes[connection.from] += uint64(segmentBytes)
		}
		if message.remainingBytes == 0 {
			connection.queue = connection.queue[1:]
			message.deliver()
		}
		if len(connection.queue) > 0 {
			l.connections = append(l.connections, connection)
		}
		if len(l.connections) > 0 {
			l.transmitSegment()
		}
	})
}

func (l *slowLink) computeDuration(byteCount int) time.Duration {
	return time.Duration(8*byteCount) * time.Second / time.Duration(l.bitsPerSecond)
}

// launchWithSlowLink returns seven validators, of which link.node is stopped.
func launchWithSlowLink(t *testing.T, bitsPerSecond int, roundTrip time.Duration, chainCount, recordBytes int) *slowLink {
	link := &slowLink{bitsPerSecond: bitsPerSecond, roundTrip: roundTrip, bulkBytes: map[protocol.PublicKey]uint64{}}
	link.cluster = launchCommittee(t, 7, func(config *Config) {
		config.Sender = slowSender{config.Sender, config.Signer.PublicKey(), link}
		config.Options.LogScrubInterval = 5 * time.Second
		config.RestoreBudget = statesync.NewNodeBudget(statesync.Resources{
			PartitionCount: 1, CoreCount: 4, MemoryBytes: 4 << 30, GetSpareCores: func() float64 { return 4 },
			CountBulkBytes: func(key protocol.PublicKey) uint64 { return link.bulkBytes[key] },
		})
	}, func(c *testCluster) {
		c.committee.Genesis.Parameters = protocol.DefaultParameters()
		c.committee.Genesis.PartitionCount, c.committee.Genesis.CheckpointInterval = 1, 10*time.Minute
		for id := testChainCount; id < chainCount; id++ {
			c.accounts = append(c.accounts, genesis.Account{ID: protocol.ChainID(id), Owner: ownerSigner.PublicKey(), Kind: protocol.ChainAccount})
		}
		genesis.DistributeRecordBytes(c.accounts, uint64(recordBytes), 1)
	})
	link.node = link.cluster.nodes[6]
	link.stoppedLoop = link.node.loop
	link.stoppedLoop.Stop()
	link.cluster.RunFor(5 * time.Second)
	return link
}

// requireTransfer waits until link.node, which has just started, has caught up. It must not take
// more than 1.5 times as long as the link needs for byteCount, nor ever report an error.
func (l *slowLink) requireTransfer(byteCount int) {
	c, start, limit := l.cluster, l.cluster.Now(), l.computeDuration(byteCount)*3/2
	isCurrent := c.RunUntil(limit, func() bool {
		status := l.node.Status()
		if status.Err != nil {
			require.NoError(c.t, status.Err)
		}
		return status.Serving
	})
	c.t.Logf("%.2f times the link's time, %.2f times the bytes",
		c.Now().Sub(start).Seconds()/l.computeDuration(byteCount).Seconds(), float64(l.totalBytes)/float64(byteCount))
	require.True(c.t, isCurrent, "the node is %s after %s", l.node.Status().Phase, limit)
	require.Less(c.t, l.totalBytes, byteCount*11/10, "repeated requests")
}

// runOnSlowLinks passes test the number of bytes that take the link 20 s.
func runOnSlowLinks(t *testing.T, test func(t *testing.T, bitsPerSecond int, roundTrip time.Duration, byteCount int)) {
	rates := []int{5, 20}
	if genesisVersion < protocol.Version4 {
		rates = rates[:1] // The faster link has four times the data, which takes minutes under the race detector.
	}
	for _, megabits := range rates {
		for _, roundTrip := range []time.Duration{2 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d Mbit/s, %s", megabits, roundTrip), func(t *testing.T) { test(t, megabits*1e6, roundTrip, megabits*1e6/8*20) })
		}
	}
}

func TestSnapshotsCrossASlowLinkAtItsRate(t *testing.T) {
	t.Parallel()
	for _, chainCount := range []int{testChainCount, 1000} {
		t.Run(fmt.Sprintf("%d chains", chainCount), func(t *testing.T) {
			runOnSlowLinks(t, func(t *testing.T, bitsPerSecond int, roundTrip time.Duration, byteCount int) {
				link := launchWithSlowLink(t, bitsPerSecond, roundTrip, chainCount, byteCount)
				restartWithEmptyDisks([]*testNode{link.node})
				link.requireTransfer(byteCount)
			})
		})
	}
}

func TestBatchesCrossASlowLinkAtItsRate(t *testing.T) {
	t.Parallel()
	skipUnlessVersion(t, protocol.Version4) // It is slow, and every version fetches batches with the same code.
	for _, batchBytes := range []int{64 << 10, 4 << 20} {
		t.Run(fmt.Sprintf("batches of %d KiB", batchBytes>>10), func(t *testing.T) {
			runOnSlowLinks(t, func(t *testing.T, bitsPerSecond int, roundTrip time.Duration, byteCount int) {
				link := launchWithSlowLink(t, bitsPerSecond, roundTrip, writtenChainCount, 0)
				for range byteCount/batchBytes + 1 {
					link.cluster.writeRecords(batchBytes)
				}
				link.cluster.RunFor(time.Second)
				link.node.restartProcess()
				link.requireTransfer((byteCount/batchBytes + 1) * batchBytes)
			})
		})
	}
}

// The load takes half of the link, so the snapshots may take 1.5 times as long as the other half needs for them.
func TestSnapshotsCrossASlowLinkAtItsSpareRateUnderLoad(t *testing.T) {
	t.Parallel()
	runOnSlowLinks(t, func(t *testing.T, bitsPerSecond int, roundTrip time.Duration, byteCount int) {
		// overheadBytes is the framing of one operation, and its share of the headers and votes.
		const writeInterval, overheadBytes = 10 * time.Millisecond, 600
		link := launchWithSlowLink(t, bitsPerSecond, roundTrip, writtenChainCount, byteCount/2)
		c := link.cluster
		value := make([]byte, bitsPerSecond/8/2/int(time.Second/writeInterval)-overheadBytes)
		var submitWrite func()
		submitWrite = func() {
			c.nodes[0].startOperations(c.newRecordWrite(value))
			c.Schedule(writeInterval, submitWrite)
		}
		submitWrite()
		start, spareRateDuration := c.Now(), link.computeDuration(byteCount)

		restartWithEmptyDisks([]*testNode{link.node})

		isReady := c.RunUntil(spareRateDuration*3/2, func() bool { return link.node.Status().Phase == PhaseReady })
		t.Logf("%.2f times the time at the spare rate", c.Now().Sub(start).Seconds()/spareRateDuration.Seconds())
		require.True(t, isReady, "the node is %s", link.node.Status().Phase)
		c.RunFor(2 * time.Second)
		link.totalBytes = 0
		c.RunFor(2 * time.Second)
		require.InEpsilon(t, time.Second, link.computeDuration(link.totalBytes), 0.1, "following the load must take half of the link")
	})
}

func TestRefillCrossesASlowLinkWithoutRepeats(t *testing.T) { requireRefillWithoutRepeats(t, 0) }

// In this schedule, the scrub found the earlier damaged batches before the last one.
func TestRefillHasNoRepeatsInAScheduleThatFailed(t *testing.T) { requireRefillWithoutRepeats(t, 28) }

// requireRefillWithoutRepeats shifts the scheduler's random draws by those of emptyTaskCount parallel tasks.
func requireRefillWithoutRepeats(t *testing.T, emptyTaskCount int) {
	const batchBytes = 4 << 20
	link := launchWithSlowLink(t, 5e6, 200*time.Millisecond, writtenChainCount, 0)
	c, n := link.cluster, link.node
	c.NewLoop().RunParallel(emptyTaskCount, func(int) {})
	first := c.nodes[0].Status().AppliedHeight + 1
	c.writeRecords(batchBytes)
	last := c.nodes[0].Status().AppliedHeight
	c.RunFor(time.Second)
	n.restartProcess()
	c.waitUntilReady()
	link.totalBytes = 0

	for height := first; height <= last; height++ {
		n.damageBatch(height)
	}
	c.waitUntil("reported damage", func() bool { return len(n.Status().MissingRanges) > 0 })
	n.waitUntilLogComplete()
	c.RunFor(virtualTimeout)

	require.InEpsilon(t, batchBytes, link.totalBytes, 0.1)
}

func TestRefillOfAGrowingGapSendsNoUselessRequest(t *testing.T) {
	const batchBytes = 2 << 20
	link := launchWithSlowLink(t, 5e6, 200*time.Millisecond, writtenChainCount, 0)
	c, n := link.cluster, link.node
	first := c.nodes[0].Status().AppliedHeight + 1
	c.writeRecords(batchBytes)
	last := c.nodes[0].Status().AppliedHeight
	c.RunFor(3 * time.Second)
	n.restartProcess()
	n.options.LogScrubInterval = time.Hour
	c.waitUntilReady()
	link.totalBytes = 0
	damageAndScrub := func(height protocol.BatchHeight) {
		n.damageBatch(height)
		_, _, err := n.config.Log.ScrubSegment(height)
		require.NoError(t, err)
	}

	for height := first; height <= last; height++ {
		damageAndScrub(height)
	}
	n.damageBatch(last + 1)
	c.waitUntil("request", func() bool { return n.refiller.transfer != nil })
	damageAndScrub(first - 1)

	c.waitUntil("intact log", func() bool {
		if gap := n.refiller.gap; n.refiller.transfer != nil {
			require.LessOrEqual(t, gap.First, gap.Last, "request for an empty range")
		}
		return n.config.Log.GetIntegrity().Intact.FindFirstAbsent(1) > last+1
	})
	require.InEpsilon(t, batchBytes, link.totalBytes, 0.1)
}

func (c *testCluster) newRecordWrite(value []byte) *protocol.Operation {
	id := c.newTransfer(0, 1, 0).ID
	return c.signOperation(protocol.Operation{
		ID: id, Chain: protocol.ChainID(c.operationCount % writtenChainCount), Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: value,
	})
}

// writeRecords submits operations of byteCount bytes at once, and waits for their results.
func (c *testCluster) writeRecords(byteCount int) {
	var operations []*protocol.Operation
	for index := range byteCount / protocol.MaxRecordValueBytes {
		operations = append(operations, c.newRecordWrite(slices.Repeat([]byte{byte(index)}, protocol.MaxRecordValueBytes)))
	}
	results := c.nodes[0].startOperations(operations...)
	c.waitUntil("results", func() bool { return len(results) == len(operations) })
	for _, result := range results {
		require.NoError(c.t, result.Err)
	}
}

func TestPeersTooSlowToFinishAResponseAreNoHalt(t *testing.T) {
	link := launchWithSlowLink(t, 60_000, 0, writtenChainCount, 0)
	link.cluster.writeRecords(4 << 20)
	link.cluster.RunFor(time.Second)
	link.node.restartProcess()
	require.False(t, link.cluster.RunUntil(5*time.Minute, func() bool { return link.node.Status().Err != nil }))
	require.Equal(t, PhaseReplaying, link.node.Status().Phase)
}
