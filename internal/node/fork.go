package node

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// findForks reports whether the services must restart, to remove batches that retired keys have certified.
func (n *node) findForks() bool {
	// After a failed write, a restart of the services would resume a stopped chain (P3).
	if set := n.replicas.Load(); set == nil || set.directory.HasFailedWrite() {
		return false
	}
	for _, hosted := range n.listPartitions() {
		if status := hosted.replica.Status(); status.ForkHeight != nil {
			n.logger.Error("restarting to set aside the batches that retired keys have certified",
				"partition", status.Partition, "last_shared_height", *status.ForkHeight)
			n.forkHeights[status.Partition] = *status.ForkHeight
		}
	}
	return len(n.forkHeights) > 0
}

// removeForkedIndexes durably deletes the history index of each partition in forkHeights. The archive rebuilds it.
func (n *node) removeForkedIndexes(directory *storage.Directory) error {
	if !n.config.Archive || len(n.forkHeights) == 0 {
		return nil
	}
	files, path, err := directory.PrepareHistoryIndex()
	if err != nil {
		return err
	}
	for id := range n.forkHeights {
		err = errors.Join(err, files.RemoveAll(files.PathJoin(path, formatIndexDirectory(id))))
	}
	return errors.Join(err, syncPath(path))
}

// removeForkedHistory waits for every history store, because one that kept the forked batches would return them.
// If the stores continue those batches, it extends log instead, and the next replica decides again.
func (n *node) removeForkedHistory(id protocol.PartitionID, log *storage.Log, forkHeight protocol.BatchHeight) (isRemoved bool, _ error) {
	if n.history == nil {
		return true, nil
	}
	directory := historystore.FormatDiscardedDirectory()
	for {
		isExtended, err := offline.ExtendForkedLog(n.history.ctx, n.history.stores, log, forkHeight)
		if isExtended {
			n.logger.Warn("the history stores continue the forked batches; examining those too", "partition", id)
			return false, nil
		}
		if err == nil {
			err = historystore.DiscardForkedBatches(n.history.ctx, n.history.stores, id, log, forkHeight, directory)
		}
		if err == nil {
			n.logger.Warn("moved the forked objects of the history stores", "partition", id, "directory", directory)
			return true, nil
		}
		n.warnings.setWarning(warningHistoryStore, fmt.Errorf("partition %d cannot move the batches after %d, which retired keys have certified, "+
			"and waits until the store works or is removed from history.store_urls: %w", id, forkHeight, err))
		if err := async.Sleep(n.history.ctx, storeRetryDelay); err != nil {
			return false, err
		}
	}
}
