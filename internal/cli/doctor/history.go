package doctor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const historyStoreTimeout = 5 * time.Second

// checkHistoryStores checks that an archive can list its stores, and does not rely on a single one.
func (r *Report) checkHistoryStores(ctx context.Context, history config.History, verifier *protocol.Verifier, recordDirectories ...string) {
	stores, err := historystore.OpenStores(history.StoreURLs, verifier)
	for _, store := range stores {
		store.BindIdentity(recordDirectories...)
		err = errors.Join(err, store.CheckAccess(ctx, historyStoreTimeout))
	}
	switch {
	case err != nil:
		r.addProblem("history", LevelError, err, "mount or initialize the store, correct history.store_urls, or give this shell the node's S3 credentials")
	case len(stores) == 1 && history.CacheSize > 0:
		r.addProblem("history", LevelWarning, errors.New("history.cache_size would leave history with only one other copy"),
			"add a second store to history.store_urls, or set history.cache_size = 0")
	case len(stores) > 0:
		r.addSuccess("history", "%d history stores answer", len(stores))
	}
}

// checkHistory checks that a validator can prune each of partitions, and only with two other copies.
func (r *Report) checkHistory(history config.History, directory *netdir.Directory, partitions []protocol.PartitionID) {
	if history.PruneWithoutArchive {
		r.addProblem("history", LevelWarning, errors.New("the node deletes history that no archive holds"), "set history.prune_without_archive = false")
		return
	}
	if history.ArchiveQuorum < config.DefaultArchiveQuorum {
		r.addProblem("history", LevelWarning, errors.New("the node deletes history that has only one other copy"),
			fmt.Sprintf("set history.archive_quorum = %d", config.DefaultArchiveQuorum))
	}
	archiveCounts := map[protocol.PartitionID]int{}
	for _, entry := range directory.Nodes {
		if hosted, err := netdir.ResolvePartitions(entry.Partitions, directory.Genesis.PartitionCount); err == nil && entry.Archive {
			for _, partition := range hosted {
				archiveCounts[partition]++
			}
		}
	}
	expectedCount := max(history.ArchiveQuorum, config.DefaultArchiveQuorum)
	for _, partition := range partitions {
		if count := archiveCounts[partition]; count < expectedCount {
			r.addProblem("history", LevelWarning, fmt.Errorf("nodes_file lists %d archives for partition %d, expected at least %d", count, partition, expectedCount),
				"create archives with \"cairn init --archive\" and add them to nodes_file; with fewer than history.archive_quorum, the log grows without bound")
			return
		}
	}
	r.addSuccess("history", "a batch is deleted only when %d archives hold it intact", history.ArchiveQuorum)
}
