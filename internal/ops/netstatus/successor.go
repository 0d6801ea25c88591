package netstatus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// CheckSuccessor returns an error unless every new member of next could vote for every chain, and each chain
// would have a quorum of next. A validator whose outage is reserved does not count.
func (s *Survey) CheckSuccessor(next *protocol.EpochRecord) error {
	reservations := s.ListReservations()
	findReservation := func(key protocol.PublicKey) int {
		return slices.IndexFunc(reservations, func(each Reservation) bool { return each.Key == key })
	}
	wouldVote := func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
		key := report.Node.Key
		if _, isMember := next.FindMember(key); !isMember || report.Node.Archive || findReservation(key) >= 0 {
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
		for partition := range s.PartitionCount {
			if s.countChainVoters(partition, func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
				return report.Node.Key == member.Key && wouldVote(report, status)
			}) < 1 {
				return fmt.Errorf("new member %q is not ready in every partition: list its nodes in the nodes file and start them first; "+
					"it does not run every chain of partition %d", member.Name, partition)
			}
		}
	}
	for partition := range s.PartitionCount {
		if count := s.countChainVoters(partition, wouldVote); count < next.Quorum() {
			absent := s.listAbsentMembers(partition, func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
				return s.IsVoter(report, status) && findReservation(report.Node.Key) < 0 && status.Ledger.GetUnavailableChainCount() == 0
			})
			return fmt.Errorf("epoch %d would have no quorum: partition %d would have %d voters for some chain, expected %d; not ready or reserved: %s",
				next.Epoch, partition, count, next.Quorum(), absent)
		}
	}
	return nil
}
