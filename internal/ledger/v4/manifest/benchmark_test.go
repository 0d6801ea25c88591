package manifest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/hugepage"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func sortLeaves(leaves []Leaf) []Leaf {
	slices.SortFunc(leaves, func(a, b Leaf) int { return cmp.Compare(a.Chain, b.Chain) })
	return slices.CompactFunc(leaves, func(a, b Leaf) bool { return a.Chain == b.Chain })
}

// runAtBothScales runs benchmark with one of six partitions of 250,000 consecutive IDs, and with uniform 64-bit IDs.
func runAtBothScales(b *testing.B, benchmark func(b *testing.B, leaves []Leaf)) {
	require.NoError(b, hugepage.AdviseHeap(4<<30))
	b.Run("chains=42k", func(b *testing.B) {
		leaves := []Leaf{{Chain: AllChains.Last}}
		for _, chain := range rand.New(rand.NewPCG(1, 0)).Perm(250_000)[:42_000] {
			leaves = append(leaves, Leaf{Chain: protocol.ChainID(chain)})
		}
		benchmark(b, sortLeaves(leaves))
	})
	b.Run("chains=8M", func(b *testing.B) {
		random := rand.New(rand.NewPCG(1, 0))
		leaves := make([]Leaf, 8_000_000)
		for index := range leaves {
			leaves[index].Chain = protocol.ChainID(random.Uint64())
		}
		benchmark(b, sortLeaves(leaves))
	})
}

// runBatches measures applyBatch with uniformly drawn chains of leaves.
func runBatches(b *testing.B, leaves []Leaf, applyBatch func(batch []Leaf)) {
	for _, batchSize := range []int{100, 1000} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			random := rand.New(rand.NewPCG(2, 0))
			batches := make([][]Leaf, 1_000_000/batchSize)
			for index := range batches {
				for range batchSize {
					batches[index] = append(batches[index], Leaf{leaves[random.IntN(len(leaves))].Chain, drawHash(random)})
				}
				batches[index] = sortLeaves(batches[index])
			}
			b.ReportAllocs()
			leafCount := 0
			for index := 0; b.Loop(); index++ {
				applyBatch(batches[index%len(batches)])
				leafCount += len(batches[index%len(batches)])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(leafCount), "ns/leaf")
		})
	}
}

func BenchmarkUpdate(b *testing.B) {
	runAtBothScales(b, func(b *testing.B, leaves []Leaf) {
		tree := Build(leaves)
		var update Update
		runBatches(b, leaves, func(batch []Leaf) {
			update.Compute(tree, batch)
			tree.Commit(&update)
		})
	})
}

// BenchmarkUpdateOfMap is BenchmarkUpdate for the structure of the earlier protocol versions.
func BenchmarkUpdateOfMap(b *testing.B) {
	runAtBothScales(b, func(b *testing.B, leaves []Leaf) {
		tree := merkle.OpenMap(protocol.ManifestLayout, merkle.Ref{}, nil)
		var edits merkle.Batch
		applyBatch := func(batch []Leaf) {
			for index := range batch {
				edits.Set(protocol.EncodeManifestKey(batch[index].Chain), batch[index].Hash[:])
			}
			var err error
			tree, err = tree.Apply(&edits)
			require.NoError(b, err)
			tree.Root()
		}
		for batch := range slices.Chunk(leaves, MaxPieceChains) {
			applyBatch(batch)
		}
		runBatches(b, leaves, applyBatch)
	})
}

func BenchmarkBuild(b *testing.B) {
	runAtBothScales(b, func(b *testing.B, leaves []Leaf) {
		var tree *Tree
		for b.Loop() {
			tree = Build(leaves)
		}
		nodeBytes := len(tree.nodes.leafPages)*leavesPerPage*LeafBytes + len(tree.nodes.branchPages)*branchesPerPage*192
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(leaves)), "ns/leaf")
		b.ReportMetric(float64(nodeBytes)/float64(len(leaves)), "bytes/leaf")
	})
}
