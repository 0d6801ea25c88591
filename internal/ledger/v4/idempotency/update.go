package idempotency

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Update is the speculative change of a Table by one batch. It follows from the body and the timestamp
// alone, so a node computes it also for the chains that it excludes. It can be reused after Start.
type Update struct {
	// entries is the table's map until Finish, and then the result.
	entries        merkle.Map
	now            protocol.Timestamp
	removed, added []entry
	edits          merkle.Batch
	key, value     []byte
}

// Start begins the change of table by the batch at time now, with the removal of the oldest expired keys.
func (u *Update) Start(table *Table, now protocol.Timestamp) {
	u.entries, u.now = table.entries, now
	u.removed, u.added = u.removed[:0], u.added[:0]
	u.edits.Reset()
	if table.entries.Count() == 0 {
		return
	}
	for oldest := range table.iterateEntries {
		if oldest.Expiry > now || len(u.removed) == v4.MaxBatchKeyRemovals {
			break
		}
		u.removed = append(u.removed, oldest)
		u.key = oldest.AppendTo(u.key[:0])
		u.edits.Delete(u.key)
	}
}

// AddKey records the idempotency key of an applied operation.
func (u *Update) AddKey(operation *protocol.Operation) {
	position := v4.KeyPosition{Expiry: u.now.Add(operation.Idempotency.Lifetime), ID: v4.ComputeKeyID(operation)}
	use := v4.NewKeyUse(operation)
	u.added = append(u.added, entry{position, operation.Chain})
	u.key, u.value = position.AppendTo(u.key[:0]), use.AppendTo(u.value[:0])
	u.edits.Set(u.key, u.value)
}

// Finish returns the root of the map after the batch.
func (u *Update) Finish() merkle.Ref {
	if u.edits.Len() > 0 {
		var err error
		u.entries, err = u.entries.Apply(&u.edits)
		assertInMemory(err)
	}
	return u.entries.Root()
}
