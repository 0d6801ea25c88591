package batchlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// testLog performs an offloaded write only in finishWrites.
type testLog struct {
	*Log
	write func()
	sent  []consensus.Message
}

func openTestLog(t *testing.T) *testLog {
	files, _, err := storage.OpenLog(vfs.NewMem(), "/log", 4<<10, nil)
	require.NoError(t, err)
	l := &testLog{}
	l.Log, err = Open(Config{
		Storage: files, Send: func(messages []consensus.Message) { l.sent = append(l.sent, messages...) },
		Offload: func(work, done func()) {
			require.Nil(t, l.write, "two writes at once")
			l.write = func() {
				work()
				done()
			}
		},
	}, nil)
	require.NoError(t, err)
	return l
}

func (l *testLog) finishWrites() {
	for l.write != nil {
		write := l.write
		l.write = nil
		write()
		l.Flush()
		for l.RunCallback() {
			continue
		}
	}
}

func (l *testLog) queueBatch(height protocol.BatchHeight) {
	for _, kind := range []storage.EntryKind{storage.EntryBody, storage.EntryCertificate} {
		l.appendEntry(storage.Entry{Kind: kind, Height: height, HeaderHash: protocol.Hash{byte(height)}, Data: []byte{1}})
	}
}

func TestCallbacksRunInOrderAfterTheirWrites(t *testing.T) {
	l := openTestLog(t)
	var observedBounds [][2]protocol.BatchHeight
	recordBounds := func() {
		first, last := l.config.Storage.Bounds()
		observedBounds = append(observedBounds, [2]protocol.BatchHeight{first, last})
	}
	l.queueBatch(1)
	l.Flush()
	l.RunWhenDurable(recordBounds) // The queue is empty, but a write is in progress.
	l.queueBatch(2)
	l.getOpenWrite().resetHeight = 100
	l.queueBatch(100)
	l.RunWhenDurable(recordBounds)
	require.False(t, l.RunCallback())
	l.finishWrites()
	require.Equal(t, [][2]protocol.BatchHeight{{1, 99}, {1, 100}}, observedBounds)
	require.Zero(t, l.QueuedBytes())
}

func TestMessagesWaitForEveryEarlierWrite(t *testing.T) {
	l := openTestLog(t)
	expected := []consensus.Message{{Payload: []byte("vote")}, {Payload: []byte("the vote again")}}
	l.PersistThenSend(&consensus.Output{VotingState: []byte{1}, Messages: expected[:1]})
	l.PersistThenSend(&consensus.Output{Messages: expected[1:]})
	require.Empty(t, l.sent)
	l.finishWrites()
	require.Equal(t, expected, l.sent)
}

func FuzzDecodeDurableState(f *testing.F) {
	floor := protocoltest.NewCommittee(4, 1).CertifyHeader(protocol.Header{Height: 1, ReplayFrom: 1}, protocol.PhaseCommit)
	protocoltest.FuzzDecoder(f, &durableState{machineState: []byte{1}, floor: floor})
}
