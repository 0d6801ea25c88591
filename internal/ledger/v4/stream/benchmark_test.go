package stream

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// paymentLoad is one of six partitions, in which each batch sends and consumes one message per payment, checkpoints
// both chains, and applies the acks of the batch before the previous one. Partition 5 acknowledges nothing if it is halted.
type paymentLoad struct {
	set            *Set
	update         Update
	random         *rand.Rand
	chains         []protocol.ChainID
	outgoing       []v4.Message
	incoming       [][]*v4.Message
	record         []v4.Message
	ack            v4.Ack
	previousStates []v4.StreamState
	runningCount   int
}

func newPaymentLoad(t testing.TB, paymentCount, haltedMessageCount int) *paymentLoad {
	parameters := &protocol.Parameters{PartitionCount: 6}
	load := &paymentLoad{
		set: NewSet(parameters, 0), random: rand.New(rand.NewPCG(1, 1)), chains: findChains(parameters, 0, 40_000),
		previousStates: make([]v4.StreamState, 6), runningCount: 6,
	}
	if haltedMessageCount > 0 {
		load.runningCount = 5
		backlog := makeCredits(findChains(parameters, 0, 80_000)[40_000:], findChains(parameters, 5, 1)[0], haltedMessageCount/10)
		for range 10 {
			commitBatch(t, load.set, nil, backlog)
		}
	}
	for partition := range protocol.PartitionID(load.runningCount) {
		peer := findChains(parameters, partition, 10_000)[9_999:]
		load.outgoing = append(load.outgoing, makeCredits(load.chains, peer[0], paymentCount/load.runningCount)...)
		load.incoming = append(load.incoming, listPointers(makeCredits(peer, load.chains[9_999], paymentCount/load.runningCount)))
	}
	return load
}

func (l *paymentLoad) runBatch(t testing.TB) {
	l.update.Reset(l.set)
	for partition := range protocol.PartitionID(l.runningCount) {
		committed, sent := &l.set.states[partition], &l.previousStates[partition].Sent
		frontier := l.set.peers[partition].sent.GetFrontier(sent.Length)
		l.ack = v4.Ack{Partition: partition, Length: sent.Length, Bytes: sent.Bytes, Peaks: frontier.AppendNewPeaks(l.ack.Peaks[:0], committed.Acked.Length)}
		for index, message := range l.incoming[partition] {
			message.Sequence = protocol.Sequence(committed.Consumed.Length) + protocol.Sequence(index+1)
		}
		if l.update.ApplyAck(&l.ack) != nil || l.update.ConsumeRange(partition, l.incoming[partition]) != nil {
			t.Fatalf("input of partition %d is invalid", partition)
		}
	}
	for index := range l.outgoing {
		message := &l.outgoing[index]
		message.Sender = l.chains[l.random.IntN(len(l.chains))]
		message.Payer = message.Sender
		l.update.AppendMessage(message)
		l.record = l.update.AppendUnfinished(l.record[:0], message.Sender)
		l.record = l.update.AppendUnfinished(l.record[:0], l.chains[l.random.IntN(len(l.chains))])
	}
	l.update.Finish()
	copy(l.previousStates, l.set.states)
	l.set.Commit(&l.update)
}

func BenchmarkPayment(b *testing.B) {
	for _, size := range [][2]int{{60, 0}, {300, 0}, {3000, 0}, {300, 2_000_000}} {
		b.Run(fmt.Sprintf("batch=%d/halted=%d", size[0], size[1]), func(b *testing.B) {
			load := newPaymentLoad(b, size[0], size[1])
			for range 200 {
				load.runBatch(b)
			}
			b.ReportAllocs()
			for b.Loop() {
				load.runBatch(b)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size[0]), "ns/payment")
		})
	}
}

// One source's part of a batch, without the votes: what its provider, the leader and each voter do beside the execution.
func BenchmarkDelivery(b *testing.B) {
	for _, messageCount := range []int{50, 5000} {
		first, second := newExchange(b)
		first.pay(second, messageCount)
		request := Request{Start: 3, MaxBytes: MaxRangeBytes}
		payload := codec.Encode(first.provide(second, request))
		require.NoError(b, second.receive(first))
		selection, position := second.selectInputs(2*messageCount), second.getPosition()
		evidence := selection.EncodeEvidence(0)
		second.execute(selection)
		run := func(role string, sentBytes int, work func() error) {
			b.Run(fmt.Sprintf("%s/messages=%d", role, messageCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := work(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(sentBytes), "sent-B")
			})
		}
		run("provider", len(payload), func() error {
			payload = first.set.BuildDelivery(first.tip, &first.congestion, 1, &request).AppendTo(payload[:0])
			return nil
		})
		run("leader", len(evidence), func() error {
			second.receiver.discardBuffer(0)
			delivery, err := codec.Decode[Delivery](payload)
			if err == nil {
				_, err = second.receiver.AddDelivery(delivery, position)
				second.receiver.Select(2*messageCount, position).EncodeEvidence(0)
			}
			return err
		})
		run("voter", 0, func() error {
			_, err := second.update.VerifyEvidence(second.verifier, position.Tip, position.Next, evidence)
			return err
		})
	}
}

func BenchmarkRebuild(b *testing.B) {
	set, senders := makeMerchantBacklog(b)
	var records [][]v4.Message
	for _, sender := range senders {
		records = append(records, set.AppendUnfinished(nil, sender))
	}
	before := measureHeap()
	var rebuilt *Set
	for b.Loop() {
		rebuilder := startRebuild(b, set)
		for _, record := range records {
			rebuilder.AddMessages(record)
		}
		rebuilt = rebuilder.Finish()
	}
	b.ReportMetric(float64(measureHeap()-before)/(300*4000), "retained-B/message")
	require.False(b, rebuilt.HasGap())
	runtime.KeepAlive(records)
	runtime.KeepAlive(set)
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
