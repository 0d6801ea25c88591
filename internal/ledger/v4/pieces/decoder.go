package pieces

import (
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// decoder turns entries into snapshots and computes their leaves. Its results alias its input.
type decoder struct {
	// entries, rows, details and leaves are parallel. The row of an entry of KindLeaf has only its chain.
	entries  []Entry
	rows     []v4.Row
	details  []entryDetails
	leaves   []manifest.Leaf
	messages []v4.Message

	// reader is a field because it escapes to the heap.
	reader               codec.Reader
	snapshot             v4.Snapshot
	digests, leafDigests []merkle.Hash
	update               manifest.Update
}

type entryDetails struct {
	extension *v4.Extension
	record    v4.UnfinishedRef
	// firstMessage is the index in decoder.messages of the record of an entry of KindWhole.
	firstMessage int
	kind         Kind
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// decodeEntries replaces the content of d with the well-formed entries of data, and returns an error if data has
// anything else. It skips a malformed entry if it can tell where the next one starts.
func (d *decoder) decodeEntries(data []byte) (err error) {
	d.entries = d.entries[:0]
	d.rows = d.rows[:0]
	d.details = d.details[:0]
	d.leaves = d.leaves[:0]
	d.messages = d.messages[:0]
	if len(data) > MaxBytes {
		return fmt.Errorf("%w: it has %d bytes, expected at most %d", ErrInvalid, len(data), MaxBytes)
	}
	queue := multihash.NewQueue(d.digests[:0])
	for offset, entryCount := 0, 0; offset < len(data); entryCount++ {
		chain, size := MeasureEntry(data[offset:])
		if size == 0 || entryCount == manifest.MaxPieceChains {
			err = fmt.Errorf("%w: entry %d, at offset %d, is truncated or in excess", ErrInvalid, entryCount, offset)
			break
		}
		if entryErr := d.decodeEntry(chain, data[offset:offset+size], &queue); entryErr != nil && err == nil {
			err = fmt.Errorf("%w: chain %d: %w", ErrInvalid, chain, entryErr)
		}
		offset += size
	}
	d.digests = queue.Finish()
	d.computeLeaves()
	return err
}

// decodeEntry appends a well-formed entry to d, and queues the preimages of its state and of its included record.
func (d *decoder) decodeEntry(chain protocol.ChainID, encoded []byte, queue *multihash.Queue[merkle.Hash]) error {
	d.reader = *codec.NewReader(encoded)
	reader := &d.reader
	reader.ReadUvarint()
	entry := Entry{Leaf: manifest.Leaf{Chain: chain}, Encoded: encoded}
	details := entryDetails{kind: GetKind(encoded), firstMessage: len(d.messages)}
	snapshot := &d.snapshot
	switch details.kind {
	case KindWhole:
		snapshot.Decode(reader)
		details.record.Count = uint64(len(snapshot.Unfinished))
		if details.record.Count > v4.UnfinishedChunkMessages {
			reader.Failf("it includes a record of %d messages", details.record.Count)
		}
	case KindParted:
		snapshot.Decode(reader)
		details.record.Decode(reader)
		if len(snapshot.Unfinished) > 0 || details.record.Count <= v4.UnfinishedChunkMessages {
			reader.Failf("it includes %d messages and refers to %d", len(snapshot.Unfinished), details.record.Count)
		}
	case KindLeaf:
		*snapshot = v4.Snapshot{Row: v4.Row{Chain: chain}, Unfinished: snapshot.Unfinished[:0]}
		reader.ReadUvarint()
		reader.ReadFixed(entry.Hash[:])
	default:
		reader.Failf("unknown entry kind %d", details.kind)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if details.kind != KindLeaf {
		queue.AddMessage(snapshot.AppendHashPreimage(queue.StartMessage(), chain))
	}
	if len(snapshot.Unfinished) > 0 {
		queue.AddMessage(v4.AppendChunkPreimage(queue.StartMessage(), snapshot.Unfinished))
		d.messages = append(d.messages, snapshot.Unfinished...)
	}
	details.extension = snapshot.Extension
	d.entries = append(d.entries, entry)
	d.rows = append(d.rows, snapshot.Row)
	d.details = append(d.details, details)
	return nil
}

// computeLeaves completes d.entries and d.leaves from the digests that decodeEntry has queued.
func (d *decoder) computeLeaves() {
	queue := multihash.NewQueue(d.leafDigests[:0])
	digests := d.digests
	for index := range d.details {
		details := &d.details[index]
		if details.kind == KindLeaf {
			continue
		}
		checkpoint := d.rows[index].NewCheckpoint(digests[0], details.record)
		digests = digests[1:]
		if details.kind == KindWhole && details.record.Count > 0 {
			checkpoint.Unfinished.Root = digests[0]
			digests = digests[1:]
		}
		queue.AddMessage(checkpoint.AppendLeafPreimage(queue.StartMessage()))
	}
	d.leafDigests = queue.Finish()
	digests = d.leafDigests
	for index := range d.entries {
		if d.details[index].kind != KindLeaf {
			d.entries[index].Hash = digests[0]
			digests = digests[1:]
		}
		d.leaves = append(d.leaves, d.entries[index].Leaf)
	}
}

// fillSnapshot sets snapshot to the entry at index, with no record unless it is of KindWhole.
func (d *decoder) fillSnapshot(index int, snapshot *v4.Snapshot) {
	details := &d.details[index]
	snapshot.Row = d.rows[index]
	snapshot.Extension = details.extension
	snapshot.Unfinished = nil
	if count := int(details.record.Count); details.kind == KindWhole && count > 0 {
		snapshot.Unfinished = d.messages[details.firstMessage:][:count:count]
	}
}

// DecodeCheckpoint returns the checkpoint of entry, if it matches entry.Leaf. It needs no parts, so its cost does
// not grow with the unfinished record. The error wraps ErrInvalid.
func DecodeCheckpoint(entry *Entry) (checkpoint v4.Checkpoint, err error) {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	if err := d.decodeEntries(entry.Encoded); err != nil {
		return checkpoint, err
	}
	if len(d.leaves) != 1 || d.leaves[0] != entry.Leaf || d.details[0].kind == KindLeaf {
		return checkpoint, fmt.Errorf("%w: the entry does not have the checkpoint of chain %d", ErrInvalid, entry.Chain)
	}
	checkpoint = d.rows[0].NewCheckpoint(d.digests[0], d.details[0].record)
	if len(d.messages) > 0 {
		checkpoint.Unfinished.Root = d.digests[1]
	}
	return checkpoint, nil
}

// ComputeLeaves returns the leaves of the entries of data. The error wraps ErrInvalid.
func ComputeLeaves(data []byte) ([]manifest.Leaf, error) {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	if err := d.decodeEntries(data); err != nil {
		return nil, err
	}
	return append([]manifest.Leaf(nil), d.leaves...), nil
}
