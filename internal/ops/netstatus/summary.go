package netstatus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// PartitionSummary is one partition as its most advanced ready node sees it.
type PartitionSummary struct {
	Partition           int    `json:"partition"`
	BatchHeight         uint64 `json:"batch_height"`
	Leader              string `json:"leader"`
	VoterCount          int    `json:"voters"`
	HasQuorum           bool   `json:"has_quorum"`
	HasMargin           bool   `json:"has_margin"`
	ChainCount          uint64 `json:"chains"`
	OutboxMessages      uint64 `json:"outbox_messages"`
	ParkedMessages      uint64 `json:"parked_messages"`
	OldestUndeliveredMs int64  `json:"oldest_undelivered_ms"`
	OldestUncoveredMs   int64  `json:"oldest_uncovered_ms"`
	// OldestSender sent the oldest undelivered message, if OldestUndeliveredMs is not 0.
	OldestSender protocol.ChainID `json:"oldest_sender"`
	// IsKnown reports that a node with the partition's ledger answered. Otherwise the ledger's values are 0.
	IsKnown bool `json:"known"`
}

// IsOverdue reports whether a message of the partition has had no ack, or has been parked, for longer than one in transit.
func (p *PartitionSummary) IsOverdue() bool { return p.OldestUndeliveredMs >= stallAge.Milliseconds() }

// SummarizePartitions returns one summary for each partition.
func (s *Survey) SummarizePartitions() []PartitionSummary {
	summaries := make([]PartitionSummary, s.PartitionCount)
	for partition := range summaries {
		var latest *cairnv1.PartitionStatus
		voterCount := s.CountVotersAtHeight(protocol.PartitionID(partition), 0)
		for _, status := range s.iterateReplicas(partition) {
			if status.Ready == latest.GetReady() && status.BatchHeight >= latest.GetBatchHeight() || status.Ready && !latest.GetReady() {
				latest = status
			}
		}
		ledger := s.selectLedger(partition, latest)
		summaries[partition] = PartitionSummary{
			Partition: partition, BatchHeight: latest.GetBatchHeight(), Leader: s.findName(latest.GetConsensus().GetLeader()),
			VoterCount: voterCount, HasQuorum: voterCount >= s.Committee.Quorum(),
			HasMargin:  voterCount >= s.Committee.Margin() && !s.isMarginMissed(partition),
			ChainCount: ledger.GetChainCount(), OutboxMessages: ledger.GetOutboxMessages(), ParkedMessages: ledger.GetParkedMessages(),
			OldestUndeliveredMs: ledger.GetOldestUndeliveredMs(), OldestUncoveredMs: ledger.GetOldestUncoveredMs(),
			OldestSender: protocol.ChainID(ledger.GetOldestSender()), IsKnown: latest.GetBatchTimestampMs() != 0,
		}
	}
	return summaries
}

// selectLedger returns the ledger of latest, unless a ready replica runs more of the chains.
// A replica does not count the outbox of a chain that it has stopped. An overdue
// message that more than f members report counts whatever latest says.
func (s *Survey) selectLedger(partition int, latest *cairnv1.PartitionStatus) *cairnv1.LedgerStatus {
	ledger, overdue := latest.GetLedger(), map[protocol.PublicKey]*cairnv1.LedgerStatus{}
	for report, status := range s.iterateReplicas(partition) {
		if status.Ready && status.Ledger.GetUnavailableChainCount() < ledger.GetUnavailableChainCount() {
			ledger = status.Ledger
		}
		if s.IsVoter(report, status) && status.Ledger.GetOldestUndeliveredMs() >= stallAge.Milliseconds() {
			overdue[report.Node.Key] = status.Ledger
		}
	}
	if faultLimit := s.Committee.FaultLimit(); len(overdue) > faultLimit && ledger.GetOldestUndeliveredMs() < stallAge.Milliseconds() {
		oldestFirst := func(a, b *cairnv1.LedgerStatus) int { return cmp.Compare(b.OldestUndeliveredMs, a.OldestUndeliveredMs) }
		return slices.SortedFunc(maps.Values(overdue), oldestFirst)[faultLimit]
	}
	return ledger
}

// isMarginMissed reports whether most voters of partition see certificates without the
// durability margin. Members that vote late cause that, however many of them vote.
func (s *Survey) isMarginMissed(partition int) bool {
	voterCount, missCount := 0, 0
	for report, status := range s.iterateReplicas(partition) {
		if !s.IsVoter(report, status) {
			continue
		}
		voterCount++
		if status.Consensus.GetMarginMissed() {
			missCount++
		}
	}
	return 2*missCount > voterCount
}

// ValidatorSummary adds up the nodes of one validator or archive.
type ValidatorSummary struct {
	Name    string             `json:"name"`
	Key     protocol.PublicKey `json:"key"`
	Archive bool               `json:"archive"`
	Member  bool               `json:"member"`
	// Ready reports that every partition is ready.
	Ready                 bool   `json:"ready"`
	ReadyPartitions       int    `json:"ready_partitions"`
	VotingPartitions      int    `json:"voting_partitions"`
	OutboxMessages        uint64 `json:"outbox_messages"`
	RebuiltOutboxMessages uint64 `json:"rebuilt_outbox_messages"`
	// WaitingFor names the peers whose answers a starting node lacks.
	WaitingFor []string `json:"waiting_for"`
	// Problems holds the causes of the problems of its nodes.
	Problems []string `json:"problems"`
}

// SummarizeValidators returns one summary for each key, in the order of the nodes.
func (s *Survey) SummarizeValidators() []*ValidatorSummary {
	var summaries []*ValidatorSummary
	byKey := map[protocol.PublicKey]*ValidatorSummary{}
	reservations := s.ListReservations()
	type replicaID struct {
		key       protocol.PublicKey
		partition uint32
	}
	// One process can answer for two entries of the nodes file.
	isCounted := map[replicaID]bool{}
	for _, report := range s.Nodes {
		node := report.Node
		summary := byKey[node.Key]
		if summary == nil {
			summary = &ValidatorSummary{Name: node.Name, Key: node.Key, Archive: node.Archive, WaitingFor: []string{}, Problems: []string{}}
			_, summary.Member = s.Committee.FindMember(node.Key)
			summaries, byKey[node.Key] = append(summaries, summary), summary
		}
		var problems health.Problems
		s.addNodeProblems(&problems, &report, reservations)
		for _, problem := range problems {
			summary.Problems = append(summary.Problems, problem.Causes...)
		}
		for _, status := range report.Status.GetPartitions() {
			if id := (replicaID{node.Key, status.Partition}); !isCounted[id] {
				isCounted[id] = status.Ready
				s.addPartition(summary, &report, status)
			}
		}
		summary.Ready = summary.ReadyPartitions >= s.PartitionCount
	}
	return summaries
}

func (s *Survey) addPartition(summary *ValidatorSummary, report *NodeReport, status *cairnv1.PartitionStatus) {
	summary.OutboxMessages += status.Ledger.GetOutboxMessages()
	summary.RebuiltOutboxMessages += status.Ledger.GetRebuiltOutboxMessages()
	if s.IsVoter(report, status) {
		summary.VotingPartitions++
	}
	for _, key := range status.Consensus.GetWaitingFor() {
		if name := s.findName(key); !slices.Contains(summary.WaitingFor, name) {
			summary.WaitingFor = append(summary.WaitingFor, name)
		}
	}
	if status.Ready {
		summary.ReadyPartitions++
	}
}
