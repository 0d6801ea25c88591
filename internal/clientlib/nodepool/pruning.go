package nodepool

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// logStartLifetime is how long a node's report of the start of its log is used.
const logStartLifetime = 10 * time.Second

// logStart is the first batch of one partition that a node has reported to hold.
type logStart struct {
	height     protocol.BatchHeight
	reportedAt time.Time
}

// RecordPruning remembers the start of the node's log of partition if err, which may be nil, reports it.
func (e *Endpoint) RecordPruning(partition protocol.PartitionID, err error) {
	if failure := cairnv1.ConvertError(err); failure.GetReason() == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
		e.logStarts.Store(partition, logStart{protocol.BatchHeight(failure.FirstAvailableBatchHeight), time.Now()})
	}
}

func (e *Endpoint) hasPruned(partition protocol.PartitionID, height protocol.BatchHeight) bool {
	value, _ := e.logStarts.Load(partition)
	start, _ := value.(logStart)
	return height < start.height && time.Since(start.reportedAt) < logStartLifetime
}

// IsPruned reports whether every host of partition has recently reported that it lacks the batch at
// height, apart from validators with a recent failure. A node's report counts only for that node.
func (p *Pool) IsPruned(partition protocol.PartitionID, height protocol.BatchHeight) (isPruned bool) {
	for _, endpoint := range p.listHosts(partition) {
		switch {
		case endpoint.hasPruned(partition, height):
			isPruned = true
		case endpoint.Archive || !endpoint.HasRecentFailure():
			return false
		}
	}
	return isPruned
}
