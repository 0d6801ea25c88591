package chain

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// exchangeMessages makes the merchant consume from or send to peer, and updates the expected channel.
func (l *testLedger) exchangeMessages(random *rand.Rand, peers []protocol.ChainID, expected map[protocol.ChainID]Channel) {
	var messages []protocol.Message
	var requests []Request
	l.context.Timestamp++
	for _, peer := range peers {
		channel := expected[peer]
		credit := protocol.Message{Kind: protocol.MessageCredit, Sender: peer, Payer: peer, Recipient: merchantChain, Amount: 1}
		switch random.IntN(5) {
		case 0:
			credit.Sequence = channel.Received // a duplicate
		case 1:
			credit.Sequence = channel.Received + 2
		case 2:
			channel.Sent++
			requests = append(requests, l.newTransfer(merchantChain, protocol.Leg{Recipient: peer, Amount: 1}))
		case 3:
			credit.HasFinalRecipient, channel.Sent, channel.RefundedAt = true, channel.Sent+1, l.context.Timestamp
			fallthrough
		default:
			channel.Received++
			credit.Sequence = channel.Received
		}
		messages, expected[peer] = append(messages, credit), channel
	}
	for _, ack := range l.executeBlock(merchantChain, messages, requests...).Acks {
		require.Equal(l.t, expected[ack.Sender].Received, ack.Sequence)
	}
}

func TestChannelsMatchOneMapAcrossMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, expected := newTestLedger(t), map[protocol.ChainID]Channel{}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		peerCount := rapid.SampledFrom([]int{20, 1500}).Draw(t, "peer count")
		stride := rapid.SampledFrom([]protocol.ChainID{1, 0x9e3779b97f4a7c15}).Draw(t, "stride")
		for step := range 12 {
			peers := make([]protocol.ChainID, 1+peerCount>>min(step, 3+random.IntN(4)))
			for index := range peers {
				peers[index] = protocol.ChainID(100+random.IntN(peerCount)) * stride
			}
			l.exchangeMessages(random, peers, expected)
			if random.IntN(2) == 0 {
				l.checkpointAndRestore(merchantChain)
			}
		}
		l.requireReplayMatchesLeader(merchantChain)
		actual, merchant := map[protocol.ChainID]Channel{}, l.getChain(merchantChain).voter
		for peer := range expected {
			channel, err := merchant.ReadChannel(peer)
			require.NoError(t, err)
			received, err := merchant.ReadReceived(peer)
			require.NoError(t, err)
			require.Equal(t, channel.Received, received)
			actual[peer] = channel
		}
		require.Equal(t, expected, actual)
	})
}

func TestCheckpointsMoveABoundedRangeOfChannelsInTurn(t *testing.T) {
	const channelCount = 3 * maxMovedChannels / 2
	l := newTestLedger(t)
	requireCounts := func(recentCount, coldCount int) {
		l.checkpointAndRestore(merchantChain)
		require.EqualValues(t, recentCount, l.getChain(merchantChain).voter.CountEntries(MapRecentChannels))
		require.EqualValues(t, coldCount, l.getChain(merchantChain).voter.CountEntries(MapColdChannels))
	}
	l.creditMerchant(channelCount, 1)
	requireCounts(channelCount-maxMovedChannels, maxMovedChannels)
	l.creditMerchant(maxMovedChannels, 2)
	requireCounts(maxMovedChannels, channelCount)
	requireCounts(0, channelCount)
	l.creditMerchant(channelCount/coldPerRecentChannel, 3)
	requireCounts(channelCount/coldPerRecentChannel, channelCount)
}

func TestCheckpointOfADrainMovesNoChannel(t *testing.T) {
	l := newTestLedger(t)
	l.creditMerchant(maxMovedChannels, 1)
	for _, isDraining := range []bool{true, false} {
		l.context.IsDraining = isDraining
		l.checkpointAndRestore(merchantChain)
		require.Equal(t, isDraining, l.getChain(merchantChain).voter.CountEntries(MapColdChannels) == 0)
	}
}

func TestVoterChecksTheSequencesOfColdChannelsThatReplayTrusts(t *testing.T) {
	for name, executeBlock := range map[string]func(*testLedger, protocol.Sequence){
		"received": func(l *testLedger, sequence protocol.Sequence) { l.creditMerchant(2, sequence) },
		"sent": func(l *testLedger, _ protocol.Sequence) {
			l.executeBlock(merchantChain, nil, l.newTransfer(merchantChain, protocol.Leg{Recipient: 7, Amount: 1}, protocol.Leg{Recipient: 8, Amount: 1}))
		},
	} {
		l := newTestLedger(t)
		executeBlock(l, 1)
		l.checkpointAndRestore(merchantChain)
		executeBlock(l, 2)
		merchant := l.getChain(merchantChain)
		_, err := merchant.run.replayRun(&l.replayer, pageStore{})
		require.NoError(t, err, name)

		block := merchant.run.blocks[0]
		verifyBlock := func(source PageSource) error {
			var draft Draft
			draft.Load(new(NewResident(merchant.run.base)), source)
			return draft.VerifyBlock(&l.context, block, block.ComputeHash(), nil)
		}
		require.NoError(t, verifyBlock(merchant.store), name)
		require.ErrorIs(t, verifyBlock(pageStore{}), errMissingPage, name)
		require.NotErrorIs(t, verifyBlock(pageStore{}), ErrBlockMismatch, name)

		// A Byzantine leader repeats a sequence, and states the hash that results from it.
		for _, messages := range [][]protocol.Message{block.Consumed, block.Outgoing} {
			for index := range messages {
				messages[index].Sequence = 1
			}
		}
		_, err = merchant.run.replayRun(&l.replayer, pageStore{})
		require.ErrorIs(t, err, ErrBlockMismatch, name)
		block.StateHash = l.replayer.draft.chain.ComputeStateHash()
		require.ErrorIs(t, verifyBlock(merchant.store), ErrBlockMismatch, name)
	}
}
