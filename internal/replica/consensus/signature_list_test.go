package consensus

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const listedCheckCount = 200

// listTraffic holds the lists that one call of SendSignatureList has caused.
type listTraffic struct {
	leader     *node
	sentCounts map[*node]int
	received   map[*node][]*signatureListMessage
}

func sendSignatureList(t *testing.T, memberCount int, isSupported func(*node) bool) (*cluster, listTraffic) {
	t.Helper()
	c := launchCluster(t, 1, memberCount, 0)
	supportedKeys := map[protocol.PublicKey]bool{}
	for _, n := range c.nodes {
		supportedKeys[n.machine.key] = isSupported(n)
		n.machine.config.HasCurrentWireVersion = func(key protocol.PublicKey) bool { return supportedKeys[key] }
	}
	require.True(t, c.runUntil(time.Minute, func() bool {
		leader := c.findLeader()
		if leader == nil {
			return false
		}
		_, canPropose := leader.machine.CanPropose()
		for _, n := range c.nodes {
			canPropose = canPropose && n.machine.position == leader.machine.position
		}
		return canPropose && leader.machine.canSplitChecks()
	}))
	traffic := listTraffic{c.findLeader(), map[*node]int{}, map[*node][]*signatureListMessage{}}
	c.filter = func(from, to *node, sent message) bool {
		list, isList := sent.(*signatureListMessage)
		if isList {
			traffic.sentCounts[from]++
			traffic.received[to] = append(traffic.received[to], list)
		}
		return sent.getKind() != kindProposal
	}
	checks := make([]protocol.SignatureCheck, listedCheckCount)
	for index := range checks {
		checks[index].Digest = sha256.Sum256([]byte{byte(index)})
	}
	traffic.leader.machine.SendSignatureList(traffic.leader.getTime(), checks, 50*time.Millisecond)
	traffic.leader.processOutput()
	c.runFor(50 * time.Millisecond)
	return c, traffic
}

func TestEachVoterGetsOneListWithOnlyItsHalf(t *testing.T) {
	t.Parallel()
	c, traffic := sendSignatureList(t, 40, func(*node) bool { return true })

	require.Equal(t, 6, traffic.sentCounts[traffic.leader])
	for _, n := range c.nodes {
		require.LessOrEqual(t, traffic.sentCounts[n], 6)
		if n == traffic.leader {
			continue
		}
		require.Len(t, traffic.received[n], 1)
		list := traffic.received[n][0]
		require.Equal(t, list.height, n.machine.lists.acceptedHeight)
		require.InDelta(t, listedCheckCount/2, len(list.checks), listedCheckCount/10)
		for _, check := range list.checks {
			require.Equal(t, protocol.GetMemberHalf(n.machine.committee.self), protocol.GetOperationHalf(check.Digest))
		}
	}
}

func TestListIsSentOnlyIfSignaturesAreANotablePartOfTheBatch(t *testing.T) {
	t.Parallel()
	options := DefaultProposalOptions()
	require.True(t, options.isListUseful(280, 50*time.Millisecond))
	require.False(t, options.isListUseful(280, time.Second))
	require.False(t, options.isListUseful(10, time.Millisecond))
}

func TestMemberOfThePreviousReleaseGetsNoList(t *testing.T) {
	t.Parallel()
	isSupported := func(n *node) bool { return n.index%3 != 0 }
	c, traffic := sendSignatureList(t, 16, isSupported)

	for _, n := range c.nodes {
		require.Equal(t, isSupported(n) && n != traffic.leader, len(traffic.received[n]) > 0, "member %d", n.index)
	}
}

func TestOnlyTheLeadersListForTheOwnHalfIsAccepted(t *testing.T) {
	t.Parallel()
	c, traffic := sendSignatureList(t, 16, func(*node) bool { return true })
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == traffic.leader })
	voter := others[0]
	getHalf := func(n *node) protocol.Half { return protocol.GetMemberHalf(n.machine.committee.self) }
	forger := others[slices.IndexFunc(others, func(n *node) bool { return getHalf(n) != getHalf(voter) })]
	genuine := traffic.received[voter][0]
	emptied := *genuine
	emptied.checks = nil
	deliverList := func(list *signatureListMessage) *SignatureList {
		require.NoError(t, voter.machine.HandleMessage(voter.getTime(), forger.machine.key, encodeMessage(list)))
		return voter.machine.TakeOutput().SignatureList
	}
	voter.machine.lists.acceptedHeight = 0

	require.Nil(t, deliverList(&emptied), "an empty list would displace the leader's at no penalty")
	require.Nil(t, deliverList(traffic.received[forger][0]), "the other half's list is empty for this voter")

	accepted := deliverList(genuine)
	require.Len(t, accepted.Checks, len(genuine.checks))
	require.Equal(t, traffic.leader.machine.key, accepted.Sender, "a penalty must not fall on the forwarder")
}
