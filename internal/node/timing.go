package node

import (
	"time"

	"github.com/corvane-pay/cairn/internal/node/resources"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// recentUsagePeriod is the period of NodeStatus.Cpu.
const recentUsagePeriod = 8 * time.Second

// listTimingRecords returns what the node has recorded after since, by the clock of its replicas.
func (n *node) listTimingRecords(since time.Time) *cairnv1.TimingRecords {
	records := &cairnv1.TimingRecords{TimeUs: n.clock.Now().UnixMicro(), HostCounters: n.sampler.ListSamples(since)}
	formatVoter := func(key protocol.PublicKey) string {
		if key.IsZero() {
			return ""
		}
		return key.String()
	}
	for index, hosted := range n.listPartitions() {
		for _, batch := range hosted.replica.Timing().ListBatches(since) {
			records.Batches = append(records.Batches, &cairnv1.BatchTiming{
				Partition: uint32(n.partitionIDs[index]), Height: uint64(batch.Height), Round: uint32(batch.Round),
				OperationCount: uint32(batch.OperationCount), EventTimesUs: batch.UnixMicros[:],
				LastPrepareVoter: formatVoter(batch.LastPrepareVoter), LastCommitVoter: formatVoter(batch.LastCommitVoter),
			})
		}
	}
	return records
}

func (n *node) describeCPU() *cairnv1.CpuStatus {
	usage := resources.MeasureUsage(n.sampler.ListSamples(n.clock.Now().Add(-recentUsagePeriod)))
	status := &cairnv1.CpuStatus{
		Cores: maxCores, BusyShare: usage.ComputeShare(usage.SumBusySeconds()), StolenShare: usage.ComputeShare(usage.StolenSeconds),
	}
	if usage.Seconds > 0 {
		status.ProcessCores = usage.NodeSeconds / usage.Seconds
		status.ThrottledCores = usage.ThrottledSeconds / usage.Seconds
	}
	return status
}

// collectTiming adds up the partitions, because each would multiply the series of these histograms.
func (n *node) collectTiming(sink metricSink) {
	var totals timing.Totals
	for _, hosted := range n.listPartitions() {
		hosted.replica.Timing().AddTotals(&totals)
	}
	sink.addDurations("log_write_seconds", "Time of a write to a batch log, with its fsync.", &totals.LogWrites)
	sink.addDurations("vote_delay_seconds", "Time from the arrival of a proposal until the node sent its prepare vote.", &totals.VoteDelays)
	for index, step := range timing.Steps {
		sink.withLabel("step", step.Name).addDurations("batch_step_seconds", "Time of one step of a batch on this node.", &totals.Steps[index])
	}
	for _, member := range n.verifier.LatestEpoch().Members {
		sink.withLabel("member", member.Name).add("awaited_votes_total",
			"Locks and certificates of this node for which the member's vote was the last.", float64(totals.AwaitedVotes[member.Key]))
	}
	sink.add("cpu_cores", "The cores that the node may use, within its container's quota.", maxCores)
	if samples := n.sampler.ListSamples(time.Time{}); len(samples) > 0 {
		latest := samples[len(samples)-1]
		sink.add("cpu_stolen_seconds_total", "CPU time that the hypervisor gave to other guests.", latest.StolenSeconds)
		sink.add("cpu_throttled_seconds_total", "Time for which the container's quota kept the node from a CPU.", latest.ThrottledSeconds)
	}
}

func collectRecentTimes(sink metricSink, recent timing.Recent) {
	for resource, duration := range map[string]time.Duration{"disk": recent.LogWrite, "cpu": recent.Computation} {
		sink.withLabel("resource", resource).add("typical_work_seconds",
			"Typical time of a log write, or of the computation for another leader's batch, in the last 8 s; 0 if unknown.", duration.Seconds())
	}
}

func (s metricSink) addDurations(name, help string, histogram *timing.Histogram) {
	s.addHistogram(name, help, timing.BucketBounds[:], histogram.Counts[:], histogram.Sum.Seconds())
}
