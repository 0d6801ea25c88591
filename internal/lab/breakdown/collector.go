// Package breakdown shows where the time of a benchmark goes. It joins the timing records that the nodes
// report with the load's payments, and divides batches, payments, rejoins and the hosts' time by cause.
// It may import netdir, loadhistory, resources, timing and the packages below them.
package breakdown

import (
	"math"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// requestOverlapMicros covers a record that a node has timed, but not yet stored, when it answers.
	requestOverlapMicros = 100_000
	// leadMicros before the start of a Recording supply the first host samples, and the parents of its first batches.
	leadMicros = 2_000_000
	// clockDriftDivisor is the drift that a clock estimate allows for, 20 ppm. A larger one restarts the estimate.
	clockDriftDivisor = 50_000
)

// Collector receives the nodes' records and the load's payments. It is safe for concurrent use.
// It converts all times to Unix microseconds of this process's clock.
type Collector struct {
	parameters *protocol.Parameters
	nodes      []netdir.Node

	mutex sync.Mutex
	// clocks is indexed by API address.
	clocks map[string]clockEstimate
	// recording is nil outside StartRecording and StopRecording.
	recording *Recording
}

// NewCollector returns a Collector for the nodes of one network.
func NewCollector(parameters *protocol.Parameters, nodes []netdir.Node) *Collector {
	return &Collector{parameters: parameters, nodes: nodes, clocks: map[string]clockEstimate{}}
}

// clockEstimate bounds how far a node's clock was ahead of this process's at updatedAt.
type clockEstimate struct{ minLead, maxLead, updatedAt int64 }

// narrow returns the estimate after a node has read its clock as nodeTime, between requestedAt and receivedAt.
func (e clockEstimate) narrow(requestedAt, nodeTime, receivedAt int64) clockEstimate {
	latest := clockEstimate{nodeTime - receivedAt, nodeTime - requestedAt, receivedAt}
	drift := max(receivedAt-e.updatedAt, 0) / clockDriftDivisor
	combined := clockEstimate{max(e.minLead-drift, latest.minLead), min(e.maxLead+drift, latest.maxLead), receivedAt}
	if e.updatedAt == 0 || combined.minLead > combined.maxLead {
		return latest
	}
	return combined
}

func (e clockEstimate) getLead() int64 { return (e.minLead + e.maxLead) / 2 }

// StartRecording discards any earlier recording, and retains what happens from start.
func (c *Collector) StartRecording(start time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recording = newRecording(c.nodes, start.UnixMicro())
}

// StopRecording returns what has been retained. Its reports cover the time until end.
func (c *Collector) StopRecording(end time.Time) *Recording {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recording := c.recording
	c.recording = nil
	recording.end = end.UnixMicro()
	for _, clock := range c.clocks {
		recording.clockErrors = append(recording.clockErrors, (clock.maxLead-clock.minLead)/2)
	}
	return recording
}

// NewRequest returns a status request for the records of node that are still missing.
// Outside a recording it asks only for the node's clock.
func (c *Collector) NewRequest(node netdir.Node) *cairnv1.GetStatusRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	since := int64(math.MaxInt64)
	if c.recording != nil {
		since = c.recording.start - leadMicros + c.clocks[node.APIAddress].getLead()
		if state := c.recording.nodes[node.APIAddress]; state != nil {
			since = max(since, state.completeUntil-requestOverlapMicros)
		}
	}
	return &cairnv1.GetStatusRequest{TimingSinceUs: &since}
}

// AddResponse takes the response to a result of NewRequest, which it may modify. An earlier release sends no records.
func (c *Collector) AddResponse(
	node netdir.Node, request *cairnv1.GetStatusRequest, response *cairnv1.GetStatusResponse, requestedAt, receivedAt time.Time,
) {
	if response.Timing == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clock := c.clocks[node.APIAddress].narrow(requestedAt.UnixMicro(), response.Timing.TimeUs, receivedAt.UnixMicro())
	c.clocks[node.APIAddress] = clock
	if c.recording != nil && request.GetTimingSinceUs() != math.MaxInt64 {
		c.recording.addRecords(node.APIAddress, response, clock.getLead())
	}
}

// AddPayment takes a credited payment.
func (c *Collector) AddPayment(attempt *loadhistory.Payment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recording == nil {
		return
	}
	c.recording.payments = append(c.recording.payments, payment{
		scheduledAt: attempt.ScheduledAt, submittedAt: attempt.SubmittedAt, sentAt: attempt.SentAt, completedAt: attempt.CompletedAt,
		debit:       batchID{c.parameters.PartitionOf(attempt.Sender), attempt.BatchHeight},
		credit:      batchID{c.parameters.PartitionOf(attempt.Recipient), attempt.CreditBatchHeight},
		entryMember: attempt.Validator,
	})
}
