package testnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// NodesDirectory is the subdirectory of a network directory that holds one directory per node.
const NodesDirectory = "nodes"

// The names of the files in a node's directory.
const (
	ConfigFile    = "config.toml"
	KeyFile       = "node.key"
	DataDirectory = "data"
	FaultFile     = "faults.json"
	// TraceFile is the conventional value of Spec.Config.Testing.TraceFile.
	TraceFile = "trace.jsonl"
)

// writeConcurrency is how many node directories are written at once. Each takes several fsyncs.
const writeConcurrency = 32

// Addresses holds the host:port addresses of one node. It listens on each, and
// others connect to the same address.
type Addresses struct {
	Peer  string `json:"peer"`
	API   string `json:"api"`
	Admin string `json:"admin"`
}

// Node describes one process of a test network.
type Node struct {
	// Name, Key and Index identify the validator or archive.
	Name    string             `json:"name"`
	Key     protocol.PublicKey `json:"key"`
	Index   int                `json:"index"`
	Archive bool               `json:"archive,omitempty"`
	// NodeIndex counts the nodes of one validator from 0.
	NodeIndex  int                    `json:"node"`
	Partitions []protocol.PartitionID `json:"partitions"`
	Addresses  Addresses              `json:"addresses"`
	// Directory is a direct child of NodesDirectory, relative to the network directory.
	Directory string `json:"directory"`
}

// FormatNodeDirectory returns the Directory of node nodeIndex of the validator or archive name.
func FormatNodeDirectory(name string, nodeIndex int) string {
	return filepath.Join(NodesDirectory, fmt.Sprintf("%s-node-%d", name, nodeIndex))
}

// String returns the name of the node's directory, such as "validator-3-node-0".
func (n Node) String() string {
	return filepath.Base(n.Directory)
}

// BuildEntry returns the node's entry in the nodes file.
func (n Node) BuildEntry() netdir.Node {
	return netdir.Node{
		Name: n.Name, Key: n.Key, Archive: n.Archive, Partitions: n.Partitions,
		PeerAddress: n.Addresses.Peer, APIAddress: n.Addresses.API,
	}
}

// ListNodes returns the network's nodes without addresses: those of each
// validator in order, then the archives.
func (s *Spec) ListNodes() []Node {
	nodes := make([]Node, 0, s.CountNodes())
	appendMember := func(name string, index, nodeCount int, archive bool) {
		key := s.deriveKey(name, 0).NewSigner().PublicKey()
		for nodeIndex := range nodeCount {
			nodes = append(nodes, Node{
				Name: name, Key: key, Index: index, Archive: archive, NodeIndex: nodeIndex,
				Partitions: netdir.AssignPartitions(nodeIndex, nodeCount, s.CountPartitions()),
				Directory:  FormatNodeDirectory(name, nodeIndex),
			})
		}
	}
	for index := range s.Validators {
		appendMember(fmt.Sprintf("validator-%d", index), index, s.NodesPerValidator, false)
	}
	for index := range s.Archives {
		appendMember(fmt.Sprintf("archive-%d", index), index, 1, true)
	}
	return nodes
}

func (s *Spec) deriveKey(purpose string, index int) netdir.PrivateKey {
	return netdir.PrivateKey{}.DeriveKey("test network", s.Seed).DeriveKey(purpose, uint64(index))
}

// PrepareDirectory creates directory. It fails if the directory already holds a network or keys.
func PrepareDirectory(directory string) error {
	for _, name := range []string{netdir.GenesisFile, netdir.KeyringFile, netdir.NodesFile, NodesDirectory} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s already holds a network (%s exists): use another directory", directory, name)
		}
	}
	return os.MkdirAll(directory, config.DirectoryMode)
}

// Generate writes the network of spec to directory and returns its nodes.
// addresses has one element per node, in the order of Spec.ListNodes. All paths
// in the files are relative, so the directory can be copied to other machines.
func Generate(directory string, spec Spec, addresses []Addresses) ([]Node, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	nodes := spec.ListNodes()
	if len(addresses) != len(nodes) {
		return nil, fmt.Errorf("addresses has %d elements, expected %d", len(addresses), len(nodes))
	}
	if err := PrepareDirectory(directory); err != nil {
		return nil, err
	}
	if err := spec.writeGenesis(directory, nodes); err != nil {
		return nil, err
	}
	entries := make([]netdir.Node, len(nodes))
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for index := range nodes {
		node := &nodes[index]
		node.Addresses = addresses[index]
		entries[index] = node.BuildEntry()
		group.Go(func() error { return WriteNode(directory, *node, spec.deriveKey(node.Name, 0), spec.BuildNodeConfig()) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return nodes, netdir.WriteNodes(filepath.Join(directory, netdir.NodesFile), entries)
}

// WriteNode creates the directory of node, with its key and its configuration.
func WriteNode(networkDirectory string, node Node, key netdir.PrivateKey, template config.Node) error {
	if err := netdir.WriteKeyFile(filepath.Join(networkDirectory, node.Directory, KeyFile), key); err != nil {
		return err
	}
	return WriteNodeConfig(networkDirectory, node, template)
}

// WriteNodeConfig writes the configuration of node. If template.DataDirectory is
// absolute, the node's data goes into a subdirectory of it.
func WriteNodeConfig(networkDirectory string, node Node, template config.Node) error {
	if filepath.IsAbs(template.DataDirectory) {
		template.DataDirectory = filepath.Join(template.DataDirectory, node.String())
	} else {
		template.DataDirectory = DataDirectory
	}
	template.KeyFile = KeyFile
	template.GenesisFile = filepath.Join("..", "..", netdir.GenesisFile)
	template.AccountsFile = filepath.Join("..", "..", netdir.AccountsFile)
	template.NodesFile = filepath.Join("..", "..", netdir.NodesFile)
	template.CredentialsFile = filepath.Join("..", "..", netdir.CredentialsFile)
	template.Testing.FaultFile = FaultFile
	template.Partitions = node.Partitions
	template.Archive = node.Archive
	template.History.PruneWithoutArchive = template.History.PruneWithoutArchive && !node.Archive
	template.Peer.Listen = ChooseListenAddress(node.Addresses.Peer)
	template.API.Listen = ChooseListenAddress(node.Addresses.API)
	template.Admin.Listen = node.Addresses.Admin
	return template.Save(filepath.Join(networkDirectory, node.Directory, ConfigFile))
}

// ChooseListenAddress returns where to listen for connections to address. It uses
// every interface for a host name, which a machine may resolve to loopback although others do not.
func ChooseListenAddress(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host != "localhost" && net.ParseIP(host) == nil {
		return net.JoinHostPort(net.IPv4zero.String(), port)
	}
	return address
}

// ClearDirectory deletes the entries of path. It keeps path itself, which may be a mount point or a symbolic link.
func ClearDirectory(path string) error {
	root, err := os.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	entries, err := fs.ReadDir(root.FS(), ".")
	for _, entry := range entries {
		err = errors.Join(err, root.RemoveAll(entry.Name()))
	}
	return err
}
