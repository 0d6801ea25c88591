package breakdown

import (
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/node/resources"
)

// The round trips and log writes that must follow each other. A batch has one of each per voting phase, and the write of
// its certificate. A payment has two batches, its client's round trip, and a transfer to and from the leaders.
const (
	batchRoundTrips, batchWrites     = 2, 3
	paymentRoundTrips, paymentWrites = 2*batchRoundTrips + 2, 2 * batchWrites
)

// Report says where the time of one load, or of one rejoin under load, went.
type Report struct {
	// Rejoin is absent from the report of a plain load.
	Rejoin *Rejoin `json:"rejoin,omitempty"`
	// Batches and Payments are absent if none could be traced.
	Batches  *Steps `json:"batches,omitempty"`
	Payments *Steps `json:"payments,omitempty"`
	// UntracedBatches and UntracedPayments lack a record, such as that of a leader that was killed.
	UntracedBatches  int `json:"untraced_batches"`
	UntracedPayments int `json:"untraced_payments"`
	// ClockErrorMs bounds, for 90% of the nodes, how much time can be in the wrong one of two adjacent steps.
	ClockErrorMs float64 `json:"clock_error_ms"`
	// Hosts has one element for each node that has reported its counters. During a rejoin, it ends when 90% of the joiners are ready.
	Hosts []Host `json:"hosts"`
}

// Host is the use of one node's machine. Nodes that share a machine count each other as other processes.
type Host struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	IsJoiner bool   `json:"joiner,omitempty"`
	resources.Usage
}

// BuildReport returns the report of a plain load if joiners is empty.
func (r *Recording) BuildReport(joiners []Joiner) *Report {
	report := &Report{ClockErrorMs: float64(findPercentile(r.clockErrors, 90)) / 1000, Hosts: []Host{}}
	r.addSteps(report)
	end := r.end
	if len(joiners) > 0 {
		end = findMostReadyTime(joiners)
		report.Rejoin = r.analyzeRejoin(joiners, end)
	}
	for _, address := range r.addresses {
		node := r.nodes[address]
		host := Host{Name: node.name, Address: address, Usage: node.measureUsage(r.start, end)}
		if index := slices.IndexFunc(joiners, func(joiner Joiner) bool { return joiner.Address == address }); index >= 0 {
			host.IsJoiner = true
			host.Usage = node.measureUsage(r.start, min(joiners[index].getEndTime(PhaseReady), end))
		}
		if host.Seconds > 0 {
			report.Hosts = append(report.Hosts, host)
		}
	}
	return report
}

func (r *Recording) addSteps(report *Report) {
	var batches, payments []*path
	awaitedMembers := map[batchID]string{}
	for id, recorded := range r.batches {
		traced := recorded.tracePath()
		if traced != nil {
			awaitedMembers[id] = traced.findAwaitedMember()
		}
		switch {
		case !r.includesTime(recorded.getCertifiedTime()):
		case traced == nil:
			report.UntracedBatches++
		case traced.start >= r.start: // The first batch of a load follows an idle interval of up to a second.
			batches = append(batches, traced)
		}
	}
	for index := range r.payments {
		if !r.includesTime(r.payments[index].scheduledAt) {
			continue
		}
		if traced := r.tracePayment(&r.payments[index], awaitedMembers); traced != nil {
			payments = append(payments, traced)
		} else {
			report.UntracedPayments++
		}
	}
	floor := measureFloor(batches)
	report.Batches, report.Payments = summarizePaths(batches), summarizePaths(payments)
	report.Batches.setLimit(floor, batchRoundTrips, batchWrites)
	report.Payments.setLimit(floor, paymentRoundTrips, paymentWrites)
}

func (r *Recording) includesTime(micros int64) bool { return r.start <= micros && micros <= r.end }

// measureUsage rounds both times down to a sample, so that adjacent periods add up.
func (n *nodeState) measureUsage(start, end int64) resources.Usage {
	countSamplesUntil := func(micros int64) int {
		return sort.Search(len(n.samples), func(index int) bool { return n.samples[index].TimeUs > micros })
	}
	first := max(countSamplesUntil(start)-1, 0)
	return resources.MeasureUsage(n.samples[first:max(countSamplesUntil(end), first)])
}
