package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchClusterWithExpiredStatement returns a running cluster and a signed statement from before its latest batches, which no node has yet.
func launchClusterWithExpiredStatement(t *testing.T, memberCount, archiveCount int) (*cluster, *protocol.ResumeStatement) {
	c := launchCluster(t, 1, memberCount, archiveCount)
	for _, archive := range c.nodes[memberCount:] {
		c.archives = append(c.archives, archive.signer.PublicKey())
	}
	last := protocol.NewKnownBatch(&c.certified[c.certifiedHeight].Header)
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{last}, NotBefore: last.Timestamp, NotAfter: last.Timestamp}
	statement.Signatures = signAsGovernance(statement.ComputeDigest(c.genesis.Network().ID))
	require.True(t, c.runBatches(5, 5*time.Second))
	return c, statement
}

func TestWipedMembersAcceptAnExpiredStatementOnlyFromMostDataHolders(t *testing.T) {
	t.Parallel()
	// The first wipedCount members are wiped. The archives follow the members in senderIndexes.
	for name, test := range map[string]struct {
		memberCount, archiveCount, wipedCount int
		senderIndexes                         []int
		isAccepted                            bool
	}{
		"the survivor and both archives":    {4, 2, 3, []int{3, 4, 5}, true},
		"the survivor and one archive":      {4, 2, 3, []int{3, 4}, true},
		"both archives beside a survivor":   {4, 2, 3, []int{4, 5}, true},
		"both archives and no survivor":     {4, 2, 4, []int{4, 5}, true},
		"the only node with data":           {4, 0, 3, []int{3}, true},
		"f survivors without an archive":    {7, 0, 5, []int{5, 6}, true},
		"the survivor but not the archive":  {4, 1, 3, []int{3}, false},
		"the archive but not the survivor":  {4, 1, 3, []int{4}, false},
		"one of two archives":               {4, 2, 4, []int{4}, false},
		"one of two survivors":              {7, 0, 5, []int{6}, false},
		"f members and archives, one wiped": {4, 3, 1, []int{3, 4, 5, 6}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, statement := launchClusterWithExpiredStatement(t, test.memberCount, test.archiveCount)
			for _, index := range test.senderIndexes {
				c.nodes[index].machine.config.Verifier.AcceptResumeStatement(statement)
			}
			wipeNodes(c.nodes[:test.wipedCount])
			if test.wipedCount < test.memberCount {
				require.NoError(t, c.runUntilVoting(20*time.Second))
			} else {
				c.requireWaitForResumeStatement(t, c.nodes[:test.wipedCount])
			}
			for _, n := range c.nodes[:test.wipedCount] {
				require.Equal(t, test.isAccepted, n.machine.config.Verifier.HasResumeStatement(statement), "node %d", n.index)
			}
		})
	}
}

func TestOnlySurvivorCannotDiscardTheLastBatchWithAnUnusedStatement(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	require.True(t, c.runBatches(5, 5*time.Second))
	now := protocol.NewTimestamp(c.now)
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 1}}, NotBefore: now.Add(time.Second), NotAfter: now.Add(-time.Second)}
	statement.Signatures = signAsGovernance(statement.ComputeDigest(c.genesis.Network().ID))
	wipeNodes(c.nodes[:3])
	for _, n := range c.nodes[:3] {
		require.NoError(t, n.machine.HandleMessage(c.now, c.nodes[3].signer.PublicKey(), encodeMessage(&resumeMessage{*statement})))
	}
	require.NoError(t, c.runUntilVoting(20*time.Second))
	require.True(t, c.runUntil(5*time.Second, func() bool { return c.nodes[0].machine.highest.Header.Timestamp > statement.NotBefore }))
	for _, n := range c.nodes {
		require.False(t, n.machine.config.Verifier.HasResumeStatement(statement))
	}
}
