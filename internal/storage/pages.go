package storage

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// SavePages atomically stores added, and lists removed as not needed by any savepoint at or above height.
// They are visible on return and durable after Sync.
func (p *PartitionStore) SavePages(height protocol.BatchHeight, added []Item, removed []Key) error {
	change := storeChange{height: height}
	for _, item := range added {
		change.setKey(item.Key, item.Data)
	}
	for _, key := range removed {
		change.markObsolete(key)
	}
	if err := p.writeChange(&change); err != nil {
		return fmt.Errorf("save %d pages of partition %d: %w", len(added), p.partition, err)
	}
	return nil
}

// DrawChainSave returns the outcome that fault injection gives the save of one checkpoint of chain.
func (s *Store) DrawChainSave(chain protocol.ChainID) fault.WriteOutcome {
	return s.faults.DrawChainSave(chain)
}

// HasSameMap reports whether k and other, which are results of LocatePage, belong to one map.
func (k Key) HasSameMap(other Key) bool {
	const mapPrefixBytes = keyPrefixBytes + 8 + 1
	return [mapPrefixBytes]byte(k[:]) == [mapPrefixBytes]byte(other[:])
}
