package offline

import (
	"context"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// SnapshotPartition describes one verified partition of a snapshot file.
type SnapshotPartition struct {
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
	SavepointInspection
	UnfinishedMessages uint64 `json:"unfinished_messages"`

	// headerHash is set only by readSnapshot.
	headerHash protocol.Hash
}

// partitionWalker reads everything that a node needs to continue from pivot, and
// checks it as a restore from peers does.
type partitionWalker struct {
	verifier *protocol.Verifier
	pivot    *protocol.Certificate
	// links is the result of snapshotHeader.listLinks.
	links  []protocol.Certificate
	source frameSource
}

func (w *partitionWalker) verifyPartition(ctx context.Context) (result SnapshotPartition, err error) {
	header := &w.pivot.Header
	result = SnapshotPartition{Partition: header.Partition, Epoch: header.Epoch, SavepointInspection: describeSavepoint(header)}
	if err = w.verifyPivot(); err == nil {
		result.UnfinishedMessages, err = w.source.readState(ctx, w.verifier, w.pivot)
	}
	if err == nil {
		err = w.verifyTail(ctx)
	}
	if err != nil {
		return result, fmt.Errorf("partition %d at batch %d: %w", header.Partition, header.Height, err)
	}
	return result, nil
}

// verifyPivot requires the votes of a current committee, for the pivot or for the last of its links.
func (w *partitionWalker) verifyPivot() error {
	last := w.pivot
	for index := range w.links {
		if link := &w.links[index].Header; link.Parent != last.Header.ComputeHash() {
			return fmt.Errorf("batch %d does not extend batch %d", link.Height, last.Header.Height)
		}
		last = &w.links[index]
	}
	if latest := w.verifier.LatestEpoch().Epoch; last.Header.Epoch+1 < latest {
		return fmt.Errorf("the committee of epoch %d is retired; the latest epoch is %d", last.Header.Epoch, latest)
	}
	// The pivot's own votes are stored, and served as a proof.
	if last != w.pivot && !w.verifier.IsBeforeTrustRoot(w.pivot.Header.Epoch) {
		if err := w.verifier.VerifyCertificate(w.pivot); err != nil {
			return err
		}
	}
	return w.verifier.VerifyCertificate(last)
}

// verifyTail checks that the batches from the pivot's ReplayFrom lead to the pivot.
func (w *partitionWalker) verifyTail(ctx context.Context) error {
	pivot := &w.pivot.Header
	var headers []*protocol.Header
	err := runTasks(ctx, func(tasks *taskGroup) (err error) {
		for height := pivot.ReplayFrom; err == nil && height <= pivot.Height; height++ {
			header := &protocol.Header{}
			headers = append(headers, header)
			err = w.source.startBatchTask(tasks, height, func(readBatch batchReader) error {
				batch, err := readVerifiedBatch(w.verifier, readBatch, height, nil)
				if err != nil {
					return fmt.Errorf("batch %d: %w", height, err)
				}
				*header = batch.Certificate.Header
				return nil
			})
		}
		return err
	})
	for index := 1; err == nil && index < len(headers); index++ {
		err = checkParent(headers[index], headers[index-1])
	}
	if last := len(headers) - 1; err == nil && last >= 0 && *headers[last] != *pivot {
		err = fmt.Errorf("the log tail ends in header %s, expected %s", headers[last].ComputeHash(), pivot.ComputeHash())
	}
	return err
}
