package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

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
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(len(entry.Data)))
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(entry.Kind)), uint64(entry.Height))
	buffer = append(append(buffer, entry.HeaderHash[:]...), entry.Data...)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+checksumBytes:], castagnoli))
	return buffer
}

// parseRecord decodes the record at the start of data, which the result aliases.
func parseRecord(data []byte) (entry Entry, isValid bool) {
	if len(data) < recordHeaderBytes {
		return Entry{}, false
	}
	end := recordHeaderBytes + int(binary.BigEndian.Uint32(data[checksumBytes:]))
	if end > len(data) || crc32.Checksum(data[checksumBytes:end], castagnoli) != binary.BigEndian.Uint32(data) {
		return Entry{}, false
	}
	return Entry{
		Kind: EntryKind(data[8]), Height: protocol.BatchHeight(binary.BigEndian.Uint64(data[9:])),
		HeaderHash: protocol.Hash(data[17:]), Data: data[recordHeaderBytes:end:end],
	}, true
}

// hasMarkerAfter reports whether a write started after offset. Each write waits
// for the fsync of the previous one, so an invalid record at offset is then
// damage and not a torn tail.
func hasMarkerAfter(segment []byte, offset int) bool {
	lengthAndKind := []byte{0, 0, 0, 0, byte(entryMarker)}
	for offset++; offset+recordHeaderBytes <= len(segment); offset++ {
		distance := bytes.Index(segment[offset+checksumBytes:], lengthAndKind)
		if distance < 0 {
			break
		}
		offset += distance
		if entry, isValid := parseRecord(segment[offset:]); isValid && entry.Height == protocol.BatchHeight(offset) {
			return true
		}
	}
	return false
}

// extent is the position of a record in its segment.
type extent struct{ offset, length int }

func (e extent) readData(file io.ReaderAt) ([]byte, error) {
	record := make([]byte, e.length)
	if count, err := file.ReadAt(record, int64(e.offset)); count < e.length {
		return nil, fmt.Errorf("%w: read %d bytes at offset %d: %w", ErrCorrupt, e.length, e.offset, err)
	}
	entry, isValid := parseRecord(record)
	if !isValid {
		return nil, fmt.Errorf("%w: record at offset %d", ErrCorrupt, e.offset)
	}
	return entry.Data, nil
}

type batchExtents struct{ certificate, body extent }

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
	position := extent{s.size, recordHeaderBytes + len(entry.Data)}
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
		if body.entry.HeaderHash == certificate.HeaderHash {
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

// indexSegment indexes the longest valid prefix of segment, which the result aliases.
func indexSegment(first protocol.BatchHeight, segment []byte) segmentIndex {
	index := segmentIndex{first: first}
	for {
		if entry, isValid := parseRecord(segment[index.size:]); !isValid || index.addEntry(entry) != nil {
			return index
		}
	}
}
