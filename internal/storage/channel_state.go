package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

var errScanComplete = errors.New("the scan has read its first key")

// listChannelRanges returns the keys that only protocol versions 1 to 3 use. Each range starts with the prefix of its key space.
func (p *PartitionStore) listChannelRanges() []KeyRange {
	// Version 4 has the maps of its partition under further kinds of the admin chain, which has the highest ID.
	firstKept := p.LocatePage(protocol.AdminChain, chain.MapKindCount, merkle.Ref{})
	ranges := []KeyRange{{p.appendPrefix(nil, spacePage), firstKept[:]}}
	for _, space := range [...]keySpace{spaceManifestPage, spaceHead, spaceColdChannelPage} {
		ranges = append(ranges, computePrefixRange(p.appendPrefix(nil, space)))
	}
	return ranges
}

// RemoveChannelKeys returns keys without those that DeleteChannelState deletes, and modifies the slice.
func (p *PartitionStore) RemoveChannelKeys(keys []Key) []Key {
	ranges := p.listChannelRanges()
	return slices.DeleteFunc(keys, func(key Key) bool { return containsKey(ranges, key[:]) })
}

// DeleteChannelState deletes the heads, the manifest and the pages other than records that protocol versions 1 to 3
// have stored. No savepoint of those versions may be listed. Its time does not depend on their size.
func (p *PartitionStore) DeleteChannelState() error {
	ranges, isFound := p.listChannelRanges(), false
	for _, scanned := range ranges {
		err := p.engine.Scan(scanned.Start, func(key, _ []byte) error {
			isFound = isFound || containsKey(ranges, key)
			return errScanComplete
		})
		if err != nil && !errors.Is(err, errScanComplete) {
			return fmt.Errorf("find the state of protocol version 3 in partition %d: %w", p.partition, err)
		}
	}
	if !isFound {
		return nil
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if err := p.engine.DeleteRanges(ranges); err != nil {
		return fmt.Errorf("delete the state of protocol version 3 from partition %d: %w", p.partition, err)
	}
	// Version 4 does not use the cache, so nothing would replace its pages. A partition that has not converted yet fills it again.
	return p.PageCache.Close()
}
