package inbox

import (
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ListMessages returns at most limit messages of a result of Inbox.Map, by recipient, sender and sequence. start is nil, or
// the next of the previous call, which is nil after the last message. Any goroutine may call it.
func ListMessages(parked merkle.Map, start []byte, limit int) (messages []v4.Message, next []byte, err error) {
	err = parked.Iterate(start, func(key, value []byte) bool {
		if len(messages) == limit {
			next = key
			return false
		}
		messages = append(messages, decodeEntry(decodeItem(key, value).sequence, value).Message)
		return true
	})
	return messages, next, err
}
