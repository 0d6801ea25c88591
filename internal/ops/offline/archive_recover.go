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

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const maxConcurrentDials = 128

// Recovery is the latest consistent state that the history stores can rebuild.
type Recovery struct {
	// Every batch at or after Time is lost, and every batch before CompleteBefore is recoverable. Between the two, it depends on the partition.
	Time           time.Time            `json:"time"`
	CompleteBefore time.Time            `json:"complete_before"`
	Epoch          protocol.Epoch       `json:"epoch"`
	Partitions     []RecoveredPartition `json:"partitions"`

	stores []*historystore.Store
	// verifiedEpoch is the latest epoch that the stores prove.
	verifiedEpoch protocol.Epoch
	// storedUntil is the latest timestamp of a stored batch.
	storedUntil protocol.Timestamp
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
}

// RecoveredOperation names an executed operation.
type RecoveredOperation struct {
	Chain protocol.ChainID     `json:"chain,string"`
	ID    protocol.OperationID `json:"id"`
	Time  time.Time            `json:"time"`
}

// PlanRecovery verifies what the stores need to rebuild every partition, and changes nothing. The partitions
// end at different times, and a message must not arrive without having been sent. So the plan ends all of them at
// the latest consistent cut of the batches that are earlier than before, or of all batches if before is zero.
func (n *Node) PlanRecovery(ctx context.Context, before time.Time) (*Recovery, error) {
	if len(n.Config.History.StoreURLs) == 0 {
		return nil, errors.New("history.store_urls is empty")
	}
	stores, err := historystore.OpenStores(n.Config.History.StoreURLs, n.Verifier)
	if err != nil {
		return nil, err
	}
	epochDamage, err := historystore.LoadValidEpochChanges(ctx, stores)
	if err != nil {
		return nil, err
	}
	for _, store := range stores {
		if err := CheckStoreUsed(ctx, store, n.Genesis.PartitionCount); err != nil {
			return nil, err
		}
	}
	end := protocol.Timestamp(math.MaxInt64)
	if !before.IsZero() {
		end = protocol.NewTimestamp(before)
	}
	recovery := &Recovery{stores: stores, verifiedEpoch: n.Verifier.LatestEpoch().Epoch, Partitions: make([]RecoveredPartition, n.Genesis.PartitionCount)}
	storedEnds, err := n.findStoredEnds(ctx, stores, end, epochDamage)
	if err != nil {
		return nil, err
	}
	sources := make([]protocol.CutSource, len(storedEnds))
	for id := range protocol.PartitionID(len(storedEnds)) {
		storedEnd := protocol.NewKnownBatch(storedEnds[id].Last.GetHeader(storedEnds[id].Last.Heights.Last))
		recovery.storedUntil = max(recovery.storedUntil, storedEnd.Timestamp)
		last, err := historystore.FindContiguousEnd(ctx, stores, storedEnd)
		if err == nil {
			recovery.Partitions[id], err = n.planPartitionRecovery(ctx, stores, id, last, end)
		}
		if err != nil {
			return nil, fmt.Errorf("partition %d: %w", id, err)
		}
		sources[id] = n.newCutSource(ctx, historystore.NewReader(stores, id), recovery.Partitions[id].BatchHeight)
	}
	cut, err := protocol.FindCut(n.Verifier.Network(), sources)
	if err != nil {
		return nil, err
	}
	var latestTimestamp protocol.Timestamp
	for id, header := range cut.Headers {
		partition := &recovery.Partitions[id]
		if header.Height < partition.BatchHeight {
			// The cut can precede the snapshot and the last operation.
			if *partition, err = n.planPartitionRecovery(ctx, stores, header.Partition, header.Height, end); err != nil {
				return nil, fmt.Errorf("partition %d: %w", id, err)
			}
		}
		partition.DiscardedBatchCount = uint64(storedEnds[id].ListedHeight - partition.BatchHeight)
		latestTimestamp = max(latestTimestamp, header.Timestamp)
	}
	recovery.Time, recovery.CompleteBefore, recovery.Epoch = (latestTimestamp + 1).Time(), cut.CompleteBefore.Time(), n.selectRecoveredEpoch(recovery)
	return recovery, nil
}

// findStoredEnds returns the end of each partition. It accepts unverifiable segments, and epochDamage, only if a valid batch
// before them is at or after end, which proves that the recovery needs none of them. Otherwise the error gives such a time.
func (n *Node) findStoredEnds(ctx context.Context, stores []*historystore.Store, end protocol.Timestamp, epochDamage error) ([]historystore.StoredEnd, error) {
	storedEnds := make([]historystore.StoredEnd, n.Genesis.PartitionCount)
	var firstDamage error
	for id := range protocol.PartitionID(len(storedEnds)) {
		stored, err := historystore.FindStoredEnd(ctx, stores, id)
		if err != nil {
			return nil, fmt.Errorf("%w\nmake every store reachable", err)
		}
		if id == n.Verifier.Network().PartitionOf(protocol.AdminChain) {
			stored.Damage = errors.Join(epochDamage, stored.Damage)
		}
		if stored.Last == nil {
			return nil, errors.Join(stored.Damage, fmt.Errorf("the history stores hold no batch of partition %d of network %s", id, n.Verifier.Network().ID))
		}
		if timestamp := stored.Last.GetHeader(stored.Last.Heights.Last).Timestamp; stored.Damage != nil && timestamp < end {
			end, firstDamage = timestamp, stored.Damage
		}
		storedEnds[id] = stored
	}
	if firstDamage != nil {
		return nil, addBeforeAdvice(firstDamage, end.Time())
	}
	return storedEnds, nil
}

func addBeforeAdvice(damage error, before time.Time) error {
	return fmt.Errorf("%w\nrestore it, or give up all later payments with --before %s", damage, before.Format(time.RFC3339Nano))
}

// CheckStoreUsed returns an error if store has no segment of the network. A directory without
// its mount and a mistyped URL look like that, while the real store may have the latest batches.
func CheckStoreUsed(ctx context.Context, store *historystore.Store, partitionCount int) error {
	for id := range protocol.PartitionID(partitionCount) {
		if hasSegment, err := store.HasSegmentAfter(ctx, id, 0); hasSegment || err != nil {
			return err
		}
	}
	return fmt.Errorf("history store %s holds no batch: mount it or correct its URL; if it is new or lost, remove it from history.store_urls for this command",
		store.FormatURL(""))
}

func newStoredBatchReader(ctx context.Context, reader *historystore.Reader) batchReader {
	return func(height protocol.BatchHeight) (certificate, body []byte, err error) {
		batches, err := reader.ReadBatches(ctx, height, 1, 0)
		if err != nil {
			return nil, nil, err
		}
		return batches[0].Certificate, batches[0].Body, nil
	}
}

func (n *Node) newCutSource(ctx context.Context, reader *historystore.Reader, last protocol.BatchHeight) protocol.CutSource {
	return protocol.CutSource{LastHeight: last, ReadBatch: func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
		batch, err := readVerifiedBatch(n.Verifier, newStoredBatchReader(ctx, reader), height, nil)
		if errors.Is(err, historystore.ErrNotStored) {
			err = fmt.Errorf("%w: %w", protocol.ErrBatchPruned, err)
		}
		if err != nil {
			return nil, err
		}
		return engine.UnwrapBatch(batch)
	}}
}

// planPartitionRecovery follows the batches from the latest valid snapshot to height last, or to the last one before end.
func (n *Node) planPartitionRecovery(
	ctx context.Context, stores []*historystore.Store, id protocol.PartitionID, last protocol.BatchHeight, end protocol.Timestamp,
) (RecoveredPartition, error) {
	result, reader := RecoveredPartition{Partition: id}, historystore.NewReader(stores, id)
	snapshots, err := ListStoredSnapshots(ctx, stores, id)
	if err != nil {
		return result, err
	}
	// explainSnapshotDamage plans without the snapshot, which needs the unreadable batch at height, to find a time for --before.
	explainSnapshotDamage := func(height protocol.BatchHeight, damage error) error {
		if height <= 1 {
			return damage
		}
		earlier, err := n.planPartitionRecovery(ctx, stores, id, height-1, end)
		if err != nil {
			return errors.Join(damage, err)
		}
		return addBeforeAdvice(damage, earlier.Time)
	}
	next, parent := protocol.BatchHeight(1), &n.Genesis.Certificate(id).Header
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.Timestamp >= end || snapshot.Height > last {
			continue
		}
		segment, err := reader.ReadSegment(ctx, snapshot.Height)
		if err != nil {
			return result, explainSnapshotDamage(snapshot.Height, err)
		}
		if _, err := n.VerifyStoredSnapshot(ctx, snapshot, segment.GetHeader(snapshot.Height)); errors.Is(err, errForeignSnapshot) {
			continue
		} else if err != nil {
			return result, fmt.Errorf("%w\nrepair or remove the snapshot; an earlier one serves as well", err)
		}
		next, parent, result.SnapshotHeight = min(segment.GetHeader(snapshot.Height).ReplayFrom, snapshot.Height), nil, snapshot.Height
		break
	}
	for ; next <= last; next++ {
		batch, err := readVerifiedBatch(n.Verifier, newStoredBatchReader(ctx, reader), next, parent)
		if err != nil && next > 1 {
			err = errors.Join(err, describeSegmentConflict(ctx, reader, next))
		}
		if err != nil && next <= result.SnapshotHeight {
			err = explainSnapshotDamage(next, err)
		} else if err != nil && parent != nil {
			err = addBeforeAdvice(err, parent.Timestamp.Time())
		}
		if err != nil {
			return result, fmt.Errorf("batch %d: %w", next, err)
		}
		if batch.Certificate.Header.Timestamp >= end {
			break
		}
		parent = &batch.Certificate.Header
		for operation := range batch.Body.IterateOperations {
			result.LastOperation = &RecoveredOperation{operation.Chain, operation.ID, parent.Timestamp.Time()}
		}
	}
	if parent == nil || parent.Height == 0 {
		return result, fmt.Errorf("it has no batch before %s", end.Time())
	}
	result.BatchHeight, result.Time = parent.Height, parent.Timestamp.Time()
	return result, nil
}

// describeSegmentConflict names the objects that hold the batch at height and the one before, if those are of different histories.
func describeSegmentConflict(ctx context.Context, reader *historystore.Reader, height protocol.BatchHeight) error {
	earlier, _ := reader.ReadSegment(ctx, height-1)
	later, _ := reader.ReadSegment(ctx, height)
	if earlier == nil || later == nil || checkParent(later.GetHeader(height), earlier.GetHeader(height-1)) == nil {
		return nil
	}
	return fmt.Errorf("objects %s and %s hold different histories: remove the one that an earlier recovery discarded", earlier.URL, later.URL)
}

// selectRecoveredEpoch keeps the committee changes whose admin blocks are recovered.
func (n *Node) selectRecoveredEpoch(recovery *Recovery) protocol.Epoch {
	epoch := n.Verifier.GetTrustRoot().Epoch
	for _, change := range n.Verifier.ListEpochChanges(0) {
		if header := &change.Certificate.Header; header.Height <= recovery.Partitions[header.Partition].BatchHeight {
			epoch = header.Epoch + 1
		}
	}
	return epoch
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

// Apply makes the stores end as planned. It records the cut in each store, so that no archive uploads beyond it, and moves all later
// objects to a directory of discarded objects, whose name it returns. No archive may be running. After an interruption, plan again.
func (r *Recovery) Apply(ctx context.Context) (directory string, err error) {
	directory = historystore.FormatDiscardedDirectory()
	cutTime := max(protocol.NewTimestamp(time.Now()), r.storedUntil+1)
	for _, store := range r.stores {
		if err := store.SaveCut(ctx, cutTime, r.ListLastBatches(), directory); err != nil {
			return "", err
		}
	}
	// Unverifiable epoch objects move first: a repeated plan accepts them only while a valid batch follows its end.
	for _, store := range r.stores {
		if err := store.DiscardEpochsAfter(ctx, r.verifiedEpoch, directory); err != nil {
			return "", err
		}
	}
	for _, partition := range r.Partitions {
		if err := historystore.DiscardBatchesAfter(ctx, r.stores, partition.Partition, partition.BatchHeight, directory); err != nil {
			return "", err
		}
	}
	for _, store := range r.stores {
		if err := store.DiscardEpochsAfter(ctx, r.Epoch, directory); err != nil {
			return "", err
		}
	}
	return directory, nil
}
