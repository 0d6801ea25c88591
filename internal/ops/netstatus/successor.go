package netstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// idleBatchInterval is the time between the batches of an idle partition.
const idleBatchInterval = time.Second

// CheckSuccessor returns an error unless every new member of next could vote for every chain, and each chain
// would have a quorum of next. A validator whose outage is reserved does not count.
func (s *Survey) CheckSuccessor(next *protocol.EpochRecord) error {
	reservations := s.ListReservations()
	findReservation := func(key protocol.PublicKey) int {
		return slices.IndexFunc(reservations, func(each Reservation) bool { return each.Key == key })
	}
	wouldVote := func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
		key := report.Node.Key
		if _, isMember := next.FindMember(key); !isMember || report.Node.Archive || findReservation(key) >= 0 || lacksVersion(report, next) {
			return false
		}
		return s.IsVoter(report, status) || !s.isMember(key) && status.Ready && measureBatchAge(report, status) <= maxBatchAge
	}
	for _, member := range next.Members {
		if s.isMember(member.Key) {
			continue
		}
		if index := findReservation(member.Key); index >= 0 {
			return fmt.Errorf("new member %q has a planned outage: %v", member.Name, reservations[index])
		}
		if warning := s.findOwnTimeWarning(member.Key); warning != "" {
			return fmt.Errorf("the clock of new member %q is behind, so it would refuse proposals: %s", member.Name, warning)
		}
		for partition := range s.PartitionCount {
			if lag := s.measureClockLag(member.Key, partition); lag > s.MaxClockSkew {
				return fmt.Errorf("the clock of new member %q is %s behind those of the voters of partition %d, expected at most %s: it would refuse their proposals",
					member.Name, lag, partition, s.MaxClockSkew)
			}
			if s.countChainVoters(partition, func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
				return report.Node.Key == member.Key && wouldVote(report, status)
			}) < 1 {
				return fmt.Errorf("new member %q is not ready in every partition: list its nodes in the nodes file and start them first; "+
					"it does not run every chain of partition %d%s", member.Name, partition, s.describeOutdatedMembers(next))
			}
		}
	}
	for partition := range s.PartitionCount {
		if count := s.countChainVoters(partition, wouldVote); count < next.Quorum() {
			absent := s.listAbsentMembers(partition, func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
				return s.IsVoter(report, status) && findReservation(report.Node.Key) < 0 && status.Ledger.GetUnavailableChainCount() == 0
			})
			return fmt.Errorf("epoch %d would have no quorum: partition %d would have %d voters for some chain, expected %d; not ready or reserved: %s%s",
				next.Epoch, partition, count, next.Quorum(), cmp.Or(absent, "none"), s.describeOutdatedMembers(next))
		}
	}
	return nil
}

// measureClockLag returns how far the clock of the node with key is behind the median clock of the voters of partition, or 0.
// The age of its latest batch bounds the result, so that late answers of the voters do not count as a lag.
func (s *Survey) measureClockLag(key protocol.PublicKey, partition int) (lag time.Duration) {
	var voterTimesMs []int64
	for report, status := range s.iterateReplicas(partition) {
		if s.IsVoter(report, status) {
			voterTimesMs = append(voterTimesMs, report.Status.TimeMs)
		}
	}
	slices.Sort(voterTimesMs)
	for report, status := range s.iterateReplicas(partition) {
		if report.Node.Key == key && len(voterTimesMs) > 0 {
			offset := time.Duration(voterTimesMs[len(voterTimesMs)/2]-report.Status.TimeMs) * time.Millisecond
			lag = max(lag, min(offset, idleBatchInterval-measureBatchAge(report, status)))
		}
	}
	return lag
}

// findOwnTimeWarning returns the certified_time warning of a node with key, unless more than f members have one too.
// It covers the clock with which the node votes, which can differ from the system clock that measureClockLag compares.
func (s *Survey) findOwnTimeWarning(key protocol.PublicKey) (own string) {
	members := map[protocol.PublicKey]bool{}
	for _, report := range s.Nodes {
		switch warning := report.Status.GetWarningsByKind()[health.WarningCertifiedTime]; {
		case warning == "":
		case report.Node.Key == key:
			own = warning
		case s.isMember(report.Node.Key):
			members[report.Node.Key] = true
		}
	}
	if len(members) > s.Committee.FaultLimit() {
		return ""
	}
	return own
}

// lacksVersion reports whether a node has answered with a build that would stop at next.
func lacksVersion(report *NodeReport, next *protocol.EpochRecord) bool {
	return report.Status != nil && report.Status.MaxProtocolVersion < next.ProtocolVersion
}

// describeOutdatedMembers returns a clause that names the members of next for which lacksVersion holds, or "".
func (s *Survey) describeOutdatedMembers(next *protocol.EpochRecord) string {
	var names []string
	for _, member := range next.Members {
		if slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return report.Node.Key == member.Key && lacksVersion(&report, next) }) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("; builds without protocol version %d: %s", next.ProtocolVersion, strings.Join(names, ", "))
}
