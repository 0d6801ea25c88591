package engine

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var (
	// ErrInvalidPageToken reports a token that no page of that queue has returned.
	ErrInvalidPageToken = errors.New("invalid page token")
	// ErrStreamGap reports an unacknowledged message that this node has not rebuilt.
	ErrStreamGap = errors.New("stream has a gap")
)

// QueueReader is a ChainReader whose partition has streams and an inbox, as from version 4 on.
type QueueReader interface {
	// OpenQueuePage returns the reader of at most limit unacknowledged messages to destination, or of parked messages if that
	// is nil. token is empty, or the previous page's NextToken. Only load reads the store, and any goroutine may call it once.
	OpenQueuePage(destination *protocol.PartitionID, token []byte, limit int) (load func() (QueuePage, error))
}

// QueuePage is a part of the inbox or of a stream, with the state of all streams.
type QueuePage struct {
	Streams  []v4.StreamState
	Messages []v4.Message
	// NextToken is nil on the last page.
	NextToken []byte
}
