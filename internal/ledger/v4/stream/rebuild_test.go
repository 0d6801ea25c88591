package stream

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Each sender's record is from a random earlier batch, and the tail starts at the oldest of those. Some seeds omit a chain.
func TestRebuiltSetMatchesTheModel(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 3))
		parameters := &protocol.Parameters{PartitionCount: 3}
		senders := findChains(parameters, 0, 8)
		set, history := NewSet(parameters, 0), newModel(3)
		var update Update
		runBatch := func() {
			update.Reset(set)
			history.executeRandomBatch(t, random, &update, senders)
			history.requireFinish(t, &update)
			set.Commit(&update)
		}
		versions := []*model{history.clone()}
		for range 12 {
			runBatch()
			versions = append(versions, history.clone())
		}
		var available []v4.Message
		tailStart := len(versions) - 1
		for _, sender := range senders {
			height := len(versions) - 1 - random.IntN(4)
			available = append(available, versions[height].listUnfinished(sender)...)
			tailStart = min(tailStart, height)
		}
		for destination, sent := range history.sent {
			available = append(available, sent[len(versions[tailStart].sent[destination]):]...)
		}
		random.Shuffle(len(available), func(a, b int) { available[a], available[b] = available[b], available[a] })
		isRefused := func(message v4.Message) bool {
			return seed%2 == 1 && message.Sender == senders[0] && message.BlockHeight != 0
		}

		rebuilder := startRebuild(t, set)
		rebuilder.AddMessages(slices.DeleteFunc(available, isRefused))
		set = rebuilder.Finish()
		for range 12 {
			var missing []v4.Message
			for _, gap := range set.ListGaps() {
				require.Equal(t, GapMissing, gap.Cause)
				missing = append(missing, history.sent[gap.Partition][gap.Start:gap.End()]...)
			}
			require.Equal(t, history.listUnacked(func(message *v4.Message) bool {
				return isRefused(*message) && int(message.Sequence) <= len(versions[12].sent[parameters.PartitionOf(message.Recipient)])
			}), missing)
			require.Equal(t, len(missing) > 0, set.HasGap())
			history.requireRecords(t, set, senders[min(len(missing), 1):])
			runBatch()
		}
		set.RestoreMessages(versions[12].listUnfinished(senders[0]))
		require.False(t, set.HasGap())
		history.requireRecords(t, set, senders)
	}
}

// A merchant's messages all precede its checkpoint, so only its unfinished record has them (F1).
func TestRebuildOfThreeHundredMerchants(t *testing.T) {
	set, senders := makeMerchantBacklog(t)
	rebuilder := startRebuild(t, set)
	var record []v4.Message
	for _, sender := range slices.Backward(senders) {
		record = set.AppendUnfinished(record[:0], sender)
		require.Len(t, record, 4000)
		rebuilder.AddMessages(record)
	}
	rebuilt := rebuilder.Finish()
	require.Empty(t, rebuilt.ListGaps())
	require.False(t, rebuilt.HasGap())
	require.Equal(t, set.States(), rebuilt.States())
	require.Equal(t, record, rebuilt.AppendUnfinished(nil, senders[0]))
}

// makeMerchantBacklog returns a set in which each of 300 senders has 4,000 unacknowledged payments to 900 chains.
func makeMerchantBacklog(t testing.TB) (*Set, []protocol.ChainID) {
	parameters := &protocol.Parameters{PartitionCount: 6}
	set, senders := NewSet(parameters, 0), findChains(parameters, 0, 300)
	var messages []v4.Message
	for batch := range 40 {
		messages = messages[:0]
		for _, sender := range senders {
			for index := 100 * batch; index < 100*(batch+1); index++ {
				messages = append(messages, newCredit(sender, protocol.ChainID(10_000+index%900), index))
			}
		}
		commitBatch(t, set, nil, messages)
	}
	return set, senders
}

func TestRebuildReportsThePositionsOfWrongMessages(t *testing.T) {
	set := NewSet(&protocol.Parameters{PartitionCount: 1}, 0)
	messages := makeCredits([]protocol.ChainID{1, 2}, 3, 16+8+2)
	commitBatch(t, set, nil, messages)
	commitBatch(t, set, []*v4.Ack{makeAck(set, 0, 3)}, nil)
	changeMessage := func(index int) []v4.Message {
		changed := slices.Clone(messages)
		changed[index].Amount++
		return changed
	}
	for expected, added := range map[string][]v4.Message{
		"messages 6 to 7 of the stream to partition 0 are missing":                  slices.Delete(slices.Clone(messages), 5, 7),
		"messages 17 to 24 of the stream to partition 0 are not the certified ones": changeMessage(20),
		"messages 4 to 16 of the stream to partition 0 are not the certified ones":  changeMessage(5),
		"messages 21 to 21 of the stream to partition 0 are not the certified ones": slices.Concat(changeMessage(20), messages),
	} {
		rebuilder := startRebuild(t, set)
		rebuilder.AddMessages(added)
		rebuilt := rebuilder.Finish()
		require.Len(t, rebuilt.ListGaps(), 1)
		require.Equal(t, expected, rebuilt.ListGaps()[0].String())
		commitBatch(t, rebuilt, []*v4.Ack{makeAck(set, 0, 24)}, nil)
		require.False(t, rebuilt.HasGap(), "an ack beyond the gap ends it")
		require.Equal(t, messages[24:25], rebuilt.AppendUnfinished(nil, 1))
	}
}

func TestEveryByteOfASnapshotIsVerified(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 2}
	set := NewSet(parameters, 0)
	commitBatch(t, set, nil, makeCredits([]protocol.ChainID{0}, findChains(parameters, 1, 1)[0], 11))
	commitBatch(t, set, []*v4.Ack{makeAck(set, 1, 6)}, nil)
	header, snapshot := &protocol.Header{MessagesRoot: v4.ComputeStreamsRoot(set.States())}, set.AppendSnapshot(nil)
	states, _, err := DecodeSnapshot(parameters, header, snapshot)
	require.NoError(t, err)
	require.Equal(t, set.States(), states)
	for index := range snapshot {
		changed := slices.Clone(snapshot)
		changed[index] ^= 1
		_, err := NewRebuilder(parameters, header, changed, merkle.Ref{}, nil)
		require.ErrorIs(t, err, ErrInvalidSnapshot, "byte %d", index)
	}
}
