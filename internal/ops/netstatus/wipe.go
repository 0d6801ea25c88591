package netstatus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// WipeAssessment says what the network would keep if some validators lost their
// disks now. An unreachable node counts as holding nothing.
type WipeAssessment struct {
	// Safe requires all three properties, except the margin in a committee so small
	// that the margin needs every member.
	Safe        bool `json:"safe"`
	KeepsQuorum bool `json:"keeps_quorum"`
	KeepsMargin bool `json:"keeps_margin"`
	// KeepsHistory reports that archives or other validators hold every batch that the wiped ones hold.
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
		if height, found := s.findLostBatch(partition, wiped, voterCount >= quorum); found {
			refute(&assessment.KeepsHistory, "no archive or other validator reports holding batch %d of partition %d", height, partition)
		}
	}
	assessment.Safe = assessment.KeepsQuorum && assessment.KeepsHistory && (assessment.KeepsMargin || margin >= len(s.Committee.Members))
	return assessment
}

// countRemainingVoters returns the number of voters left for the worst-off chain of partition.
func (s *Survey) countRemainingVoters(partition int, wiped []protocol.PublicKey) int {
	voters := map[protocol.PublicKey]bool{}
	exclusions, mostExclusions := map[uint64]int{}, 0
	for report, status := range s.iterateReplicas(partition) {
		unavailable := status.Ledger.GetUnavailableChains()
		listIsComplete := uint64(len(unavailable)) == status.Ledger.GetUnavailableChainCount()
		if slices.Contains(wiped, report.Node.Key) || !s.IsVoter(report, status) || !listIsComplete {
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

// findLostBatch returns the lowest batch that only wiped validators hold. Nodes are
// not asked at one instant, so with othersAreCurrent set, batches above the others'
// logs are taken to have reached them since.
func (s *Survey) findLostBatch(partition int, wiped []protocol.PublicKey, othersAreCurrent bool) (uint64, bool) {
	var lost, kept []*cairnv1.LogStatus
	var highestKept uint64
	for report, status := range s.iterateReplicas(partition) {
		if slices.Contains(wiped, report.Node.Key) {
			lost = append(lost, status.Log)
		} else {
			kept, highestKept = append(kept, status.Log), max(highestKept, status.Log.GetLastBatchHeight())
		}
	}
	slices.SortFunc(kept, func(a, b *cairnv1.LogStatus) int {
		return cmp.Compare(a.GetFirstBatchHeight(), b.GetFirstBatchHeight())
	})
	for _, log := range lost {
		uncovered := max(log.GetFirstBatchHeight(), 1)
		for _, other := range kept {
			if other.GetFirstBatchHeight() <= uncovered {
				uncovered = max(uncovered, other.GetLastBatchHeight()+1)
			}
		}
		if uncovered <= log.GetLastBatchHeight() && (uncovered <= highestKept || !othersAreCurrent) {
			return uncovered, true
		}
	}
	return 0, false
}
