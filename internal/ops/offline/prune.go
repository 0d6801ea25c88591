package offline

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// PrunedLog is the effect of PruneLogs on one partition.
type PrunedLog struct {
	Partition        protocol.PartitionID `json:"partition"`
	FirstBatchHeight protocol.BatchHeight `json:"first_batch_height"`
	FreedBytes       uint64               `json:"freed_bytes"`
}

// PruneLogs deletes the log segments of a stopped validator that its next start
// does not need and that n.Config.History lets it delete. It writes nothing before it has freed space.
func (n *Node) PruneLogs(ctx context.Context) (pruned []PrunedLog, err error) {
	if n.Config.Archive {
		return nil, errors.New("the node is an archive, which keeps every batch")
	}
	err = n.readPartitions(func(partitions []storedPartition) (err error) {
		var archived map[protocol.PartitionID]protocol.BatchRanges
		if !n.Config.History.PruneWithoutArchive {
			if archived, err = n.queryArchivedRanges(ctx, partitions); err != nil {
				return err
			}
		}
		for _, partition := range partitions {
			height := partition.findRestartHeight()
			released := archived[partition.id].Intersect(protocol.NewBatchRanges(1, max(height, 1)-1))
			if !n.Config.History.PruneWithoutArchive {
				first, _ := partition.log.Bounds()
				height = min(height, archived[partition.id].FindFirstAbsent(max(first, 1)))
			}
			result, err := partition.pruneLog(height, released)
			if err != nil {
				return fmt.Errorf("prune partition %d below batch %d: %w", partition.id, height, err)
			}
			pruned = append(pruned, result)
		}
		return nil
	})
	return pruned, err
}

// pruneLog deletes the batches below height, and the later ones in released.
func (p *storedPartition) pruneLog(height protocol.BatchHeight, released protocol.BatchRanges) (PrunedLog, error) {
	sizeBefore, err := p.log.MeasureSize()
	if err := errors.Join(err, p.log.DeleteSegments(height)); err != nil {
		return PrunedLog{}, err
	}
	if err := p.log.DeleteReleasedSegments(released); err != nil {
		return PrunedLog{}, err
	}
	sizeAfter, err := p.log.MeasureSize()
	first, _ := p.log.Bounds()
	return PrunedLog{p.id, first, sizeBefore - sizeAfter}, err
}

// queryArchivedRanges returns, for each hosted partition, the batches that archive_quorum archives hold.
func (n *Node) queryArchivedRanges(ctx context.Context, partitions []storedPartition) (map[protocol.PartitionID]protocol.BatchRanges, error) {
	survey, err := n.collectSurvey(ctx)
	if err != nil {
		return nil, err
	}
	archived := map[protocol.PartitionID]protocol.BatchRanges{}
	for _, partition := range partitions {
		id := partition.id
		if archived[id], err = survey.ListArchivedRanges(id, n.Config.History.CountRequiredArchives(survey.CountConfiguredArchives(id))); err != nil {
			return nil, err
		}
	}
	return archived, nil
}
