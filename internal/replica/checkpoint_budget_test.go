package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// sizeDelayedSender stands in for the CPU time of a batch, which virtual time omits: a
// consensus message takes time in proportion to its size.
type sizeDelayedSender struct{ *testNode }

func (s sizeDelayedSender) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	const delayPerByte = 10 * time.Microsecond
	var delay time.Duration
	if lane == peer.LaneConsensus {
		delay = time.Duration(len(payload)) * delayPerByte
	}
	s.cluster.Schedule(delay, func() { s.testNode.Send(to, partition, lane, payload) })
}

func withChainCount(chainCount protocol.ChainID) genesisOption {
	return func(c *testCluster) {
		for id := protocol.ChainID(testChainCount); id < chainCount; id++ {
			c.accounts = append(c.accounts, genesis.Account{ID: id, Owner: ownerSigner.PublicKey(), Kind: protocol.ChainAccount, Balance: 1000})
		}
	}
}

// measureSettlement submits random transfers to n for duration, and calls afterTransfer after each.
func (n *testNode) measureSettlement(duration time.Duration, afterTransfer func()) (p99 time.Duration, checkpointCount int) {
	const transferInterval = 25 * time.Millisecond
	c, random := n.cluster, rand.New(rand.NewPCG(n.cluster.operationCount, 0))
	var latencies []time.Duration
	cancel := n.subscribeDecoded(func(batch *protocol.CertifiedBatch) {
		checkpointCount += len(batch.Body.Checkpoints)
		for _, block := range batch.Body.Blocks {
			if block.Checkpoint != nil { // Version 4 lists them among the blocks.
				checkpointCount++
			}
			for _, credit := range block.Consumed {
				latencies = append(latencies, c.Now().Sub(credit.OperationID.Timestamp().Time()))
			}
		}
	})
	defer cancel()
	for range duration / transferInterval {
		sender := random.IntN(len(c.accounts))
		n.startOperations(c.newTransfer(protocol.ChainID(sender), protocol.ChainID((sender+1)%len(c.accounts)), 0))
		afterTransfer()
		c.RunFor(transferInterval)
	}
	require.NotEmpty(c.t, latencies)
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], checkpointCount
}

// Each request goes only to the leader, so no node's own account of the peer covers all of them.
func TestPeerThatKeepsRequestingCheckpointsCannotDoubleP99(t *testing.T) {
	t.Parallel()
	const chainCount, interval = 500, 10 * time.Second
	// latePivotNotice is the message of statesync that requests checkpoints and savepoints.
	latePivotNotice := []byte{5, 1}
	var everyChain checkpointRequest
	for id := range protocol.ChainID(chainCount) {
		everyChain.chains = append(everyChain.chains, id)
	}
	for name, request := range map[string]struct {
		lane    peer.Lane
		payload []byte
	}{
		"full checkpoint":   {peer.LaneReplica, encodeMessage(kindCheckpointRequest, &checkpointRequest{coverHeight: math.MaxUint32})},
		"every chain by ID": {peer.LaneReplica, encodeMessage(kindCheckpointRequest, &everyChain)},
		"late pivot":        {peer.LaneSnapshots, latePivotNotice},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.Sender = sizeDelayedSender{config.Sender.(*testNode)} },
				withChainCount(chainCount), withLeaderTerm(interval/2), func(c *testCluster) { c.committee.Genesis.CheckpointInterval = interval })
			n, requester := c.nodes[0], c.nodes[1]
			sendRequest := func() { requester.Send(n.machine.Leader(), 0, request.lane, request.payload) }
			n.measureSettlement(interval, func() {})
			usualP99, usualCount := n.measureSettlement(interval, func() {})

			var checkpointCount int
			for range 5 {
				var p99 time.Duration
				p99, checkpointCount = n.measureSettlement(interval, sendRequest)
				t.Logf("p99 %s with %d checkpoints, against %s with %d", p99, checkpointCount, usualP99, usualCount)
				if genesisVersion < protocol.Version4 { // In version 4, a full checkpoint finds most changed chains covered already.
					require.Greater(t, checkpointCount, usualCount*5/4, "the requests have no effect")
				}
				require.Less(t, p99, 2*usualP99)
			}
			require.Less(t, checkpointCount, budgetPassesPerInterval*chainCount*11/10)
		})
	}
}

func TestQueuedRequestsOfOnePeerDoNotDelayThoseOfAnother(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	var unknownChains checkpointRequest
	for index := range protocol.ChainID(maxCheckpointRequests) {
		unknownChains.chains = append(unknownChains.chains, testChainCount+index)
	}
	n := c.nodes[0]
	c.nodes[1].Send(n.machine.Leader(), 0, peer.LaneReplica, encodeMessage(kindCheckpointRequest, &unknownChains))

	var results []error
	n.RequestCheckpoint(2, func(err error) { results = append(results, err) })
	c.RunFor(4 * n.options.BatchInterval)

	require.Equal(t, []error{nil}, results)
}
