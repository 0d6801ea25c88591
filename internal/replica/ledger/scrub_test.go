package ledger

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestScrubRepairsMissingAndWrongItemsWithValidChecksums(t *testing.T) {
	const chainCount = 2*scrubbedChainsPerSavepoint + 1
	n := newTestNetwork(t, chainCount, DefaultOptions())
	n.submitOperation(protocol.Operation{Chain: 1, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")})
	n.next.Checkpoints = []protocol.ChainID{1}
	n.certifyBatch(n.reference, n.verifier.Network().SavepointInterval, 0)
	node := n.subject
	node.loop.runUntilIdle()
	pages, err := node.store.ListChainPages(1)
	require.NoError(t, err)
	damagedKeys := []storage.Key{
		pages[len(pages)-1], node.store.LocateHead(0, 0), node.store.LocateHead(scrubbedChainsPerSavepoint, 0), node.store.LocateHead(chainCount-1, 0),
	}
	readDamagedKeys := func() (values [][]byte) {
		for _, key := range damagedKeys {
			value, _ := node.store.Read(key) // A missing value is nil.
			values = append(values, value)
		}
		return values
	}
	expected := readDamagedKeys()
	require.NoError(t, node.engine.Write([]storage.Mutation{{Key: damagedKeys[0][:]}, {Key: damagedKeys[1][:]}}))
	node.corruptKey(damagedKeys[2])
	node.corruptKey(damagedKeys[3])

	require.ErrorIs(t, node.ScrubChains(func(int) error { return context.Canceled }), context.Canceled)
	require.NoError(t, node.ScrubChains(func(int) error { return nil }))
	node.loop.runUntilIdle()

	require.Equal(t, expected, readDamagedKeys())
	require.NoError(t, n.compareNodes(chainCount*initialBalance))
}

// exhaustedEngine fails the reads of one key space, like a process that cannot open an extent.
type exhaustedEngine struct {
	storage.Engine
	space int
}

func (e exhaustedEngine) Get(key []byte) ([]byte, error) {
	if storage.Key(key).Space() == e.space {
		return nil, syscall.EMFILE
	}
	return e.Engine.Get(key)
}

func TestScrubWithoutFileDescriptorsRefusesNoChain(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.submitOperation(protocol.Operation{Chain: 1, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")})
	n.next.Checkpoints = []protocol.ChainID{1}
	n.certifyBatch(n.reference, n.verifier.Network().SavepointInterval, 0)
	node := n.subject
	node.loop.runUntilIdle()
	pages, err := node.store.ListChainPages(1)
	require.NoError(t, err)
	node.config.Store, err = storage.NewStore(exhaustedEngine{node.engine, pages[len(pages)-1].Space()}, nil).OpenPartition(0)
	require.NoError(t, err)
	node.pages.postRefusal = func(id protocol.ChainID, cause error) { t.Errorf("chain %d was refused: %v", id, cause) }

	require.ErrorIs(t, node.ScrubChains(func(int) error { return nil }), syscall.EMFILE)
}
