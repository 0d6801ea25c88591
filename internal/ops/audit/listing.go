package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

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
	p.counts.ChainStates++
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
	if a.accounts != nil {
		for account, err := range a.accounts {
			if err != nil {
				return err
			}
			p := a.getPartition(account.ID)
			p.genesisChains = append(p.genesisChains, Balance{account.ID, account.Balance})
		}
	}
	for _, p := range a.partitions {
		if len(p.chains) == 0 && len(p.observations) == 0 {
			p.chains, p.observations = make(map[protocol.ChainID]*chainModel, len(p.genesisChains)), make(map[protocol.ChainID]*observation, len(p.genesisChains))
		}
	}
	prepare := a.startFromState
	if a.closing != nil {
		prepare = a.startFromClosing
	} else if a.hasFullModel {
		prepare = a.startFromGenesis
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	return a.forEachPartition(func(p *partition) error {
		p.listOtherHosts(ctx)
		p.indexObservations()
		return nil
	})
}

// listAllChains records the chains of the first host that lists them all, and passes
// each to visit. A chain is visited again if its host fails later.
func (p *partition) listAllChains(ctx context.Context, visit func(protocol.ChainID, chainState)) (err error) {
	rangeCount := uint64(1)
	if len(p.genesisChains) >= p.options.minChainsForRanges {
		rangeCount = concurrentRanges
	}
	width := protocol.ChainID(math.MaxUint64/rangeCount + 1)
	for _, candidate := range p.hosts {
		err = p.runCalls(int(rangeCount), func(index int) error {
			first := protocol.ChainID(index) * width
			return p.listChains(ctx, candidate.node, first, first+width-1, math.MaxInt, visit)
		})
		if err == nil {
			p.listedHost = candidate.node
			return nil
		}
	}
	return fmt.Errorf("no node lists every chain: %w", err)
}

// listOtherHosts records the chains of the remaining hosts. Above maxComparedChains,
// each lists a different range.
func (p *partition) listOtherHosts(ctx context.Context) {
	pages := slices.SortedFunc(slices.Values(p.listedPages), func(a, b listedPage) int { return cmp.Compare(a.start, b.start) })
	ids := make([]protocol.ChainID, 0, len(p.observations))
	for _, page := range pages {
		if page.name == p.listedHost.Name {
			ids = append(ids, page.chains...)
		}
	}
	limit := maxComparedChains / len(p.partitions) / len(p.hosts)
	if limit < len(ids) {
		p.addLimitation(CheckEqualHashes, StatusPartial, "one node per partition was checked on every chain, and each other on a range of %d", limit)
	}
	var listings sync.WaitGroup
	for index, other := range p.hosts {
		if other.node == p.listedHost || len(ids) == 0 {
			continue
		}
		listings.Go(func() {
			var start protocol.ChainID
			if offset := max(0, len(ids)-limit) * index / max(1, len(p.hosts)-1); offset > 0 {
				start = ids[offset]
			}
			_ = p.listChains(ctx, other.node, start, math.MaxUint64, limit, func(protocol.ChainID, chainState) {}) // It reports the node.
		})
	}
	listings.Wait()
}

// listChains records the chains of target from start, until it has passed last or has at least limit.
func (p *partition) listChains(
	ctx context.Context, target *node, start, last protocol.ChainID, limit int, visit func(protocol.ChainID, chainState),
) error {
	p.callSlots <- struct{}{}
	defer func() { <-p.callSlots }()
	for next := new(uint64(start)); next != nil && *next <= uint64(last) && limit > 0; {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := target.Service.ListChains(callContext, &cairnv1.ListChainsRequest{Partition: uint32(p.id), StartChain: *next, Options: p.buildReadOptions()})
		cancel()
		if err == nil && len(page.Chains) == 0 && page.NextChain != nil {
			err = errors.New("page is empty and is not the last")
		}
		if err == nil {
			if end := slices.IndexFunc(page.Chains, func(chain *cairnv1.Chain) bool { return chain.Id > uint64(last) }); end >= 0 {
				page.Chains, page.NextChain = page.Chains[:end], new(page.Chains[end].Id)
			}
			err = p.recordPage(target, protocol.ChainID(*next), page, visit)
		}
		if err != nil {
			p.addUncheckedNode(target, fmt.Sprintf("list partition %d from chain %d: %v", p.id, *next, err))
			return err
		}
		next, limit = page.NextChain, limit-len(page.Chains)
	}
	return nil
}

func (p *partition) recordPage(target *node, start protocol.ChainID, page *cairnv1.ListChainsResponse, visit func(protocol.ChainID, chainState)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latestTimestamp = max(p.latestTimestamp, protocol.Timestamp(page.Position.GetTimestampMs()))
	listed := listedPage{witness{target.Name, protocol.BatchHeight(page.Position.GetBatchHeight())}, start, page.NextChain, make([]protocol.ChainID, 0, len(page.Chains))}
	for _, chain := range page.Chains {
		state := chainState{height: protocol.BlockHeight(chain.Height), balance: protocol.Amount(chain.Balance), outboxSize: chain.OutboxMessages}
		if err := state.stateHash.UnmarshalText([]byte(chain.StateHash)); err != nil {
			return fmt.Errorf("state hash of chain %d: %w", chain.Id, err)
		}
		p.addObservation(protocol.ChainID(chain.Id), state, listed.witness)
		listed.chains = append(listed.chains, protocol.ChainID(chain.Id))
		visit(protocol.ChainID(chain.Id), state)
	}
	p.listedPages = append(p.listedPages, listed)
	return nil
}

// findGenesisChain returns the index in genesisChains of the first chain at or after id.
func (p *partition) findGenesisChain(id protocol.ChainID) (index int, found bool) {
	return slices.BinarySearchFunc(p.genesisChains, id, func(entry Balance, id protocol.ChainID) int { return cmp.Compare(entry.Chain, id) })
}

// listedPage is the range of chains that one answer covers, and the chains that it lists.
type listedPage struct {
	witness
	start protocol.ChainID
	// next is nil for the last page.
	next   *uint64
	chains []protocol.ChainID
}

// checkPagesAreComplete checks that each page lists every chain in its range that existed at its batch. It must follow the replay.
func (p *partition) checkPagesAreComplete() {
	type existingChain struct {
		id   protocol.ChainID
		from protocol.BatchHeight
	}
	existing := make([]existingChain, 0, len(p.genesisChains))
	for _, account := range p.genesisChains {
		existing = append(existing, existingChain{id: account.Chain})
	}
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
	for _, page := range p.listedPages {
		index, _ := slices.BinarySearchFunc(existing, page.start, func(chain existingChain, id protocol.ChainID) int { return cmp.Compare(chain.id, id) })
		for _, chain := range existing[index:] {
			if page.next != nil && uint64(chain.id) >= *page.next {
				break
			}
			if _, isListed := slices.BinarySearch(page.chains, chain.id); !isListed && chain.from <= page.batchHeight {
				p.addViolation(CheckEqualHashes, "%s does not list chain %d at batch %d, although it exists at batch %d", page.name, chain.id, page.batchHeight, chain.from)
			}
		}
	}
}
