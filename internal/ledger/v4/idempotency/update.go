package idempotency

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Update is the speculative change of a Table by one batch. It follows from the body and the header
// alone, so a node computes it also for the chains that it excludes. It can be reused after Start.
type Update struct {
	// entries is the table's map until Finish, and then the result.
	entries merkle.Map
	height  protocol.BatchHeight
	now     protocol.Timestamp
	uses    []expiringUse
	// The values of added are in values.
	removed, added []v4.KeyGroup
	values         []byte
	edits          merkle.Batch
}

type expiringUse struct {
	v4.KeyUse
	expiry protocol.Timestamp
}

// Start begins the change of table by the batch at height and time now, with the removal of the oldest expired keys.
func (u *Update) Start(table *Table, height protocol.BatchHeight, now protocol.Timestamp) {
	clear(u.removed)
	u.entries, u.height, u.now = table.entries, height, now
	u.uses, u.removed, u.added, u.values = u.uses[:0], u.removed[:0], u.added[:0], u.values[:0]
	u.edits.Reset()
	if table.entries.Count() == 0 {
		return
	}
	removedBytes := 0
	for oldest := range table.iterateGroups {
		if oldest.Position.Expiry() > now || removedBytes >= v4.BatchKeyRemovalBytes {
			break
		}
		u.removed, removedBytes = append(u.removed, oldest), removedBytes+len(oldest.Value)
		u.edits.Delete(u.removed[len(u.removed)-1].Position[:])
	}
}

// AddKey records the idempotency key of an applied operation. The calls have the order of the body.
func (u *Update) AddKey(operation *protocol.Operation) {
	u.uses = append(u.uses, expiringUse{v4.NewKeyUse(operation), u.now.Add(operation.Idempotency.Lifetime)})
}

// Finish returns the root of the map after the batch.
func (u *Update) Finish() merkle.Ref {
	slices.SortStableFunc(u.uses, func(a, b expiringUse) int { return cmp.Compare(a.expiry, b.expiry) })
	for rest, index := u.uses, uint16(0); len(rest) > 0; index++ {
		rest = rest[u.addGroup(rest, index):]
	}
	if u.edits.Len() > 0 {
		var err error
		u.entries, err = u.entries.Apply(&u.edits)
		assertInMemory(err)
	}
	return u.entries.Root()
}

// addGroup adds a group with the first useCount of uses. index can wrap only among groups of different expiries.
func (u *Update) addGroup(uses []expiringUse, index uint16) (useCount int) {
	start, expiry := len(u.values), uses[0].expiry
	for previous := expiry; useCount < min(len(uses), v4.MaxGroupKeys) && uses[useCount].expiry == expiry; useCount++ {
		u.values = uses[useCount].AppendTo(u.values, previous)
		previous = uses[useCount].OperationID.Timestamp()
	}
	u.added = append(u.added, v4.KeyGroup{Position: v4.NewKeyGroupPosition(expiry, u.height, index), Value: u.values[start:]})
	group := &u.added[len(u.added)-1]
	u.edits.Set(group.Position[:], group.Value)
	return useCount
}
