package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// testRun is what has changed a chain since its last checkpoint.
type testRun struct {
	base     Packed
	acks     []protocol.Ack
	blocks   []*protocol.Block
	contexts []Context
}

func (r *testRun) replayRun(replayer *Replayer, source PageSource) (Resident, error) {
	if err := replayer.Start(new(NewResident(r.base)), source, r.acks); err != nil {
		return Resident{}, err
	}
	for index, block := range r.blocks {
		if err := replayer.ApplyBlock(&r.contexts[index], block, block.ComputeHash()); err != nil {
			return Resident{}, err
		}
	}
	return replayer.Finish()
}

func (l *testLedger) requireReplayMatchesLeader(id protocol.ChainID) {
	c := l.getChain(id)
	replayed, err := c.run.replayRun(&l.replayer, c.store)
	require.NoError(l.t, err)
	require.Equal(l.t, computeContentHash(l.t, c.leader), computeContentHash(l.t, replayed.Unpack(c.store)))
}

func (l *testLedger) creditMerchant(senderCount int, sequence protocol.Sequence) {
	messages := make([]protocol.Message, senderCount)
	for index := range messages {
		messages[index] = protocol.Message{
			Kind: protocol.MessageCredit, Sender: protocol.ChainID(100 + index), Recipient: merchantChain, Sequence: sequence, Amount: 1,
		}
	}
	l.executeBlock(merchantChain, messages)
}

type countingSource struct {
	pageStore
	readCounts map[merkle.Ref]int
}

func (s countingSource) ReadPage(id protocol.ChainID, kind MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	s.readCounts[ref]++
	return s.pageStore.ReadPage(id, kind, ref, buffer)
}

func TestReplayReadsEachPageOfRecentChannelsOnce(t *testing.T) {
	l := newTestLedger(t)
	l.creditMerchant(1000*coldPerRecentChannel, 1)
	l.checkpointAndRestore(merchantChain)
	coldPageCount := len(l.getChain(merchantChain).store)
	l.creditMerchant(1000, 2)
	l.checkpointAndRestore(merchantChain)
	l.creditMerchant(1000, 3)
	l.creditMerchant(700, 4)
	l.requireReplayMatchesLeader(merchantChain)

	merchant := l.getChain(merchantChain)
	source := countingSource{merchant.store, map[merkle.Ref]int{}}
	_, err := merchant.run.replayRun(&l.replayer, source)
	require.NoError(t, err)
	require.Len(t, source.readCounts, len(merchant.store)-coldPageCount)
	for _, readCount := range source.readCounts {
		require.Equal(t, 1, readCount)
	}

	_, err = merchant.run.replayRun(&l.replayer, pageStore{})
	require.ErrorIs(t, err, errMissingPage)
	require.NotErrorIs(t, err, ErrBlockMismatch)
}

func TestReplayRejectsAnAlteredRun(t *testing.T) {
	for name, alterRun := range map[string]func(*testRun){
		"last state hash": func(r *testRun) { r.blocks[1].StateHash[0]++ },
		"zero state hash": func(r *testRun) { r.blocks[1].StateHash = protocol.Hash{} },
		"omitted block":   func(r *testRun) { r.blocks, r.contexts = r.blocks[1:], r.contexts[1:] },
		"checkpoint":      func(r *testRun) { r.blocks[1].Checkpoint, r.blocks[1].Consumed = &protocol.Checkpoint{}, nil },
		"earlier amount": func(r *testRun) {
			r.blocks[0].Consumed[0].Amount++
			r.blocks[1].Previous = r.blocks[0].ComputeHash()
		},
	} {
		l := newTestLedger(t)
		l.creditMerchant(2, 1)
		l.creditMerchant(2, 2)
		run := &l.getChain(merchantChain).run
		alterRun(run)
		_, err := run.replayRun(&l.replayer, nil)
		require.ErrorIs(t, err, ErrBlockMismatch, name)
		l.requireReplayMatchesLeader(payerChain)
	}
}

func TestReplayIgnoresAnOlderAck(t *testing.T) {
	l := newTestLedger(t)
	for range 3 {
		l.executeBlock(payerChain, nil, l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: 1}))
	}
	for _, sequence := range []protocol.Sequence{2, 1} {
		l.applyAck(protocol.Ack{Sender: payerChain, Recipient: merchantChain, Sequence: sequence})
	}
	require.Len(t, l.listOutbox(payerChain), 1)
	l.requireReplayMatchesLeader(payerChain)
}
