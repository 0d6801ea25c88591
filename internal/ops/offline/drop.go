package offline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// DropPartition deletes from the data directory of a stopped node a partition that the
// node no longer hosts. It refuses unless a quorum of voters has applied the last stored
// batch and, as for PruneLogs, enough archives hold the batches. It can be repeated after
// an interruption.
func (n *Node) DropPartition(ctx context.Context, partition protocol.PartitionID) (err error) {
	if slices.Contains(n.Partitions, partition) {
		return fmt.Errorf("the node hosts partition %d: move it to another node, and remove it from partitions in the configuration", partition)
	}
	if err := n.checkDrop(ctx, partition); err != nil {
		return err
	}
	directory, err := n.openWritableDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeWritableDirectory(directory)) }()
	if err := n.Config.GetHostClaim(n.Verifier.Network().ID.String(), int(partition)).Release(); err != nil {
		return fmt.Errorf("mark the progress record of partition %d as outdated: %w", partition, err)
	}
	return directory.DropPartition(partition)
}

// checkDrop returns the refusals of DropPartition. It writes nothing, so the disk reserve stays.
func (n *Node) checkDrop(ctx context.Context, partition protocol.PartitionID) (err error) {
	reader, err := n.openDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	store, err := reader.OpenStore()
	if err != nil {
		return err
	}
	if stored, err := reader.ListPartitions(); err != nil {
		return err
	} else if !slices.Contains(stored, partition) {
		return fmt.Errorf("data_directory holds partitions %v, not partition %d", stored, partition)
	}
	var firstHeight, lastHeight protocol.BatchHeight
	// An interrupted call can leave a log directory without segments.
	if log, _, err := reader.OpenLog(partition); err == nil {
		firstHeight, lastHeight = log.Bounds()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := store.LoadEpochChanges(n.Verifier); err != nil {
		return err
	}
	if err := n.checkOtherCopies(ctx, partition, firstHeight, lastHeight); err != nil {
		return fmt.Errorf("dropping partition %d now is not safe: %w", partition, err)
	}
	return nil
}

// checkOtherCopies returns an error unless other nodes hold the state and the history of partition from firstHeight to lastHeight.
func (n *Node) checkOtherCopies(ctx context.Context, partition protocol.PartitionID, firstHeight, lastHeight protocol.BatchHeight) error {
	survey, err := n.collectSurvey(ctx)
	if err != nil {
		return err
	}
	if count, quorum := survey.CountVotersAtHeight(partition, lastHeight), survey.Committee.Quorum(); count < quorum {
		return fmt.Errorf("%d voters have applied batch %d, expected a quorum of %d", count, lastHeight, quorum)
	}
	if n.Config.History.PruneWithoutArchive && !n.Config.Archive {
		return nil
	}
	archivedHeight, err := survey.FindArchivedHeight(partition, firstHeight, n.Config.History.CountRequiredArchives(survey.CountConfiguredArchives(partition)))
	if err == nil && archivedHeight < lastHeight {
		err = fmt.Errorf("the archives hold the batches up to %d, expected %d", archivedHeight, lastHeight)
	}
	return err
}
