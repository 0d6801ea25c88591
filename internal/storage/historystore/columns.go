package historystore

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// column is one stream of similar values in a segment. The order is part of the format.
type column int

const (
	columnCertificates column = iota
	// columnRandom holds hashes, signatures and the random part of IDs, which do not compress.
	columnRandom
	// The predicted columns hold differences that are nearly always 0.
	columnPredictedBytes
	columnPredictedNumbers
	columnCounts
	columnFlags
	columnChains
	columnHeights
	columnPreviousBatches
	columnCheckpointHashes
	columnCheckpoints
	columnSenders
	columnPayers
	columnRecipients
	columnSequences
	columnAmounts
	columnIDTimes
	columnTexts
	columnAckSenders
	columnAckRecipients
	columnAckSequences
	// columnOther holds the operations other than transfers, and what follows a body's acks.
	columnOther
	columnCount
)

// Version 4 has other fields for some of the columns.
const (
	columnBlockFlags       = columnCheckpoints
	columnIsParked         = columnCheckpointHashes
	columnStreamPartitions = columnAckSenders
	columnAckHeights       = columnAckRecipients
	columnStreamLengths    = columnAckSequences
)

// columnCoder splits bodies into columns, or joins them again. Each move method takes one field from
// the source, which is the body or a column, writes it to the other side and returns its value. So one
// description of each body format serves both directions. A column holds a value's
// difference from a prediction. A wrong prediction costs space and nothing else.
type columnCoder struct {
	isDecoding bool
	// An encoder moves from input to columns, and a decoder from readers to output.
	input   *codec.Reader
	columns [columnCount][]byte
	readers [columnCount]*codec.Reader
	output  []byte
	// outputLimit is the declared size of the body that is being decoded.
	outputLimit int
	// hasVersion4 reports that a body of version 4 has been moved.
	hasVersion4 bool
	bodyModel
}

func newColumnCoder(isDecoding bool) *columnCoder {
	return &columnCoder{isDecoding: isDecoding, bodyModel: bodyModel{chains: map[uint64]*chainModel{}}}
}

func (c *columnCoder) encodeBatch(batch storage.LoggedBatch) error {
	certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
	if err != nil {
		return err
	}
	c.input = codec.NewReader(batch.Body)
	c.moveBody(&certificate.Header, len(batch.Body))
	stored := batch.Certificate
	if header := &certificate.Header; header.HasVersion(protocol.Version4) {
		headerHash := header.ComputeHash()
		c.maskHeader(header, batch.Body)
		stored, c.parentHash = codec.Encode(certificate), headerHash
	}
	c.columns[columnCertificates] = codec.AppendCount(codec.AppendBytes(c.columns[columnCertificates], stored), len(batch.Body))
	return c.input.Finish()
}

// decodeBatch returns a batch that the caller must verify, or the error of its certificate.
func (c *columnCoder) decodeBatch() (storage.LoggedBatch, *protocol.Certificate, error) {
	reader := c.readers[columnCertificates]
	encoded, bodyBytes := reader.ReadBytes(maxSegmentBytes), int(min(reader.ReadUvarint(), protocol.MaxBodyBytes))
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return storage.LoggedBatch{}, nil, err
	}
	c.output, c.outputLimit = make([]byte, 0, bodyBytes), bodyBytes
	c.moveBody(&certificate.Header, bodyBytes)
	if header := &certificate.Header; header.HasVersion(protocol.Version4) {
		c.maskHeader(header, c.output)
		encoded, c.parentHash = codec.Encode(certificate), header.ComputeHash()
	}
	return storage.LoggedBatch{Certificate: encoded, Body: c.output}, certificate, nil
}

func (c *columnCoder) getSource(from column) *codec.Reader {
	if c.isDecoding {
		return c.readers[from]
	}
	return c.input
}

// getOffset returns the position in the body, and sliceBody the part of it from start to there.
func (c *columnCoder) getOffset() int {
	if c.isDecoding {
		return len(c.output)
	}
	return c.input.Offset()
}

func (c *columnCoder) sliceBody(start int) []byte {
	if c.isDecoding {
		return c.output[start:]
	}
	return c.input.SliceFrom(start)
}

// isMoving reports false once the input is known to be malformed, which ends every loop.
func (c *columnCoder) isMoving() bool {
	if c.isDecoding {
		return len(c.output) <= c.outputLimit && c.readers[columnCounts].Err() == nil
	}
	return c.input.Err() == nil
}

func (c *columnCoder) moveNumber(to column) uint64 {
	value := c.getSource(to).ReadUvarint()
	if c.isDecoding {
		c.output = binary.AppendUvarint(c.output, value)
	} else {
		c.columns[to] = binary.AppendUvarint(c.columns[to], value)
	}
	return value
}

// moveDifference stores a uvarint as its zigzag-encoded difference from predicted.
func (c *columnCoder) moveDifference(to column, predicted uint64) uint64 {
	if !c.isDecoding {
		value := c.input.ReadUvarint()
		c.columns[to] = binary.AppendVarint(c.columns[to], int64(value-predicted))
		return value
	}
	zigzag := c.readers[to].ReadUvarint()
	value := predicted + (zigzag>>1 ^ -(zigzag & 1))
	c.output = binary.AppendUvarint(c.output, value)
	return value
}

// moveBytes moves size bytes, XORed with predicted unless that is nil. It returns them as they are in the body.
func (c *columnCoder) moveBytes(to column, size int, predicted []byte) []byte {
	source, destination := c.getSource(to).ReadRaw(size), &c.columns[to]
	if c.isDecoding {
		destination = &c.output
	}
	*destination = append(*destination, source...)
	moved := (*destination)[len(*destination)-len(source):]
	subtle.XORBytes(moved, moved, predicted)
	if c.isDecoding {
		return moved
	}
	return source
}

// moveValue moves, unchanged, the bytes that decode consumes.
func (c *columnCoder) moveValue(to column, decode func(*codec.Reader)) {
	probe := *c.getSource(to)
	decode(&probe)
	if err := probe.Err(); err != nil {
		c.getSource(to).Failf("%w", err)
	}
	c.moveBytes(to, probe.Offset()-c.getSource(to).Offset(), nil)
}

// moveByte returns 0 if the source has ended.
func (c *columnCoder) moveByte(to column, predicted byte) byte {
	if moved := c.moveBytes(to, 1, []byte{predicted}); len(moved) > 0 {
		return moved[0]
	}
	return 0
}

// moveSelection stores a number that the encoder takes from the rest of the input, and that is not part of the body.
func (c *columnCoder) moveSelection(to column, selectNumber func(rest codec.Reader) uint64) uint64 {
	if c.isDecoding {
		return c.readers[to].ReadUvarint()
	}
	number := selectNumber(*c.input)
	c.columns[to] = binary.AppendUvarint(c.columns[to], number)
	return number
}

// moveChoice is moveSelection for a decision.
func (c *columnCoder) moveChoice(decide func(rest codec.Reader) bool) bool {
	return c.moveSelection(columnFlags, func(rest codec.Reader) uint64 {
		if decide(rest) {
			return 1
		}
		return 0
	}) != 0
}
