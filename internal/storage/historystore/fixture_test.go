package historystore

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/test/s3server"
)

const (
	testTimeout = time.Minute
	// batchesPerSegment follows from the timestamps of a testHistory.
	batchesPerSegment = 5
)

func TestMain(m *testing.M) {
	s3server.SetEnvironment()
	m.Run()
}

// testHistory is a certified history of partition 0 in which three chains have a block in every batch.
type testHistory struct {
	t         *testing.T
	committee *protocoltest.Committee
	verifier  *protocol.Verifier
	random    *rand.ChaCha8
	batches   []storage.LoggedBatch
	tip       protocol.Header
	blocks    [3]protocol.Block
}

func newTestHistory(t *testing.T, seed byte, batchCount int) *testHistory {
	committee := protocoltest.NewCommittee(4, 1)
	h := &testHistory{t: t, committee: committee, verifier: committee.NewVerifier(t), random: rand.NewChaCha8([32]byte{seed})}
	h.addBatches(batchCount)
	return h
}

func (h *testHistory) addBatches(count int) {
	for range count {
		for index := range h.blocks {
			block := &h.blocks[index]
			*block = protocol.Block{Chain: protocol.ChainID(index), Height: block.Height + 1, Previous: block.ComputeHash(), PreviousBatch: h.tip.Height}
			_, _ = h.random.Read(block.StateHash[:])
			block.Consumed = []protocol.Message{{Kind: protocol.MessageCredit, Recipient: block.Chain, Amount: 5, Data: []byte("invoice")}}
		}
		elapsed := time.Duration(h.tip.Height) * h.committee.Network.CheckpointInterval / batchesPerSegment
		header := protocol.Header{Height: h.tip.Height + 1, Parent: h.tip.ComputeHash(), Timestamp: protocoltest.GenesisTime.Add(elapsed)}
		batch := h.committee.CertifyBatch(header, &protocol.Body{Blocks: h.blocks[:], IncomingAcks: []protocol.Ack{{Sender: 1, Sequence: 300}}})
		h.tip, h.batches = batch.Certificate.Header, append(h.batches, storage.LoggedBatch{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded})
	}
}

// createLog returns a log with the batches from first, one per file.
func (h *testHistory) createLog(first protocol.BatchHeight) *storage.Log {
	log, _, err := storage.OpenLog(vfs.NewMem(), "log", 1, nil)
	require.NoError(h.t, err)
	require.NoError(h.t, log.Reset(first))
	h.extendLog(log)
	return log
}

func (h *testHistory) extendLog(log *storage.Log) {
	_, last := log.Bounds()
	for _, batch := range h.batches[last:] {
		certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
		require.NoError(h.t, err)
		height, hash := certificate.Header.Height, certificate.Header.ComputeHash()
		require.NoError(h.t, log.Append([]storage.Entry{
			{Kind: storage.EntryBody, Height: height, HeaderHash: hash, Data: batch.Body},
			{Kind: storage.EntryCertificate, Height: height, HeaderHash: hash, Data: batch.Certificate},
		}))
	}
}

func (h *testHistory) openStores(addresses ...string) []*Store {
	stores, err := OpenStores(addresses, h.verifier)
	require.NoError(h.t, err)
	return stores
}

func (h *testHistory) startPartition(log *storage.Log, cacheBytes uint64, addresses ...string) *Partition {
	p := StartPartition(h.t.Context(), Config{
		Stores: h.openStores(addresses...), Log: log, CacheBytes: cacheBytes,
		ScrubInterval: 100 * time.Millisecond, ScrubBytesPerSecond: 1 << 30, Logger: slog.New(slog.DiscardHandler),
	})
	h.t.Cleanup(p.Stop)
	return p
}

// uploadAll stores every sealed segment at addresses.
func (h *testHistory) uploadAll(addresses ...string) {
	p := h.startPartition(h.createLog(1), 0, addresses...)
	h.waitUntilConfirmed(p)
	p.Stop()
}

func (h *testHistory) listSealedRanges() protocol.BatchRanges {
	return protocol.NewBatchRanges(1, (h.tip.Height-1)/batchesPerSegment*batchesPerSegment)
}

func (h *testHistory) waitUntil(isExpected func() bool) {
	h.t.Helper()
	require.Eventually(h.t, isExpected, testTimeout, 10*time.Millisecond)
}

func (h *testHistory) waitUntilConfirmed(p *Partition) {
	h.t.Helper()
	h.waitUntil(func() bool { return p.Err() == nil && len(h.listSealedRanges().Subtract(p.ListConfirmedRanges())) == 0 })
}

// requireStoredBatches checks that the store at address alone has every sealed batch.
func (h *testHistory) requireStoredBatches(address string) {
	h.t.Helper()
	reader := NewReader(h.openStores(address), 0)
	for height := protocol.BatchHeight(1); h.listSealedRanges().Contains(height); height++ {
		batches, err := reader.ReadBatches(h.t.Context(), height, 1, 0)
		require.NoError(h.t, err)
		require.Equal(h.t, h.batches[height-1:height], batches)
	}
}

func getSegmentHeights(index protocol.BatchHeight) protocol.BatchRange {
	return protocol.BatchRange{First: index*batchesPerSegment + 1, Last: (index + 1) * batchesPerSegment}
}

func (h *testHistory) writeSegment(address string, heights protocol.BatchRange, object []byte) {
	require.NoError(h.t, h.openStores(address)[0].writeObject(h.t.Context(), FormatSegmentName(0, heights), object))
}

func (h *testHistory) deleteSegment(address string, heights protocol.BatchRange) {
	store := h.openStores(address)[0]
	require.NoError(h.t, store.bucket.deleteObject(h.t.Context(), store.getKey(FormatSegmentName(0, heights))))
}

// runOnEachBackend passes the URL of an empty store to test.
func runOnEachBackend(t *testing.T, test func(t *testing.T, address string)) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) { test(t, "file://"+t.TempDir()) })
	t.Run("s3", func(t *testing.T) { test(t, s3server.Start(t).URL) })
}

func encodeBatches(t testing.TB, batches []storage.LoggedBatch) []byte {
	first, err := codec.Decode[protocol.Certificate](batches[0].Certificate)
	require.NoError(t, err)
	object, err := encodeSegment(1, first.Header.Height, batches)
	require.NoError(t, err)
	return object
}
