package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

func launchVersion3Cluster(t *testing.T) *testCluster {
	skipUnlessVersion(t, protocol.Version3)
	loadEpochs := func(config *Config) { require.NoError(t, config.Store.LoadEpochChanges(config.Verifier)) }
	return launchCluster(t, loadEpochs, withLeaderTerm(time.Hour), func(c *testCluster) {
		c.committee.Genesis.OperationTTL, c.committee.Genesis.OutcomeRetention = time.Minute, 2*time.Minute
	})
}

// startDrain returns when every node has switched to a draining epoch.
func (c *testCluster) startDrain(timeoutSeconds uint32) {
	record := c.committee.Record
	record.Epoch, record.DrainSeconds = record.Epoch+1, timeoutSeconds
	c.nodes[0].startOperations(&protocol.Operation{
		Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee,
		Change: &protocol.CommitteeChange{
			Record: record, GovernanceSignatures: c.committee.ApproveDigest(record.ComputeDigest(c.committee.Network.ID)),
			Readiness: []protocol.Certificate{*c.nodes[0].follower.applied},
		},
	})
	c.waitForHeaders("draining epoch", c.nodes, func(header *protocol.Header) bool { return header.NextEpoch() >= record.Epoch })
}

func (c *testCluster) waitForHeaders(goal string, nodes []*testNode, condition func(*protocol.Header) bool) {
	c.t.Helper()
	c.waitUntil(goal, func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return n.follower.applied == nil || !condition(&n.follower.applied.Header) })
	})
}

func (c *testCluster) waitForVersion4(nodes ...*testNode) {
	c.t.Helper()
	c.waitForHeaders("batch of version 4", nodes, func(header *protocol.Header) bool { return header.HasVersion(protocol.Version4) })
}

func (c *testCluster) setFaults(settings fault.Settings) {
	for _, n := range c.nodes {
		n.faults.Set(settings)
	}
}

// holdPayment leaves one message undelivered until the faults are set again.
func (c *testCluster) holdPayment() {
	c.setFaults(fault.Settings{HoldDelivery: true})
	require.NoError(c.t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func (n *testNode) requireBalances(expected ...protocol.Amount) {
	t := n.cluster.t
	t.Helper()
	n.cluster.waitUntil("delivery", func() bool { return n.ledger != nil && n.ledger.Status().OutboxMessages == 0 })
	for id, balance := range expected {
		version, err := n.ledger.ReadChain(protocol.ChainID(id))
		require.NoError(t, err)
		require.Equal(t, balance, version.State().Balance, "chain %d", id)
	}
}

func TestOperationsWaitForTheDrainAndExecuteInVersion4(t *testing.T) {
	c := launchVersion3Cluster(t)
	earlier := c.newTransfer(2, 3, 0)
	earlierOutcome := c.nodes[0].submitOperation(earlier).Outcome
	c.holdPayment()
	c.startDrain(30)

	var results []map[int]Result
	for _, n := range c.nodes {
		results = append(results, n.startOperations(c.newTransfer(1, 2, 0)))
	}
	c.RunFor(2 * DefaultOptions().CensorshipTimeout)
	require.Equal(t, slices.Repeat([]map[int]Result{{}}, len(c.nodes)), results)
	require.Zero(t, c.nodes[0].follower.applied.Header.DrainedSince)

	c.setFaults(fault.Settings{})
	c.waitForVersion4(c.nodes...)
	c.waitUntil("results", func() bool {
		return !slices.ContainsFunc(results, func(each map[int]Result) bool { return len(each) == 0 })
	})
	for index, n := range c.nodes {
		require.NoError(t, results[index][0].Err)
		require.Equal(t, protocol.ResultApplied, results[index][0].Outcome.Result)
		require.Zero(t, n.Status().Restore.DownloadedBytes)
	}
	repeated := c.nodes[1].submitOperation(earlier)
	require.True(t, repeated.Repeated)
	require.Equal(t, earlierOutcome.BlockHeight, repeated.Outcome.BlockHeight)
	c.nodes[0].requireBalances(999, 997, 1003, 1001)
}

func TestDrainThatDoesNotFinishIsCancelled(t *testing.T) {
	const timeoutSeconds = 8
	c := launchVersion3Cluster(t)
	c.holdPayment()
	c.startDrain(timeoutSeconds)
	startTime := c.nodes[0].follower.applied.Header.EpochStart

	require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(2, 3, 0)).Err)
	header := &c.nodes[1].follower.applied.Header
	require.EqualValues(t, 2, header.Epoch)
	require.EqualValues(t, protocol.Version3, header.ProtocolVersion)
	require.InDelta(t, timeoutSeconds+0.5, header.Timestamp.Sub(startTime).Seconds(), 0.5)
	c.setFaults(fault.Settings{})
	c.nodes[1].requireBalances(999, 1001, 999, 1001)
}

func TestLeaderThatDoesNotEndTheDrainIsReplaced(t *testing.T) {
	c := launchVersion3Cluster(t)
	c.holdPayment()
	c.startDrain(600)
	c.RunFor(time.Second)
	leader := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leader.current == n.self })]
	withoutNotices := leader.config
	withoutNotices.Archive = true
	leader.drain.config = &withoutNotices

	c.setFaults(fault.Settings{})
	c.waitForHeaders("drained batch", c.nodes, func(header *protocol.Header) bool { return header.DrainedSince != 0 })
	c.RunFor(DefaultOptions().CensorshipTimeout / 2)
	require.True(t, leader.config.Verifier.LatestEpoch().IsDraining())
	c.waitForVersion4(c.nodes...)
}

func TestVotersRejectABatchThatBreaksTheRulesOfADrain(t *testing.T) {
	c := launchVersion3Cluster(t)
	c.holdPayment()
	c.startDrain(30)
	c.RunFor(time.Second)
	n := c.nodes[0]
	c.waitUntil("idle ledger", func() bool { return !n.gate.IsClosed() })
	draining := n.config.Verifier.LatestEpoch()
	committee := *c.committee
	committee.Record = *draining
	upgrade := committee.CertifyChange(&protocol.CommitteeChange{Record: *draining.DeriveUpgrade()}, protocol.ResultApplied)
	transfer := c.newTransfer(2, 3, 0)
	payment := []engine.Request{{Operation: transfer, Digest: transfer.ComputeDigest(c.committee.Network.ID), Key: ownerSigner.PublicKey()}}

	replayed := &protocol.Operation{
		Chain: protocol.AdminChain, ID: transfer.ID, Kind: protocol.OperationChangeCommittee,
		Change: n.config.Verifier.FindEpochChange(0).Block.FindCommitteeChange(),
	}
	replay := []engine.Request{{Operation: replayed, Digest: replayed.ComputeDigest(c.committee.Network.ID)}}

	// A leader that ignores the drain builds with the record that it would have without one.
	ignored := *draining
	ignored.DrainSeconds = 0
	for expectedError, testCase := range map[string]struct {
		input       engine.BuildInput
		alterHeader func(*protocol.Header)
	}{
		"":                                     {input: engine.BuildInput{Epoch: draining, Operations: slices.Concat(payment, replay), EpochChange: upgrade}},
		"change_committee operation":           {input: engine.BuildInput{Epoch: &ignored, Operations: replay}},
		"transfer operation of chain 2":        {input: engine.BuildInput{Epoch: &ignored, Operations: payment}},
		"conversion flag is false":             {input: engine.BuildInput{Epoch: &ignored, EpochChange: upgrade}},
		"draining flag is false":               {engine.BuildInput{Epoch: draining}, func(h *protocol.Header) { h.IsDraining = false }},
		"conversion flag is true":              {engine.BuildInput{Epoch: draining}, func(h *protocol.Header) { h.Converts = true }},
		"it is drained since 1, expected 0":    {engine.BuildInput{Epoch: draining}, func(h *protocol.Header) { h.DrainedSince = 1 }},
		"protocol version 4, but is not drain": {engine.BuildInput{Epoch: &ignored, EpochChange: upgrade}, func(h *protocol.Header) { h.Converts = true }},
	} {
		input, parent := testCase.input, &n.follower.applied.Header
		input.Timestamp, input.Selection = parent.Timestamp, n.delivery.Select(0, 0, func(protocol.ChainID) bool { return true })
		header := &protocol.Header{Epoch: draining.Epoch, Height: parent.Height + 1}
		built, err := n.ledger.Build(input, header)
		require.NoError(t, err)
		header.IsDraining = true
		if testCase.alterHeader != nil {
			testCase.alterHeader(header)
		}
		_, err = n.ledger.Execute(header, built.Body())
		if expectedError == "" {
			require.NoError(t, err)
			require.Zero(t, built.Body().CountItems().Operations)
			require.False(t, header.SwitchesEpoch)
			continue
		}
		require.ErrorIs(t, err, engine.ErrInvalidBatch, expectedError)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRepeatedAckCannotEndADrainedInterval(t *testing.T) {
	c := launchVersion3Cluster(t)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.startDrain(30)
	c.waitUntil("drained batch", func() bool { return n.follower.applied.Header.DrainedSince != 0 && !n.gate.IsClosed() })

	header := n.follower.applied.Header
	header.Height++
	header.ReplayFrom, header.DrainedSince = header.Height, 0
	forged := c.committee.CertifyBatch(header, &protocol.Body{IncomingAcks: []protocol.Ack{{Sender: 0, Recipient: 1, Sequence: 1}}})
	forged.Certificate.Header.Epoch, forged.Certificate.Header.IsDraining = header.Epoch, true
	batch, err := n.decodeBatch(forged.Certificate, forged.Summary.Encoded)
	require.NoError(t, err)
	_, err = n.ledger.Execute(&batch.Certificate.Header, batch.Body)
	require.ErrorContains(t, err, "it has an ack, although its parent is drained")
}

func TestOperationsOfVersion4WaitForTheConversion(t *testing.T) {
	c := launchVersion3Cluster(t)
	n := c.nodes[0]
	c.startDrain(30)
	c.waitUntil("upgrade", func() bool { return n.config.Verifier.LatestEpoch().HasVersion(protocol.Version4) })
	keyed := c.newTransfer(0, 1, 0)
	keyed.Idempotency = &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Minute}

	require.IsType(t, &v3.Executor{}, n.ledger)
	require.NoError(t, n.submitOperation(c.signOperation(*keyed)).Err)
	n.requireBalances(999, 1001)
}

func TestNodeWithAStoppedChainRejoinsInsteadOfConverting(t *testing.T) {
	c := launchVersion3Cluster(t)
	n := c.nodes[3]
	c.stopChain(2, n)
	c.startDrain(30)
	c.waitForVersion4(c.nodes...)

	require.Positive(t, n.Status().Restore.DownloadedBytes)
	require.ErrorIs(t, n.submitOperation(c.newTransfer(2, 0, 0)).Err, engine.ErrChainStopped)
	n.restartProcess()
	c.waitUntilReady()
	require.NoError(t, n.submitOperation(c.newTransfer(2, 0, 0)).Err)
	n.requireBalances(1001, 1000, 998, 1001)
}

func TestChainWithoutAQuorumAtTheConversionStopsNoOtherChain(t *testing.T) {
	c := launchVersion3Cluster(t)
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	for _, n := range c.nodes[:2] {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(1))}})
	}
	c.startDrain(30)
	c.waitForVersion4(c.nodes...)

	require.NoError(t, c.nodes[3].submitOperation(c.newTransfer(2, 3, 0)).Err)
	for _, n := range c.nodes[:2] {
		require.False(t, n.ledger.IsRunning(1))
		require.NoError(t, n.Status().Err)
	}
	c.nodes[3].requireBalances(999, 1001, 999, 1001)
}

func TestDrainIsCancelledIfAtMostFMembersRunAChain(t *testing.T) {
	for runningIndex := -1; runningIndex < 4; runningIndex++ {
		t.Run(fmt.Sprint("running on node ", runningIndex), func(t *testing.T) {
			c := launchVersion3Cluster(t)
			require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
			for index, n := range c.nodes {
				if index != runningIndex {
					n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(1))}})
				}
			}
			c.startDrain(5)

			require.NoError(t, c.nodes[3].submitOperation(c.newTransfer(2, 3, 0)).Err)
			draining, _ := c.nodes[3].config.Verifier.FindEpoch(1)
			require.Equal(t, draining.DeriveCancellation(), c.nodes[3].config.Verifier.LatestEpoch())
			require.EqualValues(t, protocol.Version3, c.nodes[3].follower.applied.Header.ProtocolVersion)
		})
	}
}

// The admin chain has the only checkpoint that follows the decision.
func TestNodesThatAllFailToSaveAChainConvertAfterTheirRestart(t *testing.T) {
	c := launchVersion3Cluster(t)
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.startDrain(30)
	c.waitUntil("upgrade", func() bool { return c.nodes[0].config.Verifier.LatestEpoch().HasVersion(protocol.Version4) })
	c.setFaults(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.AdminChain)}})
	c.waitForHeaders("last batch of version 3", c.nodes, func(header *protocol.Header) bool { return header.Converts })
	c.RunFor(2 * conversionRepairTimeout)

	c.setFaults(fault.Settings{})
	for _, n := range c.nodes {
		savepoints := versions.ListSavepoints(n.config.Store)
		require.True(t, savepoints[len(savepoints)-1].Header.Converts)
		require.Len(t, savepoints[len(savepoints)-1].Unsaved, 1)
		require.ErrorContains(t, n.Status().Err, fmt.Sprintf("cannot convert to protocol version 4 while chain %d is stopped", protocol.AdminChain))
		n.restartProcess()
	}
	c.waitForVersion4(c.nodes...)
	c.nodes[2].requireBalances(999, 1001)
}

func TestWipedNodesRestoreTheLastSavepointOfVersion3FromConvertedPeers(t *testing.T) {
	c := launchVersion3Cluster(t)
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.startDrain(30)
	c.waitForHeaders("last batch of version 3", c.nodes, func(header *protocol.Header) bool { return header.Converts })
	survivors, wiped := c.nodes[:2], c.nodes[2:]
	for _, n := range wiped {
		n.loop.Stop()
	}
	c.RunFor(3 * time.Second)
	for _, n := range survivors {
		require.True(t, n.follower.applied.Header.Converts)
		require.Nil(t, n.findUnconvertedLedger())
	}

	for _, n := range wiped {
		n.files, n.engine = vfs.NewMem(), storage.NewMemoryEngine(n.faults)
		n.restartProcess()
	}
	c.waitForVersion4(c.nodes...)
	c.waitUntilReady()
	require.NoError(t, wiped[0].submitOperation(c.newTransfer(1, 2, 0)).Err)
	wiped[0].requireBalances(999, 1000, 1001)
}
