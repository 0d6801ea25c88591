package outcomes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// newPaymentSegment has payments with consecutive stream positions, of which alterOutcome may change each.
func newPaymentSegment(parameters *protocol.Parameters, random *rand.Rand, count int, alterOutcome func(*v4.Outcome)) []byte {
	segment, cursors := (&v4.SegmentHeader{Height: 7, Timestamp: startTime}).AppendTo(nil), map[protocol.PartitionID]protocol.Sequence{}
	for range count {
		outcome := newOutcome(random, startTime-protocol.Timestamp(random.IntN(100)))
		target := &outcome.Targets[0]
		target.Recipient = protocol.ChainID(random.IntN(10_000))
		cursors[parameters.PartitionOf(target.Recipient)]++
		target.First = 5_000_000 + cursors[parameters.PartitionOf(target.Recipient)]
		alterOutcome(&outcome)
		segment = outcome.AppendTo(segment)
	}
	return segment
}

func requireUnpacked(t require.TestingT, parameters *protocol.Parameters, segments ...[]byte) {
	var packed [][]byte
	for _, segment := range segments {
		packed = append(packed, AppendPacked(nil, parameters, segment))
	}
	unpacked, err := Unpack(parameters, packed)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(segments, unpacked, slices.Equal))
}

func TestPackedPaymentsAreAFifthSmaller(t *testing.T) {
	parameters := &protocol.Parameters{PartitionCount: 6}
	segment := newPaymentSegment(parameters, rand.New(rand.NewPCG(1, 0)), 120, func(*v4.Outcome) {})
	require.Less(t, len(AppendPacked(nil, parameters, segment)), len(segment)*4/5)
	requireUnpacked(t, parameters, segment, nil, make([]byte, 3*maxTagValue), segment)
}

func TestUnpackRestoresAnySegmentAndSurvivesDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parameters := &protocol.Parameters{PartitionCount: rapid.IntRange(1, protocol.MaxPartitions).Draw(t, "partitions")}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		segment := newPaymentSegment(parameters, random, rapid.IntRange(0, 600).Draw(t, "count"), func(outcome *v4.Outcome) {
			switch target := &outcome.Targets[0]; random.IntN(12) {
			case 0:
				outcome.Kind = v4.OutcomeForwarded
			case 1:
				outcome.Result++
			case 2:
				outcome.Targets = slices.Repeat(outcome.Targets, random.IntN(3))
			case 3:
				target.Count = random.Uint64N(300)
			case 4:
				target.First, outcome.Payer = protocol.Sequence(1<<64-1-random.Uint64N(2)), protocol.ChainID(random.Uint64())
			case 5:
				limits := []protocol.Timestamp{maxIDLead, maxIDLead + 1, maxIDLead - maxTagValue, maxIDLead - maxTagValue - 1}
				outcome.ID = protocol.ComposeOperationID(startTime+limits[random.IntN(len(limits))], [16]byte{})
			}
		})
		damage := func(data []byte) []byte {
			data = slices.Clone(data)
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			return data[:len(data)-random.IntN(2)*random.IntN(len(data))]
		}
		requireUnpacked(t, parameters, segment, damage(segment))

		damaged := damage(AppendPacked(nil, parameters, segment))
		if unpacked, err := Unpack(parameters, [][]byte{damaged}); err == nil {
			require.LessOrEqual(t, len(unpacked[0]), maxExpansion*len(damaged))
		} else {
			require.ErrorIs(t, err, ErrInvalidData)
		}
	})
}

// BenchmarkPack reports the time per outcome.
func BenchmarkPack(b *testing.B) {
	const count = 1 << 15
	parameters := &protocol.Parameters{PartitionCount: 6}
	segment := newPaymentSegment(parameters, rand.New(rand.NewPCG(1, 0)), count, func(*v4.Outcome) {})
	packed := AppendPacked(nil, parameters, segment)
	for name, run := range map[string]func(){
		"pack":   func() { packed = AppendPacked(packed[:0], parameters, segment) },
		"unpack": func() { _, _ = Unpack(parameters, [][]byte{packed}) },
		"copy":   func() { _ = slices.Clone(segment) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/outcome")
		})
	}
}
