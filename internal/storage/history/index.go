package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// formatVersion starts every key.
	formatVersion = storage.HistoryIndexVersion
	// A window ends at either limit. They bound the memory of Index.AddBatch and the
	// batches that a Reader takes from the log.
	maxWindowBytes   = 8 << 20
	maxWindowBatches = 1024
)

// window describes the last of a run of batches that are indexed together.
type window struct {
	lastHeight    protocol.BatchHeight
	lastTimestamp protocol.Timestamp
}

func (w *window) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarint(buffer, w.lastHeight), w.lastTimestamp)
}

func (w *window) Decode(reader *codec.Reader) {
	w.lastHeight, w.lastTimestamp = protocol.BatchHeight(reader.ReadUvarint()), protocol.Timestamp(reader.ReadInt64())
}

// Index is the history index of one partition. One goroutine may call NextHeight
// and AddBatch while any number of Readers use it.
type Index struct {
	engine      storage.Engine
	partition   protocol.PartitionID
	windowCount atomic.Int64

	// The window that is being built.
	open       window
	chains     map[protocol.ChainID]*chainBuilder
	batchCount int
	byteCount  int
}

// OpenIndex opens the index of partition in engine, which partitions may share.
func OpenIndex(engine storage.Engine, partition protocol.PartitionID) (*Index, error) {
	index := &Index{engine: engine, partition: partition, chains: map[protocol.ChainID]*chainBuilder{}}
	count, err := searchFirst(0, math.MaxInt32, func(number int) (bool, error) {
		_, err := index.readWindow(number)
		if errors.Is(err, storage.ErrNotFound) {
			return true, nil
		}
		return false, err
	})
	if err == nil {
		index.open, err = index.readWindow(count - 1)
	}
	if err != nil {
		return nil, err
	}
	index.windowCount.Store(int64(count))
	return index, nil
}

// NextHeight returns the height of the batch that AddBatch expects.
func (x *Index) NextHeight() protocol.BatchHeight { return x.open.lastHeight + 1 }

// AddBatch indexes the batch at NextHeight. After an error the caller must add no more.
func (x *Index) AddBatch(batch *protocol.CertifiedBatch) error {
	header := &batch.Certificate.Header
	if header.Height != x.NextHeight() {
		return fmt.Errorf("history index of partition %d received batch %d, expected %d", x.partition, header.Height, x.NextHeight())
	}
	var entry Entry
	for index := range batch.Body.Blocks {
		block := &batch.Body.Blocks[index]
		visitBlockEntries(header, block, &entry, func(entry *Entry) bool {
			builder := x.chains[block.Chain]
			if builder == nil {
				builder = &chainBuilder{}
				x.chains[block.Chain] = builder
			}
			x.byteCount += builder.addEntry(entry)
			return true
		})
	}
	x.open = window{header.Height, header.Timestamp}
	if x.batchCount++; x.batchCount < maxWindowBatches && x.byteCount < maxWindowBytes {
		return nil
	}
	return x.saveWindow()
}

func (x *Index) saveWindow() error {
	number := int(x.windowCount.Load())
	mutations := []storage.Mutation{{Key: x.encodeWindowKey(number), Value: codec.Encode(&x.open)}}
	for _, id := range slices.Sorted(maps.Keys(x.chains)) {
		builder := x.chains[id]
		mutations = append(mutations, storage.Mutation{Key: x.encodeChainKey(number, id), Value: codec.Encode(&builder.chainSummary)})
		for part, entries := range builder.parts {
			mutations = append(mutations, storage.Mutation{Key: x.encodePartKey(number, id, part), Value: entries})
		}
	}
	if err := x.engine.Ingest(mutations); err != nil {
		return fmt.Errorf("save the history index of partition %d up to batch %d: %w", x.partition, x.open.lastHeight, err)
	}
	clear(x.chains)
	x.batchCount, x.byteCount = 0, 0
	x.windowCount.Add(1)
	return nil
}

func (x *Index) encodeWindowKey(number int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{formatVersion}, uint16(x.partition)), uint32(number))
}

func (x *Index) encodeChainKey(number int, id protocol.ChainID) []byte {
	return binary.BigEndian.AppendUint64(x.encodeWindowKey(number), uint64(id))
}

func (x *Index) encodePartKey(number int, id protocol.ChainID, part int) []byte {
	return binary.BigEndian.AppendUint32(x.encodeChainKey(number, id), uint32(part))
}

// readWindow returns a saved window. Window -1 ends at genesis.
func (x *Index) readWindow(number int) (window, error) {
	if number < 0 {
		return window{}, nil
	}
	var decoded *window
	value, err := x.engine.Get(x.encodeWindowKey(number))
	if err == nil {
		decoded, err = codec.Decode[window](value)
	}
	if err != nil {
		return window{}, fmt.Errorf("window %d of the history index of partition %d: %w", number, x.partition, err)
	}
	return *decoded, nil
}

// readSummary returns the summary of chain id in a saved window. It is zero if the chain has no entry there.
func (x *Index) readSummary(number int, id protocol.ChainID) (summary *chainSummary, err error) {
	value, err := x.engine.Get(x.encodeChainKey(number, id))
	if errors.Is(err, storage.ErrNotFound) {
		return &chainSummary{}, nil
	}
	if err == nil {
		summary, err = codec.Decode[chainSummary](value)
	}
	if err != nil {
		return nil, fmt.Errorf("chain %d in window %d of the history index: %w", id, number, err)
	}
	return summary, nil
}

// visitEntries calls visit for the entries of summary, which is that of chain id in a saved
// window, until it returns false. It skips the parts that end before from.
func (x *Index) visitEntries(number int, id protocol.ChainID, summary *chainSummary, from protocol.Timestamp, visit func(*Entry) bool,
) (isStopped bool, err error) {
	var entry Entry
	for part, _ := slices.BinarySearch(summary.partEnds, from); part <= len(summary.partEnds); part++ {
		encoded := summary.lastEntries
		if part < len(summary.partEnds) {
			if encoded, err = x.engine.Get(x.encodePartKey(number, id, part)); err != nil {
				return true, fmt.Errorf("part %d of chain %d in window %d of the history index: %w", part, id, number, err)
			}
		}
		for entries := codec.NewReader(encoded); entries.Remaining() > 0; {
			if entry.Decode(entries); entries.Err() != nil || !visit(&entry) {
				return true, entries.Err()
			}
		}
	}
	return false, nil
}

// searchFirst returns the lowest value in [start, end) for which the monotonic
// predicate holds, or end.
func searchFirst(start, end int, predicate func(int) (bool, error)) (first int, err error) {
	first = start + sort.Search(end-start, func(offset int) (holds bool) {
		if err == nil {
			holds, err = predicate(start + offset)
		}
		return holds
	})
	return first, err
}
