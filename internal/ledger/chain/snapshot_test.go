package chain

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// newBackloggedLedger checkpoints payerChain with blocks of 100 undelivered payments to 900 chains.
func newBackloggedLedger(t require.TestingT, blockCount int) *testLedger {
	l := newTestLedger(t)
	for block := range blockCount {
		legs := make([]protocol.Leg, 100)
		for i := range legs {
			legs[i] = protocol.Leg{Recipient: protocol.ChainID(1000 + (100*block+i)%900), Amount: 1}
		}
		l.executeBlock(payerChain, nil, l.newTransfer(payerChain, legs...))
	}
	l.checkpointAndRestore(payerChain)
	return l
}

func TestRestoreRebuildsAProvableOutbox(t *testing.T) {
	l := newBackloggedLedger(t, 40)
	c := l.getChain(payerChain)
	require.Len(t, l.listOutbox(payerChain), 4000)
	blockCount, err := c.voter.CountUnfinishedBlocks()
	require.NoError(t, err)
	require.Equal(t, 40, blockCount)
	for recipient, expected := range map[protocol.ChainID]int{999: 0, 1000: 5, 1899: 4, 1900: 0} {
		backlog, err := c.voter.CountBacklog(recipient)
		require.NoError(t, err)
		require.EqualValues(t, expected, backlog)
		first, last := protocol.EncodeOutboxKey(recipient, 0), protocol.EncodeOutboxKey(recipient, 100)
		proof, err := c.voter.ProveOutbox(first[:], last[:])
		require.NoError(t, err)
		entries, err := proof.Verify(protocol.OutboxLayout, l.blocks[40].Checkpoint.Unfinished, first[:], last[:])
		require.NoError(t, err)
		require.Len(t, entries, expected)
	}
	require.Less(t, c.leader.Release(c.leader, MapRecentChannels, MapOutcomes, MapRecords, MapOutbox).ResidentBytes(), c.leader.ResidentBytes()/10)
}

func TestMissingPageIsAnErrorAndNeverAShorterOutbox(t *testing.T) {
	c := newBackloggedLedger(t, 2).getChain(payerChain)
	for _, ref := range slices.Collect(maps.Keys(c.store)) {
		data := c.store[ref]
		delete(c.store, ref)
		_, err := c.voter.CountUnfinishedBlocks()
		require.Equal(t, ref.Kind == MapOutbox, err != nil)
		require.ErrorIs(t, c.voter.VerifyPages(), errMissingPage)
		c.store[ref] = data
	}
}

func TestEveryByteOfAHeadIsVerified(t *testing.T) {
	c := newBackloggedLedger(t, 1).getChain(payerChain)
	for offset := range c.head {
		altered := slices.Clone(c.head)
		altered[offset] ^= 1
		for _, data := range [][]byte{altered, c.head[:offset]} {
			_, err := DecodeHead(payerChain, c.entry, data)
			require.ErrorIs(t, err, ErrInvalidSnapshot)
		}
	}
	_, err := DecodeHead(merchantChain, c.entry, c.head)
	require.ErrorIs(t, err, ErrInvalidSnapshot)

	c.entry.UnfinishedMessages++
	head, err := DecodeHead(payerChain, c.entry, c.head)
	require.NoError(t, err)
	_, err = head.Restore()
	require.ErrorIs(t, err, ErrInvalidSnapshot)
}

func TestRecordsAndOutcomesSurviveRestore(t *testing.T) {
	l := newTestLedger(t)
	var requests []Request
	for i := range 250 {
		requests = append(requests, l.newRequest(protocol.Operation{Kind: protocol.OperationSetRecord, Key: []byte{byte(i)}, Value: make([]byte, i)}))
		l.executeBlock(payerChain, nil, requests[i])
	}
	require.Nil(t, l.executeBlock(payerChain, nil, requests...).Block)
	l.executeOperation(protocol.Operation{Kind: protocol.OperationDeleteRecord, Key: []byte{7}})
	l.checkpointAndRestore(payerChain)
	restored := l.getChain(payerChain).voter
	require.EqualValues(t, 251, restored.CountEntries(MapOutcomes))
	for name, isExpected := range map[byte]bool{0: true, 7: false, 249: true, 250: false} {
		_, found, err := restored.ReadRecord([]byte{name})
		require.NoError(t, err)
		require.Equal(t, isExpected, found)
	}
	recordCount := 0
	require.NoError(t, restored.IterateRecords(merkle.Hash{}, func(name, value []byte) bool {
		recordCount++
		return len(value) == int(name[0])
	}))
	require.Equal(t, 249, recordCount)
}

func FuzzDecodeHead(f *testing.F) {
	c := newBackloggedLedger(f, 1).getChain(payerChain)
	f.Add(c.head)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeHead(payerChain, c.entry, data); err == nil {
			require.Equal(t, c.head, data)
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	version := newBackloggedLedger(f, 1).getChain(payerChain).voter
	f.Add(version.EncodeState())
	f.Fuzz(func(t *testing.T, data []byte) {
		state, hash, err := DecodeState(payerChain, data)
		require.Equal(t, slices.Equal(data, version.EncodeState()), err == nil && hash == version.ComputeStateHash())
		if hash == version.ComputeStateHash() {
			require.Equal(t, version.State(), state)
		}
	})
}

// FuzzVerifyBlock requires that a voter accepts only what a leader would build,
// and never mistakes a bad block for a local failure.
func FuzzVerifyBlock(f *testing.F) {
	l := newTestLedger(f)
	previous, leg := l.getChain(relayChain).voter, protocol.Leg{Recipient: merchantChain, HasVia: true, Via: relayChain, Amount: 5}
	credits := l.executeBlock(payerChain, nil, l.newTransfer(payerChain, leg)).Block.Outgoing
	valid := codec.Encode(l.executeBlock(relayChain, credits, l.newTransfer(relayChain, leg)).Block)
	checkpoint, err := NewDraft(previous).BuildCheckpoint(&l.context)
	require.NoError(f, err)
	for _, encoded := range [][]byte{valid, codec.Encode(checkpoint)} {
		for offset := range encoded {
			f.Add(slices.Concat(encoded[:offset], []byte{encoded[offset] ^ 1}, encoded[offset+1:]))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		block, err := codec.Decode[protocol.Block](data)
		if err != nil {
			return
		}
		var effects Effects
		draft := NewDraft(previous)
		if err := draft.VerifyBlock(&l.context, block, block.ComputeHash(), &effects); err != nil {
			require.ErrorIs(t, err, ErrBlockMismatch)
			return
		}
		built, err := NewDraft(previous).BuildBlock(&l.context, block.Consumed, effects.Authorizations)
		require.NoError(t, err)
		require.Equal(t, codec.Encode(cmp.Or(built.Block, checkpoint)), data)
	})
}
