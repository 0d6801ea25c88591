package localnet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const lostDiskValidity = 10 * time.Minute

// Replace replaces the validators of nodes, one after another, each by a new key
// with an empty disk and the same index. It follows an operator's procedure: the
// new validator restores, the committee changes, and the old disks are deleted.
// Node values from before the call no longer describe those validators.
func (n *Network) Replace(ctx context.Context, nodes []Node) error {
	return n.changeValidators(nodes, func(current []Node) error { return n.replaceValidator(ctx, current) })
}

// Reshard gives the validators of nodes, one after another, nodeCount nodes each.
// All old nodes of a validator stop before any new one starts, so that no two
// processes ever sign for one partition.
func (n *Network) Reshard(ctx context.Context, nodes []Node, nodeCount int) error {
	return n.changeValidators(nodes, func(current []Node) error {
		key, err := netdir.ReadKeyFile(current[0].GetPath(testnet.KeyFile))
		if err != nil {
			return err
		}
		added, err := n.createNodes(ctx, current[0], current[0].Name, key, nodeCount)
		if err != nil {
			return err
		}
		if err := n.retireNodes(ctx, current, added); err != nil {
			return err
		}
		if err := n.Start(ctx, added); err != nil {
			return err
		}
		return WaitUntilReady(ctx, added)
	})
}

// DeclareLost erases the validators of nodes and leaves them stopped. It gives every
// running node a lost-disk statement for them, so that no recovery waits for them.
func (n *Network) DeclareLost(ctx context.Context, nodes []Node) error {
	return n.changeValidators(nodes, func(lost []Node) error {
		if err := n.EraseData(ctx, lost); err != nil {
			return err
		}
		now := protocol.NewTimestamp(time.Now())
		proposal := &governance.Proposal{LostDisk: &governance.LostDisk{Member: lost[0].Key, NotBefore: now, NotAfter: now.Add(lostDiskValidity)}}
		if err := n.signProposal(proposal); err != nil {
			return err
		}
		return applyToNodes(n.ListNodes(), func(node Node) error {
			return node.callAdmin(ctx, func(ctx context.Context) error {
				return node.Admin().AddLostDiskStatement(ctx, proposal.BuildStatement())
			})
		})
	})
}

// changeValidators calls change with all the nodes of each validator that has one in nodes.
func (n *Network) changeValidators(nodes []Node, change func(current []Node) error) error {
	var indexes []int
	for _, node := range nodes {
		if node.Archive {
			return fmt.Errorf("%s is an archive, expected a validator", node)
		}
		indexes = append(indexes, node.Index)
	}
	lock, err := lockDirectory(n.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := n.loadManifest(); err != nil {
		return err
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		if err := change(n.ListValidatorNodes(index)); err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
	}
	return nil
}

// replaceValidator also completes an interrupted replacement, after which current
// holds the nodes of two keys.
func (n *Network) replaceValidator(ctx context.Context, current []Node) error {
	last := current[len(current)-1]
	added, err := n.createNodes(ctx, last, n.formatSuccessorName(last), netdir.GenerateKey(), last.NodeIndex+1)
	if err != nil {
		return err
	}
	if err := n.publishNodes(ctx, nil, added); err != nil {
		return err
	}
	if err := n.Start(ctx, added); err != nil {
		return err
	}
	if err := WaitUntilReady(ctx, added); err != nil {
		return err
	}
	if err := n.changeMember(ctx, current, protocol.Member{Name: added[0].Name, Key: added[0].Key}); err != nil {
		return err
	}
	if err := WaitUntilReady(ctx, added); err != nil {
		return err
	}
	return n.retireNodes(ctx, current, nil)
}

func (n *Network) changeMember(ctx context.Context, current []Node, successor protocol.Member) error {
	directory, err := netdir.Open(n.Path)
	if err != nil {
		return err
	}
	network, err := netclient.Connect(ctx, directory)
	if err != nil {
		return err
	}
	defer network.Close()
	committee, err := governance.SyncCommittee(ctx, network)
	if err != nil {
		return err
	}
	change := governance.Change{ReplaceMembers: map[string]protocol.Member{}}
	for _, node := range current {
		if index, isMember := committee.FindMember(node.Key); isMember {
			change.ReplaceMembers[committee.Members[index].Name] = successor
		}
	}
	var proposal governance.Proposal
	if proposal.Committee, err = change.ApplyTo(committee); err != nil {
		return err
	}
	if err := n.signProposal(&proposal); err != nil {
		return err
	}
	return governance.SubmitChange(ctx, network, &proposal)
}

// signProposal binds proposal to the network and signs it with the keyring's governance keys.
func (n *Network) signProposal(proposal *governance.Proposal) error {
	genesis, err := netdir.ReadGenesis(filepath.Join(n.Path, netdir.GenesisFile))
	if err != nil {
		return err
	}
	keyring, err := netdir.OpenKeyring(n.Path)
	if err != nil {
		return err
	}
	proposal.Network = genesis.Network().ID
	for _, key := range keyring.GovernanceKeys {
		proposal.Sign(key.NewSigner())
	}
	return nil
}

// formatSuccessorName returns a name, such as "validator-3.1", that no directory has used.
func (n *Network) formatSuccessorName(predecessor Node) string {
	generation := 0
	for _, node := range append(n.ListNodes(), n.ListRetiredNodes()...) {
		if !node.Archive && node.Index == predecessor.Index && node.NodeIndex == 0 {
			generation++
		}
	}
	return fmt.Sprintf("validator-%d.%d", predecessor.Index, generation)
}

// createNodes writes the directories of a validator that has the index, the
// settings and the injected faults of predecessor.
func (n *Network) createNodes(ctx context.Context, predecessor Node, name string, key netdir.PrivateKey, nodeCount int) ([]Node, error) {
	genesis, err := netdir.ReadGenesis(filepath.Join(n.Path, netdir.GenesisFile))
	if err != nil {
		return nil, err
	}
	if nodeCount < 1 || nodeCount > genesis.PartitionCount {
		return nil, fmt.Errorf("node count is %d, expected 1 to the partition count %d", nodeCount, genesis.PartitionCount)
	}
	template := config.DefaultNode()
	if err := config.ReadTOML(predecessor.GetPath(testnet.ConfigFile), &template); err != nil {
		return nil, err
	}
	addresses, err := ReserveAddresses(n.Path, nodeCount)
	if err != nil {
		return nil, err
	}
	nodes := make([]testnet.Node, nodeCount)
	for index := range nodes {
		nodes[index] = testnet.Node{
			Name: name, Key: key.NewSigner().PublicKey(), Index: predecessor.Index, NodeIndex: index,
			Partitions: netdir.AssignPartitions(index, nodeCount, genesis.PartitionCount), Addresses: addresses[index],
			Directory: testnet.FormatNodeDirectory(n.formatSuccessorName(predecessor), index),
		}
		if err := testnet.WriteNode(n.Path, nodes[index], key, template); err != nil {
			return nil, err
		}
	}
	faults, err := predecessor.readFaults()
	if err != nil {
		return nil, err
	}
	created := n.resolveNodes(nodes)
	return created, n.UpdateFaults(ctx, created, func(settings *fault.Settings) { *settings = faults })
}

func (n *Network) retireNodes(ctx context.Context, retired, added []Node) error {
	if err := n.Terminate(ctx, retired); err != nil {
		return err
	}
	if err := n.publishNodes(ctx, retired, added); err != nil {
		return err
	}
	return n.EraseData(ctx, retired)
}
