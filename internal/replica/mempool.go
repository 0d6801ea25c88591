package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// maxResultWaiters bounds the submissions that wait for one operation. Without
	// a quorum nothing expires, and every retry of a client adds one.
	maxResultWaiters = 64
	// restrictedShareDivisor limits two kinds of operations to this fraction of the mempool: those of
	// chains that cannot get a quorum, which stay until they expire, and those of restricted peers.
	restrictedShareDivisor = 8
	// forwarderRestriction is how long a peer is restricted after it has forwarded an invalid signature.
	forwarderRestriction = time.Minute
	// verifiedWindowBatches is the number of full batches whose operations a node checks and forwards ahead.
	verifiedWindowBatches = 2
)

// mempool holds admitted operations until a certified batch decides them or they expire.
type mempool struct {
	mempoolUsage
	entries map[protocol.Hash]*mempoolEntry
	// queue may still hold finished entries.
	queue []*mempoolEntry
	// sources includes clients. turn is the index of the one that was last offered a check.
	sources []*operationSource
	clients *operationSource
	turn    int
	// verifying is in the signature check that precedes entries.
	verifying []*mempoolEntry
	// isCheckDeferred is set while entries wait for the certificate of the node's proposal.
	// checkPrecedesProposal is set if verifying holds those, so that the next proposal waits for them.
	isCheckDeferred, checkPrecedesProposal bool
	// checkedPeerCount is the number of peers' entries whose check has begun.
	checkedPeerCount int
	// unverifiedByDigest lets the copies of an operation, from several nodes, share one check.
	unverifiedByDigest map[protocol.Hash]*mempoolEntry
	// blockedCount is the number of entries whose chain has no quorum. Each sweep corrects it.
	blockedCount int
	// servedTime is the latest checkTime of an entry that a batch has executed.
	servedTime time.Time
	limiter    delayLimiter
}

type mempoolEntry struct {
	chain.Request
	// source sent the first copy, and is charged for the entry.
	source      *operationSource
	waiters     []resultWaiter
	arrivalTime time.Time
	// checkTime is when the signature check began, after which the entry is forwarded.
	checkTime  time.Time
	isFinished bool
}

type resultWaiter struct {
	done  func(index int, result Result)
	index int
}

// addWaiters interrupts the oldest waiters beyond maxResultWaiters.
func (e *mempoolEntry) addWaiters(waiters []resultWaiter) {
	e.waiters = append(e.waiters, waiters...)
	excessCount := max(0, len(e.waiters)-maxResultWaiters)
	for _, waiter := range e.waiters[:excessCount] {
		waiter.done(waiter.index, Result{Err: fmt.Errorf("%w: %d later submissions wait for it", ErrInterrupted, maxResultWaiters)})
	}
	e.waiters = slices.Delete(e.waiters, 0, excessCount)
}

func newMempool() mempool {
	clients := &operationSource{}
	return mempool{
		entries: map[protocol.Hash]*mempoolEntry{}, unverifiedByDigest: map[protocol.Hash]*mempoolEntry{},
		sources: []*operationSource{clients}, clients: clients,
	}
}

// findCopy returns the entry, verified or not, with the digest and the signature of request, or nil.
// Neither covers the approvals of a committee change, so only a verified one counts as its copy.
func (m *mempool) findCopy(request *chain.Request) *mempoolEntry {
	for _, entry := range [...]*mempoolEntry{m.entries[request.Digest], m.unverifiedByDigest[request.Digest]} {
		if entry != nil && entry.Operation.Signature == request.Operation.Signature &&
			(request.Operation.Change == nil || entry == m.entries[request.Digest]) {
			return entry
		}
	}
	return nil
}

func (m *mempool) addUnverified(entry *mempoolEntry) {
	entry.source.unverified, m.unverifiedByDigest[entry.Digest] = append(entry.source.unverified, entry), entry
	m.updateUsage(entry, 1)
}

func (m *mempool) countUnverified() int { return m.count - len(m.entries) }

// updateUsage counts entry once more if sign is 1, and once less if it is -1.
func (m *mempool) updateUsage(entry *mempoolEntry, sign int) {
	size := sign * entry.Operation.EncodedSize()
	m.addUsage(sign, size)
	entry.source.addUsage(sign, size)
}

func (m *mempool) startCheck(entry *mempoolEntry, now time.Time) {
	if entry.checkTime = now; entry.source != m.clients {
		m.checkedPeerCount++
	}
}

// addVerified reports whether entry is new. If not, its waiters join the earlier entry.
func (m *mempool) addVerified(entry *mempoolEntry) bool {
	if earlier := m.entries[entry.Digest]; earlier != nil {
		earlier.addWaiters(entry.waiters)
		entry.waiters = nil
		m.finishEntry(entry, Result{})
		return false
	}
	delete(m.unverifiedByDigest, entry.Digest)
	m.entries[entry.Digest], m.queue = entry, append(m.queue, entry)
	return true
}

func (m *mempool) finishEntry(entry *mempoolEntry, result Result) {
	if m.entries[entry.Digest] == entry {
		delete(m.entries, entry.Digest)
	}
	if m.unverifiedByDigest[entry.Digest] == entry {
		delete(m.unverifiedByDigest, entry.Digest)
	}
	m.updateUsage(entry, -1)
	if entry.isFinished = true; entry.source != m.clients && !entry.checkTime.IsZero() {
		m.checkedPeerCount--
	}
	for _, waiter := range entry.waiters {
		waiter.done(waiter.index, result)
	}
}

// finishAll ends every operation, verified or not, with err.
func (m *mempool) finishAll(err error) {
	entries := slices.Concat(m.queue, m.verifying)
	for _, source := range m.sources {
		entries, source.unverified = append(entries, source.unverified...), nil
	}
	for _, entry := range entries {
		if !entry.isFinished {
			m.finishEntry(entry, Result{Err: err})
		}
	}
	m.queue, m.blockedCount = nil, 0
	clear(m.unverifiedByDigest)
}

// listEntries returns the verified entries, oldest first.
func (m *mempool) listEntries() []*mempoolEntry {
	m.queue = slices.DeleteFunc(m.queue, func(entry *mempoolEntry) bool { return entry.isFinished })
	return m.queue
}

func (m *mempool) selectRequests(limit int, skip func(protocol.ChainID) bool) []chain.Request {
	requests := make([]chain.Request, 0, min(limit, len(m.entries)))
	for _, entry := range m.listEntries() {
		if len(requests) < limit && !skip(entry.Operation.Chain) {
			requests = append(requests, entry.Request)
		}
	}
	return requests
}

// isVerified reports whether admission has checked the owner signature of request.
func (m *mempool) isVerified(request chain.Request) bool {
	entry := m.entries[request.Digest]
	return entry != nil && request.Operation.Change == nil && entry.Key == request.Key &&
		entry.Operation.Signature == request.Operation.Signature
}
