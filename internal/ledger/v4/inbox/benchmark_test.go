package inbox

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// A batch of 300 arrivals, none of which is parked.
func BenchmarkEmptyInbox(b *testing.B) {
	f := newFixture(b)
	b.ReportAllocs()
	for b.Loop() {
		update := f.resetUpdate()
		for recipient := range protocol.ChainID(300) {
			if isEmpty, _ := update.IsQueueEmpty(recipient, 1); !isEmpty {
				b.Fatal("queue is not empty")
			}
		}
		f.commit(nil, nil)
	}
}

// A leader's batch that parks and takes 100 messages of a relay with a backlog of 10,000, and a save every 100 batches.
func BenchmarkCongestedRelay(b *testing.B) {
	for _, senderCount := range []int{1, 10_000} {
		b.Run(fmt.Sprintf("senders=%d", senderCount), func(b *testing.B) {
			f, nextSender := newFixture(b), 0
			makeArrivals := func(count int) (messages []v4.Message) {
				for range count {
					nextSender += 7919
					messages = append(messages, f.newCredit(protocol.ChainID(nextSender%senderCount), 7))
				}
				return messages
			}
			f.commit(nil, makeArrivals(10_000))
			b.ReportAllocs()
			for b.Loop() {
				_, err := f.inbox.ListRecipients(nil)
				require.NoError(b, err)
				if f.commit(f.listNext(7, 100), makeArrivals(100)); f.time%100 == 0 {
					f.save()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*100), "ns/message")
		})
	}
}

// 100 stopped recipients with 10,000 messages each. One of every stride messages of the stream is parked.
func BenchmarkOpen(b *testing.B) {
	for _, stride := range []protocol.Sequence{1, 100} {
		b.Run(fmt.Sprintf("stride=%d", stride), func(b *testing.B) {
			f := newFixture(b)
			for recipient := range protocol.ChainID(100) {
				messages := f.makeCredits(1, recipient, 10_000)
				for index := range messages {
					messages[index].Sequence *= stride
				}
				f.commit(nil, messages)
			}
			f.save()
			f.inbox, f.update = nil, Update{}
			before := measureHeap()
			for b.Loop() {
				f.reopen()
			}
			b.ReportMetric(float64(measureHeap()-before)/float64(f.inbox.Count()), "retained-B/message")
		})
	}
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
