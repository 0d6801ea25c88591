package replica

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// captureImage returns a function that returns the node's disk and its progress record to their current state.
func (n *testNode) captureImage() (restoreImage func()) {
	files, engine, progress := vfs.NewMem(), n.engine.CloneAfterCrash(1), n.progress
	_, err := vfs.Clone(n.files, files, "/", "/")
	require.NoError(n.cluster.t, err)
	return func() { n.files, n.engine, n.progress = files, engine, progress }
}

// siblingMock answers a node's sibling reports as its validator's node of partition 1, unless isDown.
type siblingMock struct {
	*testNode
	record *consensus.ProgressRecord
	isDown bool
	// isUnlisted is the result of Config.IsKeyUnlisted.
	isUnlisted bool
	// isRunning makes the mock report that it has passed its fence once the node reports so.
	isRunning bool
	// hasStayedUp makes it report so at once.
	hasStayedUp bool
}

func (s *siblingMock) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if partition == 0 {
		s.testNode.Send(to, partition, lane, payload)
		return
	}
	content, _ := decodeMessage(payload)
	if report, isReport := content.(*siblingReport); isReport && lane == peer.LaneReplica && report.expectsReply && !s.isDown {
		reply := &siblingReport{partition: 1, state: recovery.StateSettled, unhostedRecord: s.record}
		if report.tip != nil {
			reply.tip, reply.confirmedHash = buildSiblingTip(report.tip), report.tip.HeaderHash
		}
		if s.hasStayedUp || s.isRunning && report.state == recovery.StatePassed {
			reply.state = recovery.StatePassed
		}
		s.testNode.Send(to, 0, lane, encodeMessage(kindSiblingReport, reply))
	}
}

// buildSiblingTip returns a tip of partition 1 that agrees with tip, of partition 0, and has consumed only what it has acknowledged.
func buildSiblingTip(tip *recovery.Tip) *recovery.Tip {
	incoming := recovery.Outgoing{Acknowledged: tip.Consumed[1], Sent: tip.Consumed[1]}
	sibling := &recovery.Tip{
		Height: tip.Outgoing[1].AckHeight, Committee: tip.Committee,
		Outgoing: []recovery.Outgoing{incoming, {}}, Consumed: []recovery.Prefix{tip.Outgoing[1].Acknowledged, {}},
	}
	if tip.Change == nil {
		sibling.Change = &recovery.CommitteeChange{Next: tip.Committee}
	}
	return sibling
}

func launchWithSiblings(t *testing.T) (*testCluster, map[protocol.PublicKey]*siblingMock) {
	siblings := map[protocol.PublicKey]*siblingMock{}
	return launchCluster(t, func(config *Config) {
		key := config.Signer.PublicKey()
		if siblings[key] == nil {
			siblings[key] = &siblingMock{testNode: config.Sender.(*testNode)}
		}
		config.Sender, config.HostedPartitionCount = siblings[key], 1
		config.IsKeyUnlisted = func() bool { return siblings[key].isUnlisted }
	}, func(c *testCluster) { c.committee.Genesis.PartitionCount = 2 }), siblings
}

func TestOldNodesRefuseIfTheirSiblingsHaveHostedThePartitionLater(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	var images []func()
	for _, n := range c.nodes {
		images = append(images, n.captureImage())
	}
	c.RunFor(5 * time.Second)
	for index, n := range c.nodes {
		siblings[n.self].record, siblings[n.self].isDown = new(n.progress.Record), true
		images[index]()
		n.restartProcess()
	}
	requireNoService := func(duration time.Duration) {
		require.False(t, c.RunUntil(duration, func() bool { return c.nodes[0].Status().Serving || c.nodes[3].Status().Serving }), "a node serves the old state")
	}
	requireNoService(5 * time.Second)
	for _, sibling := range siblings {
		sibling.isDown = false
	}
	requireNoService(2 * virtualTimeout)
	for _, n := range c.nodes {
		require.ErrorIs(t, n.Status().Err, consensus.ErrResumeStatementRequired)
		require.ErrorContains(t, n.Status().Err, "another node of this validator once logged batch")
	}
}

func TestSiblingsDelayOnlyARestartOfEveryMember(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n := c.nodes[0]
	restoreImage := n.captureImage()
	c.RunFor(5 * time.Second)
	siblings[n.self].record = new(n.progress.Record)
	restoreImage()
	for _, isDown := range []bool{false, true} {
		siblings[n.self].isDown = isDown
		n.restartProcess()
		require.True(t, c.RunUntil(3*time.Second, func() bool { return n.Status().Phase == PhaseReady }))
	}

	for _, member := range c.nodes {
		siblings[member.self].isDown = true
		member.restartProcess()
	}
	height := n.log.NextHeight()
	isAdvancing := func() bool {
		return c.RunUntil(3*n.options.Consensus.LongFenceGrace, func() bool { return n.log.NextHeight() > height+1 })
	}
	require.False(t, isAdvancing(), "no timeout replaces the other partition's report")
	require.Equal(t, recovery.CausePartitionUnknown, n.Status().RecoveryCause)
	require.ErrorContains(t, n.Status().Suspension, "the nodes of partition 1 have not reported")
	siblings[c.nodes[2].self].isDown = false
	require.False(t, isAdvancing(), "one member may be faulty")
	siblings[c.nodes[3].self].isDown = false
	c.waitUntilReady()
}

func TestRunningPartitionConfirmsNothingWhileAnotherMayHaveLostBatches(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	report := func(state recovery.State, nodes ...*testNode) {
		for _, n := range nodes {
			siblings[n.self].isDown = true
			n.Send(n.self, 0, peer.LaneReplica, encodeMessage(kindSiblingReport, &siblingReport{partition: 1, state: state}))
		}
		c.RunFor(time.Second)
	}
	n := c.nodes[0]
	isAdvancing := func() bool {
		height := n.log.NextHeight()
		return c.RunUntil(10*time.Second, func() bool { return n.log.NextHeight() > height+1 })
	}
	report(recovery.StateInDoubt, c.nodes[3])
	require.True(t, isAdvancing(), "one member is in doubt")
	report(recovery.StateInDoubt, c.nodes[2:]...)
	require.False(t, isAdvancing())
	report(recovery.StateSettled, c.nodes...)
	require.True(t, isAdvancing())
}

func TestRestartDoesNotHideThatTheRecordOfASiblingWasReplaced(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	var images []func()
	for _, n := range c.nodes {
		images = append(images, n.captureImage())
	}
	retained := c.nodes[0].progress.Record
	c.RunFor(5 * time.Second)
	replaced := c.nodes[0].progress.Record
	for index, n := range c.nodes {
		siblings[n.self].isDown = index < 2 // The others, which have no record yet, report that their partition is settled.
		images[index]()
		n.restartProcess()
	}
	c.RunFor(2 * c.nodes[0].options.Consensus.LongFenceGrace)
	require.Greater(t, c.nodes[0].progress.Record.Timestamp, replaced.Timestamp)

	for range 2 {
		for _, n := range c.nodes {
			siblings[n.self].record, siblings[n.self].isDown = &replaced, false
			n.restartProcess()
		}
		require.False(t, c.RunUntil(virtualTimeout, func() bool { return c.nodes[0].Status().Serving }))
		require.ErrorContains(t, c.nodes[0].Status().Err, "which the other nodes have replaced")
	}

	require.NotZero(t, retained.Height)
	for _, n := range c.nodes {
		siblings[n.self].record = &retained
		n.restartProcess()
	}
	c.waitUntilReady()
}

// replaceRecordedBatch leaves the only record of a payment on the returned node, which is down.
// The others have returned to machine images, and have certified many more batches.
func replaceRecordedBatch(t *testing.T) (*testCluster, *testNode) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	var images []func()
	for _, other := range c.nodes[1:] {
		images = append(images, other.captureImage())
	}
	c.RunFor(3 * time.Second)
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	n.loop.Stop()
	for index, other := range c.nodes[1:] {
		images[index]()
		other.restartProcess()
	}
	c.RunFor(3 * n.options.Consensus.LongFenceGrace)
	require.Greater(t, c.nodes[1].log.NextHeight(), n.progress.Record.Height+30)
	n.files, n.engine = vfs.NewMem(), storage.NewMemoryEngine(n.faults)
	return c, n
}

func TestMemberRefusesALongHistoryThatHasReplacedItsRecord(t *testing.T) {
	c, n := replaceRecordedBatch(t)
	record := n.progress.Record
	for range 2 {
		n.restartProcess()
		require.False(t, c.RunUntil(virtualTimeout, func() bool { return n.Status().Serving }))
		require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced")
		require.Equal(t, record, n.progress.Record)
	}
}

// rangeFilter drops a node's range requests while isDropping is set.
type rangeFilter struct {
	*testNode
	isDropping bool
}

func (f *rangeFilter) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if !f.isDropping || lane != peer.LaneReplica || messageKind(payload[0]) != kindRangeRequest {
		f.testNode.Send(to, partition, lane, payload)
	}
}

func TestMemberStopsIfItLearnsLateThatItsRecordWasReplaced(t *testing.T) {
	c, n := replaceRecordedBatch(t)
	sender, record := &rangeFilter{n, true}, n.progress.Record
	c.configure = func(config *Config) { config.Sender = sender }
	n.restartProcess()
	c.waitUntilReady()

	sender.isDropping = false
	c.waitUntil("report", func() bool { return n.Status().Err != nil })
	require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced")
	require.Equal(t, record, n.progress.Record)

	n.restartProcess()
	require.False(t, c.RunUntil(10*time.Second, func() bool { return n.Status().Serving }))
	require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced")
}

// restartWithUnreadRecords restarts nodes as if the reads of their progress files had timed out, and supplies the records later.
func (c *testCluster) restartWithUnreadRecords(nodes []*testNode) {
	c.configure = func(config *Config) {
		config.Progress = consensus.Progress{IsDamaged: true, Err: os.ErrDeadlineExceeded}
	}
	for _, n := range nodes {
		n.restartProcess()
	}
	c.RunFor(10 * time.Second)
	for _, n := range nodes {
		require.False(c.t, n.Status().Serving)
		n.RestoreLateProgress(n.progress)
	}
}

func TestLateRecordsEndTheWaitForAResumeStatement(t *testing.T) {
	c := launchCluster(t, nil)
	c.restartWithUnreadRecords(c.nodes)
	c.waitUntilReady()

	c.nodes[3].loop.Stop()
	c.restartWithUnreadRecords(c.nodes[:3])
	c.RunFor(c.nodes[0].options.Consensus.LongFenceGrace)
	c.waitUntil("vote without the stopped member", func() bool { return c.nodes[0].Status().Consensus.Voting })
}

func TestLateRecordsShowThatTheLogsAreOld(t *testing.T) {
	c := launchCluster(t, nil)
	var images []func()
	for _, n := range c.nodes {
		images = append(images, n.captureImage())
	}
	c.RunFor(5 * time.Second)
	for index, n := range c.nodes {
		progress := n.progress
		images[index]()
		n.progress = progress
	}
	c.restartWithUnreadRecords(c.nodes)
	require.False(t, c.RunUntil(virtualTimeout, func() bool { return c.nodes[0].Status().Serving }))
	require.ErrorContains(t, c.nodes[0].Status().Err, "this node once logged batch")
	require.False(t, c.nodes[0].Status().Consensus.Intact)
}

func TestUnlistedValidatorDoesNotWaitForItsSiblings(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n := c.nodes[0]
	for _, member := range c.nodes {
		siblings[member.self].isDown, siblings[member.self].isUnlisted = true, member == n
		member.restartProcess()
	}
	c.RunFor(5 * time.Second)
	require.Equal(t, consensus.FenceWaiting, n.Status().Consensus.Fence)
	require.Equal(t, consensus.FenceQuerying, c.nodes[1].Status().Consensus.Fence, "a listed validator waits")
}

// leaveRecordUnchecked lets n overwrite its progress record in two processes whose range requests are dropped.
func (n *testNode) leaveRecordUnchecked() {
	c, sender, initial := n.cluster, &rangeFilter{n, true}, n.progress.Record
	c.configure = func(config *Config) { config.Sender = sender }
	for range 2 {
		n.restartProcess()
		c.waitUntilReady()
		c.RunFor(5 * time.Second)
	}
	require.Greater(c.t, n.progress.Record.Height, initial.Height)
	c.configure = nil
}

func TestRestartBeforeAnyAnswerKeepsCheckingAReplacedRecord(t *testing.T) {
	c, n := replaceRecordedBatch(t)
	n.leaveRecordUnchecked()

	for range 2 {
		n.restartProcess()
		c.waitUntil("report", func() bool { return n.Status().Err != nil })
		require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced: audit the loss, then delete this partition's progress file beside key_file")
		require.False(t, n.Status().Serving)
	}

	n.progress = consensus.Progress{}
	n.restartProcess()
	c.waitUntilReady()
}

func TestUncheckedRecordIsDroppedOnceTheHistoryShowsIt(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	n.loop.Stop()
	n.eraseLogAndStore()
	c.RunFor(3 * n.options.Consensus.LongFenceGrace)
	n.leaveRecordUnchecked()
	require.Len(t, n.progress.Record.Unchecked, 1)

	n.restartProcess()
	c.waitUntil("checked record", func() bool { return len(n.progress.Record.Unchecked) == 0 })
	c.waitUntilReady()
}

func TestUncheckedRecordOfASiblingIsChecked(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n := c.nodes[0]
	replaced := n.progress.Record
	replaced.HeaderHash[0] ^= 1
	c.RunFor(time.Second)
	record := n.progress.Record
	record.Unchecked, siblings[n.self].record = []consensus.ProgressRecord{replaced}, &record

	n.restartProcess()

	c.waitUntil("report", func() bool { return n.Status().Err != nil })
	require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced")
}
