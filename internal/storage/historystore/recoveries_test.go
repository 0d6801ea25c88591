package historystore

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// resumeHistory adds count batches that follow a recovery, and returns its signed statement.
func (h *testHistory) resumeHistory(count int) *protocol.ResumeStatement {
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{protocol.NewKnownBatch(&h.tip)}, NotBefore: protocoltest.GenesisTime.Add(time.Hour)}
	statement.Signatures = h.committee.ApproveDigest(statement.ComputeDigest(h.committee.Network.ID))
	for range count {
		elapsed := time.Duration(h.tip.Height) * h.committee.Network.CheckpointInterval / batchesPerSegment
		batch := h.committee.CertifyBatch(protocol.Header{Height: h.tip.Height + 1, Parent: h.tip.ComputeHash(), Timestamp: statement.NotBefore.Add(elapsed)}, &protocol.Body{})
		h.tip, h.batches = batch.Certificate.Header, append(h.batches, storage.LoggedBatch{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded})
	}
	return statement
}

func TestStoreThatMissedARecoveryServesOnlyTheResumedHistory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	address := "file://" + directory
	newTestHistory(t, 1, 6*batchesPerSegment+1).uploadAll(address)
	h := newTestHistory(t, 1, batchesPerSegment+2)
	h.verifier.AcceptResumeStatement(h.resumeHistory(2 * batchesPerSegment))

	h.uploadAll(address)

	h.verifier = h.committee.NewVerifier(t)
	require.NoError(t, LoadEpochChanges(t.Context(), h.openStores(address)))
	h.requireStoredBatches(address)
	last, err := FindLastSegment(t.Context(), h.openStores(address), 0)
	require.NoError(t, err)
	require.LessOrEqual(t, last.Heights.Last, h.tip.Height)
	_, err = NewReader(h.openStores(address), 0).ReadSegment(t.Context(), h.tip.Height+1)
	require.ErrorIs(t, err, ErrNotStored)
	preserved, err := filepath.Glob(filepath.Join(directory, "*/discarded/*", FormatSegmentName(0, getSegmentHeights(2))))
	require.NoError(t, err)
	require.NotEmpty(t, preserved, "a segment whose name the resumed history has taken")
}

func TestUnsignedResumeRecordDiscardsNothing(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	h := newTestHistory(t, 1, 3*batchesPerSegment+1)
	h.uploadAll(address)
	h.verifier.AcceptResumeStatement(&protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 1}}, NotBefore: h.tip.Timestamp})
	_, err := h.openStores(address)[0].saveResumeStatements(t.Context(), 0)
	require.NoError(t, err)

	h.verifier = h.committee.NewVerifier(t)
	require.NoError(t, LoadEpochChanges(t.Context(), h.openStores(address)))
	h.requireStoredBatches(address)
}
