package apiconv

import (
	"github.com/corvane-pay/cairn/internal/engine"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// DescribeQueuePage returns an answer to ListQueue without its position.
func DescribeQueuePage(page *engine.QueuePage) *cairnv1.ListQueueResponse {
	describePrefix := func(prefix v4.Prefix) *cairnv1.StreamPrefix {
		return &cairnv1.StreamPrefix{Length: prefix.Length, Bytes: prefix.Bytes, Root: prefix.Root.String()}
	}
	return &cairnv1.ListQueueResponse{
		Streams: describeAll(page.Streams, func(state *v4.StreamState) *cairnv1.StreamState {
			return &cairnv1.StreamState{Sent: describePrefix(state.Sent), Acked: describePrefix(state.Acked), Consumed: describePrefix(state.Consumed)}
		}),
		Messages: describeAll(page.Messages, func(message *v4.Message) *cairnv1.QueuedMessage {
			return &cairnv1.QueuedMessage{Message: describeMessage(&message.Message), BlockHeight: uint64(message.BlockHeight)}
		}),
		NextPageToken: page.NextToken,
	}
}
