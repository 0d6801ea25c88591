package v3

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// In a snapshot file, each stored item is a frame: the pages of the manifest, and then the head and the pages of each chain, parents first.

const (
	// ChainsPerTask is the number of consecutive chains that one task verifies.
	ChainsPerTask = 64
	// importGroupBytes is the amount of one key space that is imported at once.
	importGroupBytes = 8 << 20
)

type itemReader func(storage.Key) ([]byte, error)

// itemTask reads and verifies consecutive items.
type itemTask func(itemReader) error

// ExportState implements versions.ExportState.
func ExportState(store *storage.PartitionStore, pivot *protocol.Header, runTasks engine.FrameTaskRunner) (unfinishedMessages uint64, err error) {
	walker := stateWalker{pivot, store, func(tasks []itemTask) error {
		frameTasks := make([]engine.FrameTask, len(tasks))
		for index, task := range tasks {
			frameTasks[index] = func(writeFrame func([]byte) error) error {
				return task(func(key storage.Key) ([]byte, error) {
					data, err := store.Read(key)
					return data, cmp.Or(err, writeFrame(data))
				})
			}
		}
		return runTasks(frameTasks)
	}}
	return walker.verifyState()
}

// ImportState implements versions.ImportState. Only an item's content says how many frames follow it, so the tasks run in order.
func ImportState(store *storage.PartitionStore, pivot *protocol.Certificate, readFrame func() ([]byte, error)) (imported engine.ImportedState, err error) {
	importer := &itemImporter{store: store}
	readItem := func(key storage.Key) ([]byte, error) {
		data, err := readFrame()
		if err == nil && store != nil {
			err = importer.addItem(storage.Item{Key: key, Data: data})
		}
		return data, err
	}
	walker := stateWalker{&pivot.Header, cmp.Or(store, &storage.PartitionStore{}), func(tasks []itemTask) (err error) {
		for index := 0; err == nil && index < len(tasks); index++ {
			err = tasks[index](readItem)
		}
		return err
	}}
	imported.UnfinishedMessages, err = walker.verifyState()
	if err == nil && store != nil {
		imported.Commit = func() error { return importer.commitSavepoint(pivot) }
	}
	return imported, err
}

// itemImporter writes items in groups of one key space.
type itemImporter struct {
	store      *storage.PartitionStore
	groups     [storage.KeySpaceCount][]storage.Item
	groupBytes [storage.KeySpaceCount]int
}

func (i *itemImporter) addItem(item storage.Item) error {
	space := item.Key.Space()
	i.groups[space] = append(i.groups[space], item)
	i.groupBytes[space] += len(item.Data)
	if i.groupBytes[space] < importGroupBytes {
		return nil
	}
	return i.flushGroup(space)
}

func (i *itemImporter) flushGroup(space int) error {
	items := i.groups[space]
	if len(items) == 0 {
		return nil
	}
	i.groups[space], i.groupBytes[space] = nil, 0
	return i.store.Import(items)
}

func (i *itemImporter) commitSavepoint(pivot *protocol.Certificate) error {
	for space := range storage.KeySpaceCount {
		if err := i.flushGroup(space); err != nil {
			return err
		}
	}
	return i.store.CommitRestore(&storage.Savepoint{Certificate: pivot}, nil)
}

// stateWalker reads every item of the state at pivot, and checks it as a restore from peers does.
type stateWalker struct {
	pivot *protocol.Header
	// store supplies only the keys.
	store    *storage.PartitionStore
	runTasks func([]itemTask) error
}

// listedChain is an entry of the manifest.
type listedChain struct {
	id    protocol.ChainID
	entry *protocol.ManifestEntry
}

func (w *stateWalker) verifyState() (unfinishedMessages uint64, err error) {
	chains, err := w.readManifest()
	if err != nil {
		return 0, err
	}
	var tasks []itemTask
	for chunk := range slices.Chunk(chains, ChainsPerTask) {
		tasks = append(tasks, func(readItem itemReader) error { return w.walkChains(readItem, chunk) })
	}
	for _, listed := range chains {
		unfinishedMessages += listed.entry.UnfinishedMessages
	}
	return unfinishedMessages, w.runTasks(tasks)
}

type pagesByRef map[merkle.Ref][]byte

func (p pagesByRef) ReadPage(ref merkle.Ref) ([]byte, error) { return p[ref], nil }

func (w *stateWalker) readManifest() (chains []listedChain, err error) {
	root, pages := w.pivot.ManifestRoot, pagesByRef{}
	readPages := func(readItem itemReader) error {
		return walkPages(protocol.ManifestLayout, root, func(ref merkle.Ref) (data []byte, err error) {
			pages[ref], err = readItem(w.store.LocateManifestPage(ref))
			return pages[ref], err
		})
	}
	if err := w.runTasks([]itemTask{readPages}); err != nil {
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

func (w *stateWalker) walkChains(readItem itemReader, chains []listedChain) error {
	for _, listed := range chains {
		if err := w.walkChain(readItem, listed.id, *listed.entry); err != nil {
			return fmt.Errorf("chain %d: %w", listed.id, err)
		}
	}
	return nil
}

func (w *stateWalker) walkChain(readItem itemReader, id protocol.ChainID, entry protocol.ManifestEntry) error {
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
