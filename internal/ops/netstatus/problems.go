package netstatus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// These thresholds are those of the alert rules.
const (
	maxUncoveredAge      = 2 * time.Minute
	maxUnarchivedBatches = 600
	// maxUnsealedBatches is the longest segment of a history store, for which current archives report nothing.
	maxUnsealedBatches = 10_000
	// uncoveredIntervalFactor times the checkpoint interval replaces maxUncoveredAge if it is longer.
	uncoveredIntervalFactor = 4
)

// CheckAnswered returns an error if no node gave its status.
func (s *Survey) CheckAnswered() error {
	if s.CountAnswers() > 0 {
		return nil
	}
	return fmt.Errorf("none of the %d nodes answered; %s: %w", len(s.Nodes), s.Nodes[0].Node.Name, s.Nodes[0].Err)
}

// CountAnswers returns the number of nodes that gave their status.
func (s *Survey) CountAnswers() (count int) {
	for _, report := range s.Nodes {
		if report.Status != nil {
			count++
		}
	}
	return count
}

// ListProblems returns the problems of the network and of every node, the most severe first.
func (s *Survey) ListProblems() health.Problems {
	problems, reservations := health.Problems{}, s.ListReservations()
	summaries := s.SummarizePartitions()
	for _, summary := range summaries {
		if !summary.HasQuorum {
			problems.AddCause(health.PartitionStalled, "", "%s", s.explainNoQuorum(summary.Partition))
		}
	}
	s.addCertifiedTimeProblem(&problems)
	for _, summary := range summaries {
		s.addPartitionProblems(&problems, &summary)
	}
	for index := range s.Nodes {
		s.addNodeProblems(&problems, &s.Nodes[index], reservations)
	}
	s.addSlowMembers(&problems)
	// Without any quorum every node is behind, which says nothing about that node.
	if !slices.ContainsFunc(summaries, func(summary PartitionSummary) bool { return summary.HasQuorum }) {
		problems = slices.DeleteFunc(problems, func(problem health.Problem) bool { return problem.Kind == health.NodeBehind })
	}
	problems.SortByUrgency()
	return problems
}

// CheckSettlement returns an error unless problems show that every partition has a quorum,
// that certified time is not ahead, and that no payment is overdue.
func CheckSettlement(problems health.Problems) (err error) {
	for _, problem := range problems {
		if problem.Kind == health.PartitionStalled || problem.Kind == health.CertifiedTimeAhead || problem.Kind == health.DeliveryStalled {
			err = errors.Join(err, errors.New(problem.Causes[0]))
		}
	}
	return err
}

// addCertifiedTimeProblem needs the warnings of f+1 members, because fewer may only have wrong clocks.
func (s *Survey) addCertifiedTimeProblem(problems *health.Problems) {
	members, message := map[protocol.PublicKey]bool{}, ""
	for _, report := range s.Nodes {
		if warning := report.Status.GetWarningsByKind()[health.WarningCertifiedTime]; warning != "" && s.isMember(report.Node.Key) {
			members[report.Node.Key], message = true, warning
		}
	}
	if len(members) > s.Committee.FaultLimit() {
		problems.AddCause(health.CertifiedTimeAhead, "", "%d members report: %s", len(members), message)
	}
}

func (s *Survey) addNodeProblems(problems *health.Problems, report *NodeReport, reservations []Reservation) {
	name := report.Node.Name
	if report.Status == nil {
		kind := health.NodeDown
		if slices.ContainsFunc(reservations, func(each Reservation) bool { return each.Granted && each.Key == report.Node.Key }) {
			kind = health.PlannedOutage
		}
		problems.AddCause(kind, name, "node at %s gave no status: %v", report.Node.Address, report.Err)
		return
	}
	problems.AddNode(name, report.Status, s.findName)
	for _, status := range report.Status.Partitions {
		// A node allows for clock skew before it calls itself stale.
		if age := measureBatchAge(report, status); status.Ready && age > maxBatchAge {
			problems.AddCause(health.NodeBehind, name, "partition %d: the latest batch is %v old", status.Partition, age.Round(time.Second))
		}
	}
}

func (s *Survey) addPartitionProblems(problems *health.Problems, summary *PartitionSummary) {
	partition := summary.Partition
	undeliveredAge := (time.Duration(summary.OldestUndeliveredMs) * time.Millisecond).Round(time.Second)
	if summary.IsOverdue() && summary.ParkedMessages > 0 {
		problems.AddCause(health.DeliveryStalled, "", "partition %d: a message of chain %d has been undelivered for %v; %d messages are in outboxes, and %d are parked",
			partition, summary.OldestSender, undeliveredAge, summary.OutboxMessages, summary.ParkedMessages)
	} else if summary.IsOverdue() {
		problems.AddCause(health.DeliveryStalled, "", "partition %d: a message of chain %d has had no ack for %v, and %d messages are in outboxes",
			partition, summary.OldestSender, undeliveredAge, summary.OutboxMessages)
	}
	if age := time.Duration(summary.OldestUncoveredMs) * time.Millisecond; age > max(maxUncoveredAge, uncoveredIntervalFactor*s.CheckpointInterval) {
		problems.AddCause(health.CheckpointsOverdue, "", "partition %d has a change without a checkpoint after %v", partition, age.Round(time.Second))
	}
	if !summary.HasQuorum {
		return
	}
	s.addSlowSettlement(problems, partition)
	if voterCount := s.countRemainingVoters(partition, nil); voterCount < s.Committee.Quorum() {
		problems.AddCause(health.DeliveryStalled, "", "partition %d: a stopped or refused chain has %d voters, and its payments need %d",
			partition, voterCount, s.Committee.Quorum())
	}
	if margin := s.Committee.Margin(); summary.VoterCount < margin {
		problems.AddCause(health.MarginLost, "", "partition %d has %d voters, and the margin is %d; not voting: %s",
			partition, summary.VoterCount, margin, s.listAbsentMembers(partition, s.IsVoter))
	} else if !summary.HasMargin {
		problems.AddCause(health.MarginLost, "", "partition %d has %d voters, but too few of them vote in time", partition, summary.VoterCount)
	}
	if configured, current := s.countArchives(partition, nil); current < min(configured, minCurrentArchives) {
		problems.AddCause(health.ArchiveLag, "", "partition %d has %d current archives of %d", partition, current, configured)
	} else if count := s.CountUnarchivedBatches(partition); configured > 0 && count > maxUnarchivedBatches &&
		(current < configured || count > maxUnarchivedBatches+maxUnsealedBatches) {
		problems.AddCause(health.ArchiveLag, "", "partition %d has %d batches that too few archives have stored", partition, count)
	}
}

// CountUnarchivedBatches returns the number of batches that the median voter of partition keeps as history.
func (s *Survey) CountUnarchivedBatches(partition int) uint64 {
	var counts []uint64
	for report, status := range s.iterateReplicas(partition) {
		last := status.Log.GetLastBatchHeight()
		if s.IsVoter(report, status) {
			counts = append(counts, last-min(last, status.Log.GetArchivedBatchHeight()))
		}
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

func (s *Survey) explainNoQuorum(partition int) string {
	// Without a quorum every member's latest batch is old, so being stale does not show who is missing.
	absent := s.listAbsentMembers(partition, func(_ *NodeReport, status *cairnv1.PartitionStatus) bool {
		return status.Ready || status.Phase == "stale" && status.Failure == ""
	})
	return fmt.Sprintf("partition %d has no quorum of %d; unreachable or not ready: %s", partition, s.Committee.Quorum(),
		cmp.Or(absent, "none, so check the links between the validators"))
}

// listAbsentMembers names the members that have no replica of partition for which isPresent holds.
func (s *Survey) listAbsentMembers(partition int, isPresent func(*NodeReport, *cairnv1.PartitionStatus) bool) string {
	present := map[protocol.PublicKey]bool{}
	for report, status := range s.iterateReplicas(partition) {
		present[report.Node.Key] = present[report.Node.Key] || isPresent(report, status)
	}
	var absent []string
	for _, member := range s.Committee.Members {
		if !present[member.Key] {
			absent = append(absent, member.Name)
		}
	}
	return strings.Join(absent, ", ")
}

// ExplainAbsence returns "" if every node of the validator or archive with key is ready and, for a member,
// voting. Otherwise it returns the most severe cause. Being drained is not an absence.
func (s *Survey) ExplainAbsence(key protocol.PublicKey) string {
	problems, readyPartitions := health.Problems{}, map[uint32]bool{}
	var restore health.RestoreProgress
	for index := range s.Nodes {
		if report := &s.Nodes[index]; report.Node.Key == key {
			s.addNodeProblems(&problems, report, nil)
			restore.AddNode(report.Status)
			for _, status := range report.Status.GetPartitions() {
				if s.IsVoter(report, status) && status.Consensus.GetInactiveMs() == 0 || !s.isMember(key) && status.Ready {
					readyPartitions[status.Partition] = true
				}
			}
		}
	}
	problems.SortByUrgency()
	for index, problem := range problems {
		if single := problems[index : index+1]; problem.Kind == health.Draining || problem.Kind != health.NodeDown && single.IsReady() {
			continue
		}
		if problem.Kind == health.Joining && restore.DoneBytes < restore.TotalBytes {
			return fmt.Sprintf("%s: %s", problem.FormatHeading(), &restore)
		}
		return fmt.Sprintf("%s: %s", problem.FormatHeading(), problem.Causes[0])
	}
	if s.isMember(key) && len(readyPartitions) < s.PartitionCount {
		return fmt.Sprintf("%s votes in %d of %d partitions", s.findName(key.String()), len(readyPartitions), s.PartitionCount)
	}
	return ""
}
