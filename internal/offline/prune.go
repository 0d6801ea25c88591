package offline

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/netclient"
	"github.com/corvane-pay/cairn/internal/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const archiveStatusTimeout = 5 * time.Second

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
	var archivedHeights map[protocol.PartitionID]protocol.BatchHeight
	if !n.Config.History.PruneWithoutArchive {
		if archivedHeights, err = n.queryArchivedHeights(ctx); err != nil {
			return nil, err
		}
	}
	err = n.readPartitions(func(partitions []storedPartition) error {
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
// archive_quorum archives hold together with all earlier ones.
func (n *Node) queryArchivedHeights(ctx context.Context) (map[protocol.PartitionID]protocol.BatchHeight, error) {
	nodes, err := netdir.ReadNodes(n.Config.NodesFile, n.Genesis.PartitionCount)
	if err != nil {
		return nil, err
	}
	network, err := netclient.Connect(ctx, &netdir.Directory{Genesis: n.Genesis, Nodes: nodes})
	if err != nil {
		return nil, err
	}
	defer network.Close()
	reported, queryErr := queryArchives(ctx, network, nodes)
	archived, quorum := map[protocol.PartitionID]protocol.BatchHeight{}, max(n.Config.History.ArchiveQuorum, 1)
	for _, id := range n.Partitions {
		heights := reported[id]
		if len(heights) < quorum {
			return nil, errors.Join(fmt.Errorf("%d archives reported history of partition %d, expected history.archive_quorum = %d",
				len(heights), id, quorum), queryErr)
		}
		slices.Sort(heights)
		archived[id] = heights[len(heights)-quorum]
	}
	return archived, nil
}

// queryArchives returns the last heights of the archives that answered, and the errors of the others.
func queryArchives(
	ctx context.Context, network *client.Client, nodes []netdir.Node,
) (heights map[protocol.PartitionID][]protocol.BatchHeight, queryErr error) {
	heights = map[protocol.PartitionID][]protocol.BatchHeight{}
	for _, entry := range nodes {
		if !entry.Archive {
			continue
		}
		queryContext, cancel := context.WithTimeout(ctx, archiveStatusTimeout)
		status, err := network.GetNodeStatus(queryContext, netclient.ConvertNode(entry))
		if cancel(); err != nil {
			queryErr = errors.Join(queryErr, fmt.Errorf("%s: %w", entry.Name, err))
		}
		for _, partition := range status.GetPartitions() {
			if id := protocol.PartitionID(partition.Partition); partition.GetLog().GetFirstBatchHeight() == 1 {
				heights[id] = append(heights[id], protocol.BatchHeight(partition.Log.LastBatchHeight))
			}
		}
	}
	return heights, queryErr
}
