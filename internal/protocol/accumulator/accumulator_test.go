package accumulator

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

func makeLeaves(count int) []Hash {
	leaves := make([]Hash, count)
	for index := range leaves {
		leaves[index] = sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	}
	return leaves
}

func computeModelNode(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	left, right := computeModelNode(leaves[:len(leaves)/2]), computeModelNode(leaves[len(leaves)/2:])
	return sha256.Sum256(slices.Concat([]byte{0x50}, left[:], right[:]))
}

func computeModelCover(leaves []Hash, start, end int) (cover []Hash) {
	for start < end {
		size := 1
		for start%(2*size) == 0 && start+2*size <= end {
			size *= 2
		}
		cover = append(cover, computeModelNode(leaves[start:start+size]))
		start += size
	}
	return cover
}

func computeModelRoot(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return Hash{}
	}
	input := binary.BigEndian.AppendUint64([]byte{0x51}, uint64(len(leaves)))
	for _, peak := range computeModelCover(leaves, 0, len(leaves)) {
		input = append(input, peak[:]...)
	}
	return sha256.Sum256(input)
}

func makeFrontier(leaves []Hash) (frontier Frontier) {
	frontier.AppendLeaves(leaves)
	return frontier
}

func TestRootMatchesItsTestVector(t *testing.T) {
	frontier := makeFrontier(makeLeaves(11))
	const expected = "d5dfb5e2d9868ab98246da9bc1618b8db1a3e28b30f3da400f8bd985e91e5d5d"
	if root := frontier.ComputeRoot().String(); root != expected {
		t.Fatalf("root is %s, expected %s", root, expected)
	}
}

func TestEveryPairOfSmallLengths(t *testing.T) {
	leaves := makeLeaves(40)
	var single Frontier
	for end := range len(leaves) {
		expected := makeFrontier(leaves[:end])
		if expected.ComputeRoot() != computeModelRoot(leaves[:end]) || single != expected {
			t.Fatalf("frontier at length %d differs from the model", end)
		}
		single.AppendLeaf(leaves[end])
		if decoded, err := codec.Decode[Frontier](codec.Encode(&expected)); err != nil || *decoded != expected {
			t.Fatalf("frontier at length %d does not survive its encoding: %v", end, err)
		}
		for start := range end + 1 {
			old := makeFrontier(leaves[:start])
			cover := computeModelCover(leaves, start, end)
			extended, advanced := old, old
			if err := extended.Extend(uint64(end), cover); err != nil || extended != expected {
				t.Fatalf("Extend from %d to %d gives another frontier: %v", start, end, err)
			}
			if err := advanced.Advance(uint64(end), expected.AppendNewPeaks(nil, uint64(start))); err != nil || advanced != expected {
				t.Fatalf("Advance from %d to %d gives another frontier: %v", start, end, err)
			}
			for middle := start; middle <= end; middle++ {
				var tree Tree
				tree.Reset(&old)
				tree.AppendLeaves(leaves[start:middle])
				joined, err := tree.AppendJoinedCover(nil, uint64(start), uint64(end), computeModelCover(leaves, middle, end))
				if err != nil || !slices.Equal(joined, cover) {
					t.Fatalf("cover from %d to %d, joined at %d, differs from the model: %v", start, end, middle, err)
				}
			}
		}
	}
}

func TestTreeMatchesTheModel(t *testing.T) {
	leaves := makeLeaves(6000)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		var tree, pending Tree
		pickLength := func(least uint64) uint64 { return least + random.Uint64N(tree.Length()-least+1) }
		for int(tree.Length()) < len(leaves) {
			added := leaves[tree.Length():min(int(tree.Length())+random.IntN(1<<random.IntN(12)), len(leaves))]
			if random.IntN(2) == 0 {
				tree.AppendLeaves(added)
			} else {
				pending.Reset(new(tree.GetFrontier(tree.Length())))
				pending.AppendLeaves(added)
				tree.AppendTree(&pending)
			}
			if random.IntN(3) == 0 {
				tree.DropBefore(pickLength(tree.Start()))
			}
			start := pickLength(tree.Start())
			end := pickLength(start)
			if frontier := tree.GetFrontier(start); frontier.ComputeRoot() != computeModelRoot(leaves[:start]) {
				t.Fatalf("seed %d: frontier at length %d differs from the model", seed, start)
			}
			if !slices.Equal(tree.AppendCover(nil, start, end), computeModelCover(leaves, int(start), int(end))) {
				t.Fatalf("seed %d: cover from %d to %d differs from the model", seed, start, end)
			}
		}
	}
}

func TestProofsOfTheWrongShapeChangeNothing(t *testing.T) {
	leaves := makeLeaves(MaxCoverHashes)
	original := makeFrontier(leaves[:5])
	for _, proof := range []struct {
		length    uint64
		hashCount int
	}{{4, 0}, {4, 1}, {0, 0}, {5, 1}, {8, 0}, {8, 3}, {math.MaxUint64, 1}, {math.MaxUint64, MaxCoverHashes}} {
		frontier := original
		extendErr := frontier.Extend(proof.length, leaves[:proof.hashCount])
		advanceErr := frontier.Advance(proof.length, leaves[:proof.hashCount])
		if !errors.Is(extendErr, ErrInvalidProof) || !errors.Is(advanceErr, ErrInvalidProof) || frontier != original {
			t.Errorf("%+v: Extend returned %v and Advance %v, expected ErrInvalidProof and no change", proof, extendErr, advanceErr)
		}
	}
}

func TestTheGreatestLength(t *testing.T) {
	leaves := makeLeaves(MaxCoverHashes)
	frontier := makeFrontier(leaves[:1])
	if err := frontier.Extend(math.MaxUint64, leaves[:countCoverHashes(1, math.MaxUint64)]); err != nil {
		t.Fatal(err)
	}
	var advanced Frontier
	if err := advanced.Advance(math.MaxUint64, frontier.AppendNewPeaks(nil, 0)); err != nil || advanced.ComputeRoot() != frontier.ComputeRoot() {
		t.Fatalf("Advance gives another frontier: %v", err)
	}
}

func TestFindDifferenceNamesThePeaksOfChangedLeaves(t *testing.T) {
	leaves := makeLeaves(16 + 4 + 2 + 1)
	original := makeFrontier(leaves)
	for _, test := range []struct{ changed, expected [2]uint64 }{
		{[2]uint64{3, 3}, [2]uint64{0, 16}}, {[2]uint64{17, 21}, [2]uint64{16, 22}}, {[2]uint64{22, 22}, [2]uint64{22, 23}},
	} {
		changed := slices.Clone(leaves)
		changed[test.changed[0]], changed[test.changed[1]] = Hash{}, Hash{}
		if start, end := original.FindDifference(new(makeFrontier(changed))); [2]uint64{start, end} != test.expected {
			t.Errorf("leaves %v: difference is [%d, %d), expected %v", test.changed, start, end, test.expected)
		}
	}
}

func BenchmarkAppendLeaves(b *testing.B) {
	for _, leafCount := range []int{8, 64, 1024} {
		leaves := makeLeaves(leafCount)
		run := func(name string, appendLeaves func()) {
			b.Run(fmt.Sprintf("%s/%d", name, leafCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					appendLeaves()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*leafCount), "ns/leaf")
			})
		}
		var frontier Frontier
		var tree Tree
		run("single", func() {
			for _, leaf := range leaves {
				frontier.AppendLeaf(leaf)
			}
		})
		run("frontier", func() { frontier.AppendLeaves(leaves) })
		run("tree", func() {
			tree.DropBefore(tree.Length())
			tree.AppendLeaves(leaves)
		})
	}
}
