package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// storeProbeTimeout is what a store that does not answer adds to a start.
const storeProbeTimeout = 5 * time.Second

// historyService connects the partitions of an archive to its history stores.
type historyService struct {
	ctx    context.Context
	stores []*historystore.Store
	// startStores holds the stores that answered when the node started.
	startStores []*historystore.Store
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
		if err := store.CheckAccess(ctx, storeProbeTimeout); err != nil {
			n.logger.Warn("starting without a history store", "error", err)
		} else {
			n.history.startStores = append(n.history.startStores, store)
		}
	}
	return errors.Join(err, historystore.LoadResumeStatements(ctx, n.history.startStores, n.genesis))
}

// openPartitionHistory brings the disk up to the history stores, and starts the uploads. It returns nil without stores.
func (n *node) openPartitionHistory(id protocol.PartitionID, store *storage.PartitionStore, log *storage.Log) (replica.HistoryStore, error) {
	h, logger := n.history, n.logger.With("partition", id)
	if h == nil {
		return nil, nil
	}
	savedEpoch := n.verifier.LatestEpoch().Epoch
	if err := historystore.LoadEpochChanges(h.ctx, h.startStores); err != nil {
		logger.Warn("cannot read the committee changes of the history store", "error", err)
	}
	for _, change := range n.verifier.ListEpochChanges(savedEpoch) {
		if err := store.SaveEpochChange(change); err != nil {
			return nil, err
		}
	}
	if err := h.files.LoadHistory(h.ctx, h.startStores, id, store, log, logger); err != nil {
		return nil, err
	}
	options := &n.tuning.Replica
	partition := historystore.StartPartition(h.ctx, historystore.Config{
		Stores: h.stores, Partition: id, Log: log, CacheBytes: n.getLogCacheBytes(),
		MinStoreCount: n.config.History.CountRequiredStores(len(listArchives(n.addresses.listNodes(), id))),
		ScrubInterval: options.LogScrubInterval, ScrubBytesPerSecond: options.LogScrubBytesPerSecond, Logger: logger,
	})
	n.addStopper(partition.Stop)
	h.partitions[id] = &historyPartition{Partition: partition, store: store, log: log}
	return partition, nil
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
	repeatTask(time.Second, n.uploadDueSnapshots)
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
