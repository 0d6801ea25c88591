package audit

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// resultStatus is an index into statusNames.
type resultStatus uint8

const (
	statusUnknown resultStatus = iota
	statusRejected
	statusConflict
	statusExpired
	statusDeclined
	statusSent
	statusCredited
	statusRefunded
)

var statusNames = []string{"unknown", "rejected", "conflict", "expired", "declined", "sent", "credited", "refunded"}

func (s resultStatus) String() string { return statusNames[s] }

// clientResult is a payment that a client recorded, and what the replay found for it.
type clientResult struct {
	recipient, firstHop protocol.ChainID
	amount              protocol.Amount
	// The heights are 0 if the client did not learn them.
	blockHeight, creditBlockHeight protocol.BlockHeight
	batchHeight, creditBatchHeight protocol.BatchHeight
	// previous is another submission with the same ID.
	previous *clientResult
	status   resultStatus

	executed bool
	// settled is written by the recipient's partition.
	settled bool
}

// findApplied returns a submission of r's ID that was reported as applied, or nil.
func (r *clientResult) findApplied() *clientResult {
	for r != nil && r.status < statusSent {
		r = r.previous
	}
	return r
}

// compareClientResults checks what clients were told about an operation in block, which has legs.
func (p *partition) compareClientResults(block blockID, id protocol.OperationID, legs []protocol.Leg, certified protocol.Result) {
	key := operationKey{block.chain, id}
	matchCount, rejectedCount := 0, 0
	for result := p.clientResults[key]; result != nil; result = result.previous {
		if len(legs) != 1 || legs[0].Recipient != result.recipient || legs[0].FirstHop() != result.firstHop || legs[0].Amount != result.amount {
			continue
		}
		matchCount++
		result.executed = true
		switch result.status {
		case statusUnknown:
		case statusRejected:
			rejectedCount++
		case statusExpired, statusConflict:
			p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s, but block %d executed it", key.id, key.chain, result.status, block.height)
		default:
			if (result.status == statusDeclined) == (certified == protocol.ResultApplied) ||
				result.blockHeight != 0 && result.blockHeight != block.height || result.batchHeight != 0 && result.batchHeight != p.header.Height {
				p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s in block %d of batch %d, but has result %s in block %d of batch %d",
					key.id, key.chain, result.status, result.blockHeight, result.batchHeight, certified, block.height, p.header.Height)
			}
		}
	}
	if matchCount > 0 && rejectedCount == matchCount {
		p.addViolation(CheckClientResults, "payment %s of chain %d was reported as not applied, but block %d executed it", key.id, key.chain, block.height)
	}
}

// recordSettlement checks what clients were told about a credit that block kept or refunded.
func (p *partition) recordSettlement(credit *protocol.Message, block blockID, status resultStatus) {
	for result := p.getPartition(credit.Payer).clientResults[operationKey{credit.Payer, credit.OperationID}]; result != nil; result = result.previous {
		if result.status < statusCredited {
			continue
		}
		result.settled = true
		if result.status != status || status == statusCredited && (result.creditBlockHeight != 0 && result.creditBlockHeight != block.height ||
			result.creditBatchHeight != 0 && result.creditBatchHeight < p.header.Height) {
			p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s in block %d by batch %d, but chain %d %s it in block %d of batch %d",
				credit.OperationID, credit.Payer, result.status, result.creditBlockHeight, result.creditBatchHeight, block.chain, status, block.height, p.header.Height)
		}
	}
}

// checkInFlightResults reports the credits to this partition that a client saw settled
// and that are still in flight. The histories precede the end cut.
func (p *partition) checkInFlightResults() {
	for _, credit := range p.inFlight {
		if credit.Kind != protocol.MessageCredit {
			continue
		}
		for result := p.getPartition(credit.Payer).clientResults[operationKey{credit.Payer, credit.OperationID}]; result != nil; result = result.previous {
			if result.status >= statusCredited {
				p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s, but is still in flight from chain %d to chain %d",
					credit.OperationID, credit.Payer, result.status, credit.Sender, credit.Recipient)
			}
		}
	}
}

// checkClientResults reports the confirmed payments that a replay from genesis did not
// find or, in an audit from state, that have not arrived.
func (p *partition) checkClientResults() {
	if !p.hasFullModel {
		p.checkInFlightResults()
		return
	}
	for key, result := range p.clientResults {
		for ; result != nil; result = result.previous {
			if p.closing != nil && result.batchHeight <= p.start.height {
				continue
			}
			if result.status >= statusDeclined && !result.executed {
				p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s in batch %d, but no block executed it", key.id, key.chain, result.status, result.batchHeight)
			} else if result.status >= statusCredited && !result.settled {
				p.addViolation(CheckClientResults, "payment %s of chain %d was reported as %s, but chain %d has not consumed it", key.id, key.chain, result.status, result.recipient)
			}
		}
	}
}

// balanceExpectation compares a chain's balance, once every payment in flight has
// arrived, with the client histories.
type balanceExpectation struct {
	// surplus is the balance minus what the confirmed payments give, modulo 2^64.
	surplus protocol.Amount
	// unknownCredit and unknownDebit total the payments that may or may not have applied.
	unknownCredit, unknownDebit protocol.Amount
}

// checkExpectedBalances compares balances with the client histories, which needs no blocks.
func (a *auditor) checkExpectedBalances(ledger *Ledger) {
	if len(a.options.HistoryFiles) == 0 {
		return
	}
	if !a.hasFullModel {
		a.addLimitation(CheckClientResults, StatusPartial, "payments were compared with message counts and balances, not with their blocks")
	}
	if a.accounts == nil {
		a.addLimitation(CheckClientResults, StatusPartial, "balances were not compared, because the genesis accounts file is missing")
		return
	}
	expectations := a.computeExpectations(ledger)
	mismatchCount := 0
	for chain, expectation := range expectations {
		if expectation.surplus+expectation.unknownDebit <= expectation.unknownDebit+expectation.unknownCredit {
			continue
		}
		mismatchCount++
		if a.options.CompleteHistory {
			a.addViolation(CheckClientResults, "the balance of chain %d differs by %d from what the client histories give", chain, int64(expectation.surplus))
		}
	}
	if mismatchCount > 0 && !a.options.CompleteHistory {
		a.addLimitation(CheckClientResults, StatusPartial, "%d balances differ from the histories, which is a violation only if those are complete", mismatchCount)
	}
}

// computeExpectations omits the chains that have their opening balances and no payment.
func (a *auditor) computeExpectations(ledger *Ledger) map[protocol.ChainID]*balanceExpectation {
	expectations := map[protocol.ChainID]*balanceExpectation{}
	getExpectation := func(chain protocol.ChainID) *balanceExpectation {
		expectation := expectations[chain]
		if expectation == nil {
			expectation = &balanceExpectation{}
			expectations[chain] = expectation
		}
		return expectation
	}
	a.visitBalanceChanges(ledger.Balances, func(chain protocol.ChainID, change protocol.Amount) { getExpectation(chain).surplus = change })
	for _, payment := range ledger.InFlight {
		getExpectation(payment.FinalRecipient).surplus += payment.Amount
	}
	for _, p := range a.partitions {
		for key, result := range p.clientResults {
			applied := result.findApplied()
			if applied != nil && (applied.status == statusCredited || applied.status == statusSent && a.isAlwaysOpen(applied.recipient) && a.isAlwaysOpen(applied.firstHop)) {
				getExpectation(key.chain).surplus += applied.amount
				getExpectation(applied.recipient).surplus -= applied.amount
				continue
			}
			for ; result != nil; result = result.previous {
				if result.status == statusUnknown || result.status == statusSent {
					getExpectation(key.chain).unknownDebit += result.amount
					getExpectation(result.recipient).unknownCredit += result.amount
				}
			}
		}
	}
	return expectations
}

// visitBalanceChanges calls visit for each chain whose balance is not that of genesis. A chain that one of them lacks has 0 there.
func (a *auditor) visitBalanceChanges(balances []Balance, visit func(chain protocol.ChainID, change protocol.Amount)) {
	remaining := make([][]Balance, len(a.partitions))
	for _, p := range a.partitions {
		remaining[p.id] = p.genesisChains
	}
	for _, balance := range balances {
		opening := &remaining[a.genesis.PartitionOf(balance.Chain)]
		for ; len(*opening) > 0 && (*opening)[0].Chain <= balance.Chain; *opening = (*opening)[1:] {
			if first := (*opening)[0]; first.Chain == balance.Chain {
				balance.Amount -= first.Amount
			} else {
				visit(first.Chain, -first.Amount)
			}
		}
		if balance.Amount != 0 {
			visit(balance.Chain, balance.Amount)
		}
	}
	for _, absent := range slices.Concat(remaining...) {
		visit(absent.Chain, -absent.Amount)
	}
}

// isAlwaysOpen reports whether chain is in genesis and not known to be closed, and so has refunded nothing.
func (a *auditor) isAlwaysOpen(chain protocol.ChainID) bool {
	p := a.getPartition(chain)
	if model := p.chains[chain]; model != nil && model.row.account != nil && model.row.account.status == v4.StatusClosed {
		return false
	}
	_, found := p.findGenesisChain(chain)
	return found
}
