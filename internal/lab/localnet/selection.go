package localnet

import (
	"fmt"
	"slices"
)

// Selection names some of a network's nodes. The zero value names every node of
// every validator.
type Selection struct {
	Validators []int
	Archives   []int
	// NodeIndex, if set, selects only that node of each validator and archive.
	NodeIndex *int
}

// ListValidatorNodes returns the nodes of the validators with the given indexes,
// or of all validators if there are no indexes.
func (n *Network) ListValidatorNodes(indexes ...int) []Node {
	return n.filterNodes(false, indexes...)
}

// ListArchiveNodes returns the nodes of the archives with the given indexes, or
// of all archives if there are no indexes.
func (n *Network) ListArchiveNodes(indexes ...int) []Node {
	return n.filterNodes(true, indexes...)
}

// SelectNodes returns the nodes that selection names. It fails if an index does not exist.
func (n *Network) SelectNodes(selection Selection) ([]Node, error) {
	for _, index := range selection.Validators {
		if len(n.ListValidatorNodes(index)) == 0 {
			return nil, fmt.Errorf("the network has no validator %d", index)
		}
	}
	for _, index := range selection.Archives {
		if len(n.ListArchiveNodes(index)) == 0 {
			return nil, fmt.Errorf("the network has no archive %d", index)
		}
	}
	var nodes []Node
	if len(selection.Validators) > 0 || len(selection.Archives) == 0 {
		nodes = n.ListValidatorNodes(selection.Validators...)
	}
	if len(selection.Archives) > 0 {
		nodes = append(nodes, n.ListArchiveNodes(selection.Archives...)...)
	}
	if selection.NodeIndex != nil {
		nodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.NodeIndex != *selection.NodeIndex })
		if len(nodes) == 0 {
			return nil, fmt.Errorf("the selected validators have no node %d", *selection.NodeIndex)
		}
	}
	return nodes, nil
}

func (n *Network) filterNodes(archive bool, indexes ...int) []Node {
	return slices.DeleteFunc(n.ListNodes(), func(node Node) bool {
		return node.Archive != archive || len(indexes) > 0 && !slices.Contains(indexes, node.Index)
	})
}
