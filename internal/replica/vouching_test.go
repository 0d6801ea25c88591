package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

const wireVote = 2

// launchVouchingCluster returns the leader of 13 members and another member. The owner signatures that the leader checks are recorded.
func launchVouchingCluster(t *testing.T) (leader, entryNode *testNode, recorder *groupRecorder) {
	c := launchCommittee(t, 13, func(config *Config) {
		config.Options.Proposals.DraftMinItems, config.Options.Proposals.SplitMinOperations = 1, 1
	}, withLeaderTerm(time.Hour))
	c.RunFor(5 * time.Second)
	leader, entryNode = c.findLeaderAndVoter()
	for _, n := range c.nodes {
		n.loop.MaxOffloadDelay = 0
	}
	require.NoError(t, entryNode.submitOperation(c.newTransfer(0, 1, 0)).Err)
	recorder = &groupRecorder{Scheme: protocol.Ed25519}
	var err error
	leader.signatures.verifier, err = protocol.NewVerifier(c.committee.Genesis, recorder, nil)
	require.NoError(t, err)
	return leader, entryNode, recorder
}

// receiveFalseVoucher gives n a forged transfer that half checks.
func (n *testNode) receiveFalseVoucher(from *testNode, half protocol.Half) {
	forged := n.cluster.newTransfer(0, 1, 0)
	for protocol.GetOperationHalf(forged.ComputeDigest(n.network.ID)) != half {
		forged = n.cluster.newTransfer(0, 1, 0)
	}
	forged.Signature[0]++
	message := vouchedOperations{[]mempool.Claim{{Key: ownerSigner.PublicKey()}}, forwardedOperations{[]protocol.Operation{*forged}}}
	n.HandleMessage(from.self, peer.LaneReplica, encodeMessage(kindVouchedOperations, &message))
}

func (n *testNode) getHalf() protocol.Half {
	index, _ := n.cluster.committee.Record.FindMember(n.self)
	return protocol.GetMemberHalf(index)
}

func dropVotes(_ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
	if lane == peer.LaneConsensus && payload[1] == wireVote {
		return nil
	}
	return payload
}

func TestVersion4LeaderChecksNoVouchedSignature(t *testing.T) {
	leader, entryNode, recorder := launchVouchingCluster(t)
	timeoutCount := entryNode.machine.Status().Counters.Timeouts

	payContinuously(entryNode, leader, 5)

	require.Empty(t, recorder.groups)
	require.Equal(t, timeoutCount, entryNode.machine.Status().Counters.Timeouts)
}

func TestVersion4LeaderChecksItsShareIfTheLockNeedsItsVote(t *testing.T) {
	leader, entryNode, recorder := launchVouchingCluster(t)
	timeoutCount := entryNode.machine.Status().Counters.Timeouts
	silent := slices.DeleteFunc(slices.Clone(leader.cluster.nodes), func(n *testNode) bool { return n == leader || n.getHalf() != leader.getHalf() })
	for _, n := range silent[leader.cluster.committee.Record.FaultLimit():] {
		n.interceptSend = dropVotes
	}

	payContinuously(entryNode, leader, 1)

	checkCount := len(slices.Concat(recorder.groups...))
	require.Positive(t, checkCount)
	require.Less(t, checkCount, 20)
	require.Equal(t, timeoutCount, entryNode.machine.Status().Counters.Timeouts)
}

func TestVersion4LeaderDoesNotPrepareAForgedSignatureOfItsShare(t *testing.T) {
	leader, voucher, _ := launchVouchingCluster(t)
	findProposal := func() *vouchedProposal {
		for _, built := range leader.candidates.byHash {
			return built.vouched
		}
		return nil
	}
	leader.interceptSend = func(_ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		if findProposal() != nil && lane == peer.LaneConsensus {
			require.NotEqual(t, byte(wireVote), payload[1])
			return nil // No voter rejects the proposal before the leader's own check.
		}
		return payload
	}

	leader.receiveFalseVoucher(voucher, leader.getHalf())
	leader.cluster.waitUntil("the leader's check", func() bool { return findProposal() != nil && findProposal().share.isDone })
	leader.cluster.RunFor(50 * time.Millisecond)

	_, isPending := leader.machine.FindPendingVote()
	require.True(t, isPending)
}

func TestVersion4FalseVouchersFailOneRoundInAll(t *testing.T) {
	leader, _, _ := launchVouchingCluster(t)
	c, failedHeights := leader.cluster, map[protocol.BatchHeight]bool{}
	for attempt := range 6 {
		// Each attempt has another voucher, and a signature that the previous voters have not had to check.
		for _, n := range c.nodes {
			n.receiveFalseVoucher(c.nodes[(slices.Index(c.nodes, leader)+1+attempt%4)%len(c.nodes)], protocol.Half(attempt%2))
		}
		for range 200 {
			c.RunFor(5 * time.Millisecond)
			if certificate := leader.machine.HighestCertificate(); certificate.Round > 0 {
				require.EqualValues(t, 1, certificate.Round)
				failedHeights[certificate.Header.Height] = true
			}
		}
		require.NoError(t, leader.submitOperation(c.newTransfer(2, 3, 0)).Err)
	}

	require.Len(t, failedHeights, 1)
	require.False(t, leader.mempool.DistrustVoucher(c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)].self), "the leader knows the first voucher")
	for _, n := range c.nodes {
		require.NotZero(t, n.vouchers.forgeryTime)
	}
}

func TestVersion4FalseVoucherCannotFailTheFirstBatchOfATerm(t *testing.T) {
	leader, attacker, _ := launchVouchingCluster(t)
	c := leader.cluster
	leader.machine.ResignLeadership()
	leader.startOperations(c.newTransfer(0, 1, 0))
	var next *testNode
	c.waitUntil("successor", func() bool {
		for _, n := range c.nodes {
			if n != leader && n.leader.next == n.self {
				next = n
			}
		}
		return next != nil
	})
	height := leader.ledger.NextHeight() + 1
	next.receiveFalseVoucher(attacker, 0)
	c.waitUntil("first batch", func() bool { return leader.ledger.NextHeight() > height })
	require.Zero(t, leader.follower.applied.Round)
}

func TestVersion4StaggeredSuspensionsAllowOneFailedRound(t *testing.T) {
	leader, attacker, _ := launchVouchingCluster(t)
	c := leader.cluster
	// The attacker has sent its notice to all others almost ten minutes ago.
	for _, n := range c.nodes {
		if n != leader {
			n.HandleMessage(attacker.self, peer.LaneReplica, encodeMessage(kindForgeryNotice, &forgeryNotice{}))
			c.RunFor(time.Millisecond)
			n.vouchers.forgeryTime = n.vouchers.forgeryTime.Add(-vouchingSuspension + 5*time.Second)
		}
	}
	failedRoundCount := 0
	for range 2 {
		current, _ := c.findLeaderAndVoter()
		current.receiveFalseVoucher(attacker, 0)
		c.RunFor(6 * time.Second)
		if after, _ := c.findLeaderAndVoter(); after != current {
			failedRoundCount++
		}
	}
	require.Equal(t, 1, failedRoundCount)
}

func TestVersion4ClientWithInvalidSignaturesFailsNoRound(t *testing.T) {
	leader, entryNode, _ := launchVouchingCluster(t)
	forged := leader.cluster.newTransfer(0, 1, 0)
	forged.Signature[0]++

	require.ErrorIs(t, entryNode.submitOperation(forged).Err, ErrInvalidSignature)
	require.NoError(t, entryNode.submitOperation(leader.cluster.newTransfer(0, 1, 0)).Err)

	require.Equal(t, leader.self, entryNode.machine.Leader())
	require.Zero(t, leader.vouchers.forgeryTime)
}

func TestVouchedOperationsNeedOneClaimEach(t *testing.T) {
	write := protocol.Operation{Chain: 1, Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: []byte{1}}
	for claimCount := range 3 {
		message := vouchedOperations{make([]mempool.Claim, claimCount), forwardedOperations{[]protocol.Operation{write}}}
		_, err := decodeMessage(encodeMessage(kindVouchedOperations, &message))
		require.Equal(t, claimCount == 1, err == nil, "%d claims: %v", claimCount, err)
	}
}
