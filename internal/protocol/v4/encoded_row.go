package v4

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// flagNoOperation, which only a snapshot's flags can have, omits HighestID and UnpaidBytes because they are zero.
const flagNoOperation = 0x20

// zeroOperationFields is the encoding of what flagNoOperation omits.
var zeroOperationFields [len(protocol.OperationID{}) + 2]byte

func (s *State) hasNoOperation() bool {
	return s.HighestID == protocol.OperationID{} && s.UnpaidBytes == HourlyUsage{}
}

// appendSnapshotStart appends the fields of a snapshot that precede its extension.
func (r *Row) appendSnapshotStart(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, r.Chain)
	if r.Height == 0 && r.BlockHash.IsZero() {
		buffer = append(buffer, 0)
	} else {
		buffer = append(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Height+1), r.BatchHeight), r.BlockHash[:]...)
	}
	flagsOffset := len(buffer)
	buffer = r.appendScalars(buffer)
	if r.hasNoOperation() {
		buffer[flagsOffset] |= flagNoOperation
		buffer = buffer[:len(buffer)-len(zeroOperationFields)]
	}
	return buffer
}

// EncodedRow is the fields of an encoded snapshot that precede its extension. A restore verifies millions of them, so it
// is decoded without a codec.Reader, and the preimages of its hashes are copied from it instead of being encoded again.
type EncodedRow struct {
	data                  []byte
	chainEnd, flagsOffset int
}

// Decode sets e to the start of data, and row, except for its ExtensionHash, to that value.
// It returns the size of e, or 0 if data does not start with a canonical encoding.
func (e *EncodedRow) Decode(data []byte, row *Row) (size int) {
	const hashBytes, keyBytes, idBytes = len(Hash{}), len(protocol.PublicKey{}), len(protocol.OperationID{})
	*row = Row{}
	value, offset := codec.DecodeUvarintAt(data, 0)
	row.Chain = protocol.ChainID(value)
	e.chainEnd = offset
	if value, offset = codec.DecodeUvarintAt(data, offset); value > 0 {
		row.Height = protocol.BlockHeight(value - 1)
		if value, offset = codec.DecodeUvarintAt(data, offset); offset+hashBytes > len(data) {
			return 0
		}
		row.BatchHeight = protocol.BatchHeight(value)
		row.BlockHash = Hash(data[offset:])
		offset += hashBytes
		if row.Height == 0 && row.BlockHash.IsZero() {
			return 0
		}
	}
	if offset+1+keyBytes > len(data) {
		return 0
	}
	flags := data[offset]
	e.flagsOffset = offset
	row.setFlags(flags &^ flagNoOperation)
	row.Owner = protocol.PublicKey(data[offset+1:])
	value, offset = codec.DecodeUvarintAt(data, offset+1+keyBytes)
	row.Balance = protocol.Amount(value)
	if flags&flagNoOperation == 0 {
		if offset+idBytes > len(data) {
			return 0
		}
		row.HighestID = protocol.OperationID(data[offset:])
		row.UnpaidBytes.Amount, offset = codec.DecodeUvarintAt(data, offset+idBytes)
		row.UnpaidBytes.Hour, offset = codec.DecodeUvarintAt(data, offset)
		if row.hasNoOperation() {
			return 0
		}
	}
	if offset > len(data) || row.Status > StatusClosed {
		return 0
	}
	e.data = data[:offset]
	return offset
}

// HasExtension reports whether an extension follows e.
func (e *EncodedRow) HasExtension() bool { return e.data[e.flagsOffset]&flagHasExtension != 0 }

// AppendHashPreimage is State.AppendHashPreimage for row, which e encodes.
func (e *EncodedRow) AppendHashPreimage(buffer []byte, row *Row) []byte {
	flags := e.data[e.flagsOffset]
	buffer = append(append(buffer, tagState), e.data[:e.chainEnd]...)
	buffer = append(append(buffer, flags&^flagNoOperation), e.data[e.flagsOffset+1:]...)
	if flags&flagNoOperation != 0 {
		buffer = append(buffer, zeroOperationFields[:]...)
	}
	if e.HasExtension() {
		buffer = append(buffer, row.ExtensionHash[:]...)
	}
	return buffer
}

// AppendLeafPreimage is Checkpoint.AppendLeafPreimage for row, which e encodes.
func (e *EncodedRow) AppendLeafPreimage(buffer []byte, row *Row, stateHash *Hash, unfinished *UnfinishedRef) []byte {
	buffer = append(append(buffer, tagCheckpoint), e.data[:e.chainEnd]...)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, row.Height), row.BatchHeight)
	return unfinished.AppendTo(append(append(buffer, row.BlockHash[:]...), stateHash[:]...))
}

// ReadExtension reads the extension of row, and sets its ExtensionHash.
func ReadExtension(reader *codec.Reader, row *Row) *Extension {
	extension := new(Extension)
	extension.Decode(reader)
	if row.ExtensionHash = extension.ComputeHash(); row.ExtensionHash.IsZero() {
		reader.Failf("chain %d has an empty extension", row.Chain)
	}
	return extension
}
