package netdir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/config"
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
	// APIAddress is host:port, or https://host:port if the node serves TLS.
	APIAddress string `toml:"api_address"`
}

type nodesDocument struct {
	Nodes []Node `toml:"node" comment:"One entry per process. The nodes of one validator share its name and key."`
}

// ReadNodes reads and validates the nodes file at path.
func ReadNodes(path string, partitionCount int) ([]Node, error) {
	var document nodesDocument
	if err := config.ReadTOML(path, &document); err != nil {
		return nil, fmt.Errorf("read node addresses: %w", err)
	}
	if len(document.Nodes) == 0 {
		return nil, fmt.Errorf("%s: expected at least one [[node]] entry", path)
	}
	type replicaID struct {
		key       protocol.PublicKey
		partition protocol.PartitionID
	}
	entryNumbers := map[replicaID]int{}
	for index := range document.Nodes {
		node := &document.Nodes[index]
		if err := node.normalize(partitionCount); err != nil {
			return nil, fmt.Errorf("%s: entry %d (%q): %w", path, index+1, node.Name, err)
		}
		for _, partition := range node.Partitions {
			id := replicaID{node.Key, partition}
			if previous, exists := entryNumbers[id]; exists {
				return nil, fmt.Errorf("%s: entries %d and %d both host partition %d with the key of %q",
					path, previous, index+1, partition, node.Name)
			}
			entryNumbers[id] = index + 1
		}
	}
	return document.Nodes, nil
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
	if n.Partitions, err = ResolvePartitions(n.Partitions, partitionCount); err != nil {
		return err
	}
	if n.PeerAddress != "" {
		if err := config.ValidateAddress("peer_address", n.PeerAddress); err != nil {
			return err
		}
	}
	return config.ValidateAddress("api_address", strings.TrimPrefix(n.APIAddress, "https://"))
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
