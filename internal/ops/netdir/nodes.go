package netdir

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Node is one entry of the nodes file: where to reach one process.
type Node struct {
	// Name and Key are those of the validator or archive. All of its nodes share them.
	Name string             `toml:"name"`
	Key  protocol.PublicKey `toml:"key"`
	// Archive marks a node that keeps all history and does not vote.
	Archive bool `toml:"archive,omitempty"`
	// Partitions lists what the node hosts. A file may omit it to mean all
	// partitions, and ReadNodes then fills it in.
	Partitions []protocol.PartitionID `toml:"partitions,omitempty"`
	// PeerAddress is host:port. A file that only clients read may omit it.
	PeerAddress string `toml:"peer_address,omitempty"`
	// APIAddress is host:port, which implies TLS unless it is on loopback, or the same after https:// or http://.
	APIAddress string `toml:"api_address"`
}

type nodesDocument struct {
	Nodes []Node `toml:"node" comment:"One entry per process. The nodes of one validator share its name and key."`
}

// ReadNodes reads and validates the nodes file at path.
func ReadNodes(path string, partitionCount int) ([]Node, error) {
	return MergeNodes([]string{path}, partitionCount)
}

// MergeNodes reads the nodes files at paths and validates their entries together.
func MergeNodes(paths []string, partitionCount int) (nodes []Node, err error) {
	type replicaID struct {
		key       protocol.PublicKey
		partition protocol.PartitionID
	}
	hostLocations := map[replicaID]string{}
	for _, path := range paths {
		var document nodesDocument
		if err := config.ReadTOML(path, &document); err != nil {
			return nil, fmt.Errorf("read node addresses: %w", err)
		}
		if len(document.Nodes) == 0 {
			return nil, fmt.Errorf("%s: expected at least one [[node]] entry", path)
		}
		for index, node := range document.Nodes {
			location := fmt.Sprintf("entry %d (%q) of %s", index+1, node.Name, path)
			if err := node.normalize(partitionCount); err != nil {
				return nil, fmt.Errorf("%s: %w", location, err)
			}
			for _, partition := range node.Partitions {
				id := replicaID{node.Key, partition}
				if previous, exists := hostLocations[id]; exists {
					return nil, fmt.Errorf("%s and %s both host partition %d with one key", previous, location, partition)
				}
				hostLocations[id] = location
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// CheckCoverage reports each of members that lacks a node for some partition.
func CheckCoverage(nodes []Node, members []protocol.Member, partitionCount int) (err error) {
	hosted := map[protocol.PublicKey][]protocol.PartitionID{}
	for _, node := range nodes {
		hosted[node.Key] = append(hosted[node.Key], node.Partitions...)
	}
	for _, member := range members {
		missing := slices.DeleteFunc(AssignPartitions(0, 1, partitionCount), func(partition protocol.PartitionID) bool {
			return slices.Contains(hosted[member.Key], partition)
		})
		if len(missing) > 0 {
			err = errors.Join(err, fmt.Errorf("validator %q has no node for partitions %v", member.Name, missing))
		}
	}
	return err
}

// WriteNodes atomically replaces the nodes file at path.
func WriteNodes(path string, nodes []Node) error {
	return config.WriteTOML(path, nodesDocument{nodes}, config.PublicFileMode)
}

func (n *Node) normalize(partitionCount int) (err error) {
	switch {
	case n.Name == "":
		return errors.New("name is missing")
	case n.Key == protocol.PublicKey{}:
		return errors.New("key is missing")
	}
	if err := n.Key.Validate(); err != nil {
		return err
	}
	if n.Partitions, err = ResolvePartitions(n.Partitions, partitionCount); err != nil {
		return err
	}
	if n.PeerAddress != "" {
		if err := config.ValidateAddress("peer_address", n.PeerAddress); err != nil {
			return err
		}
	}
	return config.ValidateAddress("api_address", apitls.TrimScheme(n.APIAddress))
}

// ResolvePartitions returns a configured list in ascending order. An empty list
// stands for all partitions.
func ResolvePartitions(partitions []protocol.PartitionID, partitionCount int) ([]protocol.PartitionID, error) {
	if len(partitions) == 0 {
		return AssignPartitions(0, 1, partitionCount), nil
	}
	if highest := slices.Max(partitions); int(highest) >= partitionCount {
		return nil, fmt.Errorf("partitions includes %d, but the network has partitions 0 to %d", highest, partitionCount-1)
	}
	return slices.Sorted(slices.Values(partitions)), nil
}

// AssignPartitions returns the partitions of node nodeIndex when a validator
// spreads them evenly over nodeCount nodes.
func AssignPartitions(nodeIndex, nodeCount, partitionCount int) []protocol.PartitionID {
	var partitions []protocol.PartitionID
	for partition := nodeIndex; partition < partitionCount; partition += nodeCount {
		partitions = append(partitions, protocol.PartitionID(partition))
	}
	return partitions
}
