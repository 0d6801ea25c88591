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
// does not need and that n.Config.History lets it delete. It writes nothing.
func (n *Node) PruneLogs(ctx context.Context) (pruned []PrunedLog, err error) {
	if n.Config.Archive {
		return nil, errors.New("the node is an archive, which keeps every batch")
	}
	err = n.readPartitions(func(partitions []storedPartition) (err error) {
		var archivedHeights map[protocol.PartitionID]protocol.BatchHeight
		if !n.Config.History.PruneWithoutArchive {
			if archivedHeights, err = n.queryArchivedHeights(ctx, partitions); err != nil {
				return err
			}
		}
		for _, partition := range partitions {
			height := partition.findRestartHeight()
			if !n.Config.History.PruneWithoutArchive {
				height = min(height, archivedHeights[partition.id]+1)
			}
			result, err := partition.pruneLog(height)
			if err != nil {
				return fmt.Errorf("prune partition %d below batch %d: %w", partition.id, height, err)
			}
			pruned = append(pruned, result)
		}
		return nil
	})
	return pruned, err
}

func (p *storedPartition) pruneLog(height protocol.BatchHeight) (PrunedLog, error) {
	sizeBefore, err := p.log.MeasureSize()
	if err := errors.Join(err, p.log.DeleteSegments(height)); err != nil {
		return PrunedLog{}, err
	}
	sizeAfter, err := p.log.MeasureSize()
	first, _ := p.log.Bounds()
	return PrunedLog{p.id, first, sizeBefore - sizeAfter}, err
}

// queryArchivedHeights returns, for each hosted partition, the last batch that
// archive_quorum archives hold together with all earlier ones of its log.
func (n *Node) queryArchivedHeights(ctx context.Context, partitions []storedPartition) (map[protocol.PartitionID]protocol.BatchHeight, error) {
	survey, err := n.collectSurvey(ctx)
	if err != nil {
		return nil, err
	}
	heights := map[protocol.PartitionID]protocol.BatchHeight{}
	for _, partition := range partitions {
		id := partition.id
		first, _ := partition.log.Bounds()
		if heights[id], err = survey.FindArchivedHeight(id, first, n.Config.History.CountRequiredArchives(survey.CountConfiguredArchives(id))); err != nil {
			return nil, err
		}
	}
	return heights, nil
}
