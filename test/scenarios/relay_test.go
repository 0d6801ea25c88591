package scenarios

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// P4 and P1.
func TestRelayWithPendingEventsCheckpointsAndDeliversThemAcrossRestore(t *testing.T) {
	runOnEachVersion(t, newSpec(), func(t *testing.T, spec testnet.Spec) {
		const checkpointCount = 3
		s := startIdleScenario(t, spec)
		subscribers := []client.ChainID{s.listQuietChains(0)[0], s.listQuietChains(1)[0], s.listQuietChains(1)[1]}
		for _, subscriber := range subscribers {
			s.submitOperation(client.NewApproveSubscriber(relayChain, subscriber), client.WaitSent)
			s.submitOperation(client.NewSubscribe(subscriber, relayChain), client.WaitSent)
		}
		s.WaitUntilDrained(s.ListNodes())

		// One subscriber lacks a quorum, so the relay always has a pending event. In version 4 it is parked, and the load keeps the outbox busy.
		s.stopChain(s.ListValidatorNodes(2, 3), subscribers[0])
		s.submitOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1, HasVia: true, Via: relayChain}), client.WaitCredited)
		s.startLoad()
		s.waitForCheckpoints(relayChain, checkpointCount)
		s.waitUntilPruned(s.ListValidatorNodes(0, 1))
		s.restoreEveryValidator()
		s.waitForSettlement()
		s.finishWithAudit()

		emitted, consumed := map[client.ChainID][]protocol.Message{}, map[client.ChainID][]protocol.Message{}
		forwardedCount, pendingCheckpointCount := 0, 0
		s.forEachBlock(relayChain, func(block *protocol.Block) {
			if block.Checkpoint != nil && block.Checkpoint.Unfinished.Count > 0 {
				pendingCheckpointCount++
			}
			for _, message := range block.Outgoing {
				if message.Kind == protocol.MessageEvent {
					emitted[message.Recipient] = append(emitted[message.Recipient], message)
				} else {
					forwardedCount++
				}
			}
		})
		require.GreaterOrEqual(t, pendingCheckpointCount, checkpointCount)
		s.requireCheckpointsOnSchedule(relayChain)
		for _, subscriber := range subscribers {
			s.forEachBlock(subscriber, func(block *protocol.Block) { consumed[subscriber] = append(consumed[subscriber], block.Consumed...) })
			require.Len(t, emitted[subscriber], forwardedCount, "events for chain %d", subscriber)
			require.Equal(t, emitted[subscriber], consumed[subscriber], "events for chain %d", subscriber)
		}
	})
}

// waitForCheckpoints returns when validator 0 has seen count further checkpoints of chain.
func (s *scenario) waitForCheckpoints(chain client.ChainID, count int) {
	heights := map[uint64]bool{}
	s.waitUntil("the chain is checkpointed", func(c *assert.CollectT) {
		response, err := s.readChain(s.ListValidatorNodes(0)[0], chain)
		require.NoError(c, err)
		heights[response.Chain.CheckpointHeight] = true
		require.Greater(c, len(heights), count)
	})
}

// forEachBlock visits the archive's blocks of chain in order.
func (s *scenario) forEachBlock(chain client.ChainID, visit func(*protocol.Block)) {
	s.streamBatches(s.ListArchiveNodes()[0], s.client.Network().PartitionOf(chain), func(batch *client.CertifiedBatch) {
		for index := range batch.Body.BlockCount() {
			if block := batch.Body.GetBlock(index); block.Chain == chain {
				visit(block)
			}
		}
	})
}

// requireCheckpointsOnSchedule bounds the batches that leave out an overdue checkpoint of
// chain. It counts batches, so the result does not depend on the machine's speed.
func (s *scenario) requireCheckpointsOnSchedule(chain client.ChainID) {
	const maxOverdueBatchCount = 10
	var deadline protocol.Timestamp
	overdueBatchCount := 0
	s.streamBatches(s.ListArchiveNodes()[0], s.client.Network().PartitionOf(chain), func(batch *client.CertifiedBatch) {
		header := &batch.Certificate.Header
		for index := range batch.Body.BlockCount() {
			switch block := batch.Body.GetBlock(index); {
			case block.Chain != chain:
			case block.Checkpoint != nil:
				deadline, overdueBatchCount = 0, 0
			case deadline == 0:
				deadline = header.Timestamp.Add(s.Spec.CheckpointInterval)
			}
		}
		if deadline != 0 && header.Timestamp > deadline {
			overdueBatchCount++
		}
		require.LessOrEqual(s.t, overdueBatchCount, maxOverdueBatchCount, "chain %d has no checkpoint at batch %d", chain, header.Height)
	})
}
