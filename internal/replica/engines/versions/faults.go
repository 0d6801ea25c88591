package versions

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/rejoin"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/replica/streaming"
)

// Injected faults depend on the wire format of each implementation.

// IsStreamMessage reports whether a payload of the delivery lane carries, requests or reports messages between chains.
func IsStreamMessage(payload []byte) bool {
	return delivery.IsStreamMessage(payload) && !streaming.IsRepairMessage(payload)
}

// SnapshotInterceptor alters the snapshot data that a node serves. It is safe for concurrent use.
type SnapshotInterceptor interface {
	// RecordRequest must see each received payload of the snapshot lane whose response is to be altered.
	RecordRequest(from protocol.PublicKey, partition protocol.PartitionID, payload []byte)
	// AlterResponse returns an altered copy of payload if it answers a recorded request, and otherwise payload.
	AlterResponse(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) []byte
}

// NewSnapshotInterceptor passes each served item to alterItem, which may modify it. chain is nil for an item of no single chain.
func NewSnapshotInterceptor(alterItem func(chain *protocol.ChainID, item []byte)) SnapshotInterceptor {
	return interceptorList{statesync.NewInterceptor(alterItem), rejoin.NewInterceptor(alterItem)}
}

// interceptorList has one interceptor for each wire format. Each ignores the messages of the others.
type interceptorList []SnapshotInterceptor

func (l interceptorList) RecordRequest(from protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	for _, interceptor := range l {
		interceptor.RecordRequest(from, partition, payload)
	}
}

func (l interceptorList) AlterResponse(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) []byte {
	for _, interceptor := range l {
		payload = interceptor.AlterResponse(to, partition, payload)
	}
	return payload
}
