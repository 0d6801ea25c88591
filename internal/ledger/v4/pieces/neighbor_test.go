package pieces_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
)

// A Loader decodes a piece in the table's memory before it has verified it.
func TestInvalidPieceLeavesNoRowInItsOwnOrOtherSlots(t *testing.T) {
	model, random := drawModel(3, 9000), rand.New(rand.NewPCG(3, 0))
	outline := model.BuildOutline()
	require.Greater(t, len(outline.Pieces), 2)
	var encoded [][]byte
	for _, piece := range outline.Pieces {
		encoded = append(encoded, encodePiece(model, piece.Chains))
	}
	loader := piecestest.NewLoader(outline)
	for _, index := range random.Perm(len(encoded)) {
		own, other := encoded[index], encoded[(index+1)%len(encoded)]
		for _, invalid := range [][]byte{other, slices.Concat(own, other), slices.Concat(other, own), own[:len(own)/2]} {
			require.ErrorIs(t, loader.AddPiece(index, invalid, nil), pieces.ErrInvalid)
		}
		require.NoError(t, loader.AddPiece(index, own, nil))
	}
	addMissingParts(t, loader, model)
	requireLoaded(t, loader, model)
}
