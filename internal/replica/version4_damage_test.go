package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/storage"
)

// damageRecords overwrites every stored page of the records of chain id.
func (n *testNode) damageRecords(id protocol.ChainID) {
	keys, err := n.config.Store.ListChainPages(id)
	require.NoError(n.cluster.t, err)
	for _, key := range keys {
		require.NoError(n.cluster.t, n.config.Store.Import([]storage.Item{{Key: key, Data: []byte("damaged")}}))
	}
}

// damageTables flips the first byte of every table of the savepoints.
func (n *testNode) damageTables() {
	t := n.cluster.t
	files, err := n.config.Store.PrepareSavepoints()
	require.NoError(t, err)
	for _, name := range n.listSavepointFiles() {
		if strings.HasSuffix(name, ".table") {
			content, err := files.ReadFile(name)
			require.NoError(t, err)
			content[0]++
			require.NoError(t, files.WriteFile(name, content))
		}
	}
}

func launchWithRecord(t *testing.T, configure func(*Config), options ...genesisOption) *testCluster {
	c := launchCluster(t, configure, options...)
	require.NoError(t, c.nodes[0].submitOperation(c.newNamedRecordWrite(1, "name", []byte("value"))).Err)
	c.waitUntilSaved()
	return c
}

func TestVersion4FetchesAChainWithDamagedRecords(t *testing.T) {
	t.Parallel()
	for name, findDamage := range map[string]func(*testNode){
		"read": func(n *testNode) {
			_, _, err := n.readChain(1).ReadRecord([]byte("name"))
			require.ErrorIs(n.cluster.t, err, engine.ErrChainRefused)
		},
		"execution": func(n *testNode) {
			require.NoError(n.cluster.t, n.cluster.nodes[1].submitOperation(n.cluster.newNamedRecordWrite(1, "other", nil)).Err)
		},
		"scrub": func(n *testNode) { require.NoError(n.cluster.t, n.ScrubChains(func(int) error { return nil })) },
	} {
		t.Run(name, func(t *testing.T) {
			c := launchWithRecord(t, nil)
			n := c.nodes[0]
			filter := n.restartWithoutSnapshots()
			c.waitUntilReady()
			n.damageRecords(1)

			findDamage(n)

			c.waitUntil("refused chain", func() bool { return n.CheckChain(1) != nil })
			c.nodes[1].payOtherChains(3 * time.Second)
			require.ErrorIs(t, n.CheckChain(1), engine.ErrChainRefused)
			filter.isDropping = false
			// The chain has a block in most batches, and its checkpoints change during the repair.
			for deadline := c.Now().Add(virtualTimeout); n.CheckChain(1) != nil; {
				require.True(t, c.Now().Before(deadline), "no repair: %v", n.CheckChain(1))
				require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(1, 1, 0)).Err)
			}
			value, _, err := n.readChain(1).ReadRecord([]byte("name"))
			require.NoError(t, err)
			require.Equal(t, "value", string(value))
			c.waitUntilSaved()
			c.waitUntil("deletion of the replaced page", func() bool {
				keys, err := n.config.Store.ListChainPages(1)
				return err == nil && len(keys) == 1
			})
			c.requireIntactStores()
		})
	}
}

func TestVersion4ScrubSavesDamagedRowsAndOutcomesFromMemory(t *testing.T) {
	c := launchCluster(t, nil, func(c *testCluster) { c.committee.Genesis.OutcomeRetention = time.Hour })
	n, operation := c.nodes[0], c.newNamedRecordWrite(1, "name", []byte("value"))
	require.NoError(t, n.submitOperation(operation).Err)
	c.waitUntilSaved()
	n.restartWithoutSnapshots()
	c.waitUntilReady()
	n.damageTables()

	require.NoError(t, n.ScrubChains(func(int) error { return nil }))

	c.waitUntilSaved()
	c.requireIntactStores()
	require.True(t, n.submitOperation(operation).Repeated)
}

func TestVersion4StartsFromDamagedTablesWithItsPeers(t *testing.T) {
	c := launchWithRecord(t, nil)
	n := c.nodes[0]
	n.loop.Stop()
	n.damageTables()

	n.restartProcess()

	c.waitUntilSaved()
	c.requireIntactStores()
}

// No savepoint has ever had the chain, so only the logs have it.
func TestVersion4RestoreKeepsANewChainThatNoPeerServes(t *testing.T) {
	const id protocol.ChainID = 1000
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	for _, n := range c.nodes {
		n.failChainSaves(id, false)
	}
	opening := protocol.Operation{
		ID: c.newTransfer(id, 0, 0).ID, Chain: id, Kind: protocol.OperationOpenChain,
		Owner: ownerSigner.PublicKey(), ChainKind: protocol.ChainAccount,
	}
	opening.Signature = protocoltest.NewSigner("registrar-0").Sign(opening.ComputeDigest(c.committee.Network.ID))
	require.NoError(t, c.nodes[0].submitOperation(&opening).Err)
	for _, n := range c.nodes {
		c.waitUntil("stopped chain", func() bool { return n.CheckChain(id) != nil })
		n.faults.Set(fault.Settings{})
	}
	c.restoreEachNode()
	c.restoreEachNode() // Each savepoint now has the leaf of the chain.

	c.restartAndPay()

	c.waitUntilSaved()
	c.requireIntactStores()
	require.Equal(t, opening.Owner, c.nodes[0].readChain(id).State().Owner)
}

// The leader and one follower accept any signature, and another is paused. So the vote of the repaired node decides.
func TestVersion4ExecutesAChainThatIsRepairedBeforeTheVote(t *testing.T) {
	t.Parallel()
	for name, isForged := range map[string]bool{"valid": false, "forged": true} {
		t.Run(name, func(t *testing.T) {
			const payer protocol.ChainID = 1
			c := launchWithRecord(t, func(config *Config) { config.Options.Consensus.RoundTimeout = 10 * time.Second }, withLeaderTerm(time.Hour))
			leader, voter := c.findLeaderAndVoter()
			others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader || n == voter })
			filter := voter.restartWithoutSnapshots()
			c.waitUntilReady()
			voter.damageRecords(payer)
			require.NoError(t, voter.ScrubChains(func(int) error { return nil }))
			c.waitUntil("refused chain", func() bool { return !voter.ledger.IsRunning(payer) })

			// A sibling's report suspends the votes, but not the validation.
			siblings := &voter.recovery.siblings
			siblings.reports = append(siblings.reports, receivedSiblingReport{siblingReport{state: recovery.StateRefused}, c.Now()})
			tips := &voter.recovery.tips
			tips.siblings = append(tips.siblings, siblingTip{})
			tips.provider = nil // The streams do not have that partition.
			voter.recovery.updateDecision()
			transfer := c.newTransfer(payer, 2, 0)
			if isForged {
				transfer.Signature[0]++
			}
			var results map[int]Result
			for _, n := range []*testNode{others[0], leader} {
				n.config.AdmitsForgeries = func() bool { return true }
				results = n.startOperations(transfer)
			}
			others[1].loop.Pause()
			refuseAll := func([]engine.Request) bool { return false }
			c.waitUntil("validated proposal that excludes the chain", func() bool {
				hash, isPending := voter.machine.FindPendingVote()
				return isPending && slices.Contains(voter.ledger.ListExcluded(voter.candidates.byHash[hash].execution, refuseAll), payer)
			})
			height := voter.ledger.NextHeight()
			filter.isDropping = false
			c.waitUntil("repaired chain", func() bool { return voter.ledger.IsRunning(payer) })
			require.Zero(t, voter.machine.Status().Position.Round)
			siblings.reports, tips.siblings = siblings.reports[:1], tips.siblings[:1]
			voter.recovery.updateDecision()

			c.RunFor(time.Second)
			if isForged {
				require.Equal(t, height, leader.ledger.NextHeight(), "a forged payment was certified")
			} else {
				require.Len(t, results, 1)
				require.NoError(t, results[0].Err)
				require.EqualValues(t, 999, voter.readChain(payer).State().Balance)
			}
		})
	}
}

func TestVersion4ScrubFetchesADamagedPageOfTheInbox(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	c.stopChain(1, c.nodes[2], c.nodes[3])
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("parked message", func() bool { return n.Status().Inbox.ParkedMessages > 0 })
	c.RunFor(3 * c.committee.Network.SavepointInterval)
	keys, err := n.config.Store.ListChainPages(protocol.AdminChain)
	require.NoError(t, err)
	require.Len(t, keys, 1)
	require.NoError(t, n.engine.Write([]storage.Mutation{{Key: keys[0][:], Value: []byte("damaged")}}))
	scrub := func() error { return n.ScrubChains(func(int) error { return nil }) }

	require.ErrorContains(t, scrub(), "inbox")
	c.RunFor(time.Second)

	require.NoError(t, scrub())
	require.Zero(t, n.Status().Restore.StartTime)
}

func TestVersion4ServesAndSignsNothingOnceAnotherWriteHasFailedTheStore(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	_, isServed := n.PeekChain(0, false)
	require.True(t, isServed)

	n.faults.Set(fault.Settings{FileSystem: fault.FileSystemSettings{WriteError: 1}})
	require.Error(t, n.engine.Write([]storage.Mutation{{Key: []byte("another partition")}}))
	n.faults.Set(fault.Settings{})

	_, isServed = n.PeekChain(0, false)
	require.False(t, isServed)
	require.Nil(t, n.PeekAccounts([]protocol.ChainID{0}, make([]engine.AccountHead, 1)))
	require.Error(t, n.findVotingFailure())
	var readErr error
	n.Read(func(_ *View, err error) { readErr = err })
	c.RunFor(time.Millisecond)
	require.ErrorIs(t, readErr, ErrStopped)
}
