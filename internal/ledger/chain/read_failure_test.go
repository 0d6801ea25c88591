package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// failingSource fails only the read with index failedIndex.
type failingSource struct {
	pageStore
	failedIndex, readCount int
}

func (s *failingSource) ReadPage(id protocol.ChainID, kind MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	if s.readCount++; s.readCount-1 == s.failedIndex {
		return nil, errMissingPage
	}
	return s.pageStore.ReadPage(id, kind, ref, buffer)
}

// A channel that is taken for unused after a transient error would restart at sequence 1.
func TestFailureOfEachReadOfChannelsIsReported(t *testing.T) {
	const channelCount, recentCount = 3000, 3000 / coldPerRecentChannel
	l := newTestLedger(t)
	l.creditMerchant(channelCount, 1)
	l.checkpointAndRestore(merchantChain)
	l.creditMerchant(recentCount, 2)
	l.checkpointAndRestore(merchantChain)
	credit := protocol.Message{Kind: protocol.MessageCredit, Sender: 1000, Recipient: merchantChain, Sequence: 2, Amount: 1}
	transfer := l.newTransfer(merchantChain, protocol.Leg{Recipient: 2000, Amount: 1})
	merchant := l.getChain(merchantChain)
	executeAndMove := func(source PageSource) (*Chain, error) {
		draft := NewDraft(merchant.run.base.Unpack(source))
		if _, err := draft.BuildBlock(&l.context, []protocol.Message{credit}, []Request{transfer}); err != nil {
			return nil, err
		}
		_, err := draft.BuildCheckpoint(&l.context)
		return draft.Chain(), err
	}

	intact := &failingSource{pageStore: merchant.store, failedIndex: -1}
	moved, err := executeAndMove(intact)
	require.NoError(t, err)
	require.Zero(t, moved.CountEntries(MapRecentChannels))
	require.Positive(t, intact.readCount)
	for index := range intact.readCount {
		_, err := executeAndMove(&failingSource{pageStore: merchant.store, failedIndex: index})
		require.ErrorIs(t, err, errMissingPage, "read %d", index)
	}
}
