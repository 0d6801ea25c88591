package netstatus

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxBatchAge is the age, by a node's own clock, above which its latest batch shows
// that it is cut off or has no quorum. Idle partitions certify one batch per second.
const maxBatchAge = 5 * time.Second

// maxInactivity is the time for which a voter may be missing from the active members of the batches, as it is after its start.
const maxInactivity = 3 * time.Second

// NodeReport is one node's status, or the error of asking for it.
type NodeReport struct {
	Node   client.Node
	Status *cairnv1.NodeStatus
	Err    error
}

// Survey is the state of a network at about one instant.
type Survey struct {
	Committee      *protocol.EpochRecord
	PartitionCount int
	// CheckpointInterval and MaxClockSkew are those of the genesis file, and OutcomeRetention is its effect in protocol version 4.
	CheckpointInterval time.Duration
	MaxClockSkew       time.Duration
	OutcomeRetention   time.Duration
	// OutgoingMembers, if set, are those of the epoch before Committee.
	OutgoingMembers []protocol.Member
	Nodes           []NodeReport
}

// NewSurvey returns a Survey of network without any report.
func NewSurvey(network *client.Client) *Survey {
	return &Survey{
		Committee: network.LatestEpoch(), PartitionCount: network.Network().PartitionCount,
		CheckpointInterval: network.Network().CheckpointInterval, MaxClockSkew: network.Network().MaxClockSkew,
		OutcomeRetention: max(network.Network().OutcomeRetention, 2*network.Network().OperationTTL),
	}
}

// CollectSurvey asks all known nodes concurrently, and waits at most timeout for each.
func CollectSurvey(ctx context.Context, network *client.Client, timeout time.Duration) (*Survey, error) {
	nodes, survey := network.ListNodes(), NewSurvey(network)
	survey.Nodes = make([]NodeReport, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			status, err := network.GetNodeStatus(ctx, node)
			survey.Nodes[index] = NodeReport{node, status, err}
		})
	}
	calls.Wait()
	if err := survey.verifyReportedEpochs(func(epoch uint64) (*protocol.EpochRecord, error) { return network.SyncEpochs(ctx, epoch) }); err != nil {
		return nil, err
	}
	return survey, nil
}

func (r *NodeReport) findHighestEpoch() (epoch uint64) {
	for _, partition := range r.Status.GetPartitions() {
		epoch = max(epoch, partition.Consensus.GetEpoch())
	}
	return epoch
}

// verifyReportedEpochs advances Committee to the highest reported epoch that syncEpochs proves. It replaces the status of
// each node that reports a later one with an error, and fails if those are more than f members, or all that answered.
func (s *Survey) verifyReportedEpochs(syncEpochs func(minimum uint64) (*protocol.EpochRecord, error)) error {
	var epochs []uint64
	for index := range s.Nodes {
		epochs = append(epochs, s.Nodes[index].findHighestEpoch())
	}
	for _, epoch := range slices.Sorted(slices.Values(epochs)) {
		if epoch <= uint64(s.Committee.Epoch) {
			continue
		}
		committee, err := syncEpochs(epoch)
		if err != nil {
			return s.discardLaterEpochs(epochs, fmt.Errorf("verify the committee of epoch %d: %w", epoch, err))
		}
		s.Committee = committee
	}
	return nil
}

// discardLaterEpochs takes the epoch that each node reports.
func (s *Survey) discardLaterEpochs(epochs []uint64, cause error) error {
	members := map[protocol.PublicKey]bool{}
	for index, epoch := range epochs {
		if report := &s.Nodes[index]; epoch > uint64(s.Committee.Epoch) {
			report.Status, report.Err = nil, fmt.Errorf("it reports epoch %d: %w", epoch, cause)
			if s.isMember(report.Node.Key) {
				members[report.Node.Key] = true
			}
		}
	}
	if len(members) > s.Committee.FaultLimit() || s.CountAnswers() == 0 {
		return cause
	}
	return nil
}

// iterateReplicas yields each reachable node that hosts partition, with its status there.
func (s *Survey) iterateReplicas(partition int) iter.Seq2[*NodeReport, *cairnv1.PartitionStatus] {
	return func(yield func(*NodeReport, *cairnv1.PartitionStatus) bool) {
		for index := range s.Nodes {
			for _, status := range s.Nodes[index].Status.GetPartitions() {
				if int(status.Partition) == partition && !yield(&s.Nodes[index], status) {
					return
				}
			}
		}
	}
}

// IsVoter reports whether a replica is an intact committee member that is voting now.
func (s *Survey) IsVoter(report *NodeReport, status *cairnv1.PartitionStatus) bool {
	_, isMember := s.Committee.FindMember(report.Node.Key)
	return isMember && status.Ready && status.Consensus.GetVoting() && status.Consensus.GetIntact() &&
		measureBatchAge(report, status) <= maxBatchAge && status.Consensus.GetInactiveMs() < maxInactivity.Milliseconds()
}

func measureBatchAge(report *NodeReport, status *cairnv1.PartitionStatus) time.Duration {
	return time.Duration(report.Status.TimeMs-status.BatchTimestampMs) * time.Millisecond
}

// findName returns the name of the validator or archive with the hexadecimal key.
func (s *Survey) findName(text string) string {
	var key protocol.PublicKey
	if key.UnmarshalText([]byte(text)) != nil {
		return text
	}
	if index, ok := s.Committee.FindMember(key); ok {
		return s.Committee.Members[index].Name
	}
	if index := slices.IndexFunc(s.Nodes, func(report NodeReport) bool { return report.Node.Key == key }); index >= 0 {
		return s.Nodes[index].Node.Name
	}
	return text
}
