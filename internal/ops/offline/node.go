// Package offline implements the commands that work on a node's files without the
// node: inspection, pruning, snapshot files, and the verification and recovery of history.
// A running archive uses it for the snapshot files of its history store.
// It may import every package below node.
package offline

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

const nodeStatusTimeout = 5 * time.Second

// Node is the configuration and the trust root of a node. It holds no private key.
type Node struct {
	Config   config.Node
	Genesis  *protocol.Genesis
	Verifier *protocol.Verifier
	// Partitions lists the hosted partitions.
	Partitions []protocol.PartitionID
	// Files holds the data directory.
	Files vfs.FS
}

// LoadNode reads the configuration file at path and the trust root that it names.
func LoadNode(path string) (n *Node, err error) {
	n = &Node{Files: vfs.Default}
	if n.Config, err = config.LoadNode(path); err != nil {
		return nil, err
	}
	if n.Genesis, n.Verifier, err = netdir.LoadTrustRoot(n.Config.GenesisFile, n.Config.TrustedEpochFile); err != nil {
		return nil, err
	}
	n.Partitions, err = netdir.ResolvePartitions(n.Config.Partitions, n.Genesis.PartitionCount)
	return n, err
}

func (n *Node) getIdentity() storage.Identity {
	return storage.Identity{Network: n.Verifier.Network().ID, Archive: n.Config.Archive}
}

func (n *Node) openDirectory() (*storage.ReadOnlyDirectory, error) {
	return storage.OpenReadOnlyDirectory(n.Files, n.Config.DataDirectory, n.getIdentity())
}

func (n *Node) openWritableDirectory() (*storage.Directory, error) {
	return storage.OpenDirectory(n.Files, n.Config.DataDirectory, n.getIdentity(), storage.DefaultOptions(), nil, slog.Default())
}

// closeWritableDirectory first replaces the disk reserve, which openWritableDirectory has deleted.
func closeWritableDirectory(directory *storage.Directory) error {
	_ = directory.AllocateReserve() // The node tries again, and warns.
	return directory.Close()
}

// collectSurvey asks the nodes in nodes_file, and no others, for their status. It
// follows the committee changes from the verifier's latest epoch.
func (n *Node) collectSurvey(ctx context.Context) (*netstatus.Survey, error) {
	nodes, err := netdir.ReadNodes(n.Config.NodesFile, n.Genesis.PartitionCount)
	if err != nil {
		return nil, err
	}
	key, err := netdir.ReadKeyFile(n.Config.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("read key_file, with which the node asks the others: %w", err)
	}
	credentials, err := apitls.NewNodeCredentials(key)
	if err != nil {
		return nil, err
	}
	clientConfig := netclient.BuildConfig(&netdir.Directory{Genesis: n.Genesis, Nodes: nodes, TrustedEpoch: n.Verifier.LatestEpoch(), Credentials: credentials})
	clientConfig.DisableDiscovery = true
	network, err := client.New(ctx, clientConfig)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	return netstatus.CollectSurvey(ctx, network, nodeStatusTimeout)
}

// storedPartition is the read-only data of one partition.
type storedPartition struct {
	id        protocol.PartitionID
	store     *storage.PartitionStore
	log       *storage.Log
	recovered storage.Recovered
}

// readPartitions locks the data directory, gives its committee changes to the
// verifier, and calls use with the hosted partitions.
func (n *Node) readPartitions(use func([]storedPartition) error) (err error) {
	directory, err := n.openDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	store, err := directory.OpenStore()
	if err != nil {
		return err
	}
	if err := store.LoadEpochChanges(n.Verifier); err != nil {
		return err
	}
	partitions := make([]storedPartition, len(n.Partitions))
	for index, id := range n.Partitions {
		partition := storedPartition{id: id}
		if partition.store, err = store.OpenPartition(id); err != nil {
			return err
		}
		if partition.log, partition.recovered, err = directory.OpenLog(id); err != nil {
			return err
		}
		partitions[index] = partition
	}
	return use(partitions)
}

// addEpochChange gives change to verifier unless it is at or before the verifier's latest epoch.
func addEpochChange(verifier *protocol.Verifier, change *protocol.EpochChange) error {
	if change.Certificate.Header.Epoch < verifier.LatestEpoch().Epoch {
		return nil
	}
	return verifier.AddEpochChange(change)
}

// batchReader returns the encoded certificate and body at a height.
type batchReader func(protocol.BatchHeight) (certificate, body []byte, err error)

// readVerifiedBatch reads the batch at height and checks its body, its votes, and
// that it extends parent unless that is nil. Votes from before the trust root
// cannot be checked: only a later batch authenticates such a header.
func readVerifiedBatch(
	verifier *protocol.Verifier, readBatch batchReader, height protocol.BatchHeight, parent *protocol.Header,
) (*engine.Batch, error) {
	encodedCertificate, encodedBody, err := readBatch(height)
	if err != nil {
		return nil, err
	}
	certificate, err := codec.Decode[protocol.Certificate](encodedCertificate)
	if err != nil {
		return nil, err
	}
	header := &certificate.Header
	if header.Height != height {
		return nil, fmt.Errorf("the header has height %d, expected %d", header.Height, height)
	}
	if err := checkParent(header, parent); err != nil {
		return nil, err
	}
	if !verifier.IsBeforeTrustRoot(header.Epoch) {
		if err := verifier.VerifyCertificate(certificate); err != nil {
			return nil, err
		}
	}
	return versions.DecodeBatch(verifier.Network(), header.Partition, certificate, encodedBody)
}

// checkParent checks that header extends parent, unless that is nil.
func checkParent(header, parent *protocol.Header) error {
	if parent != nil && (header.Parent != parent.ComputeHash() || header.Epoch != parent.NextEpoch()) {
		return fmt.Errorf("header %d does not extend batch %d", header.Height, parent.Height)
	}
	return nil
}
