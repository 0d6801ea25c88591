package batchlog

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// DecodeFloor returns the Floor of a log whose latest voting state entry is recoveredState. Open reports an invalid one.
func DecodeFloor(recoveredState []byte) *protocol.Certificate {
	state, err := codec.Decode[durableState](recoveredState)
	if err != nil {
		return nil
	}
	return state.floor
}

// DiscardBatchesAfter ends log at batch last, before Open. The log then has neither a floor nor a machine's state.
func DiscardBatchesAfter(log *storage.Log, last protocol.BatchHeight) error {
	return log.DiscardBatchesAfter(last, codec.Encode(&durableState{}))
}
