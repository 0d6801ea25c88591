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
	// CheckpointInterval is that of the genesis file.
	CheckpointInterval time.Duration
	Nodes              []NodeReport
}

// NewSurvey returns a Survey of network without any report.
func NewSurvey(network *client.Client) *Survey {
	return &Survey{Committee: network.LatestEpoch(), PartitionCount: network.Network().PartitionCount, CheckpointInterval: network.Network().CheckpointInterval}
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

	var epoch uint64
	for _, report := range survey.Nodes {
		for _, partition := range report.Status.GetPartitions() {
			epoch = max(epoch, partition.Consensus.GetEpoch())
		}
	}
	if epoch > uint64(survey.Committee.Epoch) {
		committee, err := network.SyncEpochs(ctx, epoch)
		if err != nil {
			return nil, fmt.Errorf("verify the committee of epoch %d: %w", epoch, err)
		}
		survey.Committee = committee
	}
	return survey, nil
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
		measureBatchAge(report, status) <= maxBatchAge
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
