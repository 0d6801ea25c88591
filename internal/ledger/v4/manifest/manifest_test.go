package manifest

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// computeReferenceRoot follows docs/internals/rows.md, and shares no code with Tree.
func computeReferenceRoot(leaves []Leaf) merkle.Ref {
	if len(leaves) == 0 {
		return merkle.Ref{}
	}
	input := []byte{0x58}
	if len(leaves) <= 8 {
		for _, leaf := range leaves {
			input = append(binary.BigEndian.AppendUint64(input, uint64(leaf.Chain)), leaf.Hash[:]...)
		}
		return merkle.Ref{Hash: merkle.ComputeHash(input), Count: uint64(len(leaves))}
	}
	shift := 62
	for leaves[0].Chain>>shift == leaves[len(leaves)-1].Chain>>shift {
		shift -= 2
	}
	input = binary.BigEndian.AppendUint64([]byte{0x59, byte(shift)}, uint64(leaves[0].Chain)>>shift&^3<<shift)
	var children [4][]Leaf
	for _, leaf := range leaves {
		children[leaf.Chain>>shift&3] = append(children[leaf.Chain>>shift&3], leaf)
	}
	for _, child := range children {
		root := computeReferenceRoot(child)
		input = append(binary.BigEndian.AppendUint32(input, uint32(root.Count)), root.Hash[:]...)
	}
	return merkle.Ref{Hash: merkle.ComputeHash(input), Count: uint64(len(leaves))}
}

type model map[protocol.ChainID]merkle.Hash

func (m model) listLeaves(chains Range) (leaves []Leaf) {
	for _, chain := range slices.Sorted(maps.Keys(m)) {
		if chains.Contains(chain) {
			leaves = append(leaves, Leaf{chain, m[chain]})
		}
	}
	return leaves
}

// drawChain mixes dense, clustered, extreme and uniform IDs, which split buckets and prefixes at every depth.
func drawChain(random *rand.Rand) protocol.ChainID {
	switch random.IntN(5) {
	case 0:
		return protocol.ChainID(random.Uint64N(200))
	case 1:
		return protocol.ChainID(math.MaxUint64 - random.Uint64N(40))
	case 2:
		return protocol.ChainID(1<<random.IntN(64) + random.Uint64N(20))
	case 3:
		return protocol.ChainID(random.Uint64() >> random.IntN(64))
	}
	return protocol.ChainID(random.Uint64())
}

func drawHash(random *rand.Rand) (hash merkle.Hash) {
	binary.BigEndian.PutUint64(hash[random.IntN(25):], random.Uint64())
	return hash
}

func drawModel(random *rand.Rand, drawCount int) model {
	drawn := model{}
	for range drawCount {
		drawn[drawChain(random)] = drawHash(random)
	}
	return drawn
}

func TestRootMatchesTheTestVectors(t *testing.T) {
	var leaves []Leaf
	for chain := range protocol.ChainID(20) {
		leaves = append(leaves, Leaf{chain * chain, merkle.ComputeHash([]byte{byte(chain)})})
	}
	assert.Equal(t, merkle.Ref{}, Build(nil).Root())
	assert.Equal(t, "e83bb9ec29fdf124012075803c81639ed4ed09535f548421def4b02e05c6d4b8", Build(leaves[:8]).Root().Hash.String())
	assert.Equal(t, "fa1680db0af10ad7919f803918e36a7e16c44baf9c82107b02df7264b1ba423a", Build(leaves).Root().Hash.String())
}

func TestUpdatesMatchTheModel(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tree Tree
		var committed, discarded Update
		expected := model{}
		for range 30 {
			previousRoot := tree.Root()
			batch := drawModel(random, random.IntN(1<<random.IntN(8)))
			maps.Copy(expected, batch)
			leaves := expected.listLeaves(AllChains)
			root := committed.Compute(&tree, batch.listLeaves(AllChains))
			discarded.Compute(&tree, drawModel(random, 20).listLeaves(AllChains))
			require.Equal(t, previousRoot, tree.Root(), "seed %d", seed)
			require.Equal(t, computeReferenceRoot(leaves), root, "seed %d", seed)
			tree.Commit(&committed)
			require.Equal(t, root, tree.Root(), "seed %d", seed)
			require.Equal(t, leaves, slices.Collect(tree.IterateRange(AllChains)), "seed %d", seed)
			requireProvenRange(t, &tree, expected, Range{drawChain(random), drawChain(random)})
			requireProvenChain(t, &tree, expected, drawChain(random))
		}
	}
}

func requireProvenRange(t *testing.T, tree *Tree, expected model, chains Range) {
	leaves, err := tree.ProveRange(chains).VerifyRange(tree.Root(), chains)
	require.NoError(t, err)
	require.Equal(t, expected.listLeaves(chains), leaves)
	require.Equal(t, leaves, slices.Collect(tree.IterateRange(chains)))
}

func requireProvenChain(t *testing.T, tree *Tree, expected model, chain protocol.ChainID) {
	expectedHash, isPresent := expected[chain]
	hash, found, err := tree.ProveChain(chain).VerifyChain(tree.Root(), chain)
	require.NoError(t, err)
	require.Equal(t, []any{expectedHash, isPresent}, []any{hash, found})
	hash, found = tree.Get(chain)
	require.Equal(t, []any{expectedHash, isPresent}, []any{hash, found})
}

func TestAlteredProofsAreRejected(t *testing.T) {
	tree := Build(drawModel(rand.New(rand.NewPCG(1, 0)), 300).listLeaves(AllChains))
	chains := Range{20, 60}
	proof := tree.ProveRange(chains)
	requireRejected := func(proof Proof, root merkle.Ref, chains Range) {
		_, err := proof.VerifyRange(root, chains)
		require.ErrorIs(t, err, merkle.ErrInvalidProof)
	}
	for offset := range proof {
		altered := slices.Clone(proof)
		altered[offset] ^= 1
		requireRejected(altered, tree.Root(), chains)
		requireRejected(proof[:offset], tree.Root(), chains)
	}
	requireRejected(append(slices.Clone(proof), 0), tree.Root(), chains)
	requireRejected(proof, tree.Root(), Range{20, 190})
	requireRejected(proof, merkle.Ref{Hash: tree.Root().Hash, Count: tree.Root().Count + 1}, chains)
	requireRejected(nil, merkle.Ref{Hash: tree.Root().Hash}, chains)
}

func TestMisuseOfAnUpdatePanics(t *testing.T) {
	var tree, other Tree
	var first, second Update
	require.Panics(t, func() { first.Compute(&tree, []Leaf{{Chain: 2}, {Chain: 2}}) })
	first.Compute(&tree, []Leaf{{Chain: 1}})
	second.Compute(&tree, []Leaf{{Chain: 2}})
	require.Panics(t, func() { other.Commit(&first) })
	tree.Commit(&first)
	require.Panics(t, func() { tree.Commit(&first) })
	require.Panics(t, func() { tree.Commit(&second) })
}

func TestReusedUpdateDoesNotAllocate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	tree := Build(drawModel(random, 5000).listLeaves(AllChains))
	leaves := drawModel(random, 500).listLeaves(AllChains)
	var update Update
	update.Compute(tree, leaves)
	require.Zero(t, testing.AllocsPerRun(5, func() {
		update.Compute(tree, leaves)
		tree.Commit(&update)
	}))
}

func TestInsertionsReuseTheMemoryOfReplacedBuckets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var tree Tree
	var update Update
	for range 20_000 {
		update.Compute(&tree, []Leaf{{Chain: protocol.ChainID(random.Uint64())}})
		tree.Commit(&update)
	}
	require.Less(t, uint64(tree.nodes.leafCount), 2*tree.Root().Count)
}

func TestLoaderRebuildsTheTreeFromConcurrentPieces(t *testing.T) {
	for _, drawCount := range []int{0, 5, 100, 8 * MaxPieceChains} {
		random := rand.New(rand.NewPCG(uint64(drawCount), 0))
		expected := drawModel(random, drawCount)
		leaves := expected.listLeaves(AllChains)
		source := Build(leaves)
		outline, err := source.ProveOutline().VerifyOutline(computeReferenceRoot(leaves))
		require.NoError(t, err)
		loader := NewLoader(outline)
		var group sync.WaitGroup
		for index, piece := range outline.Pieces {
			pieceLeaves := leaves[piece.FirstRank:][:piece.Root.Count]
			require.Equal(t, pieceLeaves, slices.Collect(source.IterateRange(piece.Chains)))
			foundIndex, found := outline.FindPiece(pieceLeaves[0].Chain)
			require.Equal(t, []any{index, true}, []any{foundIndex, found})
			altered := slices.Clone(pieceLeaves)
			altered[random.IntN(len(altered))].Chain ^= 1 << 40
			require.ErrorIs(t, loader.AddPiece(index, altered, new(Update)), merkle.ErrInvalidProof)
			_, err = loader.Finish()
			require.ErrorContains(t, err, "missing")
			for range 2 {
				group.Go(func() { assert.NoError(t, loader.AddPiece(index, pieceLeaves, new(Update))) })
			}
		}
		group.Wait()
		tree, err := loader.Finish()
		require.NoError(t, err)
		batch := drawModel(random, 1000)
		maps.Copy(expected, batch)
		var update Update
		require.Equal(t, computeReferenceRoot(expected.listLeaves(AllChains)), update.Compute(tree, batch.listLeaves(AllChains)))
		tree.Commit(&update)
		requireProvenRange(t, tree, expected, AllChains)
	}
}
