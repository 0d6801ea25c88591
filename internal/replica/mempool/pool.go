package mempool

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
	"unsafe"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Pool is the mempool of one partition on one node.
type Pool struct {
	config  Config
	network *protocol.Network
	// ledger and header are nil while the pool is closed.
	ledger engine.Admission
	header *protocol.Header

	usage
	shares map[shareID]chainUsage
	// holdShareCount is the number of entries in the shares of holds.
	holdShareCount int
	// unverified lets the copies of an operation, from several nodes, share one check.
	verified, unverified map[protocol.Hash]*entry
	// queue holds the verified entries, oldest first, and may still hold finished ones.
	queue []*entry
	// sources includes clients. sourceTurn is the index of the one that was last offered a check.
	sources    []*source
	clients    *source
	sourceTurn int
	check      *Check
	// checkedPeerCount is the number of peers' entries whose check has begun.
	checkedPeerCount int
	// blockedCount is the number of entries whose chain has no quorum, or that wait for backpressure to end. Each sweep corrects it.
	blockedCount int

	// vouchedCount is the number of entries with isVouched.
	vouchedCount   int
	trustsVouchers bool

	proposer protocol.PublicKey
	// servedTime is the earliest checkTime among the executed entries of one batch, and never falls. The latest would
	// overstate the leader's progress, because it takes a resubmitted operation in the order of its first copy.
	servedTime time.Time
	overload   overloadController
}

// usage is a number of operations, verified or not, and their size.
type usage struct{ count, bytes, excessCount, excessBytes int }

// chainUsage is a chain's number of entries, their size, and the number of messages that they will send.
type chainUsage struct{ count, bytes, messageCount int }

type entry struct {
	engine.Request
	// hints backs Request.Hints from protocol version 4 on. The caller of StartCheck fills it, unless a voucher has.
	hints protocol.SignatureHints
	share shareID
	// source sent the first copy, and is charged for the entry.
	source       *source
	waiters      []resultWaiter
	messageCount int
	arrivalTime  time.Time
	// checkTime is when the signature check began, after which the entry is forwarded.
	checkTime time.Time
	// backpressureTime is the latest sweep that found a limit on undelivered messages in the entry's way.
	backpressureTime time.Time
	// isExcess is set if the chain had its share of operations in the pool when the entry arrived.
	isExcess, isFinished bool
	// waivedRefusal is what a new payment would have got instead of this repeat. It is the result if the signature is invalid.
	waivedRefusal error
	// isOfSelfRoutingRelay subjects the entry to relayOrder.
	isOfSelfRoutingRelay bool
	// hasVoucher is set if source has vouched for the signature under Key, and isVouched if that has replaced the check.
	hasVoucher, isVouched bool
}

type resultWaiter struct {
	done  func(index int, result Result)
	index int
}

// addWaiters interrupts the oldest waiters beyond MaxResultWaiters.
func (e *entry) addWaiters(waiters []resultWaiter) {
	e.waiters = append(e.waiters, waiters...)
	excessCount := max(0, len(e.waiters)-MaxResultWaiters)
	for _, waiter := range e.waiters[:excessCount] {
		waiter.done(waiter.index, Result{Err: fmt.Errorf("%w: %d later submissions wait for it", ErrInterrupted, MaxResultWaiters)})
	}
	e.waiters = slices.Delete(e.waiters, 0, excessCount)
}

// New returns a closed Pool.
func New(config Config) *Pool {
	network, clients := config.Verifier.Network(), newSource(protocol.PublicKey{})
	return &Pool{
		config: config, network: network, sources: []*source{clients}, clients: clients, shares: map[shareID]chainUsage{},
		verified: map[protocol.Hash]*entry{}, unverified: map[protocol.Hash]*entry{},
		overload: overloadController{destinations: make([]destinationQueue, network.PartitionCount)},
	}
}

// Open lets p admit operations against ledger, which is at header. An open pool keeps its operations.
func (p *Pool) Open(ledger engine.Admission, header *protocol.Header) {
	p.ledger, p.header = ledger, header
}

// Close ends every operation with ErrInterrupted. The pool can be opened again.
func (p *Pool) Close(cause error) {
	entries := slices.Clone(p.queue)
	if p.check != nil {
		entries = append(entries, p.check.entries...)
	}
	for _, source := range p.sources {
		for waiting := source.takeNext(); waiting != nil; waiting = source.takeNext() {
			entries = append(entries, waiting)
		}
	}
	for _, pending := range entries {
		if !pending.isFinished {
			p.finishEntry(pending, Result{Err: newInterruption(cause)})
		}
	}
	p.ledger, p.header, p.queue, p.blockedCount = nil, nil, nil, 0
}

// CountOperations returns the number of operations in p.
func (p *Pool) CountOperations() int { return p.count }

// CountBytes returns the size of the operations in p.
func (p *Pool) CountBytes() int { return p.bytes }

// CountVerified returns the number of operations that a proposal can take.
func (p *Pool) CountVerified() int { return len(p.verified) }

// CountUnverified returns the number of operations whose signature check has not ended.
func (p *Pool) CountUnverified() int { return p.count - len(p.verified) }

// IsSignatureVerified reports whether a Check has covered the owner signature of check.
func (p *Pool) IsSignatureVerified(check protocol.SignatureCheck) bool {
	found := p.verified[check.Digest]
	return found != nil && !found.isVouched && found.Operation.Change == nil && found.Key == check.Key && found.Operation.Signature == check.Signature
}

// SelectRequests returns the oldest verified operations, at most maxCount, without those of the chains
// that skip reports. Operations that send several messages end at maxMessages in all, except the first,
// so that a payroll delays only other payrolls.
func (p *Pool) SelectRequests(maxCount, maxMessages int, skip func(protocol.ChainID) bool) []engine.Request {
	requests := make([]engine.Request, 0, min(maxCount, len(p.verified)))
	messageCount, deferredShares := 0, map[shareID]bool{}
	order, isDraining := relayOrder{ledger: p.ledger}, p.isDraining()
	for _, waiting := range p.listVerified() {
		switch id := waiting.Operation.Chain; {
		case len(requests) == maxCount:
			return requests
		case isDraining && id != protocol.AdminChain || deferredShares[waiting.share] || skip(id) || order.mustWait(waiting):
			continue
		case waiting.messageCount <= 1:
		case messageCount > 0 && messageCount+waiting.messageCount > maxMessages:
			deferredShares[waiting.share] = true
			continue
		default:
			messageCount += waiting.messageCount
		}
		requests = append(requests, waiting.Request)
		order.recordSelection(waiting)
	}
	return requests
}

// isDraining reports whether the next batch is of a draining epoch, so that all operations but committee changes wait.
func (p *Pool) isDraining() bool {
	epoch, isKnown := p.config.Verifier.FindEpoch(p.header.NextEpoch())
	return isKnown && epoch.IsDraining()
}

// ResolveBatch must be called for each batch once the ledger has committed it. It answers the operations
// in outcomes, and reports whether the oldest verified operation was among them.
func (p *Pool) ResolveBatch(header *protocol.Header, outcomes iter.Seq2[*engine.Request, engine.Outcome]) (hasServedOldest bool) {
	now := p.config.Now()
	p.header = header
	if p.count == 0 {
		p.overload.recordBatch(now, 0, 0, false)
		return false
	}
	verified, clientCount, clientDelay := p.listVerified(), 0, time.Duration(0)
	var earliestTime time.Time
	resolvedHolds := map[shareID]bool{}
	for request, outcome := range outcomes {
		if request.Operation.Kind.IsSignedByResolver() {
			resolvedHolds[computeShareID(request.Operation)] = true
		}
		executed := cmp.Or(p.verified[request.Digest], p.unverified[request.Digest])
		switch {
		case executed == nil:
			continue
		case p.ledger.IsRunning(request.Operation.Chain):
			p.finishEntry(executed, Result{Outcome: outcome})
		case !p.finishIfDecided(executed):
			continue
		}
		if executed.source == p.clients {
			clientCount, clientDelay = clientCount+1, clientDelay+now.Sub(executed.arrivalTime)
		}
		if !executed.checkTime.IsZero() && (earliestTime.IsZero() || executed.checkTime.Before(earliestTime)) {
			earliestTime = executed.checkTime
		}
	}
	if earliestTime.After(p.servedTime) {
		p.servedTime = earliestTime
	}
	p.overload.recordBatch(now, clientCount, clientDelay/time.Duration(max(clientCount, 1)), p.count > p.blockedCount)
	hasServedOldest = len(verified) > 0 && verified[0].isFinished
	p.finishLateResolvers(resolvedHolds)
	return hasServedOldest
}

// findCopy returns the entry, verified or not, with the digest and the signature of request, or nil.
// Neither covers the approvals of a committee change, so only a verified one counts as its copy.
func (p *Pool) findCopy(request *engine.Request) *entry {
	for _, found := range [...]*entry{p.verified[request.Digest], p.unverified[request.Digest]} {
		if found != nil && found.Operation.Signature == request.Operation.Signature &&
			(request.Operation.Change == nil || found == p.verified[request.Digest]) {
			return found
		}
	}
	return nil
}

// measureOperation returns about the memory of operation. A leg of 4 bytes decodes to many times that.
func measureOperation(operation *protocol.Operation) int {
	return operation.EncodedSize() + len(operation.Legs)*int(unsafe.Sizeof(protocol.Leg{}))
}

// updateUsage counts changed once more if sign is 1, and once less if it is -1.
func (p *Pool) updateUsage(changed *entry, sign int) {
	size := sign * measureOperation(changed.Operation)
	for _, total := range [...]*usage{&p.usage, &changed.source.usage} {
		total.count, total.bytes = total.count+sign, total.bytes+size
		if changed.isExcess {
			total.excessCount, total.excessBytes = total.excessCount+sign, total.excessBytes+size
		}
	}
	if changed.hasHoldShare() {
		p.holdShareCount += sign
	}
	if previous := p.shares[changed.share]; previous.count+sign == 0 {
		delete(p.shares, changed.share)
	} else {
		p.shares[changed.share] = chainUsage{previous.count + sign, previous.bytes + size, previous.messageCount + sign*changed.messageCount}
	}
}

func (p *Pool) finishEntry(finished *entry, result Result) {
	if p.verified[finished.Digest] == finished {
		delete(p.verified, finished.Digest)
	} else if p.unverified[finished.Digest] == finished {
		delete(p.unverified, finished.Digest)
	}
	p.updateUsage(finished, -1)
	finished.isFinished = true
	if finished.source != p.clients && !finished.checkTime.IsZero() {
		p.checkedPeerCount--
	}
	if finished.isVouched {
		p.vouchedCount--
	}
	for _, waiter := range finished.waiters {
		waiter.done(waiter.index, result)
	}
}

// listVerified returns the verified entries, oldest first.
func (p *Pool) listVerified() []*entry {
	p.queue = slices.DeleteFunc(p.queue, func(queued *entry) bool { return queued.isFinished })
	return p.queue
}
