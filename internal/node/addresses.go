package node

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// addressBook holds the last valid content of the nodes file.
type addressBook struct {
	mutex sync.Mutex
	nodes []netdir.Node
	// fileInfo describes the file that was last read, whether or not it was valid. It is nil after a failure to read.
	fileInfo  os.FileInfo
	transport *peer.Transport
}

func (b *addressBook) listNodes() []netdir.Node {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.nodes
}

func (b *addressBook) attachTransport(transport *peer.Transport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.transport = transport
	b.updateTransport()
}

func (b *addressBook) updateTransport() {
	if b.transport == nil {
		return
	}
	peers := make([]peer.Node, len(b.nodes))
	for index, entry := range b.nodes {
		info := peer.Info{Key: entry.Key, Name: entry.Name, Archive: entry.Archive}
		peers[index] = peer.Node{Info: info, Partitions: entry.Partitions, Address: entry.PeerAddress}
	}
	b.transport.SetNodes(peers)
}

func (b *addressBook) hasFileChanged(path string) bool {
	current, err := os.Stat(path)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous := b.fileInfo
	return err != nil || !os.SameFile(current, previous) || current.Size() != previous.Size() || !current.ModTime().Equal(previous.ModTime())
}

// ReloadNodes implements admin.Backend. An invalid file leaves the previous addresses in use.
func (n *node) ReloadNodes() error {
	book := &n.addresses
	book.mutex.Lock()
	defer book.mutex.Unlock()
	book.fileInfo, _ = os.Stat(n.config.NodesFile) // ReadNodes reports the same failure.
	nodes, err := netdir.ReadNodes(n.config.NodesFile, n.genesis.PartitionCount)
	if _, hasFailedToRead := errors.AsType[*fs.PathError](err); hasFailedToRead {
		book.fileInfo = nil // That can end without a change to the file.
	}
	if book.nodes != nil {
		n.warnings.setWarning(warningNodesFile, err)
	}
	if err == nil {
		book.nodes = nodes
		book.updateTransport()
	}
	return err
}

// reloadNodesIfChanged returns an error if the node must stop.
func (n *node) reloadNodesIfChanged() error {
	if n.addresses.hasFileChanged(n.config.NodesFile) && n.ReloadNodes() == nil {
		n.logger.Info("reloaded the node addresses", "nodes", len(n.addresses.listNodes()))
	}
	return CheckOwnEntries(n.addresses.listNodes(), n.signer.PublicKey(), n.partitionIDs)
}

// findOwnEntry returns this node's entry in the nodes file or, if there is none,
// one without a peer address. Peers then answer on the connections that it opens.
func (n *node) findOwnEntry() netdir.Node {
	key := n.signer.PublicKey()
	own := netdir.Node{Name: key.String(), Key: key, APIAddress: n.config.API.Listen}
	for _, entry := range n.addresses.listNodes() {
		if entry.Key == key && slices.Equal(entry.Partitions, n.partitionIDs) {
			own = entry
		} else if entry.Key == key {
			own.Name = entry.Name
		}
	}
	own.Partitions, own.Archive = n.partitionIDs, n.config.Archive
	return own
}

func listArchives(nodes []netdir.Node, partition protocol.PartitionID) (keys []protocol.PublicKey) {
	for _, entry := range nodes {
		if entry.Archive && slices.Contains(entry.Partitions, partition) {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}
