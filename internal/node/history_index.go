package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/history"
)

// openHistoryIndexes returns nil on a validator, and on an archive that must run without its index.
func (n *node) openHistoryIndexes() map[protocol.PartitionID]*history.Index {
	if !n.config.Archive || n.replicas.Load() == nil {
		return nil
	}
	files, path, err := n.replicas.Load().directory.PrepareHistoryIndex()
	indexes := map[protocol.PartitionID]*history.Index{}
	for index := 0; err == nil && index < len(n.partitionIDs); index++ {
		id := n.partitionIDs[index]
		config := history.Config{
			Options: n.tuning.HistoryIndex, Partition: id, Verifier: n.verifier, Files: files, Directory: files.PathJoin(path, formatIndexDirectory(id)),
			Signer: n.signer, IsArchive: func(key protocol.PublicKey) bool {
				return slices.Contains(listArchives(n.addresses.listNodes(), id), key)
			},
			IsCache: n.config.History.CacheSize > 0, Logger: n.logger.With("partition", id),
		}
		if n.history != nil {
			config.GetStoredHeight = n.history.partitions[id].GetConfirmedHeight
			config.ReadHeader = n.history.partitions[id].ReadHeader
			for _, store := range n.history.stores {
				config.Stores = append(config.Stores, store)
			}
		}
		indexes[id], err = history.OpenIndex(config)
	}
	if err != nil {
		n.warnings.setWarning(warningHistoryIndex, fmt.Errorf("open the history index: %w", err))
		return nil
	}
	return indexes
}

func formatIndexDirectory(id protocol.PartitionID) string { return fmt.Sprintf("partition-%d", id) }

func (n *node) uploadIndexParts() {
	var failures error
	for _, index := range n.historyIndexes {
		failures = errors.Join(failures, index.UploadParts(n.history.ctx))
	}
	if n.historyIndexes != nil && n.history.ctx.Err() == nil {
		n.warnings.setWarning(warningHistoryIndex, failures)
	}
}
