package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// CheckOwnEntries returns an error if nodes assigns one of partitions to another
// node with the same key. A node runs only while this succeeds, so that moving a
// partition in the nodes file stops its previous host.
func CheckOwnEntries(nodes []netdir.Node, key protocol.PublicKey, partitions []protocol.PartitionID) error {
	isHosted := func(partition protocol.PartitionID) bool { return slices.Contains(partitions, partition) }
	for _, entry := range nodes {
		if entry.Key == key && slices.ContainsFunc(entry.Partitions, isHosted) && !slices.Equal(entry.Partitions, partitions) {
			return fmt.Errorf("partitions is %v, but nodes_file assigns %v to the node of %q at %s: make them agree, then start the node",
				partitions, entry.Partitions, entry.Name, entry.PeerAddress)
		}
	}
	return nil
}

// CheckOwnRole returns an error if nodes lists key with another role than the archive setting selects.
func CheckOwnRole(nodes []netdir.Node, key protocol.PublicKey, isArchive bool) error {
	for _, entry := range nodes {
		if entry.Key == key && entry.Archive != isArchive {
			return fmt.Errorf("archive is %t, but nodes_file lists %q with archive = %t: make them agree, then start the node",
				isArchive, entry.Name, entry.Archive)
		}
	}
	return nil
}

// checkAssignment refuses to start beside a reachable node of the same validator
// that still hosts one of this node's partitions.
func (n *node) checkAssignment(ctx context.Context) error {
	key := n.signer.PublicKey()
	if err := CheckOwnRole(n.addresses.listNodes(), key, n.config.Archive); err != nil {
		return err
	}
	if err := CheckOwnEntries(n.addresses.listNodes(), key, n.partitionIDs); err != nil {
		return err
	}
	siblings := slices.DeleteFunc(n.listPoolNodes(), func(other nodepool.Node) bool {
		return other.Key != key || slices.Equal(other.Partitions, n.partitionIDs)
	})
	if len(siblings) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, n.tuning.Runtime.SiblingTimeout)
	defer cancel()
	network, err := client.New(ctx, client.Config{Genesis: n.genesis, Nodes: siblings, DisableDiscovery: true, TLS: n.credentials.TLS})
	if err != nil {
		return err
	}
	defer network.Close()
	var group errgroup.Group
	for _, sibling := range siblings {
		group.Go(func() error {
			// A node never depends on its siblings, so one that does not answer is no obstacle.
			status, _ := network.GetNodeStatus(ctx, sibling)
			for _, hosted := range status.GetPartitions() {
				if slices.Contains(n.partitionIDs, protocol.PartitionID(hosted.Partition)) {
					return fmt.Errorf("the node at %s still hosts partition %d with the same key: stop it first", sibling.Address, hosted.Partition)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// markUnhostedPartitions marks and reports the partitions in directory that the node does not
// host. The node never deletes them: a mistyped partitions list would then lose history.
func (n *node) markUnhostedPartitions(directory *storage.Directory) error {
	n.releaseUnhostedRecords()
	stored, err := directory.ListPartitions()
	unhosted := slices.DeleteFunc(stored, func(partition protocol.PartitionID) bool { return slices.Contains(n.partitionIDs, partition) })
	if kept := slices.DeleteFunc(slices.Clone(unhosted), directory.IsDropped); len(kept) > 0 {
		n.warnings.setWarning(warningUnhostedData,
			fmt.Errorf("data_directory keeps partitions %v, which the node no longer hosts: stop it and run \"cairn drop\"", kept))
	}
	for _, partition := range unhosted {
		err = errors.Join(err, directory.MarkUnhosted(partition))
	}
	return err
}

// listValidators returns the keys of the validators in nodes that host partition.
func listValidators(nodes []netdir.Node, partition protocol.PartitionID) (keys []protocol.PublicKey) {
	for _, entry := range nodes {
		if !entry.Archive && slices.Contains(entry.Partitions, partition) {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}
