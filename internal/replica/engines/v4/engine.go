// Package v4 implements package engine for protocol version 4. It runs a partition.Partition, saves it in a
// durable.Store, repairs its chains, and connects it to streaming and rejoin. It has no certified rule of its own.
//
// The package may import those packages and every package below them.
package v4

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/convert"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/rejoin"
	"github.com/corvane-pay/cairn/internal/replica/sources"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Options holds the limits of the parts.
type Options struct {
	// MaxSaveBacklogBytes is the size of the batches since the oldest unfinished save at which commits wait for the store.
	MaxSaveBacklogBytes uint64
	// MaxBatchBytes bounds the messages of a built batch, and likewise its operations.
	MaxBatchBytes int
	// MaxBatchCheckpoints bounds the checkpoints of a built batch that are due or requested.
	MaxBatchCheckpoints int
	// RepairRetryInterval is the delay after a failed attempt to repair a chain.
	RepairRetryInterval time.Duration
	// StreamRetryInterval is streaming.Config.RetryInterval.
	StreamRetryInterval time.Duration
	StateSync           statesync.Options
}

// Config is versions.Config, which describes the fields, with the options of this package.
type Config struct {
	Partition       protocol.PartitionID
	Self            protocol.PublicKey
	Verifier        *protocol.Verifier
	Loop, StoreLoop eventloop.Loop
	Store           *storage.PartitionStore
	ReadBatch       func(protocol.BatchHeight) (*engine.Batch, error)
	IsCoreContended func() bool
	Sender          peer.Sender
	Budget          *statesync.Budget
	Logger          *slog.Logger
	Rand            *rand.Rand
	Options         Options
}

// Engine implements engine.Engine.
type Engine struct {
	*rejoin.Service
	config   Config
	store    *durable.Store
	registry *sources.Registry
}

// New returns an Engine that serves the savepoints of config.Store. It reads the indexes of their files.
func New(config Config) (*Engine, error) {
	store, err := durable.Open(config.Store)
	if err != nil {
		return nil, fmt.Errorf("open the savepoints of partition %d: %w", config.Partition, err)
	}
	for _, damage := range store.Rows.ListDamage() {
		config.Logger.Warn("a savepoint file is damaged", "error", damage)
	}
	e := &Engine{config: config, store: store}
	e.registry = sources.NewRegistry(config.Verifier, config.Self, e.sendStreamMessage)
	e.Service = rejoin.New(rejoin.Config{
		Partition: config.Partition, Self: config.Self, Verifier: config.Verifier, Loop: config.StoreLoop, Store: store,
		Sender: config.Sender, Budget: config.Budget, Logger: config.Logger, Rand: config.Rand, Options: config.Options.StateSync,
	})
	return e, nil
}

func (e *Engine) getPartitionConfig() partition.Config {
	return partition.Config{Network: e.config.Verifier.Network(), Partition: e.config.Partition, Pages: e.store}
}

// Open implements engine.Engine. After a restore, it takes the state that is already in memory.
func (e *Engine) Open(callbacks engine.ExecutorConfig) (engine.Executor, error) {
	state := e.TakeState()
	if state == nil {
		var err error
		if state, err = e.loadLatest(nil); err != nil {
			return nil, err
		}
	}
	return e.openState(callbacks, state)
}

// ListSavepointRecords implements engine.ConvertingEngine.
func (e *Engine) ListSavepointRecords() map[uint64][]byte {
	records := map[uint64][]byte{}
	for _, committed := range e.config.Store.ListSavepoints() {
		if lease := e.store.AcquireLease(&committed.Certificate.Header); lease != nil {
			records[uint64(lease.Height)] = lease.Record
			lease.Release()
		}
	}
	return records
}

// ConvertSavepoint implements engine.ConvertingEngine.
func (e *Engine) ConvertSavepoint(ledger engine.ConvertibleExecutor) (engine.OpenFunc, error) {
	cache, _ := ledger.(convert.ChainCache)
	state, err := e.loadLatest(cache)
	if err != nil {
		return nil, err
	}
	return func(callbacks engine.ExecutorConfig) (engine.Executor, error) { return e.openState(callbacks, state) }, nil
}

func (e *Engine) openState(callbacks engine.ExecutorConfig, state *durable.State) (engine.Executor, error) {
	x := newExecutor(e, callbacks, state)
	if x.restorer.NextHeight() > state.Certificate.Header.Height {
		opened, err := x.restorer.Finish()
		if err != nil {
			return nil, err
		}
		x.startPartition(opened)
	}
	return x, nil
}

func (e *Engine) loadLatest(cache convert.ChainCache) (*durable.State, error) {
	// The import of genesis or of a stored snapshot has written through a store of its own.
	if savepoints := e.config.Store.ListSavepoints(); savepoints[len(savepoints)-1].Height() == 0 || e.store.Rows.FindLatest() == nil {
		if err := e.store.Rows.Reload(); err != nil {
			return nil, err
		}
	}
	return e.store.LoadLatestWithCache(e.getPartitionConfig(), cache, e.config.Loop.RunParallel)
}

func (e *Engine) sendStreamMessage(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	e.config.Sender.Send(to, partition, peer.LaneDelivery, payload)
}

// InterceptStreamMessage implements engine.Engine.
func (e *Engine) InterceptStreamMessage(from protocol.PublicKey, payload []byte) bool {
	return e.registry.HandleMessage(from, payload)
}

// HandleSnapshotMessage implements engine.Engine.
func (e *Engine) HandleSnapshotMessage(from protocol.PublicKey, payload []byte) error {
	return e.HandleMessage(from, payload)
}
