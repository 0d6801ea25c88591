package v4

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// OpenQueuePage implements engine.QueueReader.
func (x *Executor) OpenQueuePage(destination *protocol.PartitionID, token []byte, limit int) func() (engine.QueuePage, error) {
	return x.partition.OpenQueuePage(destination, token, limit)
}
