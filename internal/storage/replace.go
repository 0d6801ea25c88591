package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ListChainPages returns the key of every stored page of chain id, in order.
func (p *PartitionStore) ListChainPages(id protocol.ChainID) ([]Key, error) {
	var keys []Key
	for _, space := range [...]keySpace{spacePage, spaceColdChannelPage, spaceRecordPage} {
		err := p.engine.Scan(binary.BigEndian.AppendUint64(p.appendPrefix(nil, space), uint64(id)), func(key, _ []byte) error {
			keys = append(keys, Key(key))
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("list pages of chain %d: %w", id, err)
		}
	}
	return keys, nil
}

// MarkObsolete lets CollectGarbage delete keys, which no savepoint at or above height needs.
func (p *PartitionStore) MarkObsolete(height protocol.BatchHeight, keys []Key) error {
	if len(keys) == 0 {
		return nil
	}
	change := storeChange{height: height}
	for _, key := range keys {
		change.markObsolete(key)
	}
	if err := p.writeChange(&change); err != nil {
		return fmt.Errorf("mark %d keys of partition %d as obsolete: %w", len(keys), p.partition, err)
	}
	return nil
}
