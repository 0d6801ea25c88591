package storage

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
)

// maxDeletedKeys bounds the keys that one call of DeleteChannelState deletes.
const maxDeletedKeys = 1 << 16

var errScanComplete = errors.New("the scan has enough keys")

// isChannelState reports whether only protocol versions 1 to 3 use k. Version 4 keeps their record pages, and has
// the maps of its partition under further kinds.
func (k Key) isChannelState() bool {
	const kindOffset = keyPrefixBytes + 8
	return keySpace(k[0]) != spacePage || k[kindOffset] < chain.MapKindCount
}

// DeleteChannelState deletes a bounded part of the heads, the manifest and the pages other than records that protocol versions
// 1 to 3 have stored. No savepoint of those versions may be listed. It reports whether nothing of them is left.
func (p *PartitionStore) DeleteChannelState() (isDone bool, err error) {
	// The manifest is deleted last, so a store without one has nothing left.
	mutations, err := p.appendDeletions(nil, spaceManifestPage, 1)
	if err != nil || len(mutations) == 0 {
		return err == nil, err
	}
	mutations = nil
	for _, space := range [...]keySpace{spaceColdChannelPage, spaceHead, spacePage, spaceManifestPage} {
		if mutations, err = p.appendDeletions(mutations, space, maxDeletedKeys); err != nil {
			return false, err
		}
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if err := p.engine.Write(mutations); err != nil {
		return false, fmt.Errorf("delete %d keys of protocol version 3 from partition %d: %w", len(mutations), p.partition, err)
	}
	return len(mutations) < maxDeletedKeys, nil
}

// appendDeletions appends the deletion of the channel state in space, until mutations has maxCount elements.
func (p *PartitionStore) appendDeletions(mutations []Mutation, space keySpace, maxCount int) ([]Mutation, error) {
	err := p.engine.Scan(p.appendPrefix(nil, space), func(key, _ []byte) error {
		if len(mutations) >= maxCount {
			return errScanComplete
		}
		if copied := Key(key); copied.isChannelState() {
			mutations = append(mutations, Mutation{Key: copied[:]})
		}
		return nil
	})
	if err != nil && !errors.Is(err, errScanComplete) {
		return nil, fmt.Errorf("list keys of protocol version 3 in partition %d: %w", p.partition, err)
	}
	return mutations, nil
}
