package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestOpenLoadsOnlyTheVerifiedHeadsThatTheManifestNames(t *testing.T) {
	const unchangedChain, changedChain, chainCount = 0, 1, 2
	n := newTestNetwork(t, chainCount, DefaultOptions())
	node, heads := n.subject, NewVerifiedHeads(new(DefaultOptions()))
	for id := range protocol.ChainID(chainCount) {
		entry, _, err := node.committed.findEntry(id)
		require.NoError(t, err)
		data, err := node.store.Read(node.store.LocateHead(id, 0))
		require.NoError(t, err)
		head, err := chain.DecodeHead(id, entry, data)
		require.NoError(t, err)
		heads.AddHead(&head)
	}
	n.submitOperation(protocol.Operation{Chain: changedChain, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")})
	n.next.Checkpoints = []protocol.ChainID{changedChain}
	n.certifyBatch(n.reference, n.verifier.Network().SavepointInterval, 0)
	node.loop.runUntilIdle()
	node.heads = heads

	node.restartNode(1)

	require.NotNil(t, node.cache.slots.findSlot(unchangedChain))
	require.NoError(t, n.compareNodes(chainCount*initialBalance))
}
