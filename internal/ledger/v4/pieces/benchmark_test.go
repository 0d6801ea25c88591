package pieces_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// BenchmarkLoad loads accounts with random IDs that have had no block, whose last block was a credit, and whose last was a payment.
func BenchmarkLoad(b *testing.B) {
	const chainCount = 500_000
	for _, name := range []string{"genesis", "recipients", "payers"} {
		b.Run(name, func(b *testing.B) {
			random, model := rand.New(rand.NewPCG(1, 2)), piecestest.Model{}
			for range chainCount {
				snapshot := piecestest.DrawAccount(random, protocol.ChainID(random.Uint64()), map[string]int{"payers": 1}[name])
				if name == "genesis" {
					snapshot.Row = v4.Row{Chain: snapshot.Chain, State: v4.State{Kind: snapshot.Kind, Owner: snapshot.Owner, Balance: snapshot.Balance}}
				}
				model[snapshot.Chain] = snapshot
			}
			outline, byteCount := model.BuildOutline(), 0
			encoded := make([][]byte, len(outline.Pieces))
			for _, chain := range model.ListChains(manifest.AllChains) {
				index, _ := outline.FindPiece(chain)
				encoded[index], _ = pieces.AppendSnapshot(encoded[index], model[chain])
			}
			for _, data := range encoded {
				byteCount += len(data)
			}
			clear(model)
			start := cputime.MeasureProcess()
			for b.Loop() {
				loader := pieces.NewLoader(outline, func(rows.Slot, *v4.Snapshot) {})
				for index, data := range encoded {
					require.NoError(b, loader.AddPiece(index, data, nil))
				}
				_, err := loader.Finish()
				require.NoError(b, err)
			}
			b.ReportMetric(float64(cputime.MeasureProcess()-start)/float64(b.N*chainCount), "cpu-ns/chain")
			b.ReportMetric(float64(byteCount)/chainCount, "bytes/chain")
		})
	}
}
