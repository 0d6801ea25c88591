package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const listedOperationCount = 60

// launchListingCluster returns a leader and a voter whose signature groups are recorded.
func launchListingCluster(t *testing.T) (leader, voter *testNode, recorder *groupRecorder) {
	c := launchCluster(t, func(config *Config) {
		config.GetWireVersion = func(protocol.PublicKey) peer.WireVersion { return peer.WireVersion4 }
		config.Options.Proposals.ListMaxDurationPerOperation, config.Options.Proposals.DraftMinItems = time.Second, 0
	}, withLeaderTerm(time.Hour))
	leader, voter = c.findLeaderAndVoter()
	for _, n := range c.nodes {
		n.loop.MaxOffloadDelay = 0
	}
	c.oneWayDelay = time.Millisecond
	recorder = &groupRecorder{Scheme: protocol.Ed25519}
	var err error
	voter.signatures.verifier, err = protocol.NewVerifier(c.committee.Genesis, recorder, nil)
	require.NoError(t, err)
	return leader, voter, recorder
}

// certifyOneBatch reports whether voter had an early job for a batch of listedOperationCount operations.
func certifyOneBatch(leader, voter *testNode) (hadEarlyJob bool) {
	c := leader.cluster
	leader.loop.MaxOffloadDelay = 200 * time.Millisecond // The build takes longer than a forwarded list.
	results := leader.startOperations(c.newTransfers(listedOperationCount)...)
	c.waitUntil("results", func() bool {
		early := voter.signatures.early[voter.ledger.NextHeight()]
		hadEarlyJob = hadEarlyJob || early != nil && early.isDone() && len(early.checks) > listedOperationCount/3
		return len(results) == listedOperationCount
	})
	for _, result := range results {
		require.NoError(c.t, result.Err)
	}
	leader.loop.MaxOffloadDelay = 0
	c.RunFor(500 * time.Millisecond)
	return hadEarlyJob
}

func TestVoterChecksItsShareInOneGroupBeforeTheProposalArrives(t *testing.T) {
	leader, voter, recorder := launchListingCluster(t)

	require.True(t, certifyOneBatch(leader, voter))

	require.Len(t, recorder.groups, 1)
	require.InDelta(t, listedOperationCount*2/3, len(recorder.groups[0]), listedOperationCount/5)
}

// sendUselessList gives voter a list of invalid signatures, which the leader has not signed.
func sendUselessList(from, voter *testNode) {
	const wireVersion, wireSignatureList, checkCount, checkBytes, signatureBytes = 1, 17, 30, 128, 64
	payload := codec.AppendUvarint([]byte{wireVersion, wireSignatureList}, voter.ledger.NextHeight())
	payload = codec.AppendCount(codec.AppendBool(payload, false), checkCount)
	for index := range checkCount*checkBytes + signatureBytes {
		payload = append(payload, byte(index%251))
	}
	voter.HandleMessage(from.self, peer.LaneConsensus, codec.AppendCount(payload, 0))
}

func TestListOfAnotherMemberCausesNoCheckAndDisplacesNothing(t *testing.T) {
	leader, voter, recorder := launchListingCluster(t)

	sendUselessList(voter, voter)

	require.True(t, certifyOneBatch(leader, voter))
	require.Len(t, recorder.groups, 1)
	require.NotContains(t, recorder.groups[0], false)
}

func TestUselessListCostsNoVoteAndSilencesItsLeaderForAWhile(t *testing.T) {
	leader, voter, recorder := launchListingCluster(t)
	timeoutCount := voter.machine.Status().Counters.Timeouts
	sendUselessList(leader, voter)
	require.False(t, certifyOneBatch(leader, voter), "a node accepts one list per height")
	require.Len(t, recorder.groups, 2)
	require.NotContains(t, recorder.groups[0], true)
	recorder.groups = nil

	sendUselessList(leader, voter)

	leader.cluster.RunFor(10 * time.Second)
	require.Empty(t, recorder.groups)
	require.Equal(t, leader.self, voter.machine.Leader())
	require.True(t, certifyOneBatch(leader, voter))
	require.Len(t, recorder.groups, 1)
	require.NotContains(t, recorder.groups[0], false)
	require.Equal(t, timeoutCount, voter.machine.Status().Counters.Timeouts)
}
