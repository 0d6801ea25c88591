package stream

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func TestCompetingUpdatesMatchTheModel(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		parameters := &protocol.Parameters{PartitionCount: []int{1, 3, 12}[seed%3]}
		senders := findChains(parameters, 0, []int{4, 3000}[seed%2])
		sampled := senders[:min(len(senders), 12)]
		set, committed := NewSet(parameters, 0), newModel(parameters.PartitionCount)
		var updates [2]Update
		for range 40 {
			var models [len(updates)]*model
			for index := range updates {
				models[index] = committed.clone()
				updates[index].Reset(set)
				models[index].executeRandomBatch(t, random, &updates[index], senders)
				models[index].requireRecords(t, &updates[index], sampled)
			}
			winner := random.IntN(len(updates))
			updates[1-winner].Finish()
			models[winner].requireFinish(t, &updates[winner])
			committed.requireRecords(t, set, sampled)
			for _, outgoing := range updates[winner].AppendOutgoing(nil) {
				require.Len(t, committed.sent[outgoing.Partition], int(outgoing.Start))
				require.Len(t, models[winner].sent[outgoing.Partition], int(outgoing.End()))
			}
			set.Commit(&updates[winner])
			committed = models[winner]
		}
		committed.requireRecords(t, set, senders)
	}
}

func listPointers(messages []v4.Message) (pointers []*v4.Message) {
	for index := range messages {
		pointers = append(pointers, &messages[index])
	}
	return pointers
}

func TestConsumedPrefixEqualsTheSentOne(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 2}
	source, destination := NewSet(parameters, 0), NewSet(parameters, 1)
	messages := makeCredits(findChains(parameters, 0, 3), findChains(parameters, 1, 1)[0], 20)
	commitBatch(t, source, nil, messages)
	var update Update
	update.Reset(destination)
	require.NoError(t, update.ConsumeRange(0, listPointers(messages[:7])))
	foreign := messages[7]
	foreign.Sender = foreign.Recipient
	for name, invalid := range map[string][]*v4.Message{
		"repeated": listPointers(messages[6:]), "skipped": listPointers(messages[8:]), "absent": {&messages[7], nil},
		"reordered": {&messages[7], &messages[9], &messages[8]}, "from another partition": {&foreign},
	} {
		require.ErrorIs(t, update.ConsumeRange(0, invalid), ErrInvalidInput, name)
	}
	require.ErrorIs(t, update.ConsumeRange(2, listPointers(messages[7:])), ErrInvalidInput)
	require.NoError(t, update.ConsumeRange(0, listPointers(messages[7:])))
	require.Zero(t, destination.States()[0].Consumed)
	update.Finish()
	destination.Commit(&update)
	require.Equal(t, source.States()[1].Sent, destination.States()[0].Consumed)
}

func TestApplyAckRejectsPrefixesOutsideTheStream(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 1}
	set, history := NewSet(parameters, 0), newModel(1)
	history.sent[0] = makeCredits([]protocol.ChainID{1}, 2, 12)
	commitBatch(t, set, nil, history.sent[0][:10])
	commitBatch(t, set, []*v4.Ack{history.takeAck(0, 4)}, nil)
	changeAck := func(length int, change func(*v4.Ack)) *v4.Ack {
		ack := history.clone().takeAck(0, length)
		change(ack)
		return ack
	}
	var update Update
	update.Reset(set)
	for name, ack := range map[string]*v4.Ack{
		"beyond the sent length":        history.clone().takeAck(0, 11),
		"below the acknowledged length": {Length: 3},
		"unknown partition":             changeAck(6, func(ack *v4.Ack) { ack.Partition = 1 }),
		"missing peak":                  changeAck(6, func(ack *v4.Ack) { ack.Peaks = nil }),
		"too many bytes":                changeAck(6, func(ack *v4.Ack) { ack.Bytes = 1 << 20 }),
		"other bytes at the old length": changeAck(4, func(ack *v4.Ack) { ack.Bytes++ }),
		"other root at the sent length": changeAck(10, func(ack *v4.Ack) { ack.Peaks[0][0]++ }),
	} {
		require.ErrorIs(t, update.ApplyAck(ack), ErrInvalidInput, name)
		require.Len(t, update.AppendUnfinished(nil, 1), 6, name)
	}
	require.NoError(t, update.ApplyAck(history.clone().takeAck(0, 4)))
	require.ErrorIs(t, update.ApplyAck(history.clone().takeAck(0, 6)), ErrInvalidInput, "second ack")
}

func TestCommitRefusesAnUpdateOfAnEarlierVersion(t *testing.T) {
	set := NewSet(&protocol.Parameters{PartitionCount: 1}, 0)
	var stale Update
	stale.Reset(set)
	stale.Finish()
	commitBatch(t, set, nil, nil)
	require.Panics(t, func() { set.Commit(&stale) })
}

func TestMemoryShrinksAfterABacklog(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 1}
	set, senders := NewSet(parameters, 0), findChains(parameters, 0, 100_000)
	commitBatch(t, set, nil, makeCredits(senders, 2, len(senders)))
	for range 3 {
		commitBatch(t, set, []*v4.Ack{makeAck(set, 0, set.States()[0].Sent.Length)}, nil)
	}
	require.LessOrEqual(t, cap(set.unacked.queues[0].data), retainedQueueBytes)
	require.Less(t, set.unacked.queues[0].entries.Capacity(), 10_000)
	require.Equal(t, minSlotCount, len(set.unacked.slots))
}

// makeAck returns the ack of the first length messages of a stream without a gap.
func makeAck(set *Set, destination protocol.PartitionID, length uint64) *v4.Ack {
	acked, frontier := set.States()[destination].Acked, set.peers[destination].sent.GetFrontier(length)
	return &v4.Ack{
		Partition: destination, Length: length, Peaks: frontier.AppendNewPeaks(nil, acked.Length),
		Bytes: acked.Bytes + uint64(len(set.unacked.queues[destination].getContents(acked.Length, length))),
	}
}

func TestRootsMatchTheirTestVectors(t *testing.T) {
	set := NewSet(&protocol.Parameters{PartitionCount: 2}, 0)
	refunds := makeCredits([]protocol.ChainID{0}, 0, 400)
	for index := range refunds {
		refunds[index].Kind, refunds[index].BlockHeight = protocol.MessageRefund, 0
		refunds[index].Recipient = protocol.ChainID(index)
	}
	commitBatch(t, set, nil, refunds)
	commitBatch(t, set, []*v4.Ack{makeAck(set, 1, 11)}, nil)
	require.Equal(t, "b189125c78138e72f8b440fa78cb9b8992c213814d3f7be1e127fd7486df57e0", v4.ComputeStreamsRoot(set.States()).String())
	require.Equal(t, "9bfa420ae584832777cc2a1176301b5d849e4e8c3e83a87803b75099f76e08f2", set.Refunds().Root().Hash.String())
}
