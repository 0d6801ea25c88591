package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// testRecorder has a clock that advances only by recordAfter.
type testRecorder struct {
	*Recorder
	time time.Time
}

func newTestRecorder() *testRecorder {
	r := &testRecorder{time: time.Unix(1000, 0)}
	r.Recorder = NewRecorder(func() time.Time { return r.time })
	return r
}

func (r *testRecorder) recordAfter(delay time.Duration, kind Kind, height protocol.BatchHeight) {
	r.time = r.time.Add(delay)
	r.Record(kind, height)
}

func (r *testRecorder) finishAfter(delay time.Duration, height protocol.BatchHeight) {
	r.time = r.time.Add(delay)
	r.FinishBatch(&protocol.Certificate{Header: protocol.Header{Height: height}}, 1)
}

func TestRecorderKeepsTheFirstVoteOfTheLatestProposal(t *testing.T) {
	r := newTestRecorder()
	r.recordAfter(0, ProposalReceived, 5)
	r.recordAfter(time.Millisecond, PrepareSent, 5)
	r.recordAfter(time.Second, ProposalReceived, 5)
	r.recordAfter(3*time.Millisecond, PrepareSent, 5)
	r.recordAfter(time.Millisecond, ProposalReceived, 6)
	r.recordAfter(time.Second, PrepareSent, 5)
	r.finishAfter(0, 5)

	batches := r.ListBatches(time.Time{})
	require.Len(t, batches, 1)
	require.Equal(t, 3*time.Millisecond, batches[0].MeasureInterval(ProposalReceived, PrepareSent))
	require.Zero(t, batches[0].MeasureInterval(BuildStarted, PrepareSent))
	require.Zero(t, batches[0].MeasureInterval(PrepareSent, Locked))
}

func TestRecorderRetainsOnlyRecentBatchesInOrder(t *testing.T) {
	r := newTestRecorder()
	const lastHeight = maxRecentBatches + 10
	for height := protocol.BatchHeight(1); height <= lastHeight; height++ {
		r.finishAfter(time.Millisecond, height)
	}
	batches := r.ListBatches(time.Time{})
	require.Len(t, batches, maxRecentBatches)
	for index, batch := range batches {
		require.EqualValues(t, 11+index, batch.Height)
	}
	require.Len(t, r.ListBatches(r.time.Add(-3*time.Millisecond)), 3)
	require.Empty(t, r.ListBatches(r.time))
}

func TestRecentDurationsIgnoreOnePauseAndExpire(t *testing.T) {
	r := newTestRecorder()
	write := r.MeasureWrites(func(work, _ func()) { work() })
	writeEachSecond := func(count int, duration time.Duration) {
		for range count {
			r.time = r.time.Truncate(time.Second).Add(time.Second)
			write(func() { r.time = r.time.Add(duration) }, nil)
		}
	}
	writeEachSecond(minRecentSeconds-1, time.Millisecond)
	require.Zero(t, r.GetRecent().LogWrite)
	writeEachSecond(1, 900*time.Millisecond)
	require.Equal(t, time.Millisecond, r.GetRecent().LogWrite)
	writeEachSecond(minRecentSeconds, 15*time.Millisecond)
	require.Equal(t, 15*time.Millisecond, r.GetRecent().LogWrite)
	r.time = r.time.Add(recentSeconds * time.Second)
	require.Zero(t, r.GetRecent().LogWrite)

	var totals Totals
	r.AddTotals(&totals)
	require.Equal(t, [len(BucketBounds) + 1]uint64{1: 4, 5: 5, 9: 1}, totals.LogWrites.Counts)
}
