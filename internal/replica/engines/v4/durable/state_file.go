package durable

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// The frames of a snapshot file depend only on the certified state. docs/internals/rows.md#snapshot-file lists them.

// frameReader returns the next frame. In an export, that is the result of readStored, which it also writes.
// An import never calls readStored.
type frameReader func(readStored func() ([]byte, error)) ([]byte, error)

// frameTask reads and verifies consecutive frames.
type frameTask func(frameReader) error

// stateWalker visits the frames of one savepoint. lease is set for an export, and writer for an import into a store.
type stateWalker struct {
	store    *Store
	lease    *savepoint.Lease
	writer   *rowWriter
	runTasks func([]frameTask) error

	description     savepoint.Description
	unfinishedCount atomic.Uint64
}

// ExportState implements versions.ExportState.
func ExportState(
	network *protocol.Network, pages *storage.PartitionStore, pivot *protocol.Header, runTasks engine.FrameTaskRunner,
) (unfinishedMessages uint64, err error) {
	store, err := Open(pages)
	if err != nil {
		return 0, err
	}
	walker := &stateWalker{store: store, lease: store.AcquireLease(pivot)}
	if walker.lease == nil {
		return 0, fmt.Errorf("the files of the savepoint at batch %d are %w", pivot.Height, storage.ErrNotFound)
	}
	defer walker.lease.Release()
	walker.runTasks = func(tasks []frameTask) error {
		exportTasks := make([]engine.FrameTask, len(tasks))
		for index, task := range tasks {
			exportTasks[index] = func(writeFrame func([]byte) error) error {
				return task(func(readStored func() ([]byte, error)) ([]byte, error) {
					data, err := readStored()
					if err != nil {
						return nil, err
					}
					return data, writeFrame(data)
				})
			}
		}
		return runTasks(exportTasks)
	}
	err = walker.verifyState(network, pivot)
	return walker.unfinishedCount.Load(), err
}

// ImportState implements versions.ImportState. Only a frame's content says how many follow it, so the tasks run in order.
func ImportState(
	network *protocol.Network, pages *storage.PartitionStore, pivot *protocol.Certificate, readFrame func() ([]byte, error),
) (imported engine.ImportedState, err error) {
	walker := &stateWalker{runTasks: func(tasks []frameTask) (err error) {
		for index := 0; err == nil && index < len(tasks); index++ {
			err = tasks[index](func(func() ([]byte, error)) ([]byte, error) { return readFrame() })
		}
		return err
	}}
	if pages != nil {
		if walker.writer, err = newRowWriter(pages); err != nil {
			return imported, err
		}
		imported.Commit = func() error { return walker.writer.commitSavepoint(pivot, walker.description) }
	}
	if err := walker.verifyState(network, &pivot.Header); err != nil {
		if walker.writer != nil {
			walker.writer.restore.Abort()
		}
		return engine.ImportedState{}, err
	}
	imported.UnfinishedMessages = walker.unfinishedCount.Load()
	return imported, nil
}

func (w *stateWalker) verifyState(network *protocol.Network, pivot *protocol.Header) error {
	var outline *manifest.Outline
	var record partition.SavepointRecord
	err := w.runTasks([]frameTask{func(readFrame frameReader) (err error) {
		w.description = savepoint.Description{Height: pivot.Height, ManifestRoot: pivot.ManifestRoot}
		if w.description.OutlineProof, err = readFrame(func() ([]byte, error) { return w.lease.OutlineProof, nil }); err != nil {
			return err
		}
		if outline, err = w.description.OutlineProof.VerifyOutline(pivot.ManifestRoot); err != nil {
			return err
		}
		if w.description.Record, err = readFrame(func() ([]byte, error) { return w.lease.Record, nil }); err != nil {
			return err
		}
		record, err = partition.VerifySavepointRecord(network, pivot, w.description.Record)
		return err
	}})
	if err != nil {
		return err
	}
	w.description.FirstSegment = record.State.Outcomes.ExpiredCount
	w.unfinishedCount.Store(record.State.Refunds.Count)
	var tasks []frameTask
	for _, root := range ListPartitionMaps(&record.State) {
		tasks = append(tasks, func(readFrame frameReader) error { return w.verifyPages(readFrame, root) })
	}
	for index := range outline.Pieces {
		tasks = append(tasks, func(readFrame frameReader) error { return w.verifyChains(readFrame, outline, index) })
	}
	for index, piece := range outcomes.ListPieces(&record.State.Outcomes) {
		tasks = append(tasks, func(readFrame frameReader) error { return w.verifyOutcomes(readFrame, record.Outcomes, index, piece) })
	}
	return w.runTasks(tasks)
}

func (w *stateWalker) verifyPages(readFrame frameReader, root MapRoot) error {
	if root.Ref.IsZero() {
		return nil
	}
	data, err := readFrame(func() ([]byte, error) { return w.store.OpenPages(root.ID).ReadPage(root.Ref) })
	if err != nil {
		return err
	}
	children, err := merkle.VerifyPage(root.ID.Layout(), root.Ref, data)
	if err != nil {
		return fmt.Errorf("%s: %w", root.ID, err)
	}
	if w.writer != nil {
		err = w.writer.writePage(root.ID, merkle.Page{Ref: root.Ref, Data: data})
	}
	for index := 0; err == nil && index < len(children); index++ {
		err = w.verifyPages(readFrame, MapRoot{root.ID, children[index]})
	}
	return err
}

// verifyChains reads the entries of a piece, then the parts of their unfinished records, and then their record pages.
func (w *stateWalker) verifyChains(readFrame frameReader, outline *manifest.Outline, index int) error {
	frames, leaves, err := w.readEntries(readFrame, outline, index)
	if err != nil {
		return err
	}
	var roots []MapRoot
	assembler := pieces.NewAssembler(func(snapshot *v4.Snapshot) {
		w.unfinishedCount.Add(uint64(len(snapshot.Unfinished)))
		if snapshot.Extension != nil {
			roots = append(roots, MapRoot{RecordsOf(snapshot.Chain), snapshot.Extension.Records})
		}
	})
	for _, leaf := range leaves {
		assembler.ExpectChain(leaf)
	}
	var sink pieces.Sink
	if w.writer != nil {
		sink = w.writer.snapshots
	}
	for _, frame := range frames {
		err = cmp.Or(err, assembler.AddChains(frame, sink))
	}
	for _, missing := range assembler.ListMissing(manifest.AllChains) {
		err = cmp.Or(err, w.verifyParts(readFrame, assembler, missing, sink))
		if err != nil {
			return err
		}
	}
	if err == nil && w.writer != nil {
		err = w.writer.flushSnapshots()
	}
	for rootIndex := 0; err == nil && rootIndex < len(roots); rootIndex++ {
		err = w.verifyPages(readFrame, roots[rootIndex])
	}
	return err
}

// readEntries returns the frames with the entries of a piece, and their verified leaves.
func (w *stateWalker) readEntries(readFrame frameReader, outline *manifest.Outline, index int) (frames [][]byte, leaves []manifest.Leaf, err error) {
	var storedChains []protocol.ChainID
	if w.lease != nil {
		if storedChains, err = w.listStoredChains(index); err != nil {
			return nil, nil, err
		}
	}
	for uint64(len(leaves)) < outline.Pieces[index].Root.Count {
		frame, err := readFrame(func() ([]byte, error) {
			data, _, err := w.lease.ReadChains(nil, storedChains[len(leaves):])
			return data, err
		})
		if err != nil {
			return nil, nil, err
		}
		frameLeaves, err := pieces.ComputeLeaves(frame)
		if err != nil || len(frameLeaves) == 0 {
			return nil, nil, fmt.Errorf("piece %d: %w", index, cmp.Or(err, errors.New("a frame has no entry")))
		}
		frames, leaves = append(frames, frame), append(leaves, frameLeaves...)
	}
	return frames, leaves, outline.Pieces[index].Verify(leaves, new(manifest.Update))
}

// listStoredChains fails unless the savepoint has the snapshot of every chain of a piece.
func (w *stateWalker) listStoredChains(index int) (chains []protocol.ChainID, err error) {
	damaged, err := w.lease.ScrubPiece(index)
	if len(damaged) > 0 {
		return nil, fmt.Errorf("the snapshot of chain %d: %w", damaged[0].Chain, storage.ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	data, err := w.lease.ReadLeaves(nil, index)
	for chain, size := pieces.MeasureEntry(data); size > 0; chain, size = pieces.MeasureEntry(data) {
		if _, isUnsaved := w.lease.FindUnsaved(chain); isUnsaved {
			return nil, fmt.Errorf("the snapshot of chain %d: %w", chain, storage.ErrNotFound)
		}
		chains, data = append(chains, chain), data[size:]
	}
	return chains, err
}

func (w *stateWalker) verifyParts(readFrame frameReader, assembler *pieces.Assembler, missing pieces.MissingChain, sink pieces.Sink) error {
	if missing.Parts == nil {
		return fmt.Errorf("%w: chain %d has only a leaf", pieces.ErrInvalid, missing.Chain)
	}
	for _, index := range missing.Parts {
		data, err := readFrame(func() ([]byte, error) { return w.lease.ReadPart(missing.Leaf, index) })
		if err == nil {
			err = assembler.AddPart(missing.Chain, index, data, sink)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *stateWalker) verifyOutcomes(readFrame frameReader, loader *outcomes.Loader, index int, piece outcomes.Piece) (err error) {
	segments := make([][]byte, piece.End-piece.Start)
	if w.lease != nil {
		if segments, err = ReadOutcomePiece(w.lease, piece); err != nil {
			return err
		}
	}
	for offset := 0; err == nil && offset < len(segments); offset++ {
		segments[offset], err = readFrame(func() ([]byte, error) { return segments[offset], nil })
	}
	if err == nil {
		_, err = loader.VerifyPiece(index, segments)
	}
	for offset := 0; err == nil && w.writer != nil && offset < len(segments); offset++ {
		err = w.writer.WriteSegment(piece.Start+uint64(offset), segments[offset])
	}
	return err
}
