package audit

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// indexObservations compares the answers about one chain, from current back, with each other, and
// schedules their comparison with the replay.
func (p *partition) indexObservations(current *observation) {
	sorted := make([]*observation, 0, 4)
	for ; current != nil; current = current.previous {
		sorted = append(sorted, current)
		for _, height := range slices.Compact([]protocol.BatchHeight{current.first.batchHeight, current.last.batchHeight}) {
			p.observationsByBatch[height] = append(p.observationsByBatch[height], current)
		}
	}
	slices.SortFunc(sorted, func(x, y *observation) int {
		return cmp.Or(cmp.Compare(x.height, y.height), cmp.Compare(x.first.batchHeight, y.first.batchHeight))
	})
	latest := sorted[0]
	for index, next := range sorted[1:] {
		if previous := sorted[index]; previous.height == next.height {
			p.compareAtEqualHeight(previous, next)
		}
		if latest.height < next.height && latest.last.batchHeight >= next.first.batchHeight {
			p.addViolation(CheckEqualHashes, "chain %d has height %d at batch %d on %s, but height %d at batch %d on %s", next.chain,
				next.height, next.first.batchHeight, next.first.name, latest.height, latest.last.batchHeight, latest.last.name)
		}
		if next.last.batchHeight >= latest.last.batchHeight {
			latest = next
		}
	}
}

// compareAtEqualHeight compares two answers, of which x has the lower first position.
func (p *partition) compareAtEqualHeight(x, y *observation) {
	if x.stateHash != y.stateHash && x.balance == y.balance && p.mayConvert() {
		p.changedHashes = append(p.changedHashes, [2]*observation{x, y})
	} else if x.stateHash != y.stateHash || x.balance != y.balance {
		p.reportDifferentStates(x, y)
	}
	if x.outboxSize == unknownOutboxSize || y.outboxSize == unknownOutboxSize {
		return
	}
	// Between two blocks, only acks change an outbox.
	if x.outboxSize < y.outboxSize || x.outboxSize > y.outboxSize && x.last.batchHeight >= y.first.batchHeight {
		p.addViolation(CheckOutboxes, "chain %d at height %d has %d outbox messages at batch %d on %s, but %d at batch %d on %s",
			x.chain, x.height, x.outboxSize, x.last.batchHeight, x.last.name, y.outboxSize, y.first.batchHeight, y.first.name)
	}
}

func (p *partition) reportDifferentStates(x, y *observation) {
	p.addViolation(CheckEqualHashes, "chain %d at height %d has state hash %s and balance %d on %s, but %s and %d on %s",
		x.chain, x.height, x.stateHash, x.balance, x.first.name, y.stateHash, y.balance, y.first.name)
}

// compareWithReplay checks the answers given at batchHeight, which the replay has just applied.
func (p *partition) compareWithReplay(batchHeight protocol.BatchHeight) {
	for _, observed := range p.observationsByBatch[batchHeight] {
		name, chain := observed.first.name, p.getChain(observed.chain)
		if observed.first.batchHeight != batchHeight {
			name = observed.last.name
		}
		if observed.height < chain.startHeight {
			continue
		}
		if observed.height != chain.height || chain.stateHash != (protocol.Hash{}) && observed.stateHash != chain.stateHash {
			p.addViolation(CheckEqualHashes, "chain %d at batch %d has height %d and state hash %s on %s, but %d and %s are certified",
				observed.chain, batchHeight, observed.height, observed.stateHash, name, chain.height, chain.stateHash)
			continue
		}
		if !chain.hasStartBalance {
			chain.startBalance, chain.hasStartBalance = observed.balance-chain.balanceChange, true
		}
		if expected := chain.startBalance + chain.balanceChange; observed.balance != expected {
			p.addViolation(CheckConservation, "chain %d at height %d has balance %d on %s, but its payments give %d",
				observed.chain, chain.height, observed.balance, name, expected)
		}
		if p.hasFullModel && observed.outboxSize != unknownOutboxSize && observed.outboxSize != chain.outboxSize {
			p.addViolation(CheckOutboxes, "chain %d at batch %d has %d outbox messages on %s, but %d are unacknowledged",
				observed.chain, batchHeight, observed.outboxSize, name, chain.outboxSize)
		}
	}
	delete(p.observationsByBatch, batchHeight)
}

// checkUncertifiedObservations reports answers from batches that the network no longer has.
func (p *partition) checkUncertifiedObservations() {
	for _, page := range slices.Concat(slices.Collect(p.iterateListings())...) {
		if page.batchHeight > p.end.height && len(page.chains) > 0 {
			p.getChain(page.chains[0].ID) // An idle chain has no observation yet.
		}
	}
	for batchHeight, observations := range p.observationsByBatch {
		if batchHeight > p.end.height {
			p.addViolation(CheckEqualHashes, "%s answered for chain %d at batch %d, but partition %d ends at batch %d",
				observations[0].last.name, observations[0].chain, batchHeight, p.id, p.end.height)
		}
	}
}
