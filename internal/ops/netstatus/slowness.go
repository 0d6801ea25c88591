package netstatus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/health"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// These thresholds are those of the alert rules.
const (
	// A member is slow if it needs more than slowFactor times the time of the median member, plus slowMargin.
	slowFactor = 3
	slowMargin = 10 * time.Millisecond
	// maxLateShare of the payments may exceed health.MaxSettlementLatency.
	maxLateShare = 0.01
)

// memberResources lists what each member measures about itself, per partition.
var memberResources = []struct {
	name, work   string
	getMicros    func(*cairnv1.PartitionStatus) int64
	describeHost func(*cairnv1.NodeStatus) string
}{
	{"disk", "a log write", (*cairnv1.PartitionStatus).GetLogWriteUs, func(*cairnv1.NodeStatus) string { return "" }},
	{"CPU", "a batch", (*cairnv1.PartitionStatus).GetComputationUs, describeCPU},
}

func describeCPU(status *cairnv1.NodeStatus) string { return "; " + health.DescribeCPU(status.Cpu) }

// addSlowMembers compares the members within each partition, which all do the same work.
// It gives a node one cause per resource, from the first partition in which that is slow.
func (s *Survey) addSlowMembers(problems *health.Problems) {
	for _, resource := range memberResources {
		isListed := map[*NodeReport]bool{}
		for partition := range s.PartitionCount {
			median := time.Duration(findMedianOfMembers(s, partition, resource.getMicros)) * time.Microsecond
			for report, status := range s.iterateReplicas(partition) {
				duration := time.Duration(resource.getMicros(status)) * time.Microsecond
				if isListed[report] || !s.isServingMember(report, status) || duration <= slowFactor*median+slowMargin {
					continue
				}
				isListed[report] = true
				problems.AddCause(health.MemberSlow, report.Node.Name, "%s: in partition %d, %s takes %.1f ms, and %.1f ms on the median member%s",
					resource.name, partition, resource.work, 1000*duration.Seconds(), 1000*median.Seconds(), resource.describeHost(report.Status))
			}
		}
	}
}

// addSlowSettlement follows the median member, because one that lags applies every credit late.
func (s *Survey) addSlowSettlement(problems *health.Problems, partition int) {
	var shares []float64
	for report, status := range s.iterateReplicas(partition) {
		if s.isServingMember(report, status) {
			shares = append(shares, status.Traffic.GetLateShare())
		}
	}
	if share := findMedian(shares); share > maxLateShare {
		problems.AddCause(health.SettlementSlow, "", "partition %d: %.0f%% of the credits take more than %v", partition, 100*share, health.MaxSettlementLatency)
	}
}

// isServingMember includes a member that is too slow to vote, but none that still restores.
func (s *Survey) isServingMember(report *NodeReport, status *cairnv1.PartitionStatus) bool {
	return s.isMember(report.Node.Key) && status.Consensus.GetVoting()
}

// findMedianOfMembers omits the members that have no measurement, such as those of an earlier release.
func findMedianOfMembers(s *Survey, partition int, getMicros func(*cairnv1.PartitionStatus) int64) int64 {
	var values []int64
	for report, status := range s.iterateReplicas(partition) {
		if value := getMicros(status); value > 0 && s.isServingMember(report, status) {
			values = append(values, value)
		}
	}
	return findMedian(values)
}

// findMedian returns the lower of two middle values, and 0 without values.
func findMedian[T int64 | float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
