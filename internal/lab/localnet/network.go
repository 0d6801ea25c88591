// Package localnet runs a test network as processes on one machine and applies
// faults to it. All of its state is in the network directory, so separate
// commands can control one network. It may import testnet, governance, admin and the packages
// below them.
package localnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const (
	processPollInterval = 2 * time.Millisecond
	statusPollInterval  = 25 * time.Millisecond
	// requestTimeout bounds one request to an admin listener.
	requestTimeout = 5 * time.Second
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 10 * time.Second

	portsPerNode    = 3
	minCoresPerNode = 2
)

// Launcher says how to start node processes.
type Launcher struct {
	// Executable is the cairn binary. The default is the running one.
	Executable string
	// Detach lets the nodes outlive this process. Otherwise they exit with it.
	Detach bool
	// CoreCount, if positive, replaces the network's Options.CoresPerNode for the nodes that this Launcher starts.
	CoreCount int
}

// Options describes a new local network.
type Options struct {
	Spec     testnet.Spec
	Launcher Launcher
	// CoresPerNode is each node's GOMAXPROCS. The default is twice an equal
	// share of the machine.
	CoresPerNode int
	// FirstPort, unless it is 0, is the first of the consecutive ports on 127.0.0.1. Nodes that are added later take free ones.
	FirstPort int
}

// Network controls the processes of one network directory. It is safe for concurrent use.
type Network struct {
	// Path is the absolute path of the network directory, for netdir.Open.
	Path string

	launcher Launcher
	manifest atomic.Pointer[manifest]
}

// Launch creates a network in directory, starts it, and returns when every node
// is ready. After a failure, no process is left running and the logs remain.
func Launch(ctx context.Context, directory string, options Options) (*Network, error) {
	network, err := Create(directory, options)
	if err != nil {
		return nil, err
	}
	err = network.Start(ctx, network.ListNodes())
	if err == nil {
		err = WaitUntilReady(ctx, network.ListNodes())
	}
	if err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// Create writes a new network to directory, on free loopback ports, and starts nothing.
func Create(directory string, options Options) (*Network, error) {
	if err := options.Spec.Validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := testnet.PrepareDirectory(directory); err != nil {
		return nil, err
	}
	if err := writeNetwork(directory, options); err != nil {
		return nil, errors.Join(err, releasePorts(directory))
	}
	return Open(directory, options.Launcher)
}

func writeNetwork(directory string, options Options) error {
	if err := historystore.CreateTestDirectories(options.Spec.Config.History.StoreURLs...); err != nil {
		return err
	}
	addresses, err := selectAddresses(directory, options.FirstPort, options.Spec.CountNodes())
	if err != nil {
		return err
	}
	nodes, err := testnet.Generate(directory, options.Spec, addresses)
	if err != nil {
		return err
	}
	cores := options.CoresPerNode
	if cores <= 0 {
		available := runtime.GOMAXPROCS(0)
		cores = max(minCoresPerNode, min(available, 2*available/len(nodes)))
	}
	return (&manifest{CoresPerNode: cores, Nodes: nodes}).save(directory)
}

// ReserveAddresses returns free loopback addresses for nodeCount nodes. No local
// network chooses them while directory, which must be absolute, exists.
func ReserveAddresses(directory string, nodeCount int) ([]testnet.Addresses, error) {
	reserved, err := reservePorts(directory, selectHost(ephemeralRangePath), nodeCount*portsPerNode)
	return groupAddresses(reserved), err
}

// selectAddresses is ReserveAddresses if firstPort is 0.
func selectAddresses(directory string, firstPort, nodeCount int) ([]testnet.Addresses, error) {
	if firstPort == 0 {
		return ReserveAddresses(directory, nodeCount)
	}
	listed, err := listConsecutivePorts(firstPort, nodeCount*portsPerNode)
	return groupAddresses(listed), err
}

func groupAddresses(listed []string) (addresses []testnet.Addresses) {
	for node := range slices.Chunk(listed, portsPerNode) {
		addresses = append(addresses, testnet.Addresses{Peer: node[0], API: node[1], Admin: node[2]})
	}
	return addresses
}

// Open returns the network that Create wrote to directory.
func Open(directory string, launcher Launcher) (*Network, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if launcher.Executable == "" {
		if launcher.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	network := &Network{Path: directory, launcher: launcher}
	if err := network.loadManifest(); err != nil {
		return nil, err
	}
	return network, nil
}

// Close stops every process and releases the ports. The directory remains.
func (n *Network) Close() error {
	return errors.Join(n.Terminate(context.Background(), append(n.ListNodes(), n.ListRetiredNodes()...)), releasePorts(n.Path))
}

// Delete kills every process and deletes the files that Create and the nodes wrote.
func (n *Network) Delete() error {
	if err := n.Kill(context.Background(), append(n.ListNodes(), n.ListRetiredNodes()...)); err != nil {
		return err
	}
	err := releasePorts(n.Path)
	for _, name := range []string{
		testnet.NodesDirectory, netdir.GenesisFile, netdir.NodesFile, netdir.AccountsFile,
		netdir.KeyringFile, netdir.OwnerKeysFile, manifestFile,
	} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Path, name)))
	}
	_ = os.Remove(n.Path) // Fails, as intended, if the directory holds other files.
	return err
}

// applyToNodes calls apply for all nodes concurrently and names the nodes that failed.
func applyToNodes(nodes []Node, apply func(Node) error) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			if err := apply(node); err != nil {
				failures[index] = fmt.Errorf("%s: %w", node, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}
