package versions

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/convert"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	v4 "github.com/corvane-pay/cairn/internal/replica/engines/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

var _ convert.ChainCache = (*v3.Executor)(nil)

// selectingEngine implements engine.ConvertingEngine for every protocol version, because a partition can change its version
// while a node runs, is down, or searches for a pivot. Its two engines share the store and one statesync.Service,
// which serves and downloads each savepoint in that savepoint's format. The methods that it does not declare are
// those of version 4, and only use that service.
type selectingEngine struct {
	*v4.Engine
	earlier *v3.Engine
	store   *storage.PartitionStore
	// opened is the engine of the latest Open.
	opened engine.Engine
}

// NewEngine returns the engine of a partition. It reads the indexes of the savepoint files.
func NewEngine(config Config) (engine.ConvertingEngine, error) {
	latest, err := newVersion4Engine(&config)
	if err != nil {
		return nil, err
	}
	earlier := v3.New(v3.Config{
		Partition: config.Partition, Self: config.Self, Archive: config.Archive, Verifier: config.Verifier,
		Loop: config.Loop, StoreLoop: config.StoreLoop, Store: config.Store, ReadBatch: config.ReadBatch,
		Sender: config.Sender, StateSync: latest.GetStateSync(), Rand: config.Rand, Logger: config.Logger, Options: &config.Options.Options,
	})
	return &selectingEngine{Engine: latest, earlier: earlier, store: config.Store, opened: latest}, nil
}

// newVersion4Engine takes its limits from the options that have the same meaning in version 3.
func newVersion4Engine(config *Config) (*v4.Engine, error) {
	ledger := &config.Options.Ledger
	return v4.New(v4.Config{
		Partition: config.Partition, Self: config.Self, Verifier: config.Verifier,
		Loop: config.Loop, StoreLoop: config.StoreLoop, Store: config.Store, ReadBatch: config.ReadBatch,
		Sender: config.Sender, Budget: config.Budget, Rand: config.Rand, Logger: config.Logger, IsCoreContended: config.IsCoreContended,
		Options: v4.Options{
			MaxSaveBacklogBytes: uint64(max(ledger.CacheBytes/2, v3.MinSaveBacklogBytes)),
			MaxBatchBytes:       ledger.MaxBatchBytes, MaxBatchCheckpoints: ledger.MaxBatchCheckpoints,
			RepairRetryInterval: ledger.RepairRetryInterval, StreamRetryInterval: config.Options.Delivery.RetryInterval,
			StateSync: config.Options.StateSync,
		},
	})
}

// findStateVersion returns the protocol version that opens savepoint. The last savepoint
// of version 3 is converted only once it has every chain: until then, version 3 repairs it.
func findStateVersion(savepoint *storage.Savepoint) uint32 {
	if len(savepoint.Unsaved) > 0 {
		return savepoint.Certificate.Header.GetVersion()
	}
	return savepoint.Certificate.Header.NextVersion()
}

// Open implements engine.Engine.
func (e *selectingEngine) Open(config engine.ExecutorConfig) (engine.Executor, error) {
	savepoints := e.store.ListSavepoints()
	e.opened = e.Engine
	if findStateVersion(savepoints[len(savepoints)-1]) < protocol.Version4 {
		e.opened = e.earlier
	}
	return e.opened.Open(config)
}

// ConvertSavepoint implements engine.ConvertingEngine.
func (e *selectingEngine) ConvertSavepoint(ledger engine.ConvertibleExecutor) (engine.OpenFunc, error) {
	open, err := e.Engine.ConvertSavepoint(ledger)
	if err != nil {
		return nil, err
	}
	return func(config engine.ExecutorConfig) (engine.Executor, error) {
		e.opened = e.Engine
		return open(config)
	}, nil
}

// Restore implements engine.SnapshotSink. Version 3 starts every search, because it only adds callbacks for its own pivots.
func (e *selectingEngine) Restore(callbacks engine.RestoreCallbacks) {
	isAcceptable := callbacks.IsAcceptable
	// A restore of version 3 would leave the files of later savepoints behind.
	callbacks.IsAcceptable = func(pivot *protocol.Certificate) bool {
		savepoints := e.store.ListSavepoints()
		hasConverted := len(savepoints) > 0 && savepoints[len(savepoints)-1].Certificate.Header.HasVersion(protocol.Version4)
		return (!hasConverted || pivot.Header.HasVersion(protocol.Version4)) && isAcceptable(pivot)
	}
	e.CancelRestore()
	e.earlier.Restore(callbacks)
}

// HandleUnreachable implements engine.SnapshotSink.
func (e *selectingEngine) HandleUnreachable(key protocol.PublicKey) {
	e.earlier.HandleUnreachable(key)
	e.Engine.HandleUnreachable(key)
}

// SetUnavailableChains implements engine.SnapshotSource.
func (e *selectingEngine) SetUnavailableChains(chains []engine.UnavailableChain) {
	e.opened.SetUnavailableChains(chains)
}

// RecordBatch implements engine.SnapshotSource.
func (e *selectingEngine) RecordBatch(certificate *protocol.Certificate, timing engine.BatchTiming) {
	e.opened.RecordBatch(certificate, timing)
}

// AreCheckpointsRequested implements engine.SnapshotSource.
func (e *selectingEngine) AreCheckpointsRequested() bool { return e.opened.AreCheckpointsRequested() }
