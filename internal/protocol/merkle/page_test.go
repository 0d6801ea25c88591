package merkle

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedLeafIsInvalidDespiteItsHash(t *testing.T) {
	first := append(makeKey(1), 1, 5)
	verifyLeaf := func(second []byte) error {
		page := slices.Concat([]byte{tagLeafPage}, first, second)
		ref := (&updater{Map: Map{layout: smallLayout}}).newLeaf(page[1:], 2).ref
		ref.Hash = ComputeHash(page)
		_, err := VerifyPage(smallLayout, ref, page)
		return err
	}
	require.NoError(t, verifyLeaf(append(makeKey(2), 0)))
	for name, second := range map[string][]byte{
		"missing entry":      nil,
		"equal key":          append(makeKey(1), 0),
		"lower last byte":    append(makeKey(0), 0),
		"lower first byte":   make([]byte, smallLayout.KeySize+1),
		"missing length":     makeKey(2),
		"truncated length":   append(makeKey(2), 0x80),
		"padded length":      append(makeKey(2), 0x80, 0),
		"overflowing length": slices.Concat(makeKey(2), bytes.Repeat([]byte{0xFF}, 9), []byte{1}),
		"truncated value":    append(makeKey(2), 2, 5),
	} {
		require.ErrorIs(t, verifyLeaf(second), ErrInvalidPage, name)
	}
}
