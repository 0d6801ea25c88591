package netstatus

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// minCurrentArchives is the number of archives, if the network has that many, that must be
// current for the wipe of a member. Wipes that were approved one by one can coincide,
// and then only archives hold the latest batches.
const minCurrentArchives = 2

// WipeAssessment says what the network would keep if some validators lost their
// disks now. A node that gave no status counts as holding nothing if it is kept,
// and as holding every batch if it is wiped.
type WipeAssessment struct {
	// Safe requires all three properties, except the margin in a committee so small
	// that the margin needs every member.
	Safe        bool `json:"safe"`
	KeepsQuorum bool `json:"keeps_quorum"`
	KeepsMargin bool `json:"keeps_margin"`
	// KeepsHistory reports that archives or other validators have verified every batch that
	// the wiped ones may hold and, if one of those is a member, that archives are current.
	KeepsHistory bool `json:"keeps_history"`
	// Reasons names the first partition in which each property fails.
	Reasons []string `json:"reasons"`
}

// AssessWipe judges the simultaneous wipe of the validators with the given keys.
func (s *Survey) AssessWipe(wiped ...protocol.PublicKey) WipeAssessment {
	assessment := WipeAssessment{KeepsQuorum: true, KeepsMargin: true, KeepsHistory: true, Reasons: []string{}}
	refute := func(property *bool, format string, arguments ...any) {
		if *property {
			*property, assessment.Reasons = false, append(assessment.Reasons, fmt.Sprintf(format, arguments...))
		}
	}
	quorum, margin := s.Committee.Quorum(), s.Committee.Margin()
	for partition := range s.PartitionCount {
		voterCount := s.countRemainingVoters(partition, wiped)
		if voterCount < quorum {
			refute(&assessment.KeepsQuorum, "partition %d would have %d voters for some chain, and a quorum is %d", partition, voterCount, quorum)
		}
		if voterCount < margin {
			refute(&assessment.KeepsMargin, "partition %d would have %d voters for some chain, and the durability margin is %d", partition, voterCount, margin)
		}
		if s.isMarginMissed(partition) {
			refute(&assessment.KeepsMargin, "certificates of partition %d already lack the durability margin", partition)
		}
		for _, key := range wiped {
			if err := s.checkOtherCopies(partition, key, wiped, voterCount >= quorum); err != nil {
				refute(&assessment.KeepsHistory, "%v", err)
			}
		}
		if err := s.checkArchivesAreCurrent(partition, wiped); err != nil && slices.ContainsFunc(wiped, s.isMember) {
			refute(&assessment.KeepsHistory, "%v", err)
		}
	}
	assessment.Safe = assessment.KeepsQuorum && assessment.KeepsHistory && (assessment.KeepsMargin || margin >= len(s.Committee.Members))
	return assessment
}

// countRemainingVoters returns the number of voters left for the worst-off chain of partition.
func (s *Survey) countRemainingVoters(partition int, wiped []protocol.PublicKey) int {
	return s.countChainVoters(partition, func(report *NodeReport, status *cairnv1.PartitionStatus) bool {
		return !slices.Contains(wiped, report.Node.Key) && s.IsVoter(report, status)
	})
}

// countChainVoters returns the number of keys that run the worst-off chain of partition on a replica for which isCounted holds.
func (s *Survey) countChainVoters(partition int, isCounted func(*NodeReport, *cairnv1.PartitionStatus) bool) int {
	voters := map[protocol.PublicKey]bool{}
	exclusions, mostExclusions := map[uint64]int{}, 0
	for report, status := range s.iterateReplicas(partition) {
		unavailable := status.Ledger.GetUnavailableChains()
		listIsComplete := uint64(len(unavailable)) == status.Ledger.GetUnavailableChainCount()
		if voters[report.Node.Key] || !isCounted(report, status) || !listIsComplete {
			continue
		}
		voters[report.Node.Key] = true
		for _, entry := range unavailable {
			exclusions[entry.Chain]++
			mostExclusions = max(mostExclusions, exclusions[entry.Chain])
		}
	}
	return len(voters) - mostExclusions
}

// checkOtherCopies returns an error unless the nodes outside wiped have verified every
// batch that key may hold. Nodes are not asked at one instant, so with othersAreCurrent
// set, batches above the others' logs are taken to have reached them since.
func (s *Survey) checkOtherCopies(partition int, key protocol.PublicKey, wiped []protocol.PublicKey, othersAreCurrent bool) error {
	wipesArchive := slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return report.Node.Archive && slices.Contains(wiped, report.Node.Key) })
	var held, kept protocol.BatchRanges
	var highestKept protocol.BatchHeight
	hasStatus, followedHeight := false, s.findFollowedHeight(partition, wiped)
	for report, status := range s.iterateReplicas(partition) {
		log := status.Log
		first, last := protocol.BatchHeight(log.GetFirstBatchHeight()), protocol.BatchHeight(log.GetLastBatchHeight())
		intact := apiconv.ParseBatchRanges(log.GetIntactRanges())
		switch {
		case first == 0 && last == 0:
			// The node has not reported its log yet.
		case report.Node.Key == key:
			stored := protocol.NewBatchRanges(max(first, 1), last).Subtract(apiconv.ParseBatchRanges(log.GetMissingRanges()))
			held, hasStatus = held.Union(stored).Union(intact), true
		case !slices.Contains(wiped, report.Node.Key):
			intact = s.listVerifiedRanges(status)
			if wipesArchive && !report.Node.Archive {
				// One report from the wiped archive lets a validator prune, whatever archived height it shows
				// now. Its copy counts only for the latest batches, which a remaining archive is about to store.
				intact = intact.Subtract(protocol.NewBatchRanges(1, max(followedHeight, protocol.BatchHeight(log.GetArchivedBatchHeight()))))
			}
			kept, highestKept = kept.Union(intact), max(highestKept, last)
		}
	}
	reached := protocol.NewBatchRanges(1, max(highestKept, 1))
	claim := "holds"
	switch {
	case !hasStatus:
		held, claim = reached, "gave no status and may hold"
	case s.mayHoldUnhostedLog(partition, key):
		held, claim = held.Union(reached), "may keep the log of a partition that it no longer hosts (see \"cairn drop\"), with"
	}
	if othersAreCurrent {
		held = held.Intersect(reached)
	}
	if lost := held.Subtract(kept); len(lost) > 0 {
		return fmt.Errorf("%s %s batches %s of partition %d, of which no other node keeps a verified copy", s.findName(key.String()), claim, lost, partition)
	}
	return nil
}

// mayHoldUnhostedLog reports whether a node of key can have a log of partition that its status does not describe.
// A status without partitions is that of a node that has not opened its data directory.
func (s *Survey) mayHoldUnhostedLog(partition int, key protocol.PublicKey) bool {
	return slices.ContainsFunc(s.Nodes, func(report NodeReport) bool {
		_, hasUnhostedData := report.Status.GetWarningsByKind()[health.WarningUnhostedData]
		isHosted := slices.ContainsFunc(report.Status.GetPartitions(), func(status *cairnv1.PartitionStatus) bool { return int(status.Partition) == partition })
		return report.Node.Key == key && !isHosted && (hasUnhostedData || len(report.Status.GetPartitions()) == 0)
	})
}

// findFollowedHeight returns the last batch of the current archives outside wiped, or math.MaxInt64 if there is none.
func (s *Survey) findFollowedHeight(partition int, wiped []protocol.PublicKey) protocol.BatchHeight {
	var height uint64
	for report, status := range s.iterateReplicas(partition) {
		if s.isCurrentArchive(report, status) && !slices.Contains(wiped, report.Node.Key) {
			height = max(height, status.Log.GetLastBatchHeight())
		}
	}
	return protocol.BatchHeight(cmp.Or(height, math.MaxInt64))
}

func (s *Survey) isCurrentArchive(report *NodeReport, status *cairnv1.PartitionStatus) bool {
	return report.Node.Archive && status.Ready && !s.hasOtherCommittee(status) && measureBatchAge(report, status) <= maxBatchAge
}

func (s *Survey) checkArchivesAreCurrent(partition int, wiped []protocol.PublicKey) error {
	configured, current := s.countArchives(partition, wiped)
	if expected := min(configured, minCurrentArchives); current < expected {
		return fmt.Errorf("partition %d would have %d current archives, expected %d that run and are in this nodes file", partition, current, expected)
	}
	return nil
}

// countArchives returns the number of archives that host partition, and of those outside wiped that are current.
func (s *Survey) countArchives(partition int, wiped []protocol.PublicKey) (configuredCount, currentCount int) {
	configured, current := map[protocol.PublicKey]bool{}, map[protocol.PublicKey]bool{}
	for _, report := range s.Nodes {
		if report.Node.Archive && report.Node.HostsPartition(protocol.PartitionID(partition)) {
			configured[report.Node.Key] = true
		}
	}
	for report, status := range s.iterateReplicas(partition) {
		if s.isCurrentArchive(report, status) && !slices.Contains(wiped, report.Node.Key) {
			current[report.Node.Key] = true
		}
	}
	return max(len(configured), s.countReportedArchives(partition)), len(current)
}

// countReportedArchives returns the number of archives of partition that more than f members
// have in their nodes files, and so a correct one. The caller's file can be older.
func (s *Survey) countReportedArchives(partition int) int {
	counts := make([]int, len(s.Committee.Members))
	for report, status := range s.iterateReplicas(partition) {
		if index, isMember := s.Committee.FindMember(report.Node.Key); isMember {
			counts[index] = int(status.Log.GetArchiveCount())
		}
	}
	slices.Sort(counts)
	return counts[s.Committee.Quorum()-1]
}
