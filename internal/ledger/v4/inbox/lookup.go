package inbox

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// FindFirstParked returns the sequence of the oldest message from sender to recipient in messages, which is a
// result of Inbox.Map, or the maximum sequence if there is none. Any goroutine may call it.
func FindFirstParked(messages merkle.Map, recipient, sender protocol.ChainID) (protocol.Sequence, error) {
	queue, first := queueID{recipient, sender}, protocol.Sequence(math.MaxUint64)
	start := queue.encodeKey(0)
	err := messages.Iterate(start[:], func(key, value []byte) bool {
		if found := decodeItem(key, value); found.queueID == queue {
			first = found.sequence
		}
		return false
	})
	return first, err
}
