package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Sample is the state of the network in one second, from the latest status of each node.
type Sample struct {
	Time time.Time `json:"time"`
	// PendingPayments counts the payments that are submitted and have no final result.
	PendingPayments  int64             `json:"pending_payments"`
	UnreachableNodes int               `json:"unreachable_nodes"`
	Partitions       []PartitionSample `json:"partitions"`
}

// PartitionSample is the part of a Sample about one partition.
type PartitionSample struct {
	Partition int `json:"partition"`
	// These fields are from the node with the highest batch.
	BatchHeight    uint64 `json:"batch_height"`
	Round          uint32 `json:"round"`
	Leader         string `json:"leader"`
	ActiveMembers  uint32 `json:"active_members"`
	OutboxMessages uint64 `json:"outbox_messages"`
	// PendingFrom and PendingTo count the pending payments whose sender, or recipient, is in the partition.
	PendingFrom int64 `json:"pending_from"`
	PendingTo   int64 `json:"pending_to"`
	// PendingOperations is the size of the fullest mempool.
	PendingOperations uint64 `json:"pending_operations"`
	// Phases counts the nodes in each phase.
	Phases map[string]int `json:"phases"`
	// MaxLagMs is the lag of SlowestNode, among the nodes that the scenario has not stopped.
	MaxLagMs    int64  `json:"max_lag_ms"`
	SlowestNode string `json:"slowest_node,omitempty"`
}

// buildSample returns a Sample without the counts of payments.
func (m *monitor) buildSample() Sample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample := Sample{Time: time.Now().UTC()}
	for id, head := range m.heads {
		consensus := head.GetConsensus()
		sample.Partitions = append(sample.Partitions, PartitionSample{
			Partition: id, BatchHeight: head.GetBatchHeight(), Round: consensus.GetRound(), Leader: consensus.GetLeader(),
			ActiveMembers: consensus.GetActiveMembers(), OutboxMessages: head.GetLedger().GetOutboxMessages(), Phases: map[string]int{},
		})
	}
	for _, node := range m.nodes {
		if node.status == nil {
			sample.UnreachableNodes++
		}
		for index, status := range node.status.GetPartitions() {
			partition := &sample.Partitions[status.Partition]
			partition.Phases[status.Phase]++
			partition.PendingOperations = max(partition.PendingOperations, status.PendingOperations)
			if lagMs := node.lags[index].Milliseconds(); lagMs > partition.MaxLagMs && !node.isStopped {
				partition.MaxLagMs, partition.SlowestNode = lagMs, node.Name
			}
		}
	}
	return sample
}

// selectSlowestNodes returns the leaders at both ends of the first route of pending,
// and the reachable nodes that are furthest behind.
func (m *monitor) selectSlowestNodes(pending []RouteCount) (profiles []NodeProfile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addNode := func(node *monitoredNode, reason string) {
		if !slices.ContainsFunc(profiles, func(profile NodeProfile) bool { return profile.Address == node.APIAddress }) {
			profiles = append(profiles, NodeProfile{Name: node.Name, Address: node.APIAddress, Reason: reason, node: node.Node})
		}
	}
	reachable := slices.DeleteFunc(slices.Clone(m.nodes), func(node *monitoredNode) bool { return node.status == nil })
	if len(pending) > 0 {
		for _, partition := range []int{pending[0].Source, pending[0].Destination} {
			for _, node := range m.nodes {
				if node.Name == m.heads[partition].GetConsensus().GetLeader() && slices.Contains(node.Partitions, protocol.PartitionID(partition)) {
					addNode(node, fmt.Sprintf("leader of partition %d", partition))
				}
			}
		}
	}
	slices.SortStableFunc(reachable, func(a, b *monitoredNode) int { return cmp.Compare(b.getMaxLag(), a.getMaxLag()) })
	for _, node := range reachable[:min(profiledNodeCount, len(reachable))] {
		addNode(node, fmt.Sprintf("lag of %s", node.getMaxLag()))
	}
	return profiles
}
