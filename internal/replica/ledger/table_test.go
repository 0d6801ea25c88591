package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestChainTableMatchesAMap(t *testing.T) {
	const idCount = 24
	rapid.Check(t, func(t *rapid.T) {
		table, expected := newChainTable(), map[protocol.ChainID]*chainSlot{}
		for _, id := range rapid.SliceOfN(rapid.Uint64Max(idCount-1), 50, 300).Draw(t, "toggled IDs") {
			if id := protocol.ChainID(id); expected[id] == nil {
				expected[id] = &chainSlot{id: id}
				table.insertSlot(expected[id])
			} else {
				delete(expected, id)
				table.removeSlot(id)
			}
			require.Len(t, expected, table.count)
			for id := range protocol.ChainID(idCount) {
				require.Same(t, expected[id], table.findSlot(id))
			}
		}
	})
}
