package partition

import (
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// chainSet holds the current version of each chain. It is the account.Source of their drafts.
type chainSet struct {
	table *rows.Table
	// details has an element for each available chain whose ExtensionHash is not zero, unless roots has it.
	details cpucache.Map[protocol.ChainID, *account.Details]
	roots   recordRoots
	// restricted holds the chains whose details restrict payments. The payments of the others do not read their details.
	restricted map[protocol.ChainID]bool
	// unavailable holds the error of each chain whose row, if it has one, must not be used.
	unavailable map[protocol.ChainID]error
	// missedBlocks holds the hash of an unavailable chain's latest block, if its row does not reflect that block.
	missedBlocks map[protocol.ChainID]v4.Hash
	pages        Pages
}

func newChainSet(pages Pages) chainSet {
	return chainSet{
		restricted: map[protocol.ChainID]bool{}, unavailable: map[protocol.ChainID]error{},
		missedBlocks: map[protocol.ChainID]v4.Hash{}, pages: pages,
	}
}

// GetDetails implements account.Source.
func (s *chainSet) GetDetails(chain protocol.ChainID) *account.Details {
	details, _ := s.details.Get(chain)
	return details
}

// GetRecordsRoot implements account.Source.
func (s *chainSet) GetRecordsRoot(chain protocol.ChainID) merkle.Ref {
	if s.roots.isEmpty() {
		return merkle.Ref{} // In a large table, the lookup misses the CPU cache.
	}
	slot, _ := s.table.Find(chain)
	return s.roots.getRoot(slot)
}

// setRecordsRoot replaces the details of a chain whose extension has only the stored records with root.
func (s *chainSet) setRecordsRoot(chain protocol.ChainID, root merkle.Ref) {
	slot, _ := s.table.Find(chain)
	s.roots.setRoot(slot, root)
	s.details.Delete(chain)
}

// OpenRecordPages implements account.Source.
func (s *chainSet) OpenRecordPages(chain protocol.ChainID) merkle.PageSource {
	return s.pages.OpenRecordPages(chain)
}

// checkAvailable returns nil, or an error that wraps ErrChainUnavailable.
func (s *chainSet) checkAvailable(chain protocol.ChainID) error {
	if len(s.unavailable) == 0 {
		return nil
	}
	return s.unavailable[chain]
}

func (s *chainSet) disableChain(chain protocol.ChainID, cause error) {
	if s.unavailable[chain] == nil {
		s.unavailable[chain] = fmt.Errorf("%w: chain %d: %w", ErrChainUnavailable, chain, cause)
	}
}

// missBlock records a certified block that the row of chain will not reflect, which makes the chain unavailable.
func (s *chainSet) missBlock(chain protocol.ChainID, blockHash v4.Hash, cause error) {
	s.disableChain(chain, cause)
	s.missedBlocks[chain] = blockHash
}

func (s *chainSet) listUnavailable() []protocol.ChainID {
	return slices.Sorted(maps.Keys(s.unavailable))
}

// prefetchRow accepts rows.NoSlot. The prefetches of FindSlots reach only an outer cache, if a batch is large or its core is shared.
func (s *chainSet) prefetchRow(slot rows.Slot) {
	if slot != rows.NoSlot {
		s.table.PrefetchRow(slot)
	}
}

// loadDraft sets draft to the chain at slot, which is rows.NoSlot for a chain that is not open.
func (s *chainSet) loadDraft(draft *account.Draft, chain protocol.ChainID, slot rows.Slot) {
	if slot == rows.NoSlot {
		*draft = account.Draft{Row: account.NewAbsentRow(chain)}
	} else {
		*draft = account.Draft{Row: *s.table.GetRow(slot), IsUnrestricted: !s.restricted[chain]}
	}
}

// storeDraft makes draft the current version of its chain.
func (s *chainSet) storeDraft(draft *account.Draft, slot rows.Slot) {
	if slot == rows.NoSlot {
		slot = s.table.Insert(draft.Chain)
	}
	*s.table.GetRow(slot) = draft.Row
	if details := draft.GetChangedDetails(); details != nil {
		s.storeDetails(&draft.Row, details)
	}
}

func (s *chainSet) storeDetails(row *v4.Row, details *account.Details) {
	if row.ExtensionHash.IsZero() {
		s.details.Delete(row.Chain)
		delete(s.restricted, row.Chain)
	} else {
		s.setDetails(row.Chain, details)
	}
}

func (s *chainSet) setDetails(chain protocol.ChainID, details *account.Details) {
	s.details.Set(chain, details)
	if details.RestrictsPayments() {
		s.restricted[chain] = true
	} else {
		delete(s.restricted, chain)
	}
}
