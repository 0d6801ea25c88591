package stream

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// fetchRepairs returns the number of answers that the stream to partition 1 needed.
func fetchRepairs(t *testing.T, joiner, provider *node) (answerCount int) {
	for ; ; answerCount++ {
		request, found := joiner.set.BuildRepairRequest(1)
		if !found {
			return answerCount
		}
		hasProgressed, err := joiner.set.ApplyRepair(transmit(t, provider.set.BuildRepair(transmit(t, &request))))
		require.NoError(t, err)
		require.True(t, hasProgressed)
	}
}

// One chain is refused, so its record is absent. The node votes, and another member provides the stream until the repair.
func TestANodeWithAGapVotesAndIsRepaired(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 40)
	refused := source.chains[2]
	joiner := source.restore(func(message *v4.Message) bool { return message.Sender != refused })
	require.Len(t, joiner.set.ListGaps(), 10)
	require.Equal(t, "messages 3 to 3 of the stream to partition 1 are missing", joiner.set.ListGaps()[0].String())

	destination.consume(joiner, 40)
	require.Empty(t, destination.consumed[0])
	destination.consume(source, 13)
	require.NoError(t, source.receive(destination))
	require.NoError(t, joiner.receive(destination))
	require.Empty(t, joiner.selectInputs(0).Acks, "it cannot prove the ack")
	ack, messages := source.selectInputs(0), makeCredits(source.chains, destination.chains[0], 6)
	source.commit(ack, messages)
	joiner.commit(ack, messages)
	require.Equal(t, source.set.States(), joiner.set.States())
	require.Equal(t, source.set.AppendUnfinished(nil, source.chains[0]), joiner.set.AppendUnfinished(nil, source.chains[0]))

	require.Equal(t, 1, fetchRepairs(t, joiner, source))
	require.False(t, joiner.set.HasGap())
	require.Equal(t, source.set.AppendUnfinished(nil, refused), joiner.set.AppendUnfinished(nil, refused))
	destination.useSet(destination.set)
	destination.consume(joiner, 100)
	require.Equal(t, source.sent[1], destination.consumed[0])
}

func TestRepairsReplaceAWrongMessageAmongMany(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 1<<15+100)
	joiner := source.restore(func(message *v4.Message) bool {
		if message.Sequence == 20_000 {
			message.Sender = source.chains[0]
		}
		return message.Sequence != 1<<15+50
	})
	require.Equal(t, []Gap{{v4.Range{Start: 1<<15 + 49, Count: 1, Partition: 1}, GapMissing}}, joiner.set.ListGaps())
	require.Equal(t, 3, fetchRepairs(t, joiner, source))
	require.False(t, joiner.set.HasGap())
	for _, sender := range source.chains {
		require.Equal(t, source.set.AppendUnfinished(nil, sender), joiner.set.AppendUnfinished(nil, sender))
	}
}

// No member has the message any more, but the destination had consumed it.
func TestTheConsumedFrontierBridgesAGapThatEveryMemberHas(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 20)
	destination.consume(source, 10)
	destination.useSet(destination.set)
	restarted := source.restore(func(message *v4.Message) bool { return message.Sequence != 5 })
	restarted.consume(destination, 0)
	require.False(t, restarted.set.HasGap())
	destination.consume(restarted, 10)
	require.Equal(t, source.sent[1], destination.consumed[0])
}

func TestAGapThatEveryMemberHasDoesNotHoldBackTheOppositeStream(t *testing.T) {
	n := newNetwork(t, 2)
	first, second := n.nodes[0], n.nodes[1]
	first.pay(second, 20)
	first = first.restore(func(message *v4.Message) bool { return message.Sequence != 5 })
	second.pay(first, 7)
	first.consume(second, 7)
	second.consume(first, 20)
	require.Empty(t, second.consumed[0])
	require.EqualValues(t, 7, second.set.States()[0].Acked.Length)
}

func TestEveryByteOfARepairIsVerified(t *testing.T) {
	n := newNetwork(t, 2)
	source := n.nodes[0]
	source.pay(n.nodes[1], 20)
	joiner := source.restore(func(message *v4.Message) bool { return message.Sequence != 6 })
	request, _ := joiner.set.BuildRepairRequest(1)
	encoded := codec.Encode(source.set.BuildRepair(&request))
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		if repair, err := codec.Decode[Repair](changed); err == nil {
			hasProgressed, _ := joiner.set.ApplyRepair(repair)
			require.False(t, hasProgressed, "byte %d", index)
		}
	}
	require.Len(t, joiner.set.ListGaps(), 1)
	require.Nil(t, joiner.set.BuildRepair(&request))
	for _, invalid := range []RepairRequest{{2, 5, 6, 20}, {1, 6, 6, 20}, {1, 5, 21, 20}, {1, 5, 6, 21}, {1, 1 << 63, 6, 20}} {
		require.Nil(t, source.set.BuildRepair(&invalid), "%+v", invalid)
	}
}
