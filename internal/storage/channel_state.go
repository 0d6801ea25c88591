package storage

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
)

// maxDeletedBytes bounds the keys and values that one call of DeleteChannelState reads and deletes. All nodes
// convert at the same time, so gigabytes at once would delay every voter.
const maxDeletedBytes = 16 << 20

var errScanComplete = errors.New("the scan has reached its limit")

// isChannelState reports whether only protocol versions 1 to 3 use k, which is no page of records.
// Version 4 has the maps of its partition under further kinds.
func (k Key) isChannelState() bool {
	const kindOffset = keyPrefixBytes + 8
	return keySpace(k[0]) != spacePage || k[kindOffset] < chain.MapKindCount
}

// DeleteChannelState deletes a bounded part of the heads, the manifest and the pages other than records that protocol versions
// 1 to 3 have stored. No savepoint of those versions may be listed. It reports whether nothing of them is left.
func (p *PartitionStore) DeleteChannelState() (isDone bool, err error) {
	// The manifest is deleted last, so a store without one has nothing left.
	if deletions, _, err := p.listDeletions(1, spaceManifestPage); err != nil || len(deletions) == 0 {
		return err == nil, err
	}
	deletions, isComplete, err := p.listDeletions(maxDeletedBytes, spaceColdChannelPage, spaceHead, spacePage, spaceManifestPage)
	if err != nil {
		return false, err
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if err := p.engine.Write(deletions); err != nil {
		return false, fmt.Errorf("delete %d keys of protocol version 3 from partition %d: %w", len(deletions), p.partition, err)
	}
	return isComplete, nil
}

// listDeletions returns those of the channel state in spaces, until their keys and values reach maxBytes.
func (p *PartitionStore) listDeletions(maxBytes int, spaces ...keySpace) (deletions []Mutation, isComplete bool, err error) {
	for _, space := range spaces {
		err := p.engine.Scan(p.appendPrefix(nil, space), func(key, value []byte) error {
			if copied := Key(key); copied.isChannelState() {
				deletions = append(deletions, Mutation{Key: copied[:]})
				maxBytes -= len(key) + len(value)
			}
			if maxBytes <= 0 {
				return errScanComplete
			}
			return nil
		})
		if errors.Is(err, errScanComplete) {
			return deletions, false, nil
		} else if err != nil {
			return nil, false, fmt.Errorf("list keys of protocol version 3 in partition %d: %w", p.partition, err)
		}
	}
	return deletions, true, nil
}
