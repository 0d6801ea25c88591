package offline

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const maxConcurrentDials = 128

// Recovery is the latest consistent state that the history stores can rebuild.
type Recovery struct {
	// Time is the first timestamp that is lost in any partition. Every earlier batch is recoverable.
	Time       time.Time            `json:"time"`
	Epoch      protocol.Epoch       `json:"epoch"`
	Partitions []RecoveredPartition `json:"partitions"`

	stores []*historystore.Store
}

// RecoveredPartition describes the end of one partition in a Recovery.
type RecoveredPartition struct {
	Partition   protocol.PartitionID `json:"partition"`
	BatchHeight protocol.BatchHeight `json:"batch_height"`
	Time        time.Time            `json:"time"`
	// SnapshotHeight is where an archive starts, or 0 for genesis.
	SnapshotHeight protocol.BatchHeight `json:"snapshot_height"`
	// DiscardedBatchCount is the number of later batches in the stores.
	DiscardedBatchCount uint64 `json:"discarded_batch_count"`
	// LastOperation is the newest recoverable operation, unless there is none since the snapshot.
	LastOperation *RecoveredOperation `json:"last_operation,omitempty"`

	epoch protocol.Epoch
}

// RecoveredOperation names an executed operation.
type RecoveredOperation struct {
	Chain protocol.ChainID     `json:"chain,string"`
	ID    protocol.OperationID `json:"id"`
	Time  time.Time            `json:"time"`
}

// PlanRecovery verifies what the stores need to rebuild every partition, and changes nothing. The partitions
// end at different times, and a message must not arrive without having been sent. So the plan ends all of them at
// one time, which is not after before unless that is zero. No batch uses a message or an ack from a later one.
func (n *Node) PlanRecovery(ctx context.Context, before time.Time) (*Recovery, error) {
	if len(n.Config.History.StoreURLs) == 0 {
		return nil, errors.New("history.store_urls is empty")
	}
	stores, err := n.openHistoryStores(ctx)
	if err != nil {
		return nil, err
	}
	end := protocol.Timestamp(math.MaxInt64)
	if !before.IsZero() {
		end = protocol.NewTimestamp(before)
	}
	recovery := &Recovery{stores: stores, Partitions: make([]RecoveredPartition, n.Genesis.PartitionCount)}
	storedHeights := make([]protocol.BatchHeight, len(recovery.Partitions))
	for id := range protocol.PartitionID(len(storedHeights)) {
		last, err := historystore.FindLastSegment(ctx, stores, id)
		if err != nil {
			return nil, fmt.Errorf("%w\nmake every store reachable, and repair or remove each damaged object; the batches that only it holds are lost", err)
		} else if last == nil {
			return nil, fmt.Errorf("the history stores hold no batch of partition %d of network %s", id, n.Verifier.Network().ID)
		}
		// The next batch, which is lost, can have the same timestamp.
		storedHeights[id], end = last.Heights.Last, min(end, last.GetHeader(last.Heights.Last).Timestamp)
	}
	recovery.Time = end.Time()
	for id := range protocol.PartitionID(len(storedHeights)) {
		partition := &recovery.Partitions[id]
		if *partition, err = n.planPartitionRecovery(ctx, stores, id, end); err != nil {
			return nil, fmt.Errorf("partition %d: %w", id, err)
		}
		partition.DiscardedBatchCount = uint64(storedHeights[id] - partition.BatchHeight)
	}
	return recovery, n.selectRecoveredEpoch(recovery)
}

// planPartitionRecovery follows the batches from the latest valid snapshot to end.
func (n *Node) planPartitionRecovery(ctx context.Context, stores []*historystore.Store, id protocol.PartitionID, end protocol.Timestamp) (RecoveredPartition, error) {
	result, reader := RecoveredPartition{Partition: id}, historystore.NewReader(stores, id)
	snapshots, err := ListStoredSnapshots(ctx, stores, id)
	if err != nil {
		return result, err
	}
	next, parent := protocol.BatchHeight(1), &n.Genesis.Certificate(id).Header
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.Timestamp >= end {
			continue
		}
		if _, err := n.VerifyStoredSnapshot(ctx, snapshot); err != nil {
			return result, fmt.Errorf("%w\nrepair or remove the snapshot; an earlier one serves as well", err)
		}
		segment, err := reader.ReadSegment(ctx, snapshot.Height)
		if err != nil {
			return result, err
		}
		next, parent, result.SnapshotHeight = min(segment.GetHeader(snapshot.Height).ReplayFrom, snapshot.Height), nil, snapshot.Height
		break
	}
	readBatch := func(height protocol.BatchHeight) (certificate, body []byte, err error) {
		batches, err := reader.ReadBatches(ctx, height, 1, 0)
		if err != nil {
			return nil, nil, err
		}
		return batches[0].Certificate, batches[0].Body, nil
	}
	for ; ; next++ {
		batch, err := readVerifiedBatch(n.Verifier, readBatch, next, parent)
		if err != nil && parent != nil && next > result.SnapshotHeight {
			err = fmt.Errorf("%w\nrestore it, or give up all later payments with --before %s", err, parent.Timestamp.Time().Format(time.RFC3339Nano))
		}
		if err != nil {
			return result, fmt.Errorf("batch %d: %w", next, err)
		}
		if batch.Certificate.Header.Timestamp >= end {
			break
		}
		parent = &batch.Certificate.Header
		for _, block := range batch.Body.Blocks {
			if count := len(block.Operations); count > 0 {
				result.LastOperation = &RecoveredOperation{block.Chain, block.Operations[count-1].Operation.ID, parent.Timestamp.Time()}
			}
		}
	}
	if parent == nil || parent.Height == 0 {
		return result, fmt.Errorf("it has no batch before %s", end.Time())
	}
	result.BatchHeight, result.Time, result.epoch = parent.Height, parent.Timestamp.Time(), parent.NextEpoch()
	return result, nil
}

// selectRecoveredEpoch keeps the committee changes whose admin blocks are recovered.
func (n *Node) selectRecoveredEpoch(recovery *Recovery) error {
	recovery.Epoch = n.Verifier.GetTrustRoot().Epoch
	for _, change := range n.Verifier.ListEpochChanges(0) {
		if header := &change.Certificate.Header; header.Height <= recovery.Partitions[header.Partition].BatchHeight {
			recovery.Epoch = header.Epoch + 1
		}
	}
	for _, partition := range recovery.Partitions {
		if partition.epoch > recovery.Epoch {
			return fmt.Errorf("partition %d has switched to epoch %d, whose committee change is lost: choose a time before the switch with --before", partition.Partition, partition.epoch)
		}
	}
	return nil
}

// CheckNetworkStopped returns an error if a node in nodes_file accepts a connection.
func (n *Node) CheckNetworkStopped(ctx context.Context) error {
	nodes, err := netdir.ReadNodes(n.Config.NodesFile, n.Genesis.PartitionCount)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentDials)
	for _, node := range nodes {
		group.Go(func() error {
			connection, err := (&net.Dialer{Timeout: nodeStatusTimeout}).DialContext(ctx, "tcp", node.PeerAddress)
			if err != nil {
				return ctx.Err()
			}
			defer connection.Close()
			return fmt.Errorf("%s is running at %s: if it has its data, recover from that; otherwise stop it", node.Name, node.PeerAddress)
		})
	}
	return group.Wait()
}

// ListLastBatches returns the batch after which each partition resumes.
func (r *Recovery) ListLastBatches() (batches []protocol.KnownBatch) {
	for _, partition := range r.Partitions {
		batches = append(batches, protocol.KnownBatch{Partition: partition.Partition, Height: partition.BatchHeight, Timestamp: protocol.NewTimestamp(partition.Time)})
	}
	return batches
}

// Apply makes the stores end as planned. It moves all later objects to a directory of discarded objects in
// each store, whose name it returns. No archive may be running. After an interruption, plan again.
func (r *Recovery) Apply(ctx context.Context) (directory string, err error) {
	directory = "discarded/" + time.Now().UTC().Format("20060102T150405.000Z")
	for _, store := range r.stores {
		for _, partition := range r.Partitions {
			if err := store.DiscardBatchesAfter(ctx, partition.Partition, partition.BatchHeight, directory); err != nil {
				return "", err
			}
		}
	}
	for _, store := range r.stores {
		if err := store.DiscardEpochsAfter(ctx, r.Epoch, directory); err != nil {
			return "", err
		}
	}
	return directory, nil
}
