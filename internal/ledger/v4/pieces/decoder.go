package pieces

import (
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// windowEntries is the number of entries that are hashed together, while their bytes and rows are in the CPU cache.
const windowEntries = 256

// decoder turns entries into snapshots and computes their leaves. Its results alias its input.
type decoder struct {
	// entries, rows and leaves are parallel. The row of an entry of KindLeaf has only its chain.
	entries []Entry
	rows    []v4.Row
	leaves  []manifest.Leaf
	// details ascends by index, and omits the entries of KindWhole that have neither an extension nor a record.
	details  []entryDetails
	messages []v4.Message

	// window has the entries that lack their leaves, except those of KindLeaf, and queue the preimages of their states and included records.
	window []unhashedEntry
	queue  multihash.Queue[merkle.Hash]
	// reader is a field because it escapes to the heap.
	reader               codec.Reader
	digests, leafDigests []merkle.Hash
	update               manifest.Update
}

type entryDetails struct {
	// index is that in decoder.entries.
	index     int
	extension *v4.Extension
	record    v4.UnfinishedRef
	// firstMessage is the index in decoder.messages of the record of an entry of KindWhole.
	firstMessage int
	kind         Kind
}

type unhashedEntry struct {
	encoded v4.EncodedRow
	index   int
	// detailsIndex is -1 without details.
	detailsIndex int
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
	d.queue = multihash.NewQueue(d.digests[:0])
	for offset, entryCount := 0, 0; offset < len(data); entryCount++ {
		headerBytes, size := measureHeader(data[offset:])
		if size == 0 || entryCount == manifest.MaxPieceChains {
			err = fmt.Errorf("%w: entry %d, at offset %d, is truncated or in excess", ErrInvalid, entryCount, offset)
			break
		}
		if entryErr := d.decodeEntry(data[offset:offset+size], headerBytes); entryErr != nil && err == nil {
			chain, _ := MeasureEntry(data[offset:])
			err = fmt.Errorf("%w: chain %d: %w", ErrInvalid, chain, entryErr)
		}
		if len(d.window) == windowEntries {
			d.hashWindow()
		}
		offset += size
	}
	d.hashWindow()
	return err
}

// extendSlice returns values with one more element, which has arbitrary content, and that element.
func extendSlice[T any](values []T) ([]T, *T) {
	values = slices.Grow(values, 1)[:len(values)+1]
	return values, &values[len(values)-1]
}

// decodeEntry appends an entry to d if it is well-formed. It fills each element where it is, because copies cost as much as the decoding.
func (d *decoder) decodeEntry(encoded []byte, headerBytes int) error {
	kind, content := GetKind(encoded), encoded[headerBytes:]
	rows, row := extendSlice(d.rows)
	leaves, leaf := extendSlice(d.leaves)
	var err error
	switch kind {
	case KindWhole, KindParted:
		err = d.decodeSnapshot(kind, content, row)
	case KindLeaf:
		err = d.decodeLeaf(content, row, leaf)
	default:
		err = fmt.Errorf("unknown entry kind %d", kind)
	}
	if err != nil {
		return err
	}
	entries, entry := extendSlice(d.entries)
	d.entries, d.rows, d.leaves = entries, rows, leaves
	leaf.Chain = row.Chain
	entry.Chain = row.Chain
	entry.Encoded = encoded
	entry.Parts = nil
	if kind == KindLeaf {
		entry.Hash = leaf.Hash
	}
	return nil
}

func (d *decoder) decodeLeaf(content []byte, row *v4.Row, leaf *manifest.Leaf) error {
	d.reader = *codec.NewReader(content)
	*row = v4.Row{Chain: protocol.ChainID(d.reader.ReadUvarint())}
	d.reader.ReadFixed(leaf.Hash[:])
	if err := d.reader.Finish(); err != nil {
		return err
	}
	d.details = append(d.details, entryDetails{index: len(d.entries), kind: KindLeaf})
	return nil
}

// decodeSnapshot adds the next entry to the window if its content is well-formed.
func (d *decoder) decodeSnapshot(kind Kind, content []byte, row *v4.Row) error {
	window, added := extendSlice(d.window)
	size := added.encoded.Decode(content, row)
	if size == 0 {
		return fmt.Errorf("%w: its row is truncated or not canonical", codec.ErrMalformed)
	}
	added.index = len(d.entries)
	added.detailsIndex = -1
	var encodedRecord []byte
	if rest := content[size:]; kind != KindWhole || added.encoded.HasExtension() || len(rest) != 1 || rest[0] != 0 {
		var err error
		if encodedRecord, err = d.decodeDetails(kind, rest, added.encoded.HasExtension(), row); err != nil {
			return err
		}
		added.detailsIndex = len(d.details) - 1
	}
	d.window = window
	d.queue.AddMessage(added.encoded.AppendHashPreimage(d.queue.StartMessage(), row))
	if len(encodedRecord) > 0 {
		d.queue.AddMessage(v4.AppendEncodedChunkPreimage(d.queue.StartMessage(), encodedRecord))
	}
	return nil
}

// decodeDetails appends to d.details what follows the row of the next entry, and returns the messages of its included record.
func (d *decoder) decodeDetails(kind Kind, data []byte, hasExtension bool, row *v4.Row) (encodedRecord []byte, err error) {
	d.reader = *codec.NewReader(data)
	reader := &d.reader
	details := entryDetails{index: len(d.entries), kind: kind, firstMessage: len(d.messages)}
	if hasExtension {
		details.extension = v4.ReadExtension(reader, row)
	}
	messageCount := reader.ReadCount(MaxBytes)
	if messageCount > v4.UnfinishedChunkMessages {
		reader.Failf("it includes a record of %d messages", messageCount)
	}
	start := reader.Offset()
	messages := v4.ReadMessages(reader, messageCount, d.messages)
	encodedRecord = reader.SliceFrom(start)
	details.record.Count = uint64(messageCount)
	if kind == KindParted {
		if details.record.Decode(reader); messageCount > 0 || details.record.Count <= v4.UnfinishedChunkMessages {
			reader.Failf("it includes %d messages and refers to %d", messageCount, details.record.Count)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	d.messages = messages
	d.details = append(d.details, details)
	return encodedRecord, nil
}

// hashWindow computes the leaves of the window's entries and the roots of their included records, and empties the window.
// d.digests then starts with the state hash of its first entry.
func (d *decoder) hashWindow() {
	d.digests = d.queue.Finish()
	d.queue = multihash.NewQueue(d.leafDigests[:0])
	digests := d.digests
	var emptyRecord v4.UnfinishedRef
	for position := range d.window {
		entry, stateHash, record := &d.window[position], &digests[0], &emptyRecord
		digests = digests[1:]
		if entry.detailsIndex >= 0 {
			details := &d.details[entry.detailsIndex]
			if record = &details.record; details.kind == KindWhole && record.Count > 0 {
				record.Root = digests[0]
				digests = digests[1:]
			}
		}
		d.queue.AddMessage(entry.encoded.AppendLeafPreimage(d.queue.StartMessage(), &d.rows[entry.index], stateHash, record))
	}
	d.leafDigests = d.queue.Finish()
	for position := range d.window {
		index := d.window[position].index
		d.leaves[index].Hash = d.leafDigests[position]
		d.entries[index].Hash = d.leafDigests[position]
	}
	d.window = d.window[:0]
	d.queue = multihash.NewQueue(d.digests[:0])
}

// getDetails returns the details of the entry at index, also if d.details omits it.
func (d *decoder) getDetails(index int) *entryDetails {
	position, found := slices.BinarySearchFunc(d.details, index, func(details entryDetails, index int) int { return details.index - index })
	if !found {
		return &entryDetails{index: index, kind: KindWhole}
	}
	return &d.details[position]
}

// fillSnapshot sets snapshot to the entry of details, with no record unless it is of KindWhole.
func (d *decoder) fillSnapshot(details *entryDetails, snapshot *v4.Snapshot) {
	snapshot.Row = d.rows[details.index]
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
	if len(d.leaves) != 1 || d.leaves[0] != entry.Leaf || GetKind(entry.Encoded) == KindLeaf {
		return checkpoint, fmt.Errorf("%w: the entry does not have the checkpoint of chain %d", ErrInvalid, entry.Chain)
	}
	return d.rows[0].NewCheckpoint(d.digests[0], d.getDetails(0).record), nil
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
