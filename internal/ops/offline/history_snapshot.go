package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// UploadSnapshot verifies the savepoint of pivot, which must not be deleted meanwhile, and writes it to target.
func (n *Node) UploadSnapshot(
	ctx context.Context, target historystore.Snapshot, pivot *protocol.Certificate, store *storage.PartitionStore, log *storage.Log,
) error {
	header := &snapshotHeader{network: n.Verifier.Network().ID, pivots: []protocol.Certificate{*pivot}}
	for _, change := range n.Verifier.ListEpochChanges(0) {
		if change.Certificate.Header.Epoch < pivot.Header.NextEpoch() {
			header.epochChanges = append(header.epochChanges, *change)
		}
	}
	return target.WriteContent(ctx, func(output io.Writer) error {
		_, err := n.writeSnapshot(ctx, output, header, []storedPartition{{id: target.Partition, store: store, log: log}})
		return err
	})
}

// errForeignSnapshot reports a valid snapshot of a history that a recovery has discarded, or that a retired committee has forged.
var errForeignSnapshot = errors.New("the snapshot belongs to another history than the batches")

// VerifyStoredSnapshot checks a snapshot of the history store against the trust root, and returns its size.
// pivot, unless it is nil, is the header that the history has at the snapshot's height.
func (n *Node) VerifyStoredSnapshot(ctx context.Context, snapshot historystore.Snapshot, pivot *protocol.Header) (byteCount int64, err error) {
	return n.readStoredSnapshot(ctx, snapshot, pivot, nil)
}

// readStoredSnapshot also imports the state into store, unless that is nil. It accepts a retired
// committee, because the caller continues with the batches that lead from the pivot to the present.
func (n *Node) readStoredSnapshot(
	ctx context.Context, snapshot historystore.Snapshot, pivot *protocol.Header, store *storage.PartitionStore,
) (byteCount int64, err error) {
	reader := &Node{Genesis: n.Genesis}
	if reader.Verifier, err = protocol.NewVerifier(n.Genesis, n.Verifier.Scheme(), n.Verifier.GetTrustRoot()); err != nil {
		return 0, err
	}
	targets := map[protocol.PartitionID]*importTarget{}
	if store != nil {
		targets[snapshot.Partition] = &importTarget{store: store}
	}
	err = snapshot.ReadContent(ctx, func(content io.Reader) error {
		counted := &io.LimitedReader{R: content, N: maxSnapshotBytes}
		results, err := reader.readSnapshot(ctx, counted, targets)
		byteCount = maxSnapshotBytes - counted.N
		if err != nil {
			return err
		}
		if len(results) != 1 || results[0].Partition != snapshot.Partition || results[0].BatchHeight != snapshot.Height || !results[0].Time.Equal(snapshot.Timestamp.Time()) {
			return errors.New("the content does not match the name")
		}
		if pivot != nil && results[0].headerHash != pivot.ComputeHash() {
			return errForeignSnapshot
		}
		return nil
	})
	if err != nil && store != nil {
		err = errors.Join(err, store.DeleteAll())
	}
	return byteCount, err
}

// ListStoredSnapshots returns the snapshots of partition in all of stores, by height. The error names the stores that failed.
func ListStoredSnapshots(ctx context.Context, stores []*historystore.Store, partition protocol.PartitionID) (snapshots []historystore.Snapshot, failures error) {
	for _, store := range stores {
		listed, err := store.ListSnapshots(ctx, partition)
		snapshots, failures = append(snapshots, listed...), errors.Join(failures, err)
	}
	slices.SortStableFunc(snapshots, func(a, b historystore.Snapshot) int { return cmp.Compare(a.Height, b.Height) })
	return snapshots, failures
}

// FindContinuation is historystore.FindLastSegment, but returns only a segment that can extend log.
func FindContinuation(ctx context.Context, stores []*historystore.Store, partition protocol.PartitionID, log *storage.Log) (*historystore.Segment, error) {
	_, last := log.Bounds()
	var hasLaterSegment bool
	var failures error
	for index := 0; index < len(stores) && !hasLaterSegment; index++ {
		var err error
		hasLaterSegment, err = stores[index].HasSegmentAfter(ctx, partition, last)
		failures = errors.Join(failures, err)
	}
	if !hasLaterSegment {
		return nil, failures // No download is needed.
	}
	segment, err := historystore.FindLastSegment(ctx, stores, partition)
	_, last = log.Bounds()
	if segment == nil || segment.Heights.Last <= last {
		return nil, err
	}
	// Timestamps never decrease within one history, and a resumed history is later than all of the discarded one.
	if tip, tipErr := log.ReadHeader(last); tipErr == nil && segment.GetHeader(segment.Heights.Last).Timestamp < tip.Timestamp {
		return nil, err
	}
	return segment, err
}

// ErrSnapshotUnavailable reports that LoadHistory has imported no snapshot, and that a store which failed may have one.
var ErrSnapshotUnavailable = errors.New("it has no state, and a history store that may have a snapshot is unavailable")

// isStoreOutage reports whether err, from a read of history stores, may end without a repair of their objects.
func isStoreOutage(err error) bool {
	return err != nil && !errors.Is(err, historystore.ErrDamaged) && !errors.Is(err, protocol.ErrUnknownEpoch)
}

// importLatestSnapshot imports the latest valid snapshot that log reaches, if store has no savepoint. The replica reads the batches between
// the two from stores. outages holds the earlier failures of stores. It fails with ErrSnapshotUnavailable, or if the local disk does.
func (n *Node) importLatestSnapshot(
	ctx context.Context, stores []*historystore.Store, partition protocol.PartitionID, store *storage.PartitionStore, log *storage.Log, outages error, logger *slog.Logger,
) error {
	if len(versions.ListSavepoints(store)) > 0 {
		return nil
	}
	snapshots, err := ListStoredSnapshots(ctx, stores, partition)
	if err != nil {
		logger.Warn("cannot list the snapshots of the history store", "error", err)
		outages = errors.Join(outages, err)
	}
	_, last := log.Bounds()
	snapshots = slices.DeleteFunc(snapshots, func(snapshot historystore.Snapshot) bool { return snapshot.Height > last })
	for len(snapshots) > 0 && ctx.Err() == nil {
		index := historystore.SelectSnapshot(ctx, snapshots)
		snapshot := snapshots[index]
		snapshots = slices.Delete(snapshots, index, index+1)
		logger.Info("importing a snapshot from the history store", "object", snapshot.FormatURL())
		// Without that batch no snapshot helps: the replay waits for it, and then compares it.
		pivot, _ := historystore.NewReader(stores, partition).ReadLoggedHeader(ctx, log, snapshot.Height)
		if _, err = n.readStoredSnapshot(ctx, snapshot, pivot, store); err == nil {
			return store.Err()
		}
		logger.Error("cannot import a snapshot; trying an earlier one", "error", err)
		if errors.Is(err, historystore.ErrDownloadFailed) {
			outages = errors.Join(outages, err)
		}
	}
	if outages != nil && store.Err() == nil {
		return fmt.Errorf("%w: %w", ErrSnapshotUnavailable, outages)
	}
	return store.Err()
}

// checkContinuation returns an error if log ends in a retired epoch, and segment may be of another history. Either can then be forged,
// and a log with both would hide the fork from the replica.
func (n *Node) checkContinuation(ctx context.Context, stores []*historystore.Store, log *storage.Log, segment *historystore.Segment) error {
	_, last := log.Bounds()
	tip, _ := log.ReadHeader(last)
	forkErr := fmt.Errorf("%w: batch %d is of a retired epoch, and no ancestor of %s", errForkedLog, last, segment.URL)
	// The stores can hold more of the fork than the log does.
	for tip != nil && tip.Epoch < n.Verifier.LatestEpoch().Epoch {
		if tip.Height+1 >= segment.Heights.First {
			if segment.GetHeader(tip.Height+1).Parent != tip.ComputeHash() {
				return forkErr
			}
			return nil
		}
		if descendant := historystore.FindDescendant(ctx, stores, tip, segment.Heights.First-1, n.Verifier.LatestEpoch().Epoch); descendant != nil {
			tip = descendant
			continue
		}
		child, hasOtherHistory, err := historystore.FindChildSegment(ctx, stores, tip, false)
		if child == nil {
			if hasOtherHistory || segment.GetHeader(segment.Heights.Last).RefutesEarlierEpoch(tip) {
				return forkErr
			}
			return err
		}
		tip = child.GetHeader(min(child.Heights.Last, segment.Heights.First-1))
	}
	return nil
}

// errForkedLog reports that the log and a history store hold different histories.
var errForkedLog = errors.New("the history store continues another history than the log")

// ExtendForkedLog appends the stored descendants of the last batch of log, if that is after forkHeight. Another archive may have uploaded
// them, and clients may have seen them confirmed. So if isExtended, a replica must examine log again before anything is discarded.
func ExtendForkedLog(ctx context.Context, stores []*historystore.Store, log *storage.Log, forkHeight protocol.BatchHeight) (isExtended bool, _ error) {
	for ; ; isExtended = true {
		_, last := log.Bounds()
		tip, err := log.ReadHeader(last)
		if storage.IsTransient(err) {
			return isExtended, err
		} else if tip == nil || last <= forkHeight {
			return isExtended, nil
		}
		segment, _, err := historystore.FindChildSegment(ctx, stores, tip, true)
		if segment == nil {
			return isExtended, err
		}
		if err := appendSegment(log, segment); err != nil {
			return isExtended, err
		}
	}
}

// appendSegment adds the batches of segment that follow the log, after a gap if necessary.
func appendSegment(log *storage.Log, segment *historystore.Segment) error {
	_, last := log.Bounds()
	if segment.Heights.First > last+1 {
		if err := log.Reset(segment.Heights.First); err != nil {
			return err
		}
	} else if encoded, _, err := log.ReadBatch(last); err == nil {
		if tip, err := codec.Decode[protocol.Certificate](encoded); err == nil {
			if err := checkParent(segment.GetHeader(last+1), &tip.Header); err != nil {
				return fmt.Errorf("%w: %w: %w", storage.ErrIncompatible, errForkedLog, err)
			}
		}
	}
	target := &importTarget{log: log}
	for _, batch := range segment.Batches[max(last+1, segment.Heights.First)-segment.Heights.First:] {
		if err := target.appendBatch(batch.Certificate, batch.Body); err != nil {
			return err
		}
	}
	return target.flushEntries()
}
