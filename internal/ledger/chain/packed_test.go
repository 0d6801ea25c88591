package chain

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// computeContentHash covers the position, the state and every map entry of c.
func computeContentHash(t require.TestingT, c *Chain) protocol.Hash {
	content := codec.AppendUvarint(codec.AppendUvarint(append(c.EncodeState(), c.blockHash[:]...), c.height), c.batchHeight)
	appendEntry := func(key, value []byte) bool {
		content = append(append(content, key...), value...)
		return true
	}
	for kind := range MapKind(MapKindCount) {
		require.NoError(t, c.openMap(kind).Iterate(nil, appendEntry))
	}
	require.NoError(t, c.openRecentOutcomes().Iterate(nil, appendEntry))
	return merkle.ComputeHash(content)
}

// packedModel repeats the blocks and acks of a ledgerModel on packed versions, through one Draft.
type packedModel struct {
	ledgerModel
	draft    Draft
	versions map[protocol.ChainID]Packed
}

// updateVersion also requires that update leaves the previous version unchanged.
func (m *packedModel) updateVersion(t *rapid.T, id protocol.ChainID, update func() error) {
	// The ledger's store may already lack pages of this version, which therefore keeps all of its own in memory.
	previous := m.versions[id]
	expected := computeContentHash(t, previous.Unpack(nil))
	m.draft.Load(&previous, nil)
	require.NoError(t, update())
	m.versions[id] = m.draft.Pack()
	require.Equal(t, expected, computeContentHash(t, previous.Unpack(nil)))
}

func (m *packedModel) SetRecordNearPackingLimit(t *rapid.T) {
	value := bytes.Repeat([]byte{1}, maxPackedBytes-rapid.IntRange(0, 2000).Draw(t, "bytes below limit"))
	m.ledger.executeOperation(protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetRecord, Key: []byte{0}, Value: value})
}

func (m *packedModel) DeliverAck(t *rapid.T) {
	if len(m.acks) > 0 {
		ack := rapid.SampledFrom(m.acks).Draw(t, "ack")
		m.ledger.applyAck(ack)
		m.updateVersion(t, ack.Sender, func() error { return m.draft.ApplyAcks([]protocol.Ack{ack}) })
	}
}

func (m *packedModel) Check(t *rapid.T) {
	context := m.ledger.context
	context.TrustsSequences = context.BatchHeight%2 == 0
	for _, block := range m.ledger.blocks {
		m.updateVersion(t, block.Chain, func() error { return m.draft.VerifyBlock(&context, block, block.ComputeHash(), nil) })
	}
	m.ledger.blocks = nil
	for id := range unopenedChain + 2 {
		c := m.ledger.getChain(id)
		expected := computeContentHash(t, c.leader)
		// The voter was restored, so only the store has some of its pages.
		for _, packed := range []Packed{m.versions[id], c.voter.Pack()} {
			require.False(t, packed.IsZero())
			require.Equal(t, c.leader.OutboxCount(), packed.OutboxCount())
			require.Equal(t, expected, computeContentHash(t, packed.Unpack(c.store)))
		}
	}
}

func TestPackedVersionsAndOneDraftMatchImmutableChains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &packedModel{ledgerModel: ledgerModel{ledger: newTestLedger(t)}, versions: map[protocol.ChainID]Packed{}}
		for id := range unopenedChain + 2 {
			model.versions[id] = model.ledger.getChain(id).leader.Pack()
		}
		t.Repeat(rapid.StateMachineActions(model))
	})
}
