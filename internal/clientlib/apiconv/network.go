package apiconv

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// DescribeCommittee converts record to its API form.
func DescribeCommittee(record *protocol.EpochRecord) *cairnv1.Committee {
	described := &cairnv1.Committee{
		Epoch: uint64(record.Epoch),
		Members: describeAll(record.Members, func(member *protocol.Member) *cairnv1.Member {
			return &cairnv1.Member{Name: member.Name, Key: member.Key.String()}
		}),
		Quorum:              uint32(record.Quorum()),
		GovernanceKeys:      FormatKeys(record.GovernanceKeys),
		GovernanceThreshold: uint32(record.GovernanceThreshold),
		RegistrarKey:        record.RegistrarKey.String(),
		ProtocolVersion:     record.ProtocolVersion,
	}
	if !record.ControllerKey.IsZero() {
		described.ControllerKey, described.RecoveryDelayMs = record.ControllerKey.String(), record.GetRecoveryDelay().Milliseconds()
	}
	return described
}

// FormatKeys returns keys in hexadecimal.
func FormatKeys(keys []protocol.PublicKey) []string {
	return describeAll(keys, (*protocol.PublicKey).String)
}

// DescribeNode converts node to its API form.
func DescribeNode(node nodepool.Node) *cairnv1.Node {
	return &cairnv1.Node{
		Name: node.Name, Key: node.Key.String(), Address: node.Address, Archive: node.Archive,
		Partitions: describeAll(node.Partitions, func(id *protocol.PartitionID) uint32 { return uint32(*id) }),
	}
}

// ParseNode converts a node from its API form.
func ParseNode(described *cairnv1.Node) (nodepool.Node, error) {
	node := nodepool.Node{Name: described.GetName(), Address: described.GetAddress(), Archive: described.GetArchive()}
	for _, id := range described.GetPartitions() {
		node.Partitions = append(node.Partitions, protocol.PartitionID(id))
	}
	if err := node.Key.UnmarshalText([]byte(described.GetKey())); err != nil {
		return node, fmt.Errorf("key of node %q: %w", node.Name, err)
	}
	return node, nil
}
