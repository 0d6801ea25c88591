package stream

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// findChains returns the lowest count chains of partition.
func findChains(parameters *protocol.Parameters, partition protocol.PartitionID, count int) (chains []protocol.ChainID) {
	for id := protocol.ChainID(0); len(chains) < count; id++ {
		if parameters.PartitionOf(id) == partition {
			chains = append(chains, id)
		}
	}
	return chains
}

func newCredit(sender, recipient protocol.ChainID, amount int) v4.Message {
	return v4.Message{BlockHeight: 1, Message: protocol.Message{
		Kind: protocol.MessageCredit, Sender: sender, Payer: sender, Recipient: recipient, Amount: protocol.Amount(amount),
	}}
}

// drawMessage returns a credit, sometimes with a reference, or a refund of the partition.
func drawMessage(random *rand.Rand, senders []protocol.ChainID) v4.Message {
	message := newCredit(senders[random.IntN(1+random.IntN(len(senders)))], protocol.ChainID(random.IntN(1000)), random.IntN(1<<30))
	switch random.IntN(8) {
	case 0:
		message.Kind, message.BlockHeight = protocol.MessageRefund, 0
	case 1:
		for range 1 + random.IntN(200) {
			message.Data = append(message.Data, byte(random.Uint32()))
		}
	}
	return message
}

func computeFrontier(messages []v4.Message) (frontier accumulator.Frontier, prefix v4.Prefix) {
	for index := range messages {
		frontier.AppendLeaf(sha256.Sum256(messages[index].AppendLeafPreimage(nil)))
		prefix.Bytes += uint64(len(messages[index].AppendContent(nil)))
	}
	prefix.Length, prefix.Root = frontier.Length(), frontier.ComputeRoot()
	return frontier, prefix
}

func computePrefix(messages []v4.Message) v4.Prefix {
	_, prefix := computeFrontier(messages)
	return prefix
}

// model is the outgoing streams of one partition, with their whole history.
type model struct {
	sent  [][]v4.Message
	acked []int
}

func newModel(partitionCount int) *model {
	return &model{sent: make([][]v4.Message, partitionCount), acked: make([]int, partitionCount)}
}

func (m *model) clone() *model {
	cloned := newModel(len(m.sent))
	copy(cloned.acked, m.acked)
	for index, sent := range m.sent {
		cloned.sent[index] = sent[:len(sent):len(sent)]
	}
	return cloned
}

func (m *model) takeAck(destination protocol.PartitionID, length int) *v4.Ack {
	frontier, prefix := computeFrontier(m.sent[destination][:length])
	peaks := frontier.AppendNewPeaks(nil, uint64(m.acked[destination]))
	m.acked[destination] = length
	return &v4.Ack{Partition: destination, Length: prefix.Length, Bytes: prefix.Bytes, Peaks: peaks}
}

func (m *model) listUnacked(keep func(*v4.Message) bool) (messages []v4.Message) {
	for destination, sent := range m.sent {
		for _, message := range sent[m.acked[destination]:] {
			if keep(&message) {
				messages = append(messages, message)
			}
		}
	}
	return messages
}

func (m *model) listUnfinished(sender protocol.ChainID) []v4.Message {
	return m.listUnacked(func(message *v4.Message) bool { return message.Sender == sender && message.BlockHeight != 0 })
}

func (m *model) computeRefundsRoot(t testing.TB, parameters *protocol.Parameters) merkle.Ref {
	var edits merkle.Batch
	for _, refund := range m.listUnacked(func(message *v4.Message) bool { return message.BlockHeight == 0 }) {
		key := encodeRefundKey(parameters.PartitionOf(refund.Recipient), uint64(refund.Sequence))
		edits.Set(key[:], refund.AppendContent(nil))
	}
	refunds, err := merkle.OpenMap(RefundLayout, merkle.Ref{}, nil).Apply(&edits)
	require.NoError(t, err)
	return refunds.Root()
}

// executeRandomBatch applies the same random acks and messages to update and to m.
func (m *model) executeRandomBatch(t testing.TB, random *rand.Rand, update *Update, senders []protocol.ChainID) {
	for destination, sent := range m.sent {
		if random.IntN(3) == 0 {
			length := len(sent) - random.IntN(len(sent)-m.acked[destination]+1)*random.IntN(2)
			require.NoError(t, update.ApplyAck(m.takeAck(protocol.PartitionID(destination), length)))
		}
	}
	for range random.IntN(1 << random.IntN(9)) {
		message := drawMessage(random, senders)
		destination := update.AppendMessage(&message)
		m.sent[destination] = append(m.sent[destination], message)
		require.EqualValues(t, len(m.sent[destination]), message.Sequence)
	}
}

// requireFinish finishes update and compares it with m.
func (m *model) requireFinish(t testing.TB, update *Update) {
	states, refunds := update.Finish()
	for destination, sent := range m.sent {
		require.Equal(t, computePrefix(sent), states[destination].Sent)
		require.Equal(t, computePrefix(sent[:m.acked[destination]]), states[destination].Acked)
		messageCount, byteCount := update.GetBacklog(protocol.PartitionID(destination))
		unacked := computePrefix(sent[m.acked[destination]:])
		require.Equal(t, [2]uint64{unacked.Length, unacked.Bytes}, [2]uint64{messageCount, byteCount})
	}
	require.Equal(t, m.computeRefundsRoot(t, update.set.parameters), refunds)
}

type recordSource interface {
	AppendUnfinished(buffer []v4.Message, sender protocol.ChainID) []v4.Message
}

func (m *model) requireRecords(t testing.TB, source recordSource, senders []protocol.ChainID) {
	for _, sender := range senders {
		require.Equal(t, m.listUnfinished(sender), source.AppendUnfinished(nil, sender), "record of chain %d", sender)
		if set, isCommitted := source.(*Set); isCommitted {
			require.Len(t, m.listUnfinished(sender), int(set.CountUnfinished(sender)), "count of chain %d", sender)
		}
	}
}

// pageStore is a merkle.PageSource in memory.
type pageStore map[merkle.Hash][]byte

func (s pageStore) ReadPage(ref merkle.Ref) ([]byte, error) { return s[ref.Hash], nil }

// startRebuild saves set, and returns the Rebuilder of that savepoint.
func startRebuild(t testing.TB, set *Set) *Rebuilder {
	added, _, err := merkle.Diff(merkle.Map{}, set.Refunds())
	require.NoError(t, err)
	pages := pageStore{}
	for _, page := range added {
		pages[page.Ref.Hash] = page.Data
	}
	header := &protocol.Header{Partition: set.partition, MessagesRoot: v4.ComputeStreamsRoot(set.States())}
	rebuilder, err := NewRebuilder(set.parameters, header, set.AppendSnapshot(nil), set.Refunds().Root(), pages)
	require.NoError(t, err)
	return rebuilder
}

// commitBatch commits one batch that applies acks and sends messages, whose sequences it sets.
func commitBatch(t testing.TB, set *Set, acks []*v4.Ack, messages []v4.Message) {
	var update Update
	update.Reset(set)
	for _, ack := range acks {
		require.NoError(t, update.ApplyAck(ack))
	}
	for index := range messages {
		update.AppendMessage(&messages[index])
	}
	update.Finish()
	set.Commit(&update)
}

// makeCredits returns count credits from senders, in rotation, to recipient.
func makeCredits(senders []protocol.ChainID, recipient protocol.ChainID, count int) []v4.Message {
	messages := make([]v4.Message, count)
	for index := range messages {
		messages[index] = newCredit(senders[index%len(senders)], recipient, index+1)
	}
	return messages
}
