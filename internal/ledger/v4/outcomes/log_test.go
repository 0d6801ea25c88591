package outcomes

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const startTime protocol.Timestamp = 1_800_000_000_000

func newOutcome(random *rand.Rand, idTime protocol.Timestamp) v4.Outcome {
	var entropy [16]byte
	binary.LittleEndian.PutUint64(entropy[8:], random.Uint64())
	payer := protocol.ChainID(random.IntN(250_000))
	return v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: payer, ID: protocol.ComposeOperationID(idTime, entropy)},
		Chain:      payer, BlockHeight: 1000, Result: protocol.ResultApplied, ShortDigest: [v4.ShortDigestBytes]byte{entropy[9]},
		Targets: []v4.Target{{Recipient: 9000, First: protocol.Sequence(random.Uint32()), Count: 1}},
	}
}

func commitBatch(log *Log, parameters *protocol.Parameters, header v4.SegmentHeader, outcomes []v4.Outcome) {
	var update Update
	update.Start(log, header, v4.ComputeCoveredFrom(parameters, header.Timestamp))
	for index := range outcomes {
		update.AddOutcome(&outcomes[index])
	}
	update.Finish()
	log.Commit(&update)
}

func readPiece(log *Log, piece Piece) (segments [][]byte) {
	for index := piece.Start; index < piece.End; index++ {
		segments = append(segments, log.GetSegment(index))
	}
	return segments
}

// copyLog restores log from its pieces, last first.
func copyLog(t require.TestingT, log *Log) *Log {
	state := log.GetState()
	loader, err := NewLoader(state, log.AppendOutline(nil))
	require.NoError(t, err)
	if len(log.segments) > 0 {
		loader.DeferOldSegments(log.segments[len(log.segments)-1].Timestamp, protocol.DefaultParameters().OperationTTL)
	}
	for index, piece := range slices.Backward(ListPieces(&state)) {
		require.NoError(t, loader.AddPiece(index, readPiece(log, piece)))
	}
	copied, err := loader.Finish()
	require.NoError(t, err)
	return copied
}

func TestLogFindsExactlyTheOutcomesThatItCovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parameters := protocol.DefaultParameters()
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		type recorded struct {
			outcome v4.Outcome
			batch   v4.SegmentHeader
		}
		var history []recorded
		log, restored := NewLog(), NewLog()
		header := v4.SegmentHeader{Timestamp: startTime}
		for range rapid.IntRange(1, 300).Draw(t, "batchCount") {
			header.Height++
			header.Timestamp += protocol.Timestamp(random.IntN(5000))
			var outcomes []v4.Outcome
			for range random.IntN(6) {
				outcome := newOutcome(random, header.Timestamp+protocol.Timestamp(random.IntN(120_000)-60_000))
				if len(history) > 0 && random.IntN(4) == 0 { // A hop can follow its operation after any delay.
					outcome.OutcomeKey = history[random.IntN(len(history))].outcome.OutcomeKey
					outcome.Kind, outcome.Leg = v4.OutcomeForwarded+v4.OutcomeKind(random.IntN(2)), uint16(len(history))
					outcome.Result, outcome.ShortDigest = 0, [v4.ShortDigestBytes]byte{}
				}
				outcomes = append(outcomes, outcome)
				history = append(history, recorded{outcome, header})
			}
			var discarded Update
			discarded.Start(log, header, header.Timestamp)
			discarded.AddOutcome(new(newOutcome(random, header.Timestamp)))
			discarded.Finish()
			commitBatch(log, &parameters, header, outcomes)
			commitBatch(restored, &parameters, header, outcomes)
			require.Equal(t, log.GetState(), restored.GetState())
			if random.IntN(50) == 0 {
				restored = copyLog(t, restored)
			}
		}
		for _, expected := range history {
			isCovered := log.CoversTime(expected.batch.Timestamp)
			require.True(t, isCovered || header.Timestamp.Sub(expected.batch.Timestamp) > parameters.OutcomeRetention)
			for _, searched := range []*Log{log, restored} {
				var actual recorded
				var found bool
				actual.batch, found = searched.FindOutcome(expected.outcome.OutcomeKey, &actual.outcome)
				require.Equal(t, isCovered, found)
				if found {
					require.Equal(t, expected, actual)
				}
				absent := expected.outcome.OutcomeKey
				absent.ID[15] ^= 1
				_, found = searched.FindOutcome(absent, &actual.outcome)
				require.False(t, found)
			}
		}
	})
}

func TestOnlyAQueryForAnExpiredIDIndexesTheOldSegments(t *testing.T) {
	parameters := protocol.DefaultParameters()
	log, random := NewLog(), rand.New(rand.NewPCG(1, 1))
	var outcomes []v4.Outcome
	header := v4.SegmentHeader{Timestamp: startTime}
	for range 240 {
		header.Height++
		header.Timestamp += 1000
		outcomes = append(outcomes, newOutcome(random, header.Timestamp.Add(parameters.OperationTTL)))
		commitBatch(log, &parameters, header, outcomes[len(outcomes)-1:])
	}
	restored := copyLog(t, log)
	oldestValidTime := header.Timestamp.Add(-parameters.OperationTTL)
	_, found := restored.FindOutcome(newOutcome(random, oldestValidTime).OutcomeKey, new(v4.Outcome))
	require.False(t, found)
	require.Empty(t, restored.deferred.index.tables)

	for _, expected := range slices.Backward(outcomes) {
		_, found := restored.FindOutcome(expected.OutcomeKey, new(v4.Outcome))
		require.True(t, found)
		require.True(t, expected.ID.Timestamp() < oldestValidTime || len(restored.deferred.index.tables) == 0)
	}
	require.NotEmpty(t, restored.deferred.index.tables)

	header.Timestamp = header.Timestamp.Add(parameters.OutcomeRetention - parameters.OperationTTL)
	commitBatch(restored, &parameters, header, nil)
	require.Nil(t, restored.deferred)
}

func TestOldSegmentsAreIndexedWhileBatchesCommit(t *testing.T) {
	parameters := protocol.DefaultParameters()
	log, random := NewLog(), rand.New(rand.NewPCG(1, 1))
	var outcomes []v4.Outcome
	header := v4.SegmentHeader{Timestamp: startTime}
	commitBatches := func(log *Log, count int) {
		for range count {
			header.Height++
			header.Timestamp += 1000
			outcomes = append(outcomes, newOutcome(random, header.Timestamp))
			commitBatch(log, &parameters, header, outcomes[len(outcomes)-1:])
		}
	}
	commitBatches(log, 300)
	restored := copyLog(t, log)
	var build sync.WaitGroup
	build.Go(restored.PrepareOldIndex())
	commitBatches(restored, 60)
	build.Wait()

	require.NotEmpty(t, restored.deferred.index.tables)
	for _, expected := range outcomes {
		_, found := restored.FindOutcome(expected.OutcomeKey, new(v4.Outcome))
		require.Equal(t, restored.CoversTime(expected.ID.Timestamp()), found)
	}
}

func TestOutcomeOutlivesItsIDWithAShortRetention(t *testing.T) {
	parameters := protocol.DefaultParameters()
	parameters.OutcomeRetention = 61 * time.Second
	log, random := NewLog(), rand.New(rand.NewPCG(1, 1))
	executedAt := startTime + 9999
	outcome := newOutcome(random, executedAt.Add(parameters.OperationTTL))
	commitBatch(log, &parameters, v4.SegmentHeader{Height: 1, Timestamp: executedAt}, []v4.Outcome{outcome})

	lastValidTime := outcome.ID.Timestamp().Add(parameters.OperationTTL)
	commitBatch(log, &parameters, v4.SegmentHeader{Height: 2, Timestamp: lastValidTime}, nil)
	_, found := log.FindOutcome(outcome.OutcomeKey, new(v4.Outcome))
	require.True(t, found)

	commitBatch(log, &parameters, v4.SegmentHeader{Height: 3, Timestamp: lastValidTime + 1}, nil)
	_, found = log.FindOutcome(outcome.OutcomeKey, new(v4.Outcome))
	require.False(t, found)
	require.Empty(t, log.segments)
	require.Empty(t, log.index.tables)
}

func fillLog(batchCount, outcomesPerBatch int) *Log {
	parameters := protocol.DefaultParameters()
	log, random := NewLog(), rand.New(rand.NewPCG(1, 1))
	outcomes := make([]v4.Outcome, outcomesPerBatch)
	for height := range batchCount {
		header := v4.SegmentHeader{Height: protocol.BatchHeight(height + 1), Timestamp: startTime + protocol.Timestamp(60*height)}
		for index := range outcomes {
			outcomes[index] = newOutcome(random, header.Timestamp)
		}
		commitBatch(log, &parameters, header, outcomes)
	}
	return log
}

func TestLoaderRejectsAlteredData(t *testing.T) {
	log := fillLog(5300, 1)
	state, outline := log.GetState(), log.AppendOutline(nil)
	require.NotZero(t, state.ExpiredCount%pieceSegments)
	for index := range outline {
		altered := slices.Clone(outline)
		altered[index] ^= 1
		_, err := NewLoader(state, altered)
		require.ErrorIs(t, err, ErrInvalidData, "byte %d", index)
	}

	loader, err := NewLoader(state, outline)
	require.NoError(t, err)
	pieces := ListPieces(&state)
	segments := readPiece(log, pieces[1])
	altered := slices.Clone(segments)
	altered[5] = append(slices.Clone(altered[5]), 0)
	for _, invalid := range [][][]byte{nil, altered, segments[1:], readPiece(log, pieces[2])} {
		require.ErrorIs(t, loader.AddPiece(1, invalid), ErrInvalidData)
	}
	require.ErrorIs(t, loader.AddPiece(len(pieces), segments), ErrInvalidData)
	require.NoError(t, loader.AddPiece(1, segments))
	_, err = loader.Finish()
	require.Error(t, err)
}

// BenchmarkLoad restores five minutes of one partition's outcomes at 5,000 payments/s.
func BenchmarkLoad(b *testing.B) {
	const batchCount, outcomesPerBatch = 5000, 300
	log := fillLog(batchCount, outcomesPerBatch)
	for b.Loop() {
		copyLog(b, log)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/batchCount/outcomesPerBatch, "ns/outcome")
	b.ReportMetric(float64(log.GetState().Segments.Bytes)/batchCount/outcomesPerBatch, "bytes/outcome")
}
