package storage

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

var errKeyFound = errors.New("the scan has found a key")

// DeleteChannelState deletes the heads, the manifest and the pages other than records that protocol versions 1 to 3
// have stored. No savepoint of those versions may be listed. Its time does not depend on their size.
func (p *PartitionStore) DeleteChannelState() error {
	// The deletion is atomic, so a store without a manifest has nothing left.
	err := p.engine.Scan(p.appendPrefix(nil, spaceManifestPage), func(_, _ []byte) error { return errKeyFound })
	if !errors.Is(err, errKeyFound) {
		return err
	}
	// Version 4 has the maps of its partition under further kinds of the admin chain, which has the highest ID.
	firstKept := p.LocatePage(protocol.AdminChain, chain.MapKindCount, merkle.Ref{})
	ranges := []KeyRange{{p.appendPrefix(nil, spacePage), firstKept[:]}}
	for _, space := range [...]keySpace{spaceManifestPage, spaceHead, spaceColdChannelPage} {
		ranges = append(ranges, computePrefixRange(p.appendPrefix(nil, space)))
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if err := p.engine.DeleteRanges(ranges); err != nil {
		return fmt.Errorf("delete the state of protocol version 3 from partition %d: %w", p.partition, err)
	}
	return nil
}
