package node

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/node/host"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// memoryPerRecoveryBytes of memory_limit allow one more log to be recovered at once, which holds its last segment twice.
const memoryPerRecoveryBytes = 256 << 20

// replicaSet is the hosted partitions with the disk and the transport that they
// share. It does not change once it has started.
type replicaSet struct {
	*host.Host
	directory  *storage.Directory
	transport  *peer.Transport
	partitions map[protocol.PartitionID]hostedPartition
	limiter    eventloop.Limiter
	budget     *statesync.Budget

	progressFiles []*progressFile
}

type hostedPartition struct {
	loop    *eventloop.Runner
	replica *replica.Replica
}

func (n *node) openReplicas() (*replicaSet, error) {
	identity := storage.Identity{Network: n.verifier.Network().ID, Archive: n.config.Archive}
	if !n.config.Archive {
		identity.Validator = n.signer.PublicKey()
	}
	directory, err := n.openDirectory(identity)
	if err != nil {
		return nil, err
	}
	n.addCloser(directory.Close)
	set := &replicaSet{directory: directory, limiter: eventloop.NewLimiter(n.tuning.Runtime.ComputeSlots), partitions: map[protocol.PartitionID]hostedPartition{}}
	set.transport, err = peer.NewTransport(peer.Config{
		PrivateKey: n.privateKey, Partitions: n.partitionIDs, Address: n.findOwnEntry().PeerAddress,
		Verifier: n.verifier, Now: n.clock.Now, GetStartClock: n.clock.GetStartClock, IsClockAgreed: n.clock.IsAgreed,
		Receiver: set, Faults: n.faults, Logger: n.logger, Options: n.tuning.Peer,
	})
	if err != nil {
		return nil, err
	}
	set.budget = statesync.NewNodeBudget(statesync.Resources{
		PartitionCount: len(n.partitionIDs), CoreCount: coreCount, MemoryBytes: int64(n.config.MemoryLimit),
		CountBulkBytes: set.transport.CountBulkBytes, GetSpareCores: n.cpuMeter.getSpareCores,
	})
	if err := n.removeForkedIndexes(directory); err != nil {
		return nil, err
	}
	set.Host, err = host.Open(host.Config{
		Genesis: n.genesis, Accounts: genesis.IterateFile(n.config.AccountsFile), Verifier: n.verifier, Partitions: n.partitionIDs,
		Directory: directory, Sender: set.transport, Faults: n.faults, RestoreBudget: set.budget, ForkHeights: n.forkHeights,
		Self:                n.signer.PublicKey(),
		RecoveryConcurrency: int(n.config.MemoryLimit / memoryPerRecoveryBytes),
		RemoveForkedHistory: n.removeForkedHistory,
		LoadHistory:         n.loadHistoryWithRetries,
		ConfigureReplica:    func(config *replica.Config) error { return n.configureReplica(set, config) },
	})
	if err != nil {
		return nil, err
	}
	clear(n.forkHeights)
	for index, opened := range set.ListReplicas() {
		partition := n.partitionIDs[index]
		set.partitions[partition] = hostedPartition{set.partitions[partition].loop, opened}
		if err := n.reportStoredEnd(opened); err != nil {
			return nil, err
		}
	}
	if err := n.markUnhostedPartitions(directory); err != nil {
		return nil, err
	}
	if err := directory.AllocateReserve(); err != nil {
		n.logger.Warn("running without a disk reserve", "error", err)
	}
	return set, nil
}

func (n *node) configureReplica(set *replicaSet, config *replica.Config) error {
	config.History = n.openPartitionHistory(config.Partition, config.Store, config.Log)
	partition, loop := config.Partition, eventloop.NewRunner(set.limiter, n.clock.Now)
	n.addStopper(loop.Stop)
	set.partitions[partition] = hostedPartition{loop: loop}
	config.Loop, config.SetUrgent, config.Signer, config.Archive = loop, loop.SetUrgent, n.signer, n.config.Archive
	config.ListArchives = func() []protocol.PublicKey { return listArchives(n.addresses.listNodes(), partition) }
	config.CountRequiredArchives, config.PruneWithoutArchive = n.config.History.CountRequiredArchives, n.config.History.PruneWithoutArchive
	config.ListValidators = func() []protocol.PublicKey { return listValidators(n.addresses.listNodes(), partition) }
	ownKey := n.signer.PublicKey()
	config.IsKeyUnlisted = func() bool {
		return !slices.ContainsFunc(n.addresses.listNodes(), func(entry netdir.Node) bool { return entry.Key == ownKey })
	}
	config.GetRoundTrip = func(key protocol.PublicKey) time.Duration { return set.transport.GetRoundTrip(key, partition) }
	config.GetWireVersion = func(key protocol.PublicKey) peer.WireVersion { return set.transport.GetWireVersion(key, partition) }
	config.GetSpareCores = n.cpuMeter.getSpareCores
	config.IsCoreContended = func() bool { return loop.IsUrgent() && n.cpuMeter.getSpareCores() < 1 }
	config.CheckResources = func() error { return n.warnings.getWarning(warningResources) }
	config.Observer, config.Logger = n.newObserver(), n.logger.With("partition", partition)
	config.Rand, config.Options = rand.New(rand.NewChaCha8(netdir.GenerateKey())), n.tuning.Replica
	return n.configureProgress(set, config)
}

func (n *node) startReplicas(set *replicaSet) error {
	listener, err := net.Listen("tcp", n.config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	// The transport closes before the loops, so peers replace a leader at once.
	n.addStopper(set.transport.Close)
	n.addresses.attachTransport(set.transport)
	allQueued := make(chan struct{})
	for _, hosted := range set.partitions {
		hosted.loop.Post(func() { <-allQueued })
	}
	set.Start()
	close(allQueued)
	set.transport.Start(listener)
	n.replicas.Store(set)
	return nil
}

// listPartitions returns the hosted partitions in order, or none before they have started.
func (n *node) listPartitions() []hostedPartition {
	set := n.replicas.Load()
	if set == nil {
		return nil
	}
	partitions := make([]hostedPartition, len(n.partitionIDs))
	for index, id := range n.partitionIDs {
		partitions[index] = set.partitions[id]
	}
	return partitions
}
