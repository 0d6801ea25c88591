package historystore

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/columnzip"
)

// A segment object is segmentMagic and, for each column of columnCoder, a length-prefixed result of columnzip.
// Without a batch of version 4, each is a zstd frame, as the earlier releases need.
const (
	segmentMagic = "cairn segment 1\n"
	// targetSegmentBytes is the uncompressed size at which a segment is sealed. See docs/internals/history.md#objects.
	targetSegmentBytes = 8 << 20
	// maxSegmentBytes bounds an object and its decompressed content.
	maxSegmentBytes = 128 << 20
)

// The options are constant and valid, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithAllLitEntropyCompression(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxSegmentBytes))
		return decoder
	})
)

// Segment is a run of consecutive batches that form one hash chain. It is immutable.
type Segment struct {
	Heights      protocol.BatchRange
	Batches      []storage.LoggedBatch
	Certificates []*protocol.Certificate
	// ObjectBytes is the stored size.
	ObjectBytes int
	// URL is the address of the object, for messages.
	URL string
}

// GetHeader returns the header at height, which must be within Heights.
func (s *Segment) GetHeader(height protocol.BatchHeight) *protocol.Header {
	return &s.Certificates[height-s.Heights.First].Header
}

// encodeSegment takes the batches from height first. Their bodies must be well formed.
func encodeSegment(partitionCount int, first protocol.BatchHeight, batches []storage.LoggedBatch) ([]byte, error) {
	coder := newColumnCoder(false)
	coder.sent.parameters.PartitionCount = partitionCount
	for index, batch := range batches {
		if err := coder.encodeBatch(batch); err != nil {
			return nil, fmt.Errorf("encode batch %d: %w", first+protocol.BatchHeight(index), err)
		}
	}
	return compressColumns(&coder.columns, coder.hasVersion4), nil
}

func compressColumns(columns *[columnCount][]byte, maySplit bool) []byte {
	object := []byte(segmentMagic)
	var frame []byte
	for _, content := range columns {
		if maySplit {
			frame = columnzip.AppendCompressed(frame[:0], getEncoder(), content)
		} else {
			frame = getEncoder().EncodeAll(content, frame[:0])
		}
		object = codec.AppendBytes(object, frame)
	}
	return object
}

func decompressColumns(object []byte) (columns [columnCount][]byte, err error) {
	frames, hasMagic := bytes.CutPrefix(object, []byte(segmentMagic))
	if !hasMagic {
		return columns, fmt.Errorf("it starts with %q, expected %q", object[:min(len(object), len(segmentMagic))], segmentMagic)
	}
	reader, byteCount := codec.NewReader(frames), 0
	for index := range columns {
		if columns[index], err = columnzip.Decompress(getDecoder(), reader.ReadBytes(maxSegmentBytes)); err != nil {
			return columns, fmt.Errorf("column %d: %w", index, err)
		}
		if byteCount += len(columns[index]); byteCount > maxSegmentBytes {
			return columns, fmt.Errorf("its columns exceed %d bytes", maxSegmentBytes)
		}
	}
	return columns, reader.Finish()
}

// decodeSegment checks that object holds exactly the batches of heights, each with the body
// and the parent that its header names. It checks no votes.
func decodeSegment(object []byte, partition protocol.PartitionID, heights protocol.BatchRange) (*Segment, error) {
	columns, err := decompressColumns(object)
	if err != nil {
		return nil, err
	}
	segment, coder := &Segment{Heights: heights, ObjectBytes: len(object)}, newColumnCoder(true)
	for index, content := range columns {
		coder.readers[index] = codec.NewReader(content)
	}
	for height := heights.First; height <= heights.Last; height++ {
		batch, certificate, err := coder.decodeBatch()
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", height, err)
		}
		header := &certificate.Header
		if header.Partition != partition || header.Height != height || header.BodyHash != protocol.ComputeBodyHash(batch.Body) {
			return nil, fmt.Errorf("batch %d does not match its position or its body hash", height)
		}
		if height > heights.First {
			if parent := segment.GetHeader(height - 1); header.Parent != parent.ComputeHash() || header.Epoch != parent.NextEpoch() {
				return nil, fmt.Errorf("batch %d does not extend batch %d", height, height-1)
			}
		}
		segment.Batches, segment.Certificates = append(segment.Batches, batch), append(segment.Certificates, certificate)
	}
	for _, reader := range coder.readers {
		if err := reader.Finish(); err != nil {
			return nil, err
		}
	}
	return segment, nil
}
