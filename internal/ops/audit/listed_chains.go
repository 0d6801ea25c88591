package audit

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// An audit from state keeps a chain only in its listedPages, at 64 bytes for each answer, while the chain is idle: every
// page that covers it has the same state for it, no client has read it, and the replay has not touched it. Such answers
// agree with each other and with the replay. getChain gives any other chain its model and its observations.

type listedChain = nodepool.ChainSummary

// listedPage is the range of chains that one answer covers, and the chains that it lists, in ascending order.
type listedPage struct {
	witness
	start, last protocol.ChainID
	chains      []listedChain
}

// chainListing is the pages of one node. They do not overlap, and ascend once the node has been listed.
type chainListing []listedPage

func (p *listedPage) findChain(id protocol.ChainID) (index int, found bool) {
	index = sort.Search(len(p.chains), func(index int) bool { return p.chains[index].ID >= id })
	return index, index < len(p.chains) && p.chains[index].ID == id
}

// selectPages returns the pages from the first one that ends at or after id.
func (l chainListing) selectPages(id protocol.ChainID) chainListing {
	return l[sort.Search(len(l), func(index int) bool { return l[index].last >= id }):]
}

// findChain returns nil if l does not list id.
func (l chainListing) findChain(id protocol.ChainID) (*listedChain, witness) {
	if pages := l.selectPages(id); len(pages) > 0 {
		if index, found := pages[0].findChain(id); found {
			return &pages[0].chains[index], pages[0].witness
		}
	}
	return nil, witness{}
}

func (l chainListing) iterateRange(start, last protocol.ChainID) iter.Seq[*listedChain] {
	return func(yield func(*listedChain) bool) {
		for _, page := range l.selectPages(start) {
			for index, _ := page.findChain(start); index < len(page.chains); index++ {
				if page.chains[index].ID > last || !yield(&page.chains[index]) {
					return
				}
			}
		}
	}
}

func (l chainListing) iterateChains() iter.Seq[*listedChain] {
	return l.iterateRange(0, math.MaxUint64)
}

func (l chainListing) countChains() (count int) {
	for _, page := range l {
		count += len(page.chains)
	}
	return count
}

// getChainAt needs a rank below countChains.
func (l chainListing) getChainAt(rank int) protocol.ChainID {
	for ; rank >= len(l[0].chains); l = l[1:] {
		rank -= len(l[0].chains)
	}
	return l[0].chains[rank].ID
}

// iterateListings returns the full listing and then the others.
func (p *partition) iterateListings() iter.Seq[chainListing] {
	return func(yield func(chainListing) bool) {
		if yield(p.fullListing) {
			slices.Values(p.otherListings)(yield)
		}
	}
}

func (p *partition) addListedObservation(chain *listedChain, from witness) {
	p.addObservation(chain.ID, chainState{chain.Height, chain.StateHash, chain.Balance, chain.OutboxMessages}, from)
}

// indexListings compares the answers about each chain with each other, and schedules their comparison with the replay.
func (p *partition) indexListings() {
	if !p.hasFullModel {
		p.loadContestedChains()
		return
	}
	for listing := range p.iterateListings() {
		for _, page := range listing {
			for index := range page.chains {
				p.addListedObservation(&page.chains[index], page.witness)
			}
		}
	}
	for _, latest := range p.observations {
		p.indexObservations(latest)
	}
}

// loadContestedChains loads the chains that a client has read, and those on which a page differs from the full listing.
func (p *partition) loadContestedChains() {
	for _, id := range slices.Collect(maps.Keys(p.observations)) {
		p.getChain(id)
	}
	for _, page := range slices.Concat(p.otherListings...) {
		remaining := page.chains
		for expected := range p.fullListing.iterateRange(page.start, page.last) {
			for ; len(remaining) > 0 && remaining[0].ID < expected.ID; remaining = remaining[1:] {
				p.getChain(remaining[0].ID)
			}
			if len(remaining) > 0 && remaining[0] == *expected {
				remaining = remaining[1:]
			} else {
				p.getChain(expected.ID)
			}
		}
		for index := range remaining {
			p.getChain(remaining[index].ID)
		}
	}
}

// loadListedChain starts the model of a chain from the full listing, and indexes every answer about it.
func (p *partition) loadListedChain(id protocol.ChainID, chain *chainModel) {
	if listed, _ := p.fullListing.findChain(id); listed != nil {
		chain.startHeight, chain.height = listed.Height, listed.Height
		chain.startBalance = listed.Balance
	}
	for listing := range p.iterateListings() {
		if listed, from := listing.findChain(id); listed != nil {
			p.addListedObservation(listed, from)
		}
	}
	if latest := p.observations[id]; latest != nil {
		p.indexObservations(latest)
	}
}

// addIdleBalances returns balances, which is in chain order and has each chain with a model, and those of the idle chains.
func (a *auditor) addIdleBalances(balances []Balance) []Balance {
	lists := make([][]Balance, len(a.partitions))
	_ = a.forEachPartition(func(p *partition) error {
		idle := make([]Balance, 0, p.fullListing.countChains())
		for chain := range p.fullListing.iterateChains() {
			if p.chains[chain.ID] == nil && chain.ID != protocol.AdminChain {
				idle = append(idle, Balance{chain.ID, chain.Balance})
			}
		}
		lists[p.id] = idle
		return nil
	})
	return mergeBalances(append(lists, balances))
}

// mergeBalances returns the elements of lists, each of which is in chain order, in chain order.
func mergeBalances(lists [][]Balance) []Balance {
	count := 0
	for _, list := range lists {
		count += len(list)
	}
	merged := make([]Balance, 0, count)
	// lists stays in the order of the first elements.
	lists = slices.DeleteFunc(lists, func(list []Balance) bool { return len(list) == 0 })
	slices.SortFunc(lists, func(x, y []Balance) int { return cmp.Compare(x[0].Chain, y[0].Chain) })
	for len(lists) > 0 {
		merged = append(merged, lists[0][0])
		rest := lists[0][1:]
		if len(rest) == 0 {
			lists = lists[1:]
			continue
		}
		index := 0
		for ; index+1 < len(lists) && lists[index+1][0].Chain < rest[0].Chain; index++ {
			lists[index] = lists[index+1]
		}
		lists[index] = rest
	}
	return merged
}
