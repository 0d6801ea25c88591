package inbox

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Layout is the layout of v4.PartitionState.Inbox. A key is the recipient, the sender and the sequence, each in 8
// big-endian bytes. A value is the timestamp of the batch that parked the message, as by codec.AppendInt64,
// and the result of v4.Message.AppendContent.
var Layout = merkle.Layout{KeySize: keyBytes, PageBytes: 4096}

const keyBytes = 3 * 8

// Entry is a parked message.
type Entry struct {
	v4.Message
	// ParkTime is the timestamp of the batch that parked it.
	ParkTime protocol.Timestamp
}

type queueID struct{ recipient, sender protocol.ChainID }

// item is what the indexes in memory need of an Entry.
type item struct {
	queueID
	sequence protocol.Sequence
	parkTime protocol.Timestamp
}

// compareAge orders items from the oldest. The least item of a recipient is the head of its queue.
func compareAge(a, b *item) int {
	return cmp.Or(cmp.Compare(a.parkTime, b.parkTime), cmp.Compare(a.recipient, b.recipient),
		cmp.Compare(a.sender, b.sender), cmp.Compare(a.sequence, b.sequence))
}

func (q queueID) encodeKey(sequence protocol.Sequence) (key [keyBytes]byte) {
	binary.BigEndian.PutUint64(key[:], uint64(q.recipient))
	binary.BigEndian.PutUint64(key[8:], uint64(q.sender))
	binary.BigEndian.PutUint64(key[16:], uint64(sequence))
	return key
}

func decodeItem(key, value []byte) item {
	return item{
		queueID:  queueID{protocol.ChainID(binary.BigEndian.Uint64(key)), protocol.ChainID(binary.BigEndian.Uint64(key[8:]))},
		sequence: protocol.Sequence(binary.BigEndian.Uint64(key[16:])),
		parkTime: protocol.Timestamp(codec.NewReader(value).ReadInt64()),
	}
}

// decodeEntry decodes a value of the certified map, which only Update.Park writes. Data aliases value, which never changes.
func decodeEntry(sequence protocol.Sequence, value []byte) (entry Entry) {
	reader := codec.NewReader(value)
	entry.Sequence, entry.ParkTime = sequence, protocol.Timestamp(reader.ReadInt64())
	entry.DecodeContent(reader)
	if err := reader.Finish(); err != nil {
		panic(fmt.Sprintf("inbox: certified message %d: %v", sequence, err))
	}
	return entry
}
