package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// ReplayedPartition describes a verified run of the batches of one partition.
type ReplayedPartition struct {
	Partition protocol.PartitionID `json:"partition"`
	// The run follows the batch with StartHeight and StartHash, which is genesis or a snapshot.
	StartHeight protocol.BatchHeight `json:"start_height"`
	StartHash   protocol.Hash        `json:"start_hash"`
	// BatchHeight is the last verified batch.
	BatchHeight    protocol.BatchHeight `json:"batch_height"`
	HeaderHash     protocol.Hash        `json:"header_hash"`
	Time           time.Time            `json:"time"`
	BlockCount     int                  `json:"block_count"`
	OperationCount int                  `json:"operation_count"`
}

// VerifyOptions selects what VerifyArchive re-executes.
type VerifyOptions struct {
	// The replay starts at the last snapshot before From, and ends before To. Both may be zero.
	From, To time.Time
	// ScratchPath is an empty directory.
	ScratchPath string
	// Verified holds the periods of an earlier call, which are not executed again.
	Verified []ReplayedPartition
	// OnPeriod receives each period that ends at a snapshot, and OnProgress a count after
	// each batch. They may be nil, and are not called concurrently.
	OnPeriod   func(ReplayedPartition) error
	OnProgress func(verifiedBatchCount, totalBatchCount uint64)
}

// period is the batches of a partition between two snapshots.
type period struct {
	partition *archivedPartition
	// snapshots holds the copies of the state at start. It is empty at genesis.
	snapshots   []historystore.Snapshot
	start, last protocol.BatchHeight
	result      ReplayedPartition
}

// verification is the state of one VerifyArchive.
type verification struct {
	*Node
	options VerifyOptions

	mutex                               sync.Mutex
	verifiedBatchCount, totalBatchCount uint64
	// The periods of one partition that run at the same time need different engines. busyEngines says which they use.
	engines     []storage.Engine
	busyEngines map[engineUse]bool
}

type engineUse struct {
	partition protocol.PartitionID
	index     int
}

// VerifyArchive re-executes the stored batches, and checks every certificate and owner signature. The archive may be
// running. The snapshots of its history stores divide each partition into periods, which are verified concurrently.
func (n *Node) VerifyArchive(ctx context.Context, options VerifyOptions) (results []ReplayedPartition, err error) {
	if !options.To.IsZero() && !options.From.Before(options.To) {
		return nil, fmt.Errorf("the period from %s to %s is empty", options.From.UTC(), options.To.UTC())
	}
	v := &verification{Node: &Node{Config: n.Config, Genesis: n.Genesis, Files: n.Files}, options: options, busyEngines: map[engineUse]bool{}}
	// The verifier starts at genesis, whatever the node's trust root.
	if v.Verifier, err = protocol.NewVerifier(n.Genesis, n.Verifier.Scheme(), nil); err != nil {
		return nil, err
	}
	stores, err := v.openHistoryStores(ctx)
	if err != nil {
		return nil, err
	}
	periods := make([][]*period, len(n.Partitions))
	for index, id := range n.Partitions {
		if periods[index], err = v.planPeriods(ctx, stores, id); err != nil {
			return nil, fmt.Errorf("partition %d: %w", id, err)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, next := range slices.SortedStableFunc(slices.Values(slices.Concat(periods...)), func(a, b *period) int { return cmp.Compare(a.start, b.start) }) {
		group.Go(func() error {
			if err := v.verifyPeriod(groupContext, next); err != nil {
				return fmt.Errorf("partition %d: %w", next.partition.id, err)
			}
			return nil
		})
	}
	err = group.Wait()
	for _, engine := range v.engines {
		err = errors.Join(err, engine.Close())
	}
	results = make([]ReplayedPartition, len(periods))
	for index := 0; err == nil && index < len(periods); index++ {
		results[index], err = joinPeriods(periods[index])
	}
	return results, err
}

func (v *verification) planPeriods(ctx context.Context, stores []*historystore.Store, id protocol.PartitionID) ([]*period, error) {
	partition, err := v.openArchivedPartition(ctx, stores, id)
	if err != nil {
		return nil, err
	}
	if err := partition.checkCoverage(ctx, v.Verifier, v.options); err != nil {
		return nil, err
	}
	snapshots, err := ListStoredSnapshots(ctx, stores, id)
	periods := []*period{{partition: partition, last: partition.lastHeight}}
	for _, snapshot := range snapshots {
		previous, snapshotTime := periods[len(periods)-1], snapshot.Timestamp.Time()
		if snapshot.Height == previous.start && previous.start > 0 {
			previous.snapshots = append(previous.snapshots, snapshot)
			continue
		}
		if snapshot.Height == 0 || snapshot.Height > partition.lastHeight {
			continue
		}
		previous.last = snapshot.Height
		if !v.options.To.IsZero() && !snapshotTime.Before(v.options.To) {
			break
		}
		if snapshotTime.Before(v.options.From) {
			periods = nil
		}
		periods = append(periods, &period{partition: partition, snapshots: []historystore.Snapshot{snapshot}, start: snapshot.Height, last: partition.lastHeight})
	}
	for _, planned := range periods {
		v.totalBatchCount += uint64(planned.last - planned.start)
	}
	return periods, err
}

func (v *verification) addProgress(verifiedCount, skippedCount protocol.BatchHeight) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.verifiedBatchCount, v.totalBatchCount = v.verifiedBatchCount+uint64(verifiedCount), v.totalBatchCount-uint64(skippedCount)
	if v.options.OnProgress != nil {
		v.options.OnProgress(v.verifiedBatchCount, v.totalBatchCount)
	}
}

// acquireStore returns a scratch store whose engine and savepoint files no other period of partition uses.
func (v *verification) acquireStore(partition protocol.PartitionID) (store *storage.Store, release func(), err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	use := engineUse{partition: partition}
	for v.busyEngines[use] {
		use.index++
	}
	path := filepath.Join(v.options.ScratchPath, fmt.Sprint(use.index))
	if use.index == len(v.engines) {
		engine, err := storage.OpenPebbleEngine(vfs.Default, path, slog.Default())
		if err != nil {
			return nil, nil, err
		}
		v.engines = append(v.engines, engine)
	}
	v.busyEngines[use] = true
	store = storage.NewStore(v.engines[use.index], nil)
	store.SetSavepointsRoot(storage.Files{FS: vfs.Default, Path: path + "-savepoints"})
	return store, func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.busyEngines, use)
	}, nil
}

func (v *verification) verifyPeriod(ctx context.Context, p *period) error {
	for _, verified := range v.options.Verified {
		if verified.Partition == p.partition.id && verified.StartHeight == p.start && verified.BatchHeight == p.last {
			p.result = verified
			v.addProgress(0, p.last-p.start)
			return nil
		}
	}
	store, release, err := v.acquireStore(p.partition.id)
	if err != nil {
		return err
	}
	defer release()
	replay, err := v.startReplay(ctx, p, store)
	if err != nil {
		return err
	}
	defer func() { replay.ledger.Close() }()
	for hasApplied := true; hasApplied && replay.BatchHeight < p.last; {
		if hasApplied, err = replay.applyNextBatch(v.options.To); cmp.Or(ctx.Err(), err) != nil {
			if err = fmt.Errorf("batch %d: %w", replay.BatchHeight+1, cmp.Or(ctx.Err(), err)); errors.Is(err, storage.ErrCorrupt) && len(p.partition.stores) == 0 {
				err = errors.Join(err, checkLogComplete(p.partition.log))
			}
			return err
		}
		if hasApplied {
			v.addProgress(1, 0)
		}
	}
	p.result = replay.ReplayedPartition
	v.addProgress(0, p.last-replay.BatchHeight)
	isPartlyStored := slices.ContainsFunc(p.partition.storedHeights, func(height protocol.BatchHeight) bool { return height < p.last })
	if v.options.OnPeriod == nil || replay.BatchHeight < p.last || p.last == p.partition.lastHeight || isPartlyStored {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.options.OnPeriod(p.result)
}

// joinPeriods checks that each period has arrived at the snapshot from which the next one started.
func joinPeriods(periods []*period) (ReplayedPartition, error) {
	joined := periods[0].result
	for _, next := range periods[1:] {
		if next.result.StartHash != joined.HeaderHash {
			return joined, fmt.Errorf("snapshot %s does not continue batch %d", next.snapshots[0].FormatURL(), joined.BatchHeight)
		}
		joined.BatchHeight, joined.HeaderHash, joined.Time = next.result.BatchHeight, next.result.HeaderHash, next.result.Time
		joined.BlockCount, joined.OperationCount = joined.BlockCount+next.result.BlockCount, joined.OperationCount+next.result.OperationCount
	}
	return joined, nil
}
