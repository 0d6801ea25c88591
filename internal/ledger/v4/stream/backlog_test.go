package stream

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func TestCountOfALongBacklogFollowsSendsAndAcks(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 2}
	set, random := NewSet(parameters, 0), rand.New(rand.NewPCG(1, 1))
	senders, recipient := findChains(parameters, 0, 2), findChains(parameters, 1, 1)[0]
	sendMessages := func(count int) {
		commitBatch(t, set, nil, makeCredits(senders[:1+random.IntN(2)], recipient, count))
	}
	for range 8 { // The ordinals of a list then wrap around.
		sendMessages(30_000)
	}
	var record []v4.Message
	for range 30 {
		backlog, _ := set.GetBacklog(1)
		commitBatch(t, set, []*v4.Ack{makeAck(set, 1, set.States()[1].Acked.Length+random.Uint64N(backlog/2+1))}, nil)
		sendMessages(random.IntN(300) + 1)
		for _, sender := range senders {
			record = set.AppendUnfinished(record[:0], sender)
			require.EqualValues(t, len(record), set.CountUnfinished(sender))
		}
	}
}

func BenchmarkCountUnfinished(b *testing.B) {
	parameters := &protocol.Parameters{PartitionCount: 2}
	set, senders := NewSet(parameters, 0), findChains(parameters, 0, 1)
	for range 10 {
		commitBatch(b, set, nil, makeCredits(senders, findChains(parameters, 1, 1)[0], 100_000))
	}
	for b.Loop() {
		set.CountUnfinished(senders[0])
	}
}
