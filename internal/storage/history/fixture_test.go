package history

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const windowBatches, partWindows, partBatches = 16, 4, windowBatches * partWindows

// absentChain has no block in the tests that read it.
const absentChain = 4

// generateBatch returns a batch in which each of chainCount chains may have a block.
// Three consecutive batches share a timestamp. Chain 1 is busy enough to span pages.
func generateBatch(height protocol.BatchHeight, chainCount int) *protocol.CertifiedBatch {
	random := rand.New(rand.NewPCG(uint64(height), 0))
	header := protocol.Header{Height: height, Timestamp: protocol.Timestamp(1 + height/3)}
	batch := &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: &protocol.Body{}}
	drawMessages := func(id protocol.ChainID, isIncoming bool) []protocol.Message {
		messages := make([]protocol.Message, random.IntN(3))
		if id == 1 && isIncoming {
			messages = make([]protocol.Message, random.IntN(pageRowCount/4))
		}
		for index := range messages {
			message := &messages[index]
			*message = protocol.Message{
				Kind: protocol.MessageCredit + protocol.MessageKind(random.IntN(2)), Amount: protocol.Amount(random.IntN(1000)), Leg: uint16(random.IntN(2)),
				Sender: id, Recipient: protocol.ChainID(random.IntN(3)), Payer: protocol.ChainID(random.IntN(3)), Sequence: protocol.Sequence(random.IntN(300)),
				OperationID: protocol.ComposeOperationID(protocol.Timestamp(random.IntN(500)), [16]byte{9: byte(random.Uint32()), 15: byte(index)}),
			}
			if isIncoming {
				message.Sender, message.Recipient = message.Recipient, id
			}
			if random.IntN(4) == 0 {
				message.Data, message.HasFinalRecipient, message.FinalRecipient = []byte("invoice"), true, 5
			}
		}
		return messages
	}
	for id := range protocol.ChainID(chainCount) {
		block := protocol.Block{Chain: id, Height: protocol.BlockHeight(2 * height), PreviousBatch: findLatestBatch(id, height-1)}
		switch {
		case findLatestBatch(id, height) != height:
		case random.IntN(8) == 0:
			batch.Body.Checkpoints = append(batch.Body.Checkpoints, block)
		default:
			block.Consumed, block.Outgoing, block.Operations = drawMessages(id, true), drawMessages(id, false), make([]protocol.ExecutedOperation, random.IntN(8)/7)
			if height%5 == 0 {
				block.Operations = append(block.Operations, buildEventOperations(id, height)...)
			}
			batch.Body.Blocks = append(batch.Body.Blocks, block)
		}
	}
	return batch
}

// buildEventOperations returns operations of chain that have four events and pay nothing.
func buildEventOperations(chain protocol.ChainID, height protocol.BatchHeight) []protocol.ExecutedOperation {
	id := protocol.ComposeOperationID(protocol.Timestamp(height), [16]byte{15: 1})
	legs := []protocol.Leg{{Recipient: 2, Amount: 70, Reference: []byte("order")}, {Recipient: 3, Amount: 1}}
	return []protocol.ExecutedOperation{
		{Operation: protocol.Operation{Chain: chain, ID: id, Kind: protocol.OperationCreateHold, Legs: legs}, Result: protocol.ResultApplied},
		{Operation: protocol.Operation{Chain: chain, ID: id, Kind: protocol.OperationFreeze}, Result: protocol.ResultApplied},
		{Operation: protocol.Operation{Chain: chain, ID: id}, Result: protocol.ResultRepeated, Effects: &protocol.Effects{FirstID: id}},
	}
}

// findLatestBatch returns the last generated batch up to height with a block of chain id, or 0. Chain 2 is idle for whole parts.
func findLatestBatch(id protocol.ChainID, height protocol.BatchHeight) protocol.BatchHeight {
	for height > 0 && (rand.NewPCG(uint64(height), uint64(id)).Uint64()%4 == 0 || id == 2 && height%(3*partBatches) > 10) {
		height--
	}
	return height
}

// memoryStore is a PartStore of one partition.
type memoryStore struct {
	// mutex orders the reads of a readAhead with each other and with writes.
	mutex       sync.Mutex
	readLatency time.Duration
	parts       map[string][]byte
	isFailing   bool
	readCount   int
}

var errOutage = errors.New("outage")

func (s *memoryStore) ListIndexParts(context.Context, protocol.PartitionID) ([]string, error) {
	return slices.Sorted(maps.Keys(s.parts)), nil
}

func (s *memoryStore) ReadIndexPart(_ context.Context, _ protocol.PartitionID, name string, offset, length int64) ([]byte, error) {
	time.Sleep(s.readLatency)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, found := s.parts[name]
	s.readCount++
	if s.isFailing {
		return nil, errOutage
	} else if !found {
		return nil, fs.ErrNotExist
	}
	size := int64(len(content))
	if offset < 0 {
		offset = max(0, size-length)
	}
	return content[min(offset, size):min(offset+length, size)], nil
}

func (s *memoryStore) WriteIndexPart(_ context.Context, _ protocol.PartitionID, name string, content io.Reader, _ int64) (err error) {
	if s.isFailing {
		return errOutage
	}
	part, err := io.ReadAll(content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parts[name] = part
	return err
}

func (s *memoryStore) FormatIndexPartURL(_ protocol.PartitionID, name string) string { return name }

// testArchive is an Index on a cache disk, with a store and a log.
type testArchive struct {
	t       require.TestingT
	config  Config
	index   *Index
	store   *memoryStore
	batches []*protocol.CertifiedBatch
	// readable is the batches of the log, and batchReadCount counts the reads from it.
	readable       protocol.BatchRanges
	batchReadCount int
}

func generateBatches(batchCount, chainCount int) (batches []*protocol.CertifiedBatch) {
	for height := range protocol.BatchHeight(batchCount) {
		batches = append(batches, generateBatch(height+1, chainCount))
	}
	return batches
}

func newTestArchive(t require.TestingT, batches []*protocol.CertifiedBatch) *testArchive {
	a := &testArchive{t: t, store: &memoryStore{parts: map[string][]byte{}}, batches: batches, readable: protocol.NewBatchRanges(1, protocol.BatchHeight(len(batches)))}
	a.config = Config{
		Options: Options{WindowBytes: 1 << 20, WindowBatches: windowBatches, PartWindows: partWindows}, Directory: "index",
		Verifier: protocoltest.NewCommittee(1, 1).NewVerifier(t), Signer: protocoltest.NewSigner("archive"), IsArchive: func(protocol.PublicKey) bool { return false },
		Stores: []PartStore{a.store}, GetStoredHeight: func() protocol.BatchHeight { return protocol.BatchHeight(len(batches)) }, IsCache: true,
		Logger: slog.New(slog.DiscardHandler),
	}
	a.wipeDisk()
	return a
}

func (a *testArchive) wipeDisk() {
	a.config.Files = vfs.NewMem()
	a.restartIndex()
}

func (a *testArchive) restartIndex() {
	var err error
	a.index, err = OpenIndex(a.config)
	require.NoError(a.t, err)
}

func (a *testArchive) readBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	a.batchReadCount++
	if !a.readable.Contains(height) {
		return nil, errOutage
	}
	return a.batches[height-1], nil
}

// advanceIndex does at most stepCount steps, and uploads the parts.
func (a *testArchive) advanceIndex(stepCount int) {
	for hasAdvanced := true; hasAdvanced && stepCount > 0; stepCount-- {
		var err error
		hasAdvanced, err = a.index.Advance(context.Background(), Source{a.readable, a.readBatch})
		require.NoError(a.t, err)
	}
	require.NoError(a.t, a.index.UploadParts(context.Background()))
}

const allSteps = 1 << 30

func (a *testArchive) newReader(lastHeight protocol.BatchHeight) *Reader {
	return &Reader{
		Context: context.Background(), Index: a.index, Readable: a.readable, LastHeight: lastHeight, ReportProgress: func() error { return nil }, ReadBatch: a.readBatch,
		ReadTimestamp: func(height protocol.BatchHeight) (protocol.Timestamp, error) {
			batch, err := a.readBatch(height)
			if err != nil {
				return 0, err
			}
			return batch.Certificate.Header.Timestamp, nil
		},
	}
}

// requireCorrectPeriod compares a lookup and a statement with a scan of every batch.
func (a *testArchive) requireCorrectPeriod(reader *Reader, id protocol.ChainID, from, to protocol.Timestamp) {
	var expected, actual []Entry
	var expectedSum protocol.Amount
	for _, batch := range a.batches[:reader.LastHeight] {
		if block := findBlock(batch.Body.Blocks, id); block != nil && batch.Certificate.Header.Timestamp >= from {
			visitBlockEntries(&batch.Certificate.Header, block, &Entry{}, func(entry *Entry) bool {
				expectedSum += entry.ComputeBalanceChange()
				if entry.Timestamp < to {
					expected = append(expected, *entry)
				}
				return true
			})
		}
	}
	addEntry := func(entry *Entry) bool { actual = append(actual, *entry); return true }
	isEqual := func(a, b Entry) bool {
		return a.Message.Equal(&b.Message) && a.Timestamp == b.Timestamp && a.BatchHeight == b.BatchHeight && a.BlockHeight == b.BlockHeight && a.Direction == b.Direction &&
			a.Event == b.Event
	}
	require.NoError(a.t, reader.VisitEntries(id, from, to, addEntry))
	require.True(a.t, slices.EqualFunc(expected, actual, isEqual), "the lookup has %d entries, expected %d", len(actual), len(expected))
	latest := findLatestBatch(id, reader.LastHeight)
	if id == absentChain {
		latest = 0
	}
	statement, err := reader.OpenStatement(id, latest, from)
	require.NoError(a.t, err)
	require.Equal(a.t, expectedSum, statement.BalanceChange)
	actual = nil
	require.NoError(a.t, statement.VisitMatches(to, nil, func(entry *Entry, _ protocol.Amount) bool { return addEntry(entry) }))
	require.True(a.t, slices.EqualFunc(expected, actual, isEqual), "the statement has %d entries, expected %d", len(actual), len(expected))
}

func (a *testArchive) listLocalFiles(t *testing.T) []string {
	names, err := a.config.Files.List(a.config.Directory)
	require.NoError(t, err)
	return names
}
