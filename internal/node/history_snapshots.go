package node

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// snapshotRetryDelay follows a failed upload, which may have read the whole state.
const snapshotRetryDelay = 10 * time.Second

// snapshotState is what an archive knows about the stored snapshots of one partition.
type snapshotState struct {
	mutex sync.Mutex
	// nextUploadTimes holds, for each store, the ledger time from which a savepoint may need an upload.
	nextUploadTimes []protocol.Timestamp
	uploadErrs      []error
	scrubErr        error
	// invalid holds the snapshots that failed in the last scrub.
	invalid []historystore.Snapshot
	// isScrubbed is set after the first scrub. Only the scrubs use it.
	isScrubbed bool
}

func (s *snapshotState) getSnapshotError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(errors.Join(s.uploadErrs...), s.scrubErr)
}

// uploadDueSnapshots gives one store a snapshot of each partition for each history.snapshot_interval of ledger time.
func (n *node) uploadDueSnapshots(storeIndex int) {
	store := n.history.stores[storeIndex]
	interval := protocol.Timestamp(time.Duration(n.config.History.SnapshotInterval).Milliseconds())
	for _, id := range n.partitionIDs {
		p, status := n.history.partitions[id], n.replicas.Load().partitions[id].replica.Status()
		savepoints := versions.ListSavepoints(p.store)
		if status.Phase != replica.PhaseReady || len(savepoints) == 0 {
			continue
		}
		savepoint := savepoints[len(savepoints)-1]
		header := &savepoint.Header
		p.mutex.Lock()
		isDue, invalid := header.Timestamp >= p.nextUploadTimes[storeIndex], p.invalid
		p.mutex.Unlock()
		if first, _ := p.log.Bounds(); !isDue || header.Height == 0 || len(savepoint.Unsaved) > 0 || first > header.ReplayFrom {
			continue
		}
		periodStart := header.Timestamp - header.Timestamp%interval
		unpin := p.PinSavepoint(store, header.Height)
		listed, err := store.ListSnapshots(n.history.ctx, id)
		if err == nil && !slices.ContainsFunc(listed, func(s historystore.Snapshot) bool { return s.Timestamp >= periodStart && !slices.Contains(invalid, s) }) {
			err = n.uploadSnapshot(p, historystore.Snapshot{Store: store, KnownBatch: protocol.NewKnownBatch(header)}, savepoint.Certificate)
		}
		unpin()
		p.mutex.Lock()
		p.uploadErrs[storeIndex], p.nextUploadTimes[storeIndex] = err, periodStart+interval
		if err != nil {
			p.nextUploadTimes[storeIndex] = header.Timestamp.Add(snapshotRetryDelay)
		}
		p.mutex.Unlock()
	}
}

func (n *node) uploadSnapshot(p *historyPartition, target historystore.Snapshot, pivot *protocol.Certificate) error {
	if err := p.CheckAppliedCut(n.history.ctx, target.Store, target.KnownBatch); err != nil {
		return err
	}
	if err := n.history.files.UploadSnapshot(n.history.ctx, target, pivot, p.store, p.log); err != nil {
		return err
	}
	byteCount, err := n.history.files.VerifyStoredSnapshot(n.history.ctx, target, &pivot.Header)
	if err == nil {
		n.logger.Info("stored a snapshot", "object", target.FormatURL(), "bytes", byteCount)
	}
	return err
}

// scrubSnapshots verifies every stored snapshot, from the latest, and copies a valid one to each store that lacks it.
func (n *node) scrubSnapshots() {
	for _, id := range n.partitionIDs {
		p := n.history.partitions[id]
		listed, failures := offline.ListStoredSnapshots(n.history.ctx, n.history.stores, id)
		var invalid []historystore.Snapshot
		for index, snapshot := range slices.Backward(listed) {
			if index > 0 && listed[index-1].KnownBatch == snapshot.KnownBatch || n.history.ctx.Err() != nil {
				continue
			}
			failed, err := n.scrubSnapshotCopies(snapshot.KnownBatch, listed)
			invalid, failures = append(invalid, failed...), errors.Join(failures, err)
			p.mutex.Lock()
			if err != nil {
				p.invalid, p.scrubErr = invalid, failures
				clear(p.nextUploadTimes)
			}
			p.mutex.Unlock()
		}
		p.mutex.Lock()
		p.invalid, p.scrubErr = invalid, failures
		clear(p.nextUploadTimes) // The latest snapshot may have disappeared.
		p.mutex.Unlock()
		p.isScrubbed = true
	}
}

// scrubSnapshotCopies returns the copies of the snapshot at pivot that stay invalid or absent.
func (n *node) scrubSnapshotCopies(pivot protocol.KnownBatch, listed []historystore.Snapshot) (failed []historystore.Snapshot, failures error) {
	h := n.history
	header, err := h.partitions[pivot.Partition].ReadHeader(h.ctx, pivot.Height)
	if errors.Is(err, storage.ErrNotFound) {
		return nil, nil // Another archive is ahead, so a later pass verifies its snapshot.
	} else if err != nil {
		return nil, err
	}
	var valid *historystore.Snapshot
	for _, store := range h.stores {
		snapshot := historystore.Snapshot{Store: store, KnownBatch: pivot}
		byteCount, err := h.files.VerifyStoredSnapshot(h.ctx, snapshot, header)
		if err == nil {
			valid = &snapshot
		} else {
			failed, failures = append(failed, snapshot), errors.Join(failures, err)
			if slices.Contains(listed, snapshot) && h.ctx.Err() == nil {
				n.logger.Error("the history store has an unreadable snapshot", "error", err)
			}
		}
		bytesPerSecond := n.tuning.Replica.LogScrubBytesPerSecond
		if h.partitions[pivot.Partition].isScrubbed {
			bytesPerSecond = store.GetRescrubRate(bytesPerSecond)
		}
		async.Sleep(h.ctx, time.Duration(float64(byteCount)/float64(bytesPerSecond)*float64(time.Second)))
	}
	if valid == nil {
		return failed, failures
	}
	failures = nil
	failed = slices.DeleteFunc(failed, func(target historystore.Snapshot) bool {
		if err := h.partitions[pivot.Partition].CheckAppliedCut(h.ctx, target.Store, pivot); err != nil {
			failures = errors.Join(failures, err)
			return false
		}
		err := target.WriteContent(h.ctx, func(output io.Writer) error {
			return valid.ReadContent(h.ctx, func(content io.Reader) error {
				_, err := io.Copy(output, content)
				return err
			})
		})
		if err == nil {
			_, err = h.files.VerifyStoredSnapshot(h.ctx, target, header)
		}
		failures = errors.Join(failures, err)
		if err == nil {
			n.logger.Info("wrote an object of the history store from another copy", "object", target.FormatURL())
		}
		return err == nil
	})
	return failed, failures
}
