package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// unknownOutboxSize marks a read that did not record the size of the outbox.
const unknownOutboxSize = math.MaxUint64

// chainState is what a node says about a chain.
type chainState struct {
	height     protocol.BlockHeight
	stateHash  protocol.Hash
	balance    protocol.Amount
	outboxSize uint64
}

// witness is a validator or archive, and the batch at which it answered.
type witness struct {
	name        string
	batchHeight protocol.BatchHeight
}

// observation is a state that nodes reported, with its lowest and highest position.
// Equal answers share one observation, so memory does not grow with the node count.
type observation struct {
	chainState
	chain       protocol.ChainID
	first, last witness
	// previous is another observation of the same chain.
	previous *observation
}

// addObservation records an answer. The caller must hold p.mutex.
func (p *partition) addObservation(chain protocol.ChainID, state chainState, from witness) {
	latest := p.observations[chain]
	switch {
	case latest == nil || latest.chainState != state:
		p.observations[chain] = &observation{state, chain, from, from, latest}
	case from.batchHeight < latest.first.batchHeight:
		latest.first = from
	case from.batchHeight > latest.last.batchHeight:
		latest.last = from
	}
}

// readState sets the state from which the replay starts, and records every node's chains.
func (a *auditor) readState(ctx context.Context) error {
	if a.endsInThePast() {
		a.addLimitation(CheckEqualHashes, StatusPartial, "the audit ended in the past, so the nodes' states were not compared; omit --at for that")
		return nil
	}
	var genesisReader errgroup.Group
	genesisReader.Go(a.readGenesisChains)
	var err error
	if !a.hasFullModel {
		err = a.startFromState(ctx) // It does not use the genesis chains.
	} else if err = genesisReader.Wait(); err == nil {
		err = a.startFromModel(ctx)
	}
	if err = cmp.Or(err, genesisReader.Wait()); err != nil {
		return err
	}
	return a.forEachPartition(func(p *partition) error {
		p.listOtherHosts(ctx)
		p.indexListings()
		return nil
	})
}

func (a *auditor) readGenesisChains() error {
	if a.accounts == nil {
		return nil
	}
	for _, p := range a.partitions {
		share := a.countChainsPerPartition()
		p.genesisChains = make([]Balance, 0, share+share/100)
	}
	for account, err := range a.accounts.IterateAll() {
		if err != nil {
			return err
		}
		p := a.getPartition(account.ID)
		p.genesisChains = append(p.genesisChains, Balance{account.ID, account.Balance})
	}
	return nil
}

func (a *auditor) countChainsPerPartition() int { return int(a.genesis.ChainCount) / len(a.partitions) }

// listAllChains sets fullListing to the pages of the first host that lists every chain.
func (p *partition) listAllChains(ctx context.Context) (err error) {
	rangeCount := uint64(1)
	if p.countChainsPerPartition() >= p.options.minChainsForRanges {
		rangeCount = concurrentRanges
	}
	width := protocol.ChainID(math.MaxUint64/rangeCount + 1)
	for _, candidate := range p.hosts {
		ranges := make([]chainListing, rangeCount)
		err = p.runCalls(len(ranges), func(index int) (err error) {
			first := protocol.ChainID(index) * width
			ranges[index], err = p.listChains(ctx, candidate.node, first, first+width-1, math.MaxInt)
			return err
		})
		if err == nil {
			p.listedHost, p.fullListing = candidate.node, slices.Concat(ranges...)
			return nil
		}
		p.otherListings = append(p.otherListings, slices.Concat(ranges...))
	}
	return fmt.Errorf("no node lists every chain: %w", err)
}

// listOtherHosts records the chains of the remaining hosts. Above maxComparedChains,
// each lists a different range.
func (p *partition) listOtherHosts(ctx context.Context) {
	chainCount, limit := p.fullListing.countChains(), maxComparedChains/len(p.partitions)/len(p.hosts)
	if limit < chainCount {
		p.addLimitation(CheckEqualHashes, StatusPartial, "one node per partition was checked on every chain, and each other on a range of %d", limit)
	}
	listings := make([]chainListing, len(p.hosts))
	var calls sync.WaitGroup
	for index, other := range p.hosts {
		if other.node == p.listedHost || chainCount == 0 {
			continue
		}
		calls.Go(func() {
			var start protocol.ChainID
			if offset := max(0, chainCount-limit) * index / max(1, len(p.hosts)-1); offset > 0 {
				start = p.fullListing.getChainAt(min(offset, chainCount-1))
			}
			listings[index], _ = p.listChains(ctx, other.node, start, math.MaxUint64, limit) // It reports the node.
		})
	}
	calls.Wait()
	p.otherListings = append(p.otherListings, listings...)
}

// listChains returns the pages of target from start, until it has passed last or has at least limit chains.
// With an error, it returns those before it.
func (p *partition) listChains(ctx context.Context, target *node, start, last protocol.ChainID, limit int) (listing chainListing, _ error) {
	p.callSlots <- struct{}{}
	defer func() { <-p.callSlots }()
	for limit > 0 {
		page, err := p.readPage(ctx, target, start, last)
		if err != nil {
			p.addUncheckedNode(target, fmt.Sprintf("list partition %d from chain %d: %v", p.id, start, err))
			return listing, err
		}
		listing = append(listing, page)
		if page.last == last {
			break
		}
		start, limit = page.last+1, limit-len(page.chains)
	}
	return listing, nil
}

// readPage returns the page from start, without the chains after last.
func (p *partition) readPage(ctx context.Context, target *node, start, last protocol.ChainID) (listedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := target.Service.ListChains(ctx, &cairnv1.ListChainsRequest{
		Partition: uint32(p.id), StartChain: uint64(start), Summarize: true, Options: p.buildReadOptions(),
	})
	if err != nil {
		return listedPage{}, err
	}
	page := listedPage{witness: witness{target.Name, protocol.BatchHeight(response.Position.GetBatchHeight())}, start: start}
	if page.chains, page.last, err = nodepool.ParseChainSummaries(response, start, last); err != nil {
		if errors.Is(err, nodepool.ErrChainOrder) {
			p.addViolation(CheckEqualHashes, "%s lists partition %d wrongly: %v", target.Name, p.id, err)
		}
		return listedPage{}, err
	}
	p.observePosition(response.Position)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts.ChainStates += len(page.chains)
	return page, nil
}

// findGenesisChain returns the index in genesisChains of the first chain at or after id.
func (p *partition) findGenesisChain(id protocol.ChainID) (index int, found bool) {
	return slices.BinarySearchFunc(p.genesisChains, id, func(entry Balance, id protocol.ChainID) int { return cmp.Compare(entry.Chain, id) })
}

// checkPagesAreComplete checks that each page lists every chain in its range that existed at its batch. It must follow the replay.
func (p *partition) checkPagesAreComplete() {
	type existingChain struct {
		id   protocol.ChainID
		from protocol.BatchHeight
	}
	// Each page that covers an idle chain lists it.
	var existing []existingChain
	for id, chain := range p.chains {
		if chain.height > chain.startHeight {
			existing = append(existing, existingChain{id, chain.firstBatchHeight})
		}
	}
	for id, observed := range p.observations {
		for ; observed != nil; observed = observed.previous {
			if observed.height > 0 {
				existing = append(existing, existingChain{id, observed.first.batchHeight})
			}
		}
	}
	slices.SortFunc(existing, func(a, b existingChain) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.from, b.from)) })
	existing = slices.CompactFunc(existing, func(a, b existingChain) bool { return a.id == b.id })
	existing = slices.DeleteFunc(existing, func(chain existingChain) bool {
		_, isInGenesis := p.findGenesisChain(chain.id)
		return isInGenesis
	})
	for _, page := range slices.Concat(slices.Collect(p.iterateListings())...) {
		requireChain := func(chain existingChain) {
			if _, isListed := page.findChain(chain.id); !isListed && chain.from <= page.batchHeight {
				p.addViolation(CheckEqualHashes, "%s does not list chain %d at batch %d, although it exists at batch %d", page.name, chain.id, page.batchHeight, chain.from)
			}
		}
		for index, _ := p.findGenesisChain(page.start); index < len(p.genesisChains) && p.genesisChains[index].Chain <= page.last; index++ {
			requireChain(existingChain{id: p.genesisChains[index].Chain})
		}
		index, _ := slices.BinarySearchFunc(existing, page.start, func(chain existingChain, id protocol.ChainID) int { return cmp.Compare(chain.id, id) })
		for ; index < len(existing) && existing[index].id <= page.last; index++ {
			requireChain(existing[index])
		}
	}
}
