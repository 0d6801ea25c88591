// Package v3 implements package engine for protocol versions 1 to 3, with the packages ledger, delivery and
// statesync. It owns what connects those three, and no rule of its own.
//
// All four are frozen: stored networks need them, and a later version adds no branch to them.
// The package may import those three and every package below them.
package v3

import (
	"log/slog"
	"math/rand/v2"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/replica/sources"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Options holds the limits of the parts.
type Options struct {
	// MaxChannelBacklog is the number of undelivered messages at which a channel admits no more payments.
	MaxChannelBacklog uint64

	Ledger    ledger.Options
	Delivery  delivery.Options
	StateSync statesync.Options
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		MaxChannelBacklog: 10_000,
		Ledger:            ledger.DefaultOptions(), Delivery: delivery.DefaultOptions(), StateSync: statesync.DefaultOptions(),
	}
}

// Config is versions.Config, which describes the fields, with the options of this package.
type Config struct {
	Partition       protocol.PartitionID
	Self            protocol.PublicKey
	Archive         bool
	Verifier        *protocol.Verifier
	Loop, StoreLoop eventloop.Loop
	Store           *storage.PartitionStore
	ReadBatch       func(protocol.BatchHeight) (*engine.Batch, error)
	Sender          peer.Sender
	// StateSync must use StoreLoop and Store.
	StateSync *statesync.Service
	Logger    *slog.Logger
	Rand      *rand.Rand
	Options   *Options
}

// Engine implements engine.Engine.
type Engine struct {
	*statesync.Service
	config   Config
	registry *sources.Registry
	// heads holds those of the pivot that is being downloaded.
	heads *ledger.VerifiedHeads
	// executor is nil unless one is open.
	executor *Executor
}

// New returns an Engine that serves the savepoints of config.Store.
func New(config Config) *Engine {
	e := &Engine{Service: config.StateSync, config: config}
	e.registry = sources.NewRegistry(config.Verifier, config.Self, e.sendStreamMessage)
	return e
}

// Open implements engine.Engine.
func (e *Engine) Open(callbacks engine.ExecutorConfig) (engine.Executor, error) {
	config := &e.config
	savepoints := config.Store.ListSavepoints()
	opened, err := ledger.Open(ledger.Config{
		Options: config.Options.Ledger, Network: config.Verifier.Network(), Verifier: config.Verifier, Partition: config.Partition,
		Loop: config.StoreLoop, Store: config.Store, Logger: config.Logger,
		ReadBatch: e.readBatch, FetchSnapshot: e.fetchSnapshot, Heads: e.heads,
		PreviouslyUnavailable: callbacks.PreviouslyUnavailable, MayDropLog: callbacks.MayDropLog,
		OnChainStateChange: callbacks.OnChainStateChange, OnFailure: callbacks.OnFailure,
	}, savepoints[len(savepoints)-1])
	if err != nil {
		return nil, wrapCorruption(err)
	}
	e.executor = &Executor{Ledger: opened, engine: e}
	return e.executor, nil
}

func (e *Engine) readBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	batch, err := e.config.ReadBatch(height)
	if err != nil {
		return nil, err
	}
	return engine.UnwrapBatch(batch)
}

func (e *Engine) fetchSnapshot(id protocol.ChainID, entry protocol.ManifestEntry, stored *protocol.ManifestEntry, done func(error)) {
	if e.config.Sender == nil {
		done(storage.ErrNotFound)
		return
	}
	e.ReplaceChain(id, entry, stored, done)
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
