package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// EntryKind says what an Entry holds.
type EntryKind uint8

const (
	// EntryBody is a batch body, written once, before the first vote for it.
	EntryBody EntryKind = iota + 1
	// EntryCertificate certifies an earlier body. Its heights are consecutive.
	EntryCertificate
	// EntryVotingState replaces the previous voting state.
	EntryVotingState
	// entryMarker starts each write. Its height is its offset in the segment.
	entryMarker
)

// Entry is one record of a Log.
type Entry struct {
	Kind       EntryKind
	Height     protocol.BatchHeight
	HeaderHash protocol.Hash
	Data       []byte
}

// A record is: CRC-32C of the rest (4 bytes), data length (4), kind (1),
// height (8), header hash (32), data.
const (
	checksumBytes     = 4
	recordHeaderBytes = 49
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(buffer []byte, entry Entry) []byte {
	return append(appendRecordHeader(buffer, entry), entry.Data...)
}

// appendRecordHeader appends the part of a record that precedes entry.Data.
func appendRecordHeader(buffer []byte, entry Entry) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(len(entry.Data)))
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(entry.Kind)), uint64(entry.Height))
	buffer = append(buffer, entry.HeaderHash[:]...)
	headerChecksum := crc32.Checksum(buffer[start+checksumBytes:], castagnoli)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Update(headerChecksum, castagnoli, entry.Data))
	return buffer
}

// parseRecord decodes the record at the start of data, which the result aliases.
func parseRecord(data []byte) (entry Entry, isValid bool) {
	if len(data) < recordHeaderBytes {
		return Entry{}, false
	}
	entry, end := parseRecordHeader(data)
	if !hasValidChecksum(data, end) {
		return Entry{}, false
	}
	entry.Data = data[recordHeaderBytes:end:end]
	return entry, true
}

// hasValidChecksum reports whether data has end bytes, and starts with the CRC-32C of the rest of those.
func hasValidChecksum(data []byte, end int) bool {
	return end <= len(data) && crc32.Checksum(data[checksumBytes:end], castagnoli) == binary.BigEndian.Uint32(data)
}

// parseRecordHeader returns the unverified entry without its data, and the length of its record.
func parseRecordHeader(header []byte) (entry Entry, recordBytes int) {
	entry = Entry{
		Kind: EntryKind(header[8]), Height: protocol.BatchHeight(binary.BigEndian.Uint64(header[9:])), HeaderHash: protocol.Hash(header[17:]),
	}
	return entry, recordHeaderBytes + int(binary.BigEndian.Uint32(header[checksumBytes:]))
}

// extent is the position of a record in its segment.
type extent struct{ offset, length int }

// computeUnion returns the shortest extent that contains e and other.
func (e extent) computeUnion(other extent) extent {
	offset := min(e.offset, other.offset)
	return extent{offset, max(e.offset+e.length, other.offset+other.length) - offset}
}

// readContent reads into buffer if its capacity suffices.
func (e extent) readContent(file io.ReaderAt, buffer []byte) ([]byte, error) {
	content := slices.Grow(buffer[:0], e.length)[:e.length]
	if count, err := file.ReadAt(content, int64(e.offset)); count < e.length {
		return nil, fmt.Errorf("%w: read %d bytes at offset %d: %w", ErrCorrupt, e.length, e.offset, err)
	}
	return content, nil
}

type batchExtents struct{ certificate, body extent }

func (b batchExtents) isMissing() bool { return b.body.length == 0 }

// parseBatch verifies the two records of the batch at height, which getRecord supplies.
func (b batchExtents) parseBatch(height protocol.BatchHeight, getRecord func(extent) ([]byte, error)) (LoggedBatch, error) {
	parseData := func(position extent, kind EntryKind) ([]byte, error) {
		record, err := getRecord(position)
		if err != nil {
			return nil, err
		}
		entry, isValid := parseRecord(record)
		if !isValid || entry.Kind != kind || entry.Height != height {
			return nil, fmt.Errorf("%w: record at offset %d", ErrCorrupt, position.offset)
		}
		return entry.Data, nil
	}
	certificate, certificateErr := parseData(b.certificate, EntryCertificate)
	body, bodyErr := parseData(b.body, EntryBody)
	return LoggedBatch{certificate, body}, errors.Join(certificateErr, bodyErr)
}

// readExtents reads the first of batches, which is at height, and the valid ones that follow within maxBytes.
func readExtents(file io.ReaderAt, height protocol.BatchHeight, batches []batchExtents, maxBytes int, buffer []byte) ([]LoggedBatch, error) {
	span := batches[0].body
	for index, batch := range batches {
		extended := span.computeUnion(batch.body).computeUnion(batch.certificate)
		if index > 0 && (batch.isMissing() || extended.length > maxBytes) {
			batches = batches[:index]
			break
		}
		span = extended
	}
	content, err := span.readContent(file, buffer)
	if err != nil {
		return nil, err
	}
	getRecord := func(record extent) ([]byte, error) { return content[record.offset-span.offset:][:record.length], nil }
	logged := make([]LoggedBatch, 0, len(batches))
	for _, extents := range batches {
		var batch LoggedBatch
		if batch, err = extents.parseBatch(height+protocol.BatchHeight(len(logged)), getRecord); err != nil {
			break
		}
		logged = append(logged, batch)
	}
	if len(logged) == 0 {
		return nil, err
	}
	return logged, nil
}

type uncertifiedBody struct {
	entry  Entry
	extent extent
}

// segmentIndex describes the valid prefix of a segment. A segment is
// self-contained: it starts with the voting state and the uncertified bodies.
type segmentIndex struct {
	first       protocol.BatchHeight
	size        int
	batches     []batchExtents
	votingState []byte
	uncertified []uncertifiedBody
}

func (s *segmentIndex) getNextHeight() protocol.BatchHeight {
	return s.first + protocol.BatchHeight(len(s.batches))
}

// addEntry indexes the record that follows the indexed ones.
func (s *segmentIndex) addEntry(entry Entry) error {
	return s.addRecord(entry, recordHeaderBytes+len(entry.Data))
}

func (s *segmentIndex) addRecord(entry Entry, recordBytes int) error {
	position := extent{s.size, recordBytes}
	switch entry.Kind {
	case EntryBody:
		s.uncertified = append(s.uncertified, uncertifiedBody{entry, position})
	case EntryCertificate:
		if err := s.addCertificate(entry, position); err != nil {
			return err
		}
	case EntryVotingState:
		s.votingState = entry.Data
	case entryMarker:
	default:
		return fmt.Errorf("unknown log entry kind %d", entry.Kind)
	}
	s.size += position.length
	return nil
}

func (s *segmentIndex) addCertificate(certificate Entry, position extent) error {
	batch := batchExtents{certificate: position}
	var remaining []uncertifiedBody
	for _, body := range s.uncertified {
		if body.entry.HeaderHash == certificate.HeaderHash && body.entry.Height == certificate.Height {
			batch.body = body.extent
		} else if body.entry.Height > certificate.Height {
			remaining = append(remaining, body)
		}
	}
	if certificate.Height != s.getNextHeight() || batch.body.length == 0 {
		return fmt.Errorf("certificate %d has no body or is not at the next height, %d", certificate.Height, s.getNextHeight())
	}
	s.batches, s.uncertified = append(s.batches, batch), remaining
	return nil
}

// encodeEntries indexes entries and appends their records to buffer.
func (s *segmentIndex) encodeEntries(buffer []byte, entries []Entry) ([]byte, error) {
	for _, entry := range entries {
		if err := s.addNewEntry(&entry); err != nil {
			return nil, err
		}
		buffer = appendRecord(buffer, entry)
	}
	return buffer, nil
}

// addNewEntry is addEntry for an entry that is about to be written. It gives a marker its offset.
func (s *segmentIndex) addNewEntry(entry *Entry) error {
	if entry.Kind == entryMarker {
		entry.Height = protocol.BatchHeight(s.size)
	}
	return s.addEntry(*entry)
}

// listCarriedEntries returns what a new segment must repeat.
func (s *segmentIndex) listCarriedEntries() []Entry {
	var entries []Entry
	for _, body := range s.uncertified {
		entries = append(entries, body.entry)
	}
	if s.votingState != nil {
		entries = append(entries, Entry{Kind: EntryVotingState, Data: s.votingState})
	}
	return entries
}

// locateBatches indexes a closed segment from its record headers. It verifies no
// checksum, so corrupt data makes only its own batch unreadable.
func locateBatches(first protocol.BatchHeight, file io.ReaderAt, fileBytes int) ([]batchExtents, error) {
	index, buffer := segmentIndex{first: first}, acquireBuffer()
	defer releaseBuffer(buffer)
	var unread []byte
	for {
		if len(unread) < recordHeaderBytes {
			skippedBytes := index.size % blockBytes
			count, err := file.ReadAt(buffer, int64(index.size-skippedBytes))
			if err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
			unread = buffer[min(skippedBytes, count):count]
		}
		start, validBatches := index.size, index.batches
		if isValid := len(unread) >= recordHeaderBytes && index.addRecord(parseRecordHeader(unread)) == nil; !isValid || index.size > fileBytes {
			return validBatches, nil
		}
		unread = unread[min(index.size-start, len(unread)):]
	}
}
