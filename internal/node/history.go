package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const (
	// storeProbeTimeout is what a store that does not answer, or is too slow, adds to a start.
	storeProbeTimeout = 5 * time.Second
	// storeRetryDelay separates two attempts to import a snapshot.
	storeRetryDelay = 2 * time.Second
)

// historyService connects the partitions of an archive to its history stores.
type historyService struct {
	ctx    context.Context
	stores []*historystore.Store
	// startStores holds the stores that answered when the node started, and probeErr the failures of the others.
	startStores []*historystore.Store
	probeErr    error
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
	// Only a partition without state waits for a slow store, in its second attempt.
	n.history.startStores = historystore.LimitRequests(n.history.startStores, storeProbeTimeout)
	if n.history.probeErr != nil {
		n.logger.Warn("starting without a history store", "error", n.history.probeErr)
	}
	return errors.Join(err, historystore.LoadResumeStatements(ctx, n.history.startStores, n.genesis))
}

// openPartitionHistory brings the disk up to the history stores, and starts the uploads. It returns nil without stores.
func (n *node) openPartitionHistory(id protocol.PartitionID, store *storage.PartitionStore, log *storage.Log) (replica.HistoryStore, error) {
	h, logger := n.history, n.logger.With("partition", id)
	if h == nil {
		return nil, nil
	}
	if err := n.loadHistoryWithRetries(id, store, log, logger); err != nil {
		return nil, err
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
	return partition, nil
}

// loadHistoryWithRetries waits for a failed store if the partition has no state. An execution from genesis
// instead would take days, and no later start would import a snapshot. It is short only in the launch window.
func (n *node) loadHistoryWithRetries(id protocol.PartitionID, store *storage.PartitionStore, log *storage.Log, logger *slog.Logger) error {
	h := n.history
	canUseGenesis := n.config.AccountsFile != "" && protocol.NewTimestamp(n.clock.Now()) <= n.genesis.LaunchDeadline
	for {
		err := n.loadHistory(id, store, log, logger)
		if !errors.Is(err, offline.ErrSnapshotUnavailable) {
			return err
		}
		if canUseGenesis {
			return nil
		}
		n.warnings.setWarning(warningHistoryStore, fmt.Errorf("partition %d has no state, and waits until the store answers or is removed from history.store_urls: %w", id, err))
		if err := async.Sleep(h.ctx, storeRetryDelay); err != nil {
			return err
		}
		h.probeStores()
	}
}

func (n *node) loadHistory(id protocol.PartitionID, store *storage.PartitionStore, log *storage.Log, logger *slog.Logger) error {
	h, savedEpoch := n.history, n.verifier.LatestEpoch().Epoch
	outages := h.probeErr
	if err := historystore.LoadEpochChanges(h.ctx, h.startStores); err != nil {
		logger.Warn("cannot read the committee changes of the history store", "error", err)
		if offline.IsStoreOutage(err) {
			outages = errors.Join(outages, err)
		}
	}
	for _, change := range n.verifier.ListEpochChanges(savedEpoch) {
		if err := store.SaveEpochChange(change); err != nil {
			return err
		}
	}
	err := h.files.LoadHistory(h.ctx, h.startStores, id, store, log, logger)
	if err == nil && outages != nil && len(store.ListSavepoints()) == 0 {
		return fmt.Errorf("%w: %w", offline.ErrSnapshotUnavailable, outages)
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
	if n.history.ctx.Err() == nil {
		n.warnings.setWarning(warningHistoryStore, problems)
	}
}
