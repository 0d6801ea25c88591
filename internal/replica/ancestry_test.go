package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// startNextEpoch returns once n has applied a batch of the next epoch, which has the same members.
func (n *testNode) startNextEpoch() {
	record := n.certifyCommitteeChange()
	for n.follower.applied.Header.Epoch < record.Epoch {
		require.NoError(n.cluster.t, n.submitOperation(n.cluster.newTransfer(0, 1, 0)).Err)
	}
}

// certifyCommitteeChange returns the next epoch's record before the partition has switched to it.
func (n *testNode) certifyCommitteeChange() *protocol.EpochRecord {
	record := *n.config.Verifier.LatestEpoch()
	record.Epoch++
	return n.certifyEpochRecord(record)
}

func (n *testNode) certifyEpochRecord(record protocol.EpochRecord) *protocol.EpochRecord {
	c := n.cluster
	require.NoError(c.t, n.submitOperation(&protocol.Operation{
		Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee,
		Change: &protocol.CommitteeChange{
			Record: record, Readiness: []protocol.Certificate{*n.follower.applied},
			GovernanceSignatures: c.committee.ApproveDigest(record.ComputeDigest(c.committee.Network.ID)),
		},
	}).Err)
	return &record
}

// restartWithTrustRoot also loads the stored committee changes, as a host does. A nil root is genesis.
func (n *testNode) restartWithTrustRoot(root *protocol.EpochRecord) {
	c := n.cluster
	c.configure = func(config *Config) {
		var err error
		config.Verifier, err = protocol.NewVerifier(config.Genesis, config.Verifier.Scheme(), root)
		require.NoError(c.t, err)
		require.NoError(c.t, storage.NewStore(n.engine, n.faults).LoadEpochChanges(config.Verifier))
	}
	n.restartProcess()
}

func TestRestoreAfterCommitteeChangesNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	const earlierBatchCount = 8 // More than one response holds.
	for name, test := range map[string]struct {
		changeCount                             int
		hasTrustRoot, isPivotCurrent, isCrashed bool
	}{
		"pivot of a retired committee":        {changeCount: 2},
		"pivot before the trust root":         {changeCount: 1, hasTrustRoot: true},
		"pivot two epochs before":             {changeCount: 2, hasTrustRoot: true},
		"crash after the download of a pivot": {changeCount: 2, hasTrustRoot: true, isCrashed: true},
		"tail before the trust root":          {changeCount: 1, hasTrustRoot: true, isPivotCurrent: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.Options.FetchBytes = 512 })
			survivor, joiners := c.nodes[0], c.nodes[2:]
			payUntilSavepoint := func() {
				for height := survivor.getLatestPivot().Height; survivor.getLatestPivot().Height == height; {
					require.NoError(t, survivor.submitOperation(c.newTransfer(0, 1, 0)).Err)
				}
			}
			c.RunFor(5 * time.Second)
			payUntilSavepoint()
			for test.isPivotCurrent && survivor.follower.applied.Header.Height < survivor.getLatestPivot().Height+earlierBatchCount {
				survivor.payWithoutCheckpoint(2, 3)
			}
			for range test.changeCount {
				survivor.startNextEpoch()
			}
			if epochStart := survivor.follower.applied.Header.Height; test.isPivotCurrent {
				payUntilSavepoint()
				require.Less(t, survivor.getLatestPivot().ReplayFrom+earlierBatchCount, epochStart)
			}
			require.Equal(t, test.isPivotCurrent, survivor.getLatestPivot().Epoch > 0)
			var root *protocol.EpochRecord
			if test.hasTrustRoot {
				root = survivor.config.Verifier.LatestEpoch()
			}

			for _, n := range joiners {
				n.eraseLogAndStore()
				n.restartWithTrustRoot(root)
			}
			for pending := slices.Clone(joiners); test.isCrashed && len(pending) > 0; {
				hasLedger := func(n *testNode) bool { return n.ledger != nil }
				c.waitUntil("download", func() bool { return slices.ContainsFunc(pending, hasLedger) })
				index := slices.IndexFunc(pending, hasLedger)
				pending[index].restartWithTrustRoot(root)
				pending = slices.Delete(pending, index, index+1)
			}

			c.waitUntilReady()
			require.NoError(t, joiners[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
		})
	}
}

func TestNodesPassOnCommitteeChangesBeforeTheirTrustRoot(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"stored changes": false, "fetched changes": true} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil)
			c.nodes[0].startNextEpoch()
			c.nodes[0].startNextEpoch()
			root := c.nodes[0].config.Verifier.LatestEpoch()
			for _, n := range c.nodes[1:] {
				c.RunFor(5 * time.Second)
				if isWiped {
					n.eraseLogAndStore()
				}
				n.restartWithTrustRoot(root)
				c.waitUntilReady()
			}
			for _, n := range c.nodes[1:] {
				n.restartWithTrustRoot(root)
			}
			c.nodes[0].eraseLogAndStore()
			c.nodes[0].restartWithTrustRoot(nil)

			c.waitUntilReady()
		})
	}
}

func TestTrustRootOfAnUnfinishedCommitteeChangeNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isSwitchCertified, isWiped bool }{
		"restart before the switch": {},
		"wipe before the switch":    {isWiped: true},
		"wipe at the switch":        {isWiped: true, isSwitchCertified: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil)
			survivor := c.nodes[0]
			survivor.startNextEpoch()
			root := survivor.certifyCommitteeChange()
			c.waitUntil("switch", func() bool { return survivor.follower.applied.Header.SwitchesEpoch == test.isSwitchCertified })
			for _, n := range c.nodes[2:] {
				n.loop.Stop()
			}
			c.RunFor(time.Second)
			require.Less(t, survivor.follower.applied.Header.Epoch, root.Epoch)
			require.Equal(t, test.isSwitchCertified, survivor.follower.applied.Header.SwitchesEpoch)

			for _, n := range c.nodes[2:] {
				if test.isWiped {
					n.eraseLogAndStore()
				}
				n.restartWithTrustRoot(root)
			}

			c.waitUntilReady()
			require.NoError(t, c.nodes[3].submitOperation(c.newTransfer(0, 1, 0)).Err)
		})
	}
}

func TestLessThanAQuorumCannotMakeAnEarlierCommitteeTrusted(t *testing.T) {
	c := launchCluster(t, nil)
	root, joiner := c.nodes[0].certifyCommitteeChange(), c.nodes[3]
	c.nodes[1].loop.Stop()
	c.nodes[2].loop.Stop()
	joiner.eraseLogAndStore()
	joiner.restartWithTrustRoot(root)

	c.RunFor(virtualTimeout)

	require.NotEmpty(t, joiner.config.Verifier.ListEarlierChanges())
	_, isKnown := joiner.config.Verifier.FindEpoch(0)
	require.False(t, isKnown)
}

func TestNodesPassOnStoredChangesThatDoNotStartAtGenesis(t *testing.T) {
	c := launchCluster(t, nil)
	lagging, others := c.nodes[0], c.nodes[1:]
	lagging.startNextEpoch()
	firstRoot := lagging.config.Verifier.LatestEpoch()
	c.RunFor(5 * time.Second)
	lagging.loop.Stop()
	others[0].startNextEpoch()
	c.RunFor(time.Second)
	secondRoot, secondChange := others[0].config.Verifier.LatestEpoch(), others[0].config.Verifier.ListEpochChanges(1)[0]
	for _, n := range others {
		n.loop.Stop()
	}
	// The others have never stored the first change.
	for _, n := range others {
		n.engine = storage.NewMemoryEngine(n.faults)
		require.NoError(t, storage.NewStore(n.engine, n.faults).SaveEpochChange(secondChange))
		n.restartWithTrustRoot(secondRoot)
	}
	lagging.engine = storage.NewMemoryEngine(lagging.faults)
	lagging.restartWithTrustRoot(firstRoot)

	c.waitUntil("the second change", func() bool { return lagging.config.Verifier.LatestEpoch().Epoch == secondRoot.Epoch })
}

// A resume statement that undoes the change to a trust root leaves no proof of it either.
func TestTrustRootThatNoPeerProvesIsReported(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[3]
	root := *n.config.Verifier.LatestEpoch()
	root.Epoch++
	n.restartWithTrustRoot(&root)
	c.RunFor(time.Minute)
	require.ErrorContains(t, n.Status().Err, "remove trusted_epoch_file")

	n.restartWithTrustRoot(nil)
	c.waitUntilReady()
}

func TestNewTrustRootExpeditesTheCheckpointsOfThePreviousEpoch(t *testing.T) {
	t.Parallel()
	skipUnlessVersion(t, protocol.Version3) // In version 4 the latest certificate proves every message.
	for name, hasNewRoot := range map[string]bool{"new trust root": true, "genesis": false} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil, func(c *testCluster) { c.committee.Genesis.CheckpointInterval = time.Minute })
			n := c.nodes[1]
			payment := n.submitOperation(c.newTransfer(2, 3, 0))
			require.NoError(t, payment.Err)
			n.startNextEpoch()
			c.RunFor(time.Second)
			var root *protocol.EpochRecord
			if hasNewRoot {
				root = n.config.Verifier.LatestEpoch()
			}

			n.restartWithTrustRoot(root)
			c.waitUntilReady()
			c.RunFor(3 * time.Second)

			require.Equal(t, hasNewRoot, n.follower.applied.Header.ReplayFrom > payment.Outcome.BatchHeight)
		})
	}
}
