package replica

import (
	"testing"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// ownAdminNode is the other node of a sole validator. It hosts the admin partition, and only answers epoch requests.
type ownAdminNode struct {
	requester *testNode
	change    *protocol.EpochChange
}

func (a ownAdminNode) ListPeers() []peer.Info { return nil }

func (a ownAdminNode) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	n := a.requester
	if to == n.self && partition == n.network.PartitionOf(protocol.AdminChain) && lane == peer.LaneReplica && messageKind(payload[0]) == kindEpochRequest {
		n.HandleMessage(to, lane, encodeMessage(kindEpochResponse, &epochResponse{[]protocol.EpochChange{*a.change}}))
	}
}

func TestNodeLearnsMissedCommitteeChangeFromItsOwnValidator(t *testing.T) {
	c, committee := launchCommittee(t, 1, nil), protocoltest.NewCommittee(1, 2)
	n := c.nodes[0]
	_, change := committee.ProposeSuccessor()
	c.configure = func(config *Config) {
		config.Genesis, config.Verifier = committee.Genesis, committee.NewVerifier(t)
		config.Partition = 1 - committee.Network.PartitionOf(protocol.AdminChain)
		config.Sender = ownAdminNode{n, committee.CertifyChange(change, protocol.ResultApplied)}
	}
	n.eraseLogAndStore()
	n.restartProcess()

	c.waitUntil("epoch 1", func() bool { return n.config.Verifier.LatestEpoch().Epoch == 1 })
}
