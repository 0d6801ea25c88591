package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const (
	// storeProbeTimeout is what a store that does not answer, or is too slow, adds to a start.
	storeProbeTimeout = 5 * time.Second
	// storeRetryDelay separates two attempts to load the history.
	storeRetryDelay = 2 * time.Second
)

// historyService connects the partitions of an archive to its history stores.
type historyService struct {
	ctx    context.Context
	stores []*historystore.Store
	// startStores holds the stores that answered when the node started, and probeErr the failures of the others.
	startStores []*historystore.Store
	probeErr    error
	// importMutex guards those two once the replicas run. waitErr is set while the archive waits for a store.
	importMutex sync.Mutex
	waitErr     atomic.Pointer[error]
	files       *offline.Node
	// partitions is complete once the replicas have started.
	partitions map[protocol.PartitionID]*historyPartition
}

type historyPartition struct {
	*historystore.Partition
	store *storage.PartitionStore
	log   *storage.Log
	snapshotState
}

// openHistoryStores does nothing on a validator.
func (n *node) openHistoryStores(ctx context.Context) error {
	if !n.config.Archive || len(n.config.History.StoreURLs) == 0 {
		return nil
	}
	stores, err := historystore.OpenStores(n.config.History.StoreURLs, n.verifier)
	n.history = &historyService{
		ctx: ctx, stores: stores, files: &offline.Node{Genesis: n.genesis, Verifier: n.verifier}, partitions: map[protocol.PartitionID]*historyPartition{},
	}
	for _, store := range stores {
		store.BindIdentity(n.config.ListMarkerRecordDirectories()...)
	}
	n.history.probeStores()
	// Only the second attempt of loadHistoryWithRetries waits for a slow store.
	n.history.startStores = historystore.LimitRequests(n.history.startStores, storeProbeTimeout)
	if n.history.probeErr != nil {
		n.logger.Warn("starting without a history store", "error", n.history.probeErr)
	}
	return errors.Join(err, historystore.LoadResumeStatements(ctx, n.history.startStores, n.genesis))
}

// openPartitionHistory starts the uploads. It returns nil without stores.
func (n *node) openPartitionHistory(id protocol.PartitionID, store *storage.PartitionStore, log *storage.Log) replica.HistoryStore {
	h, logger := n.history, n.logger.With("partition", id)
	if h == nil {
		return nil
	}
	options := &n.tuning.Replica
	partition := historystore.StartPartition(h.ctx, historystore.Config{
		Stores: h.stores, Partition: id, Log: log, CacheBytes: n.getLogCacheBytes(),
		MinStoreCount: n.config.History.CountRequiredStores(len(listArchives(n.addresses.listNodes(), id))),
		ScrubInterval: options.LogScrubInterval, ScrubBytesPerSecond: options.LogScrubBytesPerSecond, Logger: logger,
	})
	n.addStopper(partition.Stop)
	h.partitions[id] = &historyPartition{Partition: partition, store: store, log: log, snapshotState: snapshotState{
		nextUploadTimes: make([]protocol.Timestamp, len(h.stores)), uploadErrs: make([]error, len(h.stores)),
	}}
	return partition
}

// loadHistoryWithRetries brings the disk up to the history stores. It waits for a failed store that
// is known to have later batches than the logs and the other stores, or if a partition has no state.
func (n *node) loadHistoryWithRetries(configs []*replica.Config) error {
	h := n.history
	if h == nil {
		return nil
	}
	loader := &offline.HistoryLoader{
		Node: h.files, DataDirectory: n.config.DataDirectory, Logger: n.logger,
		MaxSnapshotLag: protocol.BatchHeight(n.tuning.Replica.MaxArchiveLagBatches),
	}
	for _, config := range configs {
		loader.Partitions = append(loader.Partitions, &offline.StartingPartition{ID: config.Partition, Store: config.Store, Log: config.Log})
	}
	// An execution from genesis would take days, and no later start would import a snapshot. It is short only in the launch window.
	loader.CanUseGenesis = n.config.AccountsFile != "" && protocol.NewTimestamp(n.clock.Now()) <= n.genesis.LaunchDeadline
	if err := n.retryWhileStoreFails(func() error { return loader.LoadHistory(h.ctx, h.startStores, h.probeErr) }); err != nil {
		return err
	}
	for index, partition := range loader.Partitions {
		if partition.IsImportDeferred {
			n.deferSnapshotImport(loader, partition, configs[index])
		}
	}
	return nil
}

// deferSnapshotImport makes the replica of config import the stored snapshot instead of genesis, if no peer offers a pivot.
func (n *node) deferSnapshotImport(loader *offline.HistoryLoader, partition *offline.StartingPartition, config *replica.Config) {
	h, importGenesis := n.history, config.ImportGenesis
	config.ImportGenesis = func() error {
		h.importMutex.Lock()
		defer h.importMutex.Unlock()
		err := n.retryWhileStoreFails(func() error { return loader.ImportSnapshot(h.ctx, h.startStores, h.probeErr, partition) })
		if err != nil || len(versions.ListSavepoints(partition.Store)) > 0 {
			return err
		}
		return importGenesis()
	}
}

func (n *node) retryWhileStoreFails(load func() error) error {
	h := n.history
	defer h.waitErr.Store(nil)
	for {
		err := load()
		if !errors.Is(err, offline.ErrSnapshotUnavailable) && !errors.Is(err, offline.ErrContinuationUnavailable) {
			return err
		}
		waitErr := fmt.Errorf("the archive waits until the store answers or is removed from history.store_urls: %w", err)
		h.waitErr.Store(&waitErr)
		n.warnings.setWarning(warningHistoryStore, waitErr)
		if err := async.Sleep(h.ctx, storeRetryDelay); err != nil {
			return err
		}
		h.probeStores()
	}
}

// reportStoredEnd tells opened, before its start, how its tip relates to the end of the history stores.
func (n *node) reportStoredEnd(opened *replica.Replica) error {
	if !n.config.Archive {
		return nil
	}
	// Both files also count after the store has been removed from history.store_urls.
	storedEnd, err := offline.ReadStoredEnd(n.config.DataDirectory, opened.GetInitialTip().Partition)
	if err != nil {
		return err
	}
	if storedEnd != nil {
		opened.SetStoredEnd(storedEnd)
	}
	isFromStore, err := offline.IsTipFromStore(n.config.DataDirectory, opened.GetInitialTip())
	if isFromStore {
		opened.MarkTipFromStore()
	}
	return err
}

// probeStores sets startStores and probeErr.
func (h *historyService) probeStores() {
	h.startStores, h.probeErr = nil, nil
	for _, store := range h.stores {
		if err := store.CheckAccess(h.ctx, storeProbeTimeout); err != nil {
			h.probeErr = errors.Join(h.probeErr, err)
		} else {
			h.startStores = append(h.startStores, store)
		}
	}
}

// getLogCacheBytes returns one log's share of history.cache_size.
func (n *node) getLogCacheBytes() uint64 {
	count := uint64(len(n.partitionIDs))
	return (uint64(n.config.History.CacheSize) + count - 1) / count
}

// startHistoryTasks starts the work that needs running replicas.
func (n *node) startHistoryTasks() {
	if n.history == nil || n.replicas.Load() == nil {
		return
	}
	var tasks sync.WaitGroup
	n.addStopper(tasks.Wait) // The context has ended by then.
	repeatTask := func(interval time.Duration, task func()) {
		tasks.Go(func() {
			for task(); async.Sleep(n.history.ctx, interval) == nil; {
				task()
			}
		})
	}
	for index := range n.history.stores { // A store that stalls must not delay the others.
		repeatTask(time.Second, func() { n.uploadDueSnapshots(index) })
	}
	repeatTask(time.Second, n.uploadIndexParts)
	repeatTask(n.tuning.Replica.LogScrubInterval, n.scrubSnapshots)
	repeatTask(maintenanceInterval, n.updateHistoryWarning)
}

func (n *node) updateHistoryWarning() {
	var problems error
	for _, id := range n.partitionIDs {
		partition := n.history.partitions[id]
		problems = errors.Join(problems, partition.Err(), partition.getSnapshotError())
	}
	if problems != nil {
		problems = fmt.Errorf("history store: %w", problems)
	}
	if waitErr := n.history.waitErr.Load(); waitErr != nil {
		problems = *waitErr
	}
	if n.history.ctx.Err() == nil {
		n.warnings.setWarning(warningHistoryStore, problems)
	}
}
