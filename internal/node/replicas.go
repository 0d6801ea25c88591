package node

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/ledger/genesis"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// replicaSet is the hosted partitions with the disk and the transport that they
// share. It does not change once it has started.
type replicaSet struct {
	directory   *storage.Directory
	transport   *peer.Transport
	budget      *statesync.Budget
	partitions  map[protocol.PartitionID]hostedPartition
	limiter     eventloop.Limiter
	hasRejoined atomic.Bool
}

type hostedPartition struct {
	loop    *eventloop.Runner
	replica *replica.Replica
}

// isRejoining reports true until every partition has caught up at once, or has stopped.
func (s *replicaSet) isRejoining() bool {
	if s.hasRejoined.Load() {
		return false
	}
	for _, hosted := range s.partitions {
		switch hosted.replica.Status().Phase {
		case replica.PhaseStarting, replica.PhaseRestoring, replica.PhaseReplaying:
			return true
		}
	}
	s.hasRejoined.Store(true)
	return false
}

// HandleMessage implements peer.Receiver.
func (s *replicaSet) HandleMessage(from protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	s.partitions[partition].replica.HandleMessage(from, lane, payload)
}

// HandleUnreachable implements peer.Receiver.
func (s *replicaSet) HandleUnreachable(key protocol.PublicKey, partition protocol.PartitionID) {
	if hosted, isHosted := s.partitions[partition]; isHosted {
		hosted.replica.HandleUnreachable(key)
	}
}

func (n *node) openReplicas() (*replicaSet, error) {
	identity := storage.Identity{Network: n.verifier.Network().ID, Archive: n.config.Archive}
	directory, err := storage.OpenDirectory(vfs.Default, n.config.DataDirectory, identity, n.tuning.Storage, n.faults, n.logger)
	if err != nil {
		return nil, err
	}
	n.addCloser(directory.Close)
	if err := directory.Store.LoadEpochChanges(n.verifier); err != nil {
		return nil, err
	}
	set := &replicaSet{
		directory: directory, limiter: eventloop.NewLimiter(n.tuning.Runtime.ComputeSlots), partitions: map[protocol.PartitionID]hostedPartition{},
	}
	set.transport, err = peer.NewTransport(peer.Config{
		PrivateKey: n.privateKey, Partitions: n.partitionIDs, Address: n.findOwnEntry().PeerAddress,
		Verifier: n.verifier, Now: n.clock.Now, Receiver: set, Faults: n.faults, Logger: n.logger, Options: n.tuning.Peer,
	})
	if err != nil {
		return nil, err
	}
	set.budget = statesync.NewNodeBudget(statesync.Resources{
		PartitionCount: len(n.partitionIDs), CoreCount: coreCount, MemoryBytes: int64(n.config.MemoryLimit),
		CountBulkBytes: set.transport.CountBulkBytes, GetSpareCores: n.cpuMeter.getSpareCores,
	})
	for _, partition := range n.partitionIDs {
		if err := n.openReplica(set, partition); err != nil {
			return nil, fmt.Errorf("partition %d: %w", partition, err)
		}
	}
	n.warnings.setWarning(warningUnhostedData, n.checkStoredPartitions(directory))
	if err := directory.AllocateReserve(); err != nil {
		n.logger.Warn("running without a disk reserve", "error", err)
	}
	return set, nil
}

func (n *node) openReplica(set *replicaSet, partition protocol.PartitionID) error {
	log, recovered, err := set.directory.OpenLog(partition)
	if err != nil {
		return err
	}
	store, err := set.directory.Store.OpenPartition(partition)
	if err != nil {
		return err
	}
	history, err := n.openPartitionHistory(partition, store, log)
	if err != nil {
		return err
	}
	loop := eventloop.NewRunner(set.limiter, n.clock.Now)
	n.addStopper(loop.Stop)
	opened, err := replica.New(replica.Config{
		Genesis: n.genesis, Verifier: n.verifier, Partition: partition, Signer: n.signer,
		Loop: loop, Sender: set.transport, Store: store, Log: log, Recovered: recovered, RestoreBudget: set.budget,
		Archive: n.config.Archive, History: history, ListArchives: func() []protocol.PublicKey { return listArchives(n.addresses.listNodes(), partition) },
		ArchiveQuorum: n.config.History.ArchiveQuorum, PruneWithoutArchive: n.config.History.PruneWithoutArchive,
		HasLaunched: n.hasLaunchRecord(partition), RecordLaunch: func() { n.writeLaunchRecord(partition) },
		ImportGenesis: func() error {
			return genesis.ImportPartition(n.genesis, partition, genesis.IterateFile(n.config.AccountsFile), store)
		},
		GetRoundTrip:  func(key protocol.PublicKey) time.Duration { return set.transport.GetRoundTrip(key, partition) },
		GetSpareCores: n.cpuMeter.getSpareCores, HostedPartitionCount: len(n.partitionIDs),
		SetUrgent:      loop.SetUrgent,
		IsRejoining:    set.isRejoining,
		CheckResources: func() error { return n.warnings.getWarning(warningResources) },
		Faults:         n.faults, Observer: n.newObserver(), Logger: n.logger.With("partition", partition),
		Rand: rand.New(rand.NewChaCha8(netdir.GenerateKey())), Options: n.tuning.Replica,
	})
	set.partitions[partition] = hostedPartition{loop, opened}
	return err
}

func (n *node) startReplicas(set *replicaSet) error {
	listener, err := net.Listen("tcp", n.config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	// The transport closes before the loops, so peers replace a leader at once.
	n.addStopper(set.transport.Close)
	n.addresses.attachTransport(set.transport)
	// No loop runs before every replica has queued its start, which must precede its first message.
	allQueued := make(chan struct{})
	for _, hosted := range set.partitions {
		hosted.loop.Post(func() { <-allQueued })
		hosted.replica.Start()
	}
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
