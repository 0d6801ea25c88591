package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

// messageFilter returns the payload to send, or nil to drop the message.
type messageFilter func(from, to protocol.PublicKey, lane peer.Lane, payload []byte) []byte

// filteredSender applies *filter, if it is not nil, to each outgoing message.
type filteredSender struct {
	peer.Sender
	self   protocol.PublicKey
	filter *messageFilter
}

func (s filteredSender) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if *s.filter != nil {
		payload = (*s.filter)(s.self, to, lane, payload)
	}
	if payload != nil {
		s.Sender.Send(to, partition, lane, payload)
	}
}

// launchDefaultCluster is launchCommittee with protocol.DefaultParameters and a messageFilter.
func launchDefaultCluster(t *testing.T, memberCount int, options ...genesisOption) (*testCluster, *messageFilter) {
	filter := new(messageFilter)
	useDefaults := func(c *testCluster) {
		c.committee.Genesis.Parameters = protocol.DefaultParameters()
		c.committee.Genesis.PartitionCount = 1
	}
	return launchCommittee(t, memberCount, func(config *Config) {
		config.Sender = filteredSender{config.Sender, config.Signer.PublicKey(), filter}
		config.PruneWithoutArchive = false
	}, append(options, useDefaults)...), filter
}

// alterVoterIndexes sets Vote.Member to protocol.MaxMembers in each certificate of a
// catchup.Response but the last and those of savepoints.
func alterVoterIndexes(t *testing.T, source *testNode, payload []byte) []byte {
	decoded, err := decodeMessage(payload)
	require.NoError(t, err)
	response := decoded.(*catchup.Response)
	for index := range max(len(response.Batches)-1, 0) {
		certificate, err := codec.Decode[protocol.Certificate](response.Batches[index].Certificate)
		require.NoError(t, err)
		parent, err := source.ReadBatch(certificate.Header.Height - 1)
		if err == nil && !source.network.IsSavepoint(&certificate.Header, parent.Certificate.Header.Timestamp) {
			certificate.Votes[0].Member = protocol.MaxMembers
			response.Batches[index].Certificate = codec.Encode(certificate)
		}
	}
	return encodeMessage(kindBatchResponse, response)
}

func TestFetchedVoterIndexDoesNotCrashTheNode(t *testing.T) {
	c, filter := launchDefaultCluster(t, 4)
	lagging, byzantine := c.nodes[0], c.nodes[1]
	*filter = func(from, _ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		if from == byzantine.self && lane == peer.LaneBatches {
			return alterVoterIndexes(t, byzantine, payload)
		}
		return payload
	}
	// Each restart draws its fetch source at random from the three peers.
	for restartCount := 1; restartCount <= 10; restartCount++ {
		lagging.loop.Stop()
		c.RunFor(6 * time.Second)
		lagging.restartProcess()
		require.NotPanics(t, c.waitUntilReady, "restart %d", restartCount)
	}
}

func TestHonestLogDoesNotForwardAlteredVoterIndex(t *testing.T) {
	c, filter := launchDefaultCluster(t, 7)
	first, second, byzantine := c.nodes[0], c.nodes[1], c.nodes[2]
	first.loop.Stop()
	second.loop.Stop()
	c.RunFor(10 * time.Second)

	// The filter drops the responses of the other peers, as if the node had drawn onlySource.
	onlySource := byzantine
	*filter = func(from, _ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		switch {
		case lane != peer.LaneBatches:
			return payload
		case from != onlySource.self:
			return nil
		case from == byzantine.self:
			return alterVoterIndexes(t, byzantine, payload)
		}
		return payload
	}
	first.restartProcess()
	func() {
		defer func() { t.Logf("first node: %v", recover()) }()
		c.RunFor(10 * time.Second)
	}()
	*filter, onlySource = nil, first
	first.restartProcess()
	c.RunFor(5 * time.Second)
	require.Equal(t, PhaseReady, first.Status().Phase)

	*filter = func(from, to protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		if lane == peer.LaneBatches && to == second.self && from != first.self {
			return nil
		}
		return payload
	}
	second.restartProcess()
	require.NotPanics(t, func() { c.RunFor(10 * time.Second) }, "the only source of the second node is honest")
}

func TestProposalValidityDoesNotDependOnTheTrustRoot(t *testing.T) {
	c, _ := launchDefaultCluster(t, 4)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	n.startSecondEpoch()
	c.RunFor(time.Minute)
	configureSender := c.configure
	c.configure = func(config *Config) {
		configureSender(config)
		var err error
		config.Verifier, err = protocol.NewVerifier(c.committee.Genesis, protocol.Ed25519, n.config.Verifier.LatestEpoch())
		require.NoError(t, err)
	}
	for _, restarted := range c.nodes[2:] {
		restarted.restartProcess()
		c.RunFor(5 * time.Second)
		c.waitUntilReady()
	}
	c.RunFor(10 * time.Second)

	// The change is public, and no signature covers the operation ID.
	change := n.config.Verifier.ListEpochChanges(0)[0].Block.FindCommitteeChange()
	startCount := n.machine.Status().Counters.RoundChanges
	c.RunFor(time.Minute)
	require.Equal(t, startCount, n.machine.Status().Counters.RoundChanges, "control: round changes before the request")
	n.startOperations(&protocol.Operation{Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee, Change: change})
	c.RunFor(time.Minute)
	require.Zero(t, n.machine.Status().Counters.RoundChanges-startCount, "round changes among 4 honest members after one unsigned request")
}
