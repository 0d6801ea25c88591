package merkle

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

func makeLeaves(leafCount int) []Hash {
	leaves := make([]Hash, leafCount)
	for i := range leaves {
		leaves[i] = ComputeHash(binary.AppendUvarint(nil, uint64(i)))
	}
	return leaves
}

func TestEveryListRangeVerifiesAndNoAlteredProofDoes(t *testing.T) {
	require.Zero(t, ComputeListRoot(nil))
	for _, leafCount := range []int{1, 2, 3, 4, 5, 8, 15, 16, 17, 21, 65} {
		leaves := makeLeaves(leafCount)
		root, tree := ComputeListRoot(leaves), NewListTree(leaves)
		for start := range leafCount {
			for end := start + 1; end <= leafCount; end++ {
				proof, proven := tree.ProveRange(start, end), leaves[start:end]
				require.NoError(t, proof.Verify(root, proven))
				altered := []RangeProof{
					{proof.LeafCount + 1, proof.Start, proof.Siblings},
					{proof.LeafCount, proof.Start + 1, proof.Siblings},
					{proof.LeafCount, proof.Start - 1, proof.Siblings},
					{proof.LeafCount, proof.Start, append(slices.Clone(proof.Siblings), Hash{})},
				}
				for _, invalid := range altered {
					require.ErrorIs(t, invalid.Verify(root, proven), ErrInvalidProof)
				}
				require.ErrorIs(t, proof.Verify(root, proven[1:]), ErrInvalidProof)
				require.ErrorIs(t, proof.Verify(root, slices.Concat([]Hash{{1}}, proven[1:])), ErrInvalidProof)
			}
		}
		require.Equal(t, makeLeaves(leafCount), leaves, "the leaves must not be modified")
	}
}

func TestInteriorNodesAreNotLeaves(t *testing.T) {
	leaves := makeLeaves(16)
	parents := appendParents(nil, leaves)
	require.ErrorIs(t, ProveRange(parents, 0, 4).Verify(ComputeListRoot(leaves), parents), ErrInvalidProof)
}

func TestHashText(t *testing.T) {
	expected := ComputeHash(nil)
	text, err := expected.MarshalText()
	require.NoError(t, err)
	var decoded Hash
	require.NoError(t, decoded.UnmarshalText(text))
	require.Equal(t, expected, decoded)
	require.Error(t, decoded.UnmarshalText(text[1:]))
	require.Error(t, decoded.UnmarshalText(append(text[1:], 'z')))
}

func FuzzRangeProof(f *testing.F) {
	leaves := makeLeaves(37)
	root := ComputeListRoot(leaves)
	valid := codec.Encode(ProveRange(leaves, 5, 11))
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, err := codec.Decode[RangeProof](data); err == nil && proof.Verify(root, leaves[5:11]) == nil {
			require.Equal(t, valid, data)
		}
	})
}
