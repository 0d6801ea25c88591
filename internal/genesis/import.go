package genesis

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// importGroupBytes is the size at which buffered items are written to the store.
const importGroupBytes = 8 << 20

// ImportPartition durably stores the state of partition at height 0 as the only
// savepoint of store. It commits nothing unless accounts match document.
func ImportPartition(document *protocol.Genesis, partition protocol.PartitionID, accounts Accounts, store *storage.PartitionStore) error {
	writer := &storeWriter{store: store}
	root, err := buildPartition(document, partition, accounts, writer)
	if err != nil {
		return err
	}
	if expected := document.ManifestRoots[partition]; root != expected {
		return fmt.Errorf("the accounts file does not belong to this genesis: partition %d has manifest root %s, expected %s",
			partition, root.Hash, expected.Hash)
	}
	for space := range writer.groups {
		if err := writer.flushGroup(&writer.groups[space]); err != nil {
			return err
		}
	}
	return store.CommitRestore(&storage.Savepoint{Certificate: document.Certificate(partition)}, nil)
}

// storeWriter buffers each key space separately, so that the key ranges of
// its imports do not overlap.
type storeWriter struct {
	store  *storage.PartitionStore
	groups [storage.KeySpaceCount]itemGroup
}

type itemGroup struct {
	items []storage.Item
	bytes int
}

func (w *storeWriter) writeHead(id protocol.ChainID, head []byte) error {
	return w.addItem(w.store.LocateHead(id, 0), head)
}

func (w *storeWriter) writePage(id protocol.ChainID, kind chain.MapKind, page merkle.Page) error {
	return w.addItem(w.store.LocatePage(id, kind, page.Ref), page.Data)
}

func (w *storeWriter) writeManifestPage(page merkle.Page) error {
	return w.addItem(w.store.LocateManifestPage(page.Ref), page.Data)
}

func (w *storeWriter) addItem(key storage.Key, data []byte) error {
	group := &w.groups[key.Space()]
	group.items = append(group.items, storage.Item{Key: key, Data: data})
	if group.bytes += len(key) + len(data); group.bytes < importGroupBytes {
		return nil
	}
	return w.flushGroup(group)
}

func (w *storeWriter) flushGroup(group *itemGroup) error {
	items := group.items
	*group = itemGroup{}
	if len(items) == 0 {
		return nil
	}
	return w.store.Import(items)
}
