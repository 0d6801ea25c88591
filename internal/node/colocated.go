package node

import (
	"net"
	"slices"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// shareLeaders tells the validator's other nodes on this machine who leads the node's partitions.
func (n *node) shareLeaders() {
	set, own := n.replicas.Load(), n.findOwnEntry()
	if set == nil || n.config.Archive {
		return
	}
	set.ShareLeaders(slices.DeleteFunc(listColocatedNodes(n.addresses.listNodes(), &own), func(partition protocol.PartitionID) bool {
		return set.transport.GetWireVersion(own.Key, partition) < peer.WireVersion4
	}))
}

// listColocatedNodes returns one partition of each other node that has the key of own, and the same host in its peer address.
func listColocatedNodes(nodes []netdir.Node, own *netdir.Node) (partitions []protocol.PartitionID) {
	ownHost, _, err := net.SplitHostPort(own.PeerAddress)
	if err != nil {
		return nil
	}
	for _, entry := range nodes {
		if entry.Key != own.Key || entry.PeerAddress == own.PeerAddress || len(entry.Partitions) == 0 {
			continue
		}
		if host, _, _ := net.SplitHostPort(entry.PeerAddress); host == ownHost {
			partitions = append(partitions, entry.Partitions[0])
		}
	}
	return partitions
}
