package replica

import (
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

// getLedger returns the open ledger of a node that runs protocol version 1, 2 or 3.
func (n *testNode) getLedger() *ledger.Ledger { return n.ledger.(*v3.Executor).Ledger }

func (n *testNode) readDecodedBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	batch, err := n.ReadBatch(height)
	if err != nil {
		return nil, err
	}
	return engine.UnwrapBatch(batch)
}

func (n *testNode) readChainBlocks(height protocol.BatchHeight, id protocol.ChainID) (proofs []*protocol.BlockProof, err error) {
	err = n.VisitBatch(height, func(certificate *protocol.Certificate, body []byte) error {
		index, err := formats.NewBlockIndex(n.network, certificate, body)
		if err == nil {
			proofs = index.ProveChainBlocks(id)
		}
		return err
	})
	return proofs, err
}

func (n *testNode) subscribeDecoded(notify func(*protocol.CertifiedBatch)) (cancel func()) {
	return n.Subscribe(func(batch *engine.Batch) {
		decoded, err := engine.UnwrapBatch(batch)
		require.NoError(n.cluster.t, err)
		notify(decoded)
	})
}
