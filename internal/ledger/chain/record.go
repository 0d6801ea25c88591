package chain

import (
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ComputeRecordKey returns the key of a record in the records map.
func ComputeRecordKey(name []byte) merkle.Hash { return merkle.ComputeHash(name) }

// AppendRecord appends the value under which the records map holds a record.
func AppendRecord(buffer, name, value []byte) []byte {
	return append(codec.AppendBytes(buffer, name), value...)
}

func decodeRecord(encoded []byte) (name, value []byte, err error) {
	reader := codec.NewReader(encoded)
	name = reader.ReadBytes(len(encoded))
	value = reader.ReadRaw(reader.Remaining())
	return name, value, reader.Finish()
}

// ReadRecord returns the value of a record, which the caller must not modify.
func (c *Chain) ReadRecord(name []byte) (value []byte, found bool, err error) {
	key := ComputeRecordKey(name)
	encoded, found, err := c.openMap(MapRecords).Get(key[:])
	if found {
		_, value, err = decodeRecord(encoded)
	}
	return value, found, c.wrapMapError(MapRecords, err)
}

// IterateRecords calls visit, in key order and until it returns false, for each
// record whose key is at least fromKey. visit must not modify its arguments.
func (c *Chain) IterateRecords(fromKey merkle.Hash, visit func(name, value []byte) bool) error {
	return c.iterateMap(MapRecords, fromKey[:], nil, func(_, encoded []byte) (bool, error) {
		name, value, err := decodeRecord(encoded)
		return err == nil && visit(name, value), err
	})
}
