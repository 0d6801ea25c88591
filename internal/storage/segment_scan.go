package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// markerSignature is the data length and the kind of a marker, which follow its checksum.
var markerSignature = []byte{0, 0, 0, 0, byte(entryMarker)}

// IsTransient reports whether err is a lack of file descriptors or memory, which says nothing about stored data.
func IsTransient(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno.Temporary() || errno == syscall.ENOMEM
}

// segmentScan describes every valid record of a segment. Its entries have no
// data, and its batches have a zero element for each batch that is damaged.
type segmentScan struct {
	segmentIndex
	// validBytes is the length of the longest prefix of valid records with consecutive batches.
	validBytes int
	// isDamaged reports a write that started after validBytes. Each write waits for
	// the fsync of the previous one, so the invalid record is then no torn tail.
	isDamaged bool
	// hasUnreadableBlock is set only by loadSegment.
	hasUnreadableBlock bool
	// maxHeight is the highest height of a valid body or certificate.
	maxHeight protocol.BatchHeight
	// hasVote reports a voting state that directly follows a body. Only a voter logs a body before it has the certificate.
	hasVote      bool
	previousKind EntryKind
}

// scanSegment verifies the checksums of a segment whose first batch is first. It continues after invalid records.
func scanSegment(first protocol.BatchHeight, file io.ReaderAt, fileBytes int) (segmentScan, error) {
	reader := recordReader{file: file, fileBytes: fileBytes, buffer: acquireBuffer()}
	defer releaseBuffer(reader.buffer)
	scan := segmentScan{segmentIndex: segmentIndex{first: first}}
	heightLimit := first + protocol.BatchHeight(fileBytes/(2*recordHeaderBytes))
	for offset := 0; offset < fileBytes && reader.err == nil; {
		entry, recordBytes, isValid := reader.verifyRecord(offset)
		if !isValid {
			recordBytes = reader.skipInvalidRecords(offset) - offset
		} else if entry.Kind != EntryCertificate || entry.Height < heightLimit {
			scan.addValidRecord(entry, extent{offset, recordBytes})
		}
		offset += recordBytes
	}
	return scan, reader.err
}

func (s *segmentScan) addValidRecord(entry Entry, position extent) {
	isInPrefix, batchCount := position.offset == s.validBytes, len(s.batches)
	s.isDamaged = s.isDamaged || !isInPrefix && entry.Kind == entryMarker
	if entry.Kind != entryMarker {
		s.hasVote = s.hasVote || s.previousKind == EntryBody && entry.Kind == EntryVotingState
		s.previousKind = entry.Kind
	}
	if entry.Kind == EntryBody || entry.Kind == EntryCertificate {
		s.maxHeight = max(s.maxHeight, entry.Height)
	}
	for !isInPrefix && entry.Kind == EntryCertificate && s.getNextHeight() < entry.Height {
		s.batches = append(s.batches, batchExtents{})
	}
	s.size = position.offset
	if err := s.addRecord(entry, position.length); err != nil {
		s.batches = s.batches[:batchCount]
	} else if isInPrefix {
		s.validBytes = s.size
	}
}

// listIntactRanges returns the heights of the batches whose records are valid.
func (s *segmentScan) listIntactRanges() (intact protocol.BatchRanges) {
	for index, batch := range s.batches {
		switch height := s.first + protocol.BatchHeight(index); {
		case batch.isMissing():
		case index > 0 && !s.batches[index-1].isMissing():
			intact[len(intact)-1].Last = height
		default:
			intact = append(intact, protocol.BatchRange{First: height, Last: height})
		}
	}
	return intact
}

// recordReader reads a segment through one buffer, whatever the size of its records.
type recordReader struct {
	file      io.ReaderAt
	fileBytes int
	buffer    []byte
	// buffered is the part of the file that buffer holds.
	buffered extent
	// err is a transient read error.
	err error
}

// readFrom returns the bytes from offset, at least minBytes unless the file ends before.
// An unreadable block reads as zeros, so it invalidates only the records that overlap it.
func (r *recordReader) readFrom(offset, minBytes int) []byte {
	if offset >= r.fileBytes {
		return nil
	}
	if offset < r.buffered.offset || min(offset+minBytes, r.fileBytes) > r.buffered.offset+r.buffered.length {
		start := offset - offset%blockBytes
		r.buffered = extent{start, min(directBufferBytes, r.fileBytes-start)}
		if content := r.buffer[:r.buffered.length]; !r.fillBuffer(content, start) {
			for index := 0; index < len(content); index += blockBytes {
				r.fillBuffer(content[index:min(index+blockBytes, len(content))], start+index)
			}
		}
	}
	return r.buffer[offset-r.buffered.offset : r.buffered.length]
}

func (r *recordReader) fillBuffer(buffer []byte, offset int) (isComplete bool) {
	count, err := r.file.ReadAt(buffer, int64(offset))
	if IsTransient(err) {
		r.err = err
	}
	clear(buffer[count:])
	return count == len(buffer)
}

// verifyRecord returns the entry at offset without its data, and the length that its header states.
func (r *recordReader) verifyRecord(offset int) (entry Entry, recordBytes int, isValid bool) {
	header := r.readFrom(offset, recordHeaderBytes)
	if len(header) < recordHeaderBytes {
		return Entry{}, recordHeaderBytes, false
	}
	entry, recordBytes = parseRecordHeader(header)
	expected, checksum, end := binary.BigEndian.Uint32(header), uint32(0), offset+recordBytes
	if end > r.fileBytes || entry.Kind == entryMarker && entry.Height != protocol.BatchHeight(offset) {
		return entry, recordBytes, false
	}
	for position := offset + checksumBytes; position < end; {
		data := r.readFrom(position, 1)
		data = data[:min(len(data), end-position)]
		checksum, position = crc32.Update(checksum, castagnoli, data), position+len(data)
	}
	return entry, recordBytes, checksum == expected
}

// skipInvalidRecords follows the stated record lengths from offset to a valid record. If a
// length is damaged, it returns the offset of the next marker.
func (r *recordReader) skipInvalidRecords(offset int) int {
	markerOffset := r.findMarker(offset + 1)
	for offset < markerOffset {
		_, recordBytes, isValid := r.verifyRecord(offset)
		if isValid {
			return offset
		}
		offset += recordBytes
	}
	return markerOffset
}

// findMarker returns the offset of the first valid marker from offset, or the size of the file.
func (r *recordReader) findMarker(offset int) int {
	for offset+recordHeaderBytes <= r.fileBytes {
		data := r.readFrom(offset, recordHeaderBytes)[checksumBytes:]
		distance := bytes.Index(data, markerSignature)
		if distance < 0 {
			offset += len(data) - len(markerSignature) + 1
			continue
		}
		if _, _, isValid := r.verifyRecord(offset + distance); isValid {
			return offset + distance
		}
		offset += distance + 1
	}
	return r.fileBytes
}
