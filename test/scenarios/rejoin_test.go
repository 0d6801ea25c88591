package scenarios

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/demo"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// F1. The demo also fails if a log keeps the sending batches, or a payment arrives twice or out of order.
func TestUndeliveredPaymentsSurviveRestoreOfEveryValidator(t *testing.T) {
	runOnEachVersion(t, testnet.Spec{}, func(t *testing.T, spec testnet.Spec) {
		reserveCores(t, demo.ValidatorCount)
		ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
		defer cancel()

		result, err := demo.Run(ctx, t.TempDir(), demo.Options{ProtocolVersion: spec.ProtocolVersion}, t.Output())

		require.NoError(t, err)
		require.EqualValues(t, demo.HeldPaymentCount, result.UnfinishedMessages)
		require.Len(t, result.Restores, demo.ValidatorCount)
		for _, restore := range result.Restores {
			require.EqualValues(t, demo.HeldPaymentCount, restore.RebuiltOutboxMessages, restore.Validator)
			require.Positive(t, restore.DownloadedBytes, restore.Validator)
		}
		require.Equal(t, demo.HeldPaymentCount, result.DeliveredPayments)
	})
}

// P2.
func TestValidatorWipedUnderLoadEqualsArchiveAndVotes(t *testing.T) {
	const sampleCount = 10
	s := startScenario(t, newSpec())
	joiners, archive := s.ListValidatorNodes(3), s.ListArchiveNodes()[0]
	s.waitUntilPruned(s.ListValidatorNodes())

	s.applyAction(s.Wipe, joiners)
	s.WaitUntilReady(joiners)
	require.GreaterOrEqual(t, s.countDownloadedBytes(t, joiners[0]), uint64(s.Spec.StateBytes))

	// A block hash covers the state hashes of all lower heights, so each sample checks those too.
	var samples []*cairnv1.Chain
	for range sampleCount {
		samples = append(samples, s.listChains(t, joiners[0])...)
		s.waitForSettlement()
	}
	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.finishWithAudit()
	s.requireBlocksOfArchive(archive, samples)
	s.requireEqualFields(archive, joiners[0])
}

// requireBlocksOfArchive compares each sample with the archive's block of the same chain and height.
func (s *scenario) requireBlocksOfArchive(archive localnet.Node, samples []*cairnv1.Chain) {
	type position struct{ chain, height uint64 }
	blocks := map[position]*cairnv1.Block{}
	for partition := range s.Spec.CountPartitions() {
		s.streamBatches(archive, client.PartitionID(partition), func(batch *client.CertifiedBatch) {
			for _, block := range client.DescribeBatch(batch).Blocks {
				blocks[position{block.Chain, block.Height}] = block
			}
		})
	}
	for _, sample := range samples {
		block := blocks[position{sample.Id, sample.Height}]
		if sample.Height > 0 {
			require.Equal(s.t, block.GetStateHash(), sample.StateHash, "chain %d at height %d", sample.Id, sample.Height)
			require.Equal(s.t, block.GetHash(), sample.BlockHash, "chain %d at height %d", sample.Id, sample.Height)
		}
	}
}

// requireEqualFields compares every field, record and relay channel of every chain on two idle nodes.
func (s *scenario) requireEqualFields(expectedNode, actualNode localnet.Node) {
	// The last checkpoints still add blocks after the load has stopped.
	s.waitUntil("both nodes list equal, checkpointed chains", func(c *assert.CollectT) {
		expected, actual := s.listChains(c, expectedNode), s.listChains(c, actualNode)
		require.Len(c, actual, len(expected))
		for index, chain := range expected {
			require.Equal(c, chain.Height, chain.CheckpointHeight)
			require.True(c, proto.Equal(chain, actual[index]), "chain is %v, expected %v", actual[index], chain)
		}
	})
	for chain := range client.ChainID(s.Spec.Chains) {
		require.EqualExportedValues(s.t, s.readContents(s.t, expectedNode, chain), s.readContents(s.t, actualNode, chain), "chain %d", chain)
	}
}

type chainContents struct {
	Records  []*cairnv1.Record
	Channels []*cairnv1.ChannelState
}

func (s *scenario) readContents(t require.TestingT, node localnet.Node, chain client.ChainID) chainContents {
	ctx, options := s.NewContext(), client.ReadOptions{Validator: &node.Key}
	query := &cairnv1.ChannelQuery{Chain: uint64(chain), Sender: new(uint64(relayChain)), Recipient: new(uint64(relayChain))}
	channels, err := s.client.GetChannels(ctx, s.client.Network().PartitionOf(chain), []*cairnv1.ChannelQuery{query}, options)
	require.NoError(t, err)
	contents := chainContents{Channels: channels.States}
	for pageToken := []byte(nil); ; {
		page, err := s.client.ListRecords(ctx, chain, pageToken, options)
		require.NoError(t, err)
		contents.Records = append(contents.Records, page.Records...)
		if pageToken = page.NextPageToken; len(pageToken) == 0 {
			return contents
		}
	}
}
