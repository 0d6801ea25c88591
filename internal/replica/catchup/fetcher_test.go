package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// fetcherFixture is a member of four that lacks batch 1. The first byte of a peer's key is 1, 2 or 3.
type fetcherFixture struct {
	*Fetcher
	now       time.Time
	bulkBytes [4]uint64
}

func newFetcherFixture(t *testing.T) *fetcherFixture {
	f := &fetcherFixture{now: protocoltest.GenesisTime.Time()}
	f.Fetcher = NewFetcher(&Config{
		Verifier: protocoltest.NewCommittee(4, 1).NewVerifier(t), Rand: rand.New(rand.NewPCG(1, 1)), MinTimeout: time.Second, MaxBytes: 1 << 20,
		Flow:      peer.NewFlowController(func(key protocol.PublicKey) uint64 { return f.bulkBytes[key[0]] }),
		ListPeers: func() []protocol.PublicKey { return []protocol.PublicKey{{1}, {2}, {3}} }, IsRestoreQueued: func() bool { return false },
	})
	return f
}

// sendRequest lets the source answer without the batch, or time out if getResponse returns nil.
func (f *fetcherFixture) sendRequest(isLastBatch bool, getResponse func(source byte) *Response) {
	for !f.IsRequestDue(f.now) {
		f.now = f.Deadline()
	}
	f.StartRequest(1, isLastBatch, f.now)
	if response := getResponse(f.Source()[0]); response != nil {
		f.AcceptResponse(f.Source(), response, 1, f.now)
	}
}

func TestJoinersAreAskedLast(t *testing.T) {
	f := newFetcherFixture(t)
	for range 10 {
		var sources []byte
		for range 3 {
			f.config.Flow.Joiners.RecordNotice(protocol.PublicKey{2}, f.now)
			f.sendRequest(false, func(source byte) *Response {
				sources = append(sources, source)
				return &Response{From: 1}
			})
		}
		require.EqualValues(t, 2, sources[2])
	}
}

func TestJoinerWithTheLatestCertificateIsAskedFirstForItsBatch(t *testing.T) {
	f := newFetcherFixture(t)
	f.config.Flow.Joiners.RecordNotice(protocol.PublicKey{2}, f.now)
	f.SetHint(protocol.PublicKey{2})
	f.StartRequest(1, true, f.now)
	require.Equal(t, protocol.PublicKey{2}, f.Source())
}

func TestOnePeerCannotClaimThatABatchIsPruned(t *testing.T) {
	f := newFetcherFixture(t)
	claimAsFirstPeer := func(source byte) *Response { return &Response{From: 1, Pruned: source == 1} }
	for range 30 {
		f.sendRequest(true, claimAsFirstPeer)
		require.False(t, f.SawPruned(), "the other members may not have the certificate yet")
	}
	for range 2 {
		f.sendRequest(false, claimAsFirstPeer)
		require.False(t, f.SawPruned(), "a peer has not been asked since a later batch is known")
	}
	f.sendRequest(false, claimAsFirstPeer)
	require.True(t, f.SawPruned(), "no peer has the batch")

	f.Reset()
	for _, expected := range []bool{false, true} {
		f.sendRequest(false, func(byte) *Response { return &Response{From: 1, Pruned: true} })
		require.Equal(t, expected, f.SawPruned())
	}
}

func TestDataFromOnePeerDoesNotHideThatNoPeerHasABatch(t *testing.T) {
	for name, test := range map[string]struct {
		senderCount       int
		areOthersSilent   bool
		expectedPassCount int
	}{
		"one faulty sender":      {1, false, 5},
		"a link that is shared":  {2, false, 0},
		"answers that are stuck": {1, true, 0},
	} {
		f := newFetcherFixture(t)
		for range 3*5 + 1 {
			f.sendRequest(true, func(source byte) *Response {
				for index := range test.senderCount {
					f.bulkBytes[1+index]++
				}
				if source == 1 || test.areOthersSilent {
					return nil
				}
				return &Response{From: 1}
			})
		}
		require.Equal(t, test.expectedPassCount, f.FailedPasses(), name)
	}
}

func TestDataFromOnePeerExtendsOnlyOnePass(t *testing.T) {
	f := newFetcherFixture(t)
	start := f.now
	for f.FailedPasses() < 20 {
		for !f.IsRequestDue(f.now) {
			f.now = f.Deadline()
			f.bulkBytes[1] += 16 << 10
		}
		f.StartRequest(1, true, f.now)
		if f.Source()[0] != 1 {
			f.AcceptResponse(f.Source(), &Response{From: 1}, 1, f.now)
		}
	}
	require.WithinRange(t, f.now, start.Add(time.Minute), start.Add(2*time.Minute))
	require.NotNil(t, f.AcceptResponse(protocol.PublicKey{1}, &Response{From: 1, Batches: make([]Batch, 1)}, 1, f.now), "a late response counts")
}

// fetchBatches returns the time taken for batchCount batches. getResponse returns a source's delay and number of batches.
func (f *fetcherFixture) fetchBatches(batchCount int, getResponse func(source byte) (time.Duration, int)) time.Duration {
	start := f.now
	for remainingCount := batchCount; remainingCount > 0; {
		for !f.IsRequestDue(f.now) {
			f.now = f.Deadline()
		}
		f.StartRequest(1, remainingCount == 1, f.now)
		delay, count := getResponse(f.Source()[0])
		if f.now.Add(delay).After(f.Deadline()) {
			continue
		}
		f.now, remainingCount = f.now.Add(delay), remainingCount-count
		if transfer := f.AcceptResponse(f.Source(), &Response{From: 1, Batches: make([]Batch, count)}, 1, f.now); transfer != nil {
			f.FinishResponse(transfer, Outcome{ArrivalTime: f.now, AppendedBytes: count << 10, IsFarBehind: remainingCount > 16}, f.now)
		}
	}
	return f.now.Sub(start)
}

func TestSlowFirstSourceDoesNotRemainTheOnlySource(t *testing.T) {
	for _, batchCount := range []int{15, 200} {
		for seed := range uint64(20) {
			f := newFetcherFixture(t)
			f.config.Rand, f.source = rand.New(rand.NewPCG(seed, 1)), protocol.PublicKey{1}
			duration := f.fetchBatches(batchCount, func(source byte) (time.Duration, int) {
				if source == 1 {
					return 900 * time.Millisecond, 1
				}
				return 50 * time.Millisecond, 50
			})
			require.Less(t, duration, 2*time.Second, "batchCount %d, seed %d", batchCount, seed)
		}
	}
}

func TestSourceCannotRaiseItsOwnTimeout(t *testing.T) {
	f := newFetcherFixture(t)
	for range 10 {
		f.SetHint(protocol.PublicKey{1})
		duration := f.fetchBatches(1, func(source byte) (time.Duration, int) {
			if source == 1 {
				return f.Deadline().Sub(f.now), 1
			}
			return 50 * time.Millisecond, 1
		})
		require.Less(t, duration, 2*f.config.MinTimeout)
	}
}

func TestSlowSoleHolderCausesNoFailedPass(t *testing.T) {
	f := newFetcherFixture(t)
	f.config.Flow.RecordResponse(&peer.Transfer{Source: protocol.PublicKey{1}, StartTime: f.now.Add(-2 * time.Second)}, f.now, 1<<10)
	f.source = protocol.PublicKey{1}
	duration := f.fetchBatches(20, func(source byte) (time.Duration, int) {
		require.Zero(t, f.FailedPasses())
		if source == 1 {
			return 2 * time.Second, 1
		}
		return time.Millisecond, 0
	})
	require.Less(t, duration, 45*time.Second)
}

func TestSilentMajorityOfPeersTakesABoundedShareOfTheTime(t *testing.T) {
	const batchCount, responseTime = 400, 200 * time.Millisecond
	f := newFetcherFixture(t)
	f.config.Flow = peer.NewFlowController(nil)
	f.config.ListPeers = func() (keys []protocol.PublicKey) {
		for index := range byte(30) {
			keys = append(keys, protocol.PublicKey{1 + index})
		}
		return keys
	}
	duration := f.fetchBatches(batchCount, func(source byte) (time.Duration, int) {
		if source > 14 {
			return time.Hour, 0
		}
		return responseTime, 1
	})
	require.Less(t, duration, batchCount*responseTime*3/2)
}
