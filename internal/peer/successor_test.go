package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// startMember starts the node of the member with the given name in a protocoltest committee.
func startMember(t *testing.T, verifier *protocol.Verifier, name string) *testNode {
	node := startNode(t, "test", 'z', 0, func(config *Config) {
		config.Verifier, config.PrivateKey = verifier, merkle.ComputeHash([]byte(name))
	})
	node.entry.Key, node.entry.Name = node.self.key, name
	return node
}

func TestUnknownKeyPresentsCommitteeChangesToASmallCommittee(t *testing.T) {
	for memberCount, expectedEpoch := range map[int]protocol.Epoch{1: 2, 4: 0} {
		genesis := protocoltest.NewCommittee(memberCount, 1)
		committee, current := genesis, genesis.NewVerifier(t)
		for range 2 {
			next, change := committee.ProposeSuccessor()
			require.NoError(t, current.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
			committee = next
		}
		founder, successor := startMember(t, genesis.NewVerifier(t), "member-0-0"), startMember(t, current, "member-2-0")
		successor.SetNodes([]Node{founder.entry})
		successor.Send(founder.entry.Key, 0, LaneConsensus, nil)
		waitUntil(t, func() bool { return founder.Status().HandshakeFailures > 0 })
		require.Equal(t, expectedEpoch, founder.verifier.LatestEpoch().Epoch)
		if expectedEpoch > 0 {
			sendUntilReceived(t, successor, founder)
		}
	}
}

func TestMemberWithATrustRootPresentsTheEarlierChanges(t *testing.T) {
	genesis := protocoltest.NewCommittee(1, 1)
	next, change := genesis.ProposeSuccessor()
	verifier, err := protocol.NewVerifier(genesis.Genesis, protocol.Ed25519, &next.Record)
	require.NoError(t, err)
	verifier.RetainEarlierChanges([]*protocol.EpochChange{genesis.CertifyChange(change, protocol.ResultApplied)})
	founder, successor := startMember(t, genesis.NewVerifier(t), "member-0-0"), startMember(t, verifier, "member-1-0")
	successor.SetNodes([]Node{founder.entry})
	successor.Send(founder.entry.Key, 0, LaneConsensus, nil)
	waitUntil(t, func() bool { return founder.Status().HandshakeFailures > 0 })
	require.EqualValues(t, 1, founder.verifier.LatestEpoch().Epoch)
}

func TestUnknownKeyCannotPresentAChangeOfAnotherNetwork(t *testing.T) {
	other := protocoltest.NewCommittee(1, 2)
	_, change := other.ProposeSuccessor()
	verifier := other.NewVerifier(t)
	require.NoError(t, verifier.AddEpochChange(other.CertifyChange(change, protocol.ResultApplied)))
	founder, stranger := startMember(t, protocoltest.NewCommittee(1, 1).NewVerifier(t), "member-0-0"), startMember(t, verifier, "member-1-0")
	stranger.SetNodes([]Node{founder.entry})
	stranger.Send(founder.entry.Key, 0, LaneConsensus, nil)
	waitUntil(t, func() bool { return founder.Status().HandshakeFailures > 0 })
	require.Zero(t, founder.verifier.LatestEpoch().Epoch)
	require.Empty(t, founder.messages)
}
