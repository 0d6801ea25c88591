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

// packedModel repeats the blocks and acks of a ledgerModel on resident chains, through one Draft.
type packedModel struct {
	ledgerModel
	draft     Draft
	buffer    UpdateBuffer
	residents map[protocol.ChainID]*Resident
}

// updateVersion also requires that only Apply changes the resident chain, and that nothing changes a frozen version.
func (m *packedModel) updateVersion(t *rapid.T, id protocol.ChainID, modifyDraft func() error) {
	// The ledger's store may already lack pages of this version, which therefore keeps all of its own in memory.
	resident := m.residents[id]
	frozen := resident.Unpack(nil)
	expected := computeContentHash(t, frozen)
	m.draft.Load(resident, nil)
	require.NoError(t, modifyDraft())
	update := m.draft.BuildUpdate(&m.buffer)
	require.Equal(t, expected, computeContentHash(t, resident.Unpack(nil)))
	if rapid.IntRange(0, 7).Draw(t, "reload before Apply") == 7 {
		*resident = NewResident(frozen.Pack())
		frozen = resident.Unpack(nil)
	}
	resident.Apply(&update)
	for _, chunk := range m.buffer.chunks {
		clear(chunk[:])
	}
	m.buffer.Release()
	require.Equal(t, expected, computeContentHash(t, frozen))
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
		for _, packed := range []Packed{m.residents[id].Freeze(), c.voter.Pack()} {
			require.False(t, packed.IsZero())
			require.Equal(t, c.leader.OutboxCount(), packed.outboxCount)
			require.Equal(t, expected, computeContentHash(t, packed.Unpack(c.store)))
		}
	}
}

func TestPackedVersionsAndOneDraftMatchImmutableChains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &packedModel{ledgerModel: ledgerModel{ledger: newTestLedger(t)}, residents: map[protocol.ChainID]*Resident{}}
		for id := range unopenedChain + 2 {
			model.residents[id] = new(NewResident(model.ledger.getChain(id).leader.Pack()))
		}
		t.Repeat(rapid.StateMachineActions(model))
	})
}
