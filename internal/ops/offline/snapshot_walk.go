package offline

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// chainsPerTask is the number of consecutive chains that one task verifies.
const chainsPerTask = 64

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
	links []protocol.Certificate
	// store supplies only the keys.
	store  *storage.PartitionStore
	source frameSource
}

// listedChain is an entry of the manifest.
type listedChain struct {
	id    protocol.ChainID
	entry *protocol.ManifestEntry
}

func (w *partitionWalker) verifyPartition(ctx context.Context) (result SnapshotPartition, err error) {
	header := &w.pivot.Header
	result = SnapshotPartition{Partition: header.Partition, Epoch: header.Epoch, SavepointInspection: describeSavepoint(header)}
	var chains []listedChain
	if err = w.verifyPivot(); err == nil {
		chains, err = w.readManifest(ctx)
	}
	if err == nil {
		err = w.verifyChains(ctx, chains)
	}
	if err == nil {
		err = w.verifyTail(ctx)
	}
	if err != nil {
		return result, fmt.Errorf("partition %d at batch %d: %w", header.Partition, header.Height, err)
	}
	for _, listed := range chains {
		result.UnfinishedMessages += listed.entry.UnfinishedMessages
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

type pagesByRef map[merkle.Ref][]byte

func (p pagesByRef) ReadPage(ref merkle.Ref) ([]byte, error) { return p[ref], nil }

func (w *partitionWalker) readManifest(ctx context.Context) (chains []listedChain, err error) {
	root, pages := w.pivot.Header.ManifestRoot, pagesByRef{}
	readPages := func(readItem itemReader) error {
		return walkPages(protocol.ManifestLayout, root, func(ref merkle.Ref) (data []byte, err error) {
			pages[ref], err = readItem(w.store.LocateManifestPage(ref))
			return pages[ref], err
		})
	}
	if err := runTasks(ctx, func(tasks *taskGroup) error { return w.source.startItemTask(tasks, readPages) }); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	iterateErr := merkle.OpenMap(protocol.ManifestLayout, root, pages).Iterate(nil, func(key, value []byte) bool {
		listed := listedChain{id: protocol.DecodeManifestKey(key)}
		if listed.entry, err = codec.Decode[protocol.ManifestEntry](value); err != nil {
			err = fmt.Errorf("chain %d: %w", listed.id, err)
		}
		chains = append(chains, listed)
		return err == nil
	})
	return chains, cmp.Or(iterateErr, err)
}

func (w *partitionWalker) verifyChains(ctx context.Context, chains []listedChain) error {
	return runTasks(ctx, func(tasks *taskGroup) error {
		for chunk := range slices.Chunk(chains, chainsPerTask) {
			if err := w.source.startItemTask(tasks, func(readItem itemReader) error { return w.walkChains(readItem, chunk) }); err != nil {
				return err
			}
		}
		return nil
	})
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

func (w *partitionWalker) walkChains(readItem itemReader, chains []listedChain) error {
	for _, listed := range chains {
		if err := w.walkChain(readItem, listed.id, *listed.entry); err != nil {
			return fmt.Errorf("chain %d: %w", listed.id, err)
		}
	}
	return nil
}

func (w *partitionWalker) walkChain(readItem itemReader, id protocol.ChainID, entry protocol.ManifestEntry) error {
	data, err := readItem(w.store.LocateHead(id, entry.BatchHeight))
	if err != nil {
		return err
	}
	head, err := chain.DecodeHead(id, entry, data)
	if err != nil {
		return err
	}
	for _, child := range head.Children {
		err := walkPages(child.Kind.Layout(), child.Ref, func(ref merkle.Ref) ([]byte, error) {
			return readItem(w.store.LocatePage(id, child.Kind, ref))
		})
		if err != nil {
			return fmt.Errorf("%s: %w", child.Kind, err)
		}
	}
	return nil
}

func walkPages(layout merkle.Layout, ref merkle.Ref, readPage func(merkle.Ref) ([]byte, error)) error {
	if ref.IsZero() {
		return nil
	}
	data, err := readPage(ref)
	if err != nil {
		return err
	}
	children, err := merkle.VerifyPage(layout, ref, data)
	for index := 0; err == nil && index < len(children); index++ {
		err = walkPages(layout, children[index], readPage)
	}
	return err
}
