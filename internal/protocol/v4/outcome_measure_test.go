package v4

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestMeasureOutcomeAgreesWithTheEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for range 2000 {
		outcome := Outcome{Chain: protocol.ChainID(drawNumber()), BlockHeight: protocol.BlockHeight(drawNumber())}
		outcome.Result = protocol.ResultApplied + protocol.Result(random.IntN(int(protocol.ResultKeyConflict)))
		outcome.OutcomeKey = OutcomeKey{Kind: OutcomeExecuted + OutcomeKind(random.IntN(3)), Payer: protocol.ChainID(drawNumber()), Leg: uint16(drawNumber())}
		for index := range outcome.ID {
			outcome.ID[index], outcome.ShortDigest[index] = byte(random.Uint32()), byte(random.Uint32())
		}
		for range random.IntN(protocol.MaxPartitions+1) >> random.IntN(12) {
			outcome.Targets = append(outcome.Targets, Target{protocol.ChainID(drawNumber()), protocol.Sequence(drawNumber()), drawNumber()})
		}
		encoded := outcome.AppendTo(nil)

		for _, data := range [][]byte{encoded, outcome.AppendTo(encoded)} {
			id, keyBytes, size := MeasureOutcome(data)
			require.Equal(t, []any{&outcome.ID, len(outcome.OutcomeKey.AppendTo(nil)), len(encoded)}, []any{id, keyBytes, size})
		}
		_, _, size := MeasureOutcome(encoded[:random.IntN(len(encoded))])
		require.Zero(t, size)
	}
}
