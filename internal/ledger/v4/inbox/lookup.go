package inbox

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ReadQueue returns the oldest message from sender to recipient in messages, which is a result of Inbox.Map, and
// their number or maxCount, whichever is less. maxCount must be positive. Any goroutine may call it.
func ReadQueue(messages merkle.Map, recipient, sender protocol.ChainID, maxCount uint64) (oldest Entry, count uint64, err error) {
	queue := queueID{recipient, sender}
	start := queue.encodeKey(0)
	err = messages.Iterate(start[:], func(key, value []byte) bool {
		found := decodeItem(key, value)
		if found.queueID != queue {
			return false
		}
		if count == 0 {
			oldest = decodeEntry(found.sequence, value)
		}
		count++
		return count < maxCount
	})
	return oldest, count, err
}
