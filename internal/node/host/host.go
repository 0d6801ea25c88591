// Package host assembles the replicas of one process on its data directory and its
// transport, and injects faults into their messages. A node and the simulator both use
// it, and differ only in the loops, the network and the disk that they supply.
// It may import replica and the packages below it.
package host

import (
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Config holds what the replicas of a process share.
type Config struct {
	Genesis  *protocol.Genesis
	Accounts genesis.Accounts
	Verifier *protocol.Verifier
	// Self is the node's key.
	Self protocol.PublicKey
	// Partitions is in ascending order.
	Partitions    []protocol.PartitionID
	Directory     *storage.Directory
	Sender        peer.Sender
	RestoreBudget *statesync.Budget
	// RecoveryConcurrency is the number of partitions whose files are recovered at once. Up to 1, their order is deterministic.
	// Twice as many, and at least one, import the genesis accounts at once.
	RecoveryConcurrency int
	// ForkHeights holds each replica.Status.ForkHeight that the previous replicas of the process have reported.
	ForkHeights map[protocol.PartitionID]protocol.BatchHeight
	// RemoveForkedHistory, if set, removes the batches of log after forkHeight from the history stores.
	// Unless isRemoved, the log keeps them too.
	RemoveForkedHistory func(partition protocol.PartitionID, log *storage.Log, forkHeight protocol.BatchHeight) (isRemoved bool, _ error)
	// LoadHistory, if set, extends the logs and stores of all partitions, after their rollbacks and before any ConfigureReplica.
	LoadHistory func([]*replica.Config) error
	// Faults may be nil.
	Faults *fault.Injector
	// ConfigureReplica sets the fields that the others do not determine: the loop, the signer,
	// the role, the options and the logger. The partition's store and log are open by then.
	ConfigureReplica func(*replica.Config) error
}

// Host is the replicas of one process. It implements peer.Receiver, and is safe for concurrent use.
type Host struct {
	partitions []protocol.PartitionID
	replicas   []*replica.Replica
	// faults is nil without Config.Faults.
	faults      *faultySender
	colocated   *colocatedTips
	hasRejoined atomic.Bool
	// importSlots has one element for each running import.
	importSlots chan struct{}
}

// Open recovers the stored epochs and one replica per partition. They do nothing until Start.
func Open(config Config) (*Host, error) {
	if err := config.Directory.Store.LoadEpochChanges(config.Verifier); err != nil {
		return nil, err
	}
	if err := config.Directory.LoadResumeStatements(config.Verifier); err != nil {
		return nil, err
	}
	h := &Host{partitions: config.Partitions, importSlots: make(chan struct{}, max(2*config.RecoveryConcurrency, 1))}
	if config.Faults != nil {
		h.faults = newFaultySender(config.Sender, config.Faults)
		config.Sender = h.faults
	}
	h.colocated = newColocatedTips(config.Self, config.Sender)
	configs := make([]*replica.Config, len(config.Partitions))
	for index, files := range recoverPartitions(&config) {
		var err error
		if configs[index], err = h.preparePartition(&config, config.Partitions[index], files); err != nil {
			return nil, fmt.Errorf("partition %d: %w", config.Partitions[index], err)
		}
	}
	if config.LoadHistory != nil {
		if err := config.LoadHistory(configs); err != nil {
			return nil, err
		}
	}
	for _, replicaConfig := range configs {
		opened, err := openReplica(&config, replicaConfig)
		if err != nil {
			return nil, fmt.Errorf("partition %d: %w", replicaConfig.Partition, err)
		}
		h.replicas = append(h.replicas, opened)
	}
	return h, nil
}

// partitionFiles is the result of recovering the log and the store of one partition.
type partitionFiles struct {
	log       *storage.Log
	recovered storage.Recovered
	store     *storage.PartitionStore
	err       error
}

func recoverPartitions(config *Config) []partitionFiles {
	results := make([]partitionFiles, len(config.Partitions))
	var recoveries errgroup.Group
	recoveries.SetLimit(max(config.RecoveryConcurrency, 1))
	for index, partition := range config.Partitions {
		recoveries.Go(func() error {
			files := &results[index]
			if files.log, files.recovered, files.err = config.Directory.OpenLog(partition); files.err == nil {
				files.store, files.err = config.Directory.Store.OpenPartition(partition)
			}
			return nil
		})
	}
	_ = recoveries.Wait() // Each result has its own error.
	return results
}

// preparePartition removes the discarded and the forked batches from files, and returns the fields that shared determines.
func (h *Host) preparePartition(shared *Config, partition protocol.PartitionID, files partitionFiles) (*replica.Config, error) {
	if files.err != nil {
		return nil, files.err
	}
	config := replica.Config{
		Genesis: shared.Genesis, Verifier: shared.Verifier, Partition: partition, HostedPartitionCount: len(shared.Partitions),
		Sender: shared.Sender, Store: files.store, Log: files.log, Recovered: files.recovered, RestoreBudget: shared.RestoreBudget,
		ImportGenesis: func() error {
			h.importSlots <- struct{}{}
			defer func() { <-h.importSlots }()
			return versions.ImportGenesis(shared.Genesis, partition, shared.Accounts, files.store)
		},
		IsRejoining: h.IsRejoining, IsRestoring: h.isRestoring, IsNodePruningPending: h.isPruningPending, ListHostedTips: h.listTips,
		ListTypicalBatches: h.listTypicalBatches,
		AdmitsForgeries:    func() bool { return shared.Faults.Settings().AdmitForgeries },
	}
	if err := replica.RemoveDiscardedBatches(&config); err != nil {
		return nil, err
	}
	height, needsRollback := shared.ForkHeights[partition]
	if needsRollback && shared.RemoveForkedHistory != nil {
		var err error
		if needsRollback, err = shared.RemoveForkedHistory(partition, files.log, height); err != nil {
			return nil, err
		}
	}
	if needsRollback {
		if err := replica.RemoveForkedBatches(&config, height); err != nil {
			return nil, err
		}
	}
	return &config, nil
}

func openReplica(shared *Config, config *replica.Config) (*replica.Replica, error) {
	if err := shared.ConfigureReplica(config); err != nil {
		return nil, err
	}
	return replica.New(*config)
}

// ListReplicas returns the replicas in the order of Config.Partitions. The caller must not modify the slice.
func (h *Host) ListReplicas() []*replica.Replica { return h.replicas }

// Start queues the start of every replica. No loop may run a task until it has
// returned, because a replica's start must precede its first message.
func (h *Host) Start() {
	for _, hosted := range h.replicas {
		hosted.Start()
	}
}

// IsRejoining reports true until every partition has caught up at once, or has stopped.
func (h *Host) IsRejoining() bool {
	if h.hasRejoined.Load() {
		return false
	}
	for _, hosted := range h.replicas {
		switch hosted.Status().Phase {
		case replica.PhaseStarting, replica.PhaseRestoring, replica.PhaseReplaying:
			return true
		}
	}
	h.hasRejoined.Store(true)
	return false
}

func (h *Host) isRestoring() bool {
	return slices.ContainsFunc(h.replicas, func(hosted *replica.Replica) bool {
		phase := hosted.Status().Phase
		return phase == replica.PhaseStarting || phase == replica.PhaseRestoring
	})
}

func (h *Host) isPruningPending() bool {
	return slices.ContainsFunc(h.replicas, (*replica.Replica).IsPruningPending)
}

// listTips returns a header of the current term of each partition that this process, or another on its machine, hosts.
func (h *Host) listTips() []*protocol.Header { return h.colocated.appendTips(h.listOwnTips()) }

// listOwnTips returns the latest applied header of each partition that has one.
func (h *Host) listOwnTips() []*protocol.Header {
	tips := make([]*protocol.Header, 0, len(h.replicas))
	for _, hosted := range h.replicas {
		if applied := hosted.Status().Applied; applied != nil {
			tips = append(tips, &applied.Header)
		}
	}
	return tips
}

func (h *Host) listTypicalBatches(except protocol.PartitionID) (batches []replica.TypicalBatch) {
	for _, hosted := range h.replicas {
		if status := hosted.Status(); status.Partition != except {
			batches = append(batches, status.TypicalBatch)
		}
	}
	return batches
}

// HandleMessage implements peer.Receiver.
func (h *Host) HandleMessage(from protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if h.faults != nil {
		h.faults.observeMessage(from, partition, lane, payload)
	}
	if h.colocated.handleMessage(from, lane, payload) {
		return
	}
	if index, isHosted := slices.BinarySearch(h.partitions, partition); isHosted {
		h.replicas[index].HandleMessage(from, lane, payload)
	}
}

// HandleUnreachable implements peer.Receiver.
func (h *Host) HandleUnreachable(key protocol.PublicKey, partition protocol.PartitionID) {
	if index, isHosted := slices.BinarySearch(h.partitions, partition); isHosted {
		h.replicas[index].HandleUnreachable(key)
		return
	}
	for _, hosted := range h.replicas {
		hosted.HandleUnreachableSource(key, partition)
	}
}
