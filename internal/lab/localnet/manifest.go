package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

const manifestFile = "localnet.json"

// manifest is the content of manifestFile. Its directories are relative.
type manifest struct {
	CoresPerNode int            `json:"cores_per_node"`
	Nodes        []testnet.Node `json:"nodes"`
	RetiredNodes []testnet.Node `json:"retired_nodes,omitempty"`
}

func (m *manifest) save(directory string) error {
	return config.WriteJSON(filepath.Join(directory, manifestFile), m, config.PublicFileMode)
}

func (n *Network) loadManifest() error {
	var loaded manifest
	err := config.ReadJSON(filepath.Join(n.Path, manifestFile), &loaded)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds no local network: %w", n.Path, err)
	} else if err == nil {
		n.manifest.Store(&loaded)
	}
	return err
}

// ListNodes returns every node: those of the validators in order, then those of the archives.
func (n *Network) ListNodes() []Node {
	return n.resolveNodes(n.manifest.Load().Nodes)
}

// ListRetiredNodes returns the nodes that Replace and Reshard have removed. Their
// keys, logs and traces remain.
func (n *Network) ListRetiredNodes() []Node {
	return n.resolveNodes(n.manifest.Load().RetiredNodes)
}

func (n *Network) resolveNodes(stored []testnet.Node) []Node {
	nodes := make([]Node, len(stored))
	for index, node := range stored {
		node.Directory = filepath.Join(n.Path, node.Directory)
		nodes[index] = Node{node}
	}
	return nodes
}

// publishNodes updates the manifest and the nodes file, and has the running nodes
// reload it. The added nodes take the position of their validator's other nodes.
func (n *Network) publishNodes(ctx context.Context, retired, added []Node) error {
	previous := n.manifest.Load()
	all := slices.Clone(previous.Nodes)
	for _, node := range added {
		node.Directory = filepath.Join(testnet.NodesDirectory, node.String())
		position := slices.IndexFunc(all, func(other testnet.Node) bool { return other.Archive || other.Index > node.Index })
		if position < 0 {
			position = len(all)
		}
		all = slices.Insert(all, position, node.Node)
	}
	next := &manifest{CoresPerNode: previous.CoresPerNode, RetiredNodes: slices.Clone(previous.RetiredNodes)}
	var entries []netdir.Node
	for _, node := range all {
		if slices.ContainsFunc(retired, func(other Node) bool { return other.String() == node.String() }) {
			next.RetiredNodes = append(next.RetiredNodes, node)
		} else {
			next.Nodes, entries = append(next.Nodes, node), append(entries, node.BuildEntry())
		}
	}
	if err := errors.Join(next.save(n.Path), netdir.WriteNodes(filepath.Join(n.Path, netdir.NodesFile), entries)); err != nil {
		return err
	}
	n.manifest.Store(next)
	return applyToNodes(n.ListNodes(), func(node Node) error { return node.callAdmin(ctx, node.Admin().ReloadNodes) })
}
