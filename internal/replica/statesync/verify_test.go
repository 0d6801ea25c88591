package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestOnlyTheAlteredSubtreeOfAResponseIsRejected(t *testing.T) {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 1, 64<<10), 1)
	network.addSavepoint(1000, 0)
	source := network.addSources(1)[0]
	store := source.stores[0]
	_, head := network.loadChain(store, 0)
	items := []item{{kind: itemManifestPage, ref: openManifest(store).Root(), isSubtree: true}}
	for _, child := range head.Children {
		items = append(items, item{kind: itemPage, mapKind: child.Kind, ref: child.Ref, isSubtree: true})
	}
	response, err := codec.Decode[chunkResponse](source.services[0].readChunk(&chunkRequest{items: items}, true)[1:])
	require.NoError(t, err)

	for index, valid := range response.answers {
		var others chunkVerifier
		answers := slices.Clone(response.answers)
		require.Empty(t, new(chunkVerifier).verifyAnswers(store, items, answers, nil).failed)
		others.verifyAnswers(store, slices.Concat(items[:index], items[index+1:]), slices.Concat(answers[:index], answers[index+1:]), nil)
		invalid := [][]byte{answers[(index+1)%len(answers)], append(slices.Clone(valid), 0)}
		for offset := len(valid) - 1; offset >= 0; offset -= 1 + len(valid)/16 {
			altered := slices.Clone(valid)
			altered[offset] ^= 1
			invalid = append(invalid, altered, valid[:offset])
		}
		for _, answers[index] = range invalid {
			var verifier chunkVerifier
			require.Equal(t, items[index:index+1], verifier.verifyAnswers(store, items, answers, nil).failed)
			require.Equal(t, others.verified, verifier.verified)
		}
	}
}
