package statesync

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// A download slot holds a payload and the table that is built from it. All of them
	// get at most one in downloadMemoryDivisor of the node's memory.
	downloadSlotBytes, downloadMemoryDivisor = 12 << 20, 12
	minDownloadSlots, maxDownloadSlots       = 2, 24
	nodeUploadSlots                          = 2
)

// Budget bounds the partitions that a node restores at once, the chunks that they hold
// in memory or await, and the rate at which they serve. It is safe for concurrent use.
type Budget struct {
	restores, downloads, uploads semaphore
	// restoreCount counts the restore slots that were granted.
	restoreCount atomic.Int64
	// latestPivotBytes is the size of the pivot whose manifest was completed last.
	latestPivotBytes atomic.Uint64
	// pendingBytes is the estimated size of the chunks whose requests are neither answered nor expired.
	pendingBytes   atomic.Int64
	queuedRequests requestBytes
	flow           *peer.FlowController
	pacer          servePacer
	meter          downloadMeter
	preliminary    preliminaryProgress
	partitionCount int
}

// NewBudget returns a Budget for the given numbers of concurrent restores and chunks.
func NewBudget(restoreSlots, downloadSlots, uploadSlots int) *Budget {
	b := &Budget{
		restores: semaphore{free: restoreSlots}, downloads: semaphore{free: downloadSlots}, uploads: semaphore{free: uploadSlots},
		partitionCount: 1, flow: peer.NewFlowController(nil), pacer: servePacer{coreCount: 1, getSpareCores: func() float64 { return 0 }},
	}
	b.downloads.isOpen = func() bool { return int(b.pendingBytes.Load()) < b.flow.GetWindowBytes() }
	return b
}

// Resources describes a node.
type Resources struct {
	PartitionCount, CoreCount int
	MemoryBytes               int64
	// CountBulkBytes is peer.Transport.CountBulkBytes.
	CountBulkBytes func(protocol.PublicKey) uint64
	// GetSpareCores returns the number of cores that were idle recently.
	GetSpareCores func() float64
}

// NewNodeBudget returns the Budget of a node with the given resources.
func NewNodeBudget(resources Resources) *Budget {
	downloadSlots := min(max(resources.MemoryBytes/downloadMemoryDivisor/downloadSlotBytes, minDownloadSlots), maxDownloadSlots)
	restoreSlots := min(max(resources.PartitionCount/4, resources.CoreCount/2)+1, int(downloadSlots)/minDownloadSlots)
	b := NewBudget(restoreSlots, int(downloadSlots), nodeUploadSlots)
	b.partitionCount, b.flow = resources.PartitionCount, peer.NewFlowController(resources.CountBulkBytes)
	b.pacer.coreCount, b.pacer.getSpareCores = resources.CoreCount, resources.GetSpareCores
	return b
}

// GetFlowController returns the controller that the node's other bulk transfers must share.
func (b *Budget) GetFlowController() *peer.FlowController { return b.flow }

// requestBytes counts the size of each peer's chunk requests that wait or are being served.
type requestBytes struct {
	mutex  sync.Mutex
	byPeer map[protocol.PublicKey]int
}

// reserveBytes reports false, and counts nothing, if byteCount would take key above maxQueuedRequestBytes.
func (r *requestBytes) reserveBytes(key protocol.PublicKey, byteCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byPeer[key]+byteCount > maxQueuedRequestBytes {
		return false
	}
	if r.byPeer == nil {
		r.byPeer = map[protocol.PublicKey]int{}
	}
	r.byPeer[key] += byteCount
	return true
}

func (r *requestBytes) releaseBytes(key protocol.PublicKey, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byPeer[key] -= byteCount
}

// semaphore grants slots by callback, lowest rank first, then in order of arrival.
type semaphore struct {
	mutex   sync.Mutex
	free    int
	waiters []slotWaiter
	// isOpen, if set, may withhold free slots. The next call that acquires or releases one asks again.
	isOpen func() bool
}

type slotWaiter struct {
	rank  int
	grant func()
}

func (s *semaphore) acquireSlot(rank int, grant func()) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.waiters, func(waiter slotWaiter) bool { return waiter.rank > rank })
	if index < 0 {
		index = len(s.waiters)
	}
	s.waiters = slices.Insert(s.waiters, index, slotWaiter{rank, grant})
	s.grantAndUnlock()
}

func (s *semaphore) releaseSlot() {
	s.mutex.Lock()
	s.free++
	s.grantAndUnlock()
}

func (s *semaphore) grantAndUnlock() {
	grant := func() {}
	if s.free > 0 && len(s.waiters) > 0 && (s.isOpen == nil || s.isOpen()) {
		grant, s.waiters = s.waiters[0].grant, s.waiters[1:]
		s.free--
	}
	s.mutex.Unlock()
	grant()
}

// AcquireDownloadSlot calls grant, from any goroutine, once a request fits the node's memory and window. Lower ranks come first.
func (b *Budget) AcquireDownloadSlot(rank int, grant func()) { b.downloads.acquireSlot(rank, grant) }

// ReleaseDownloadSlot ends a slot of AcquireDownloadSlot.
func (b *Budget) ReleaseDownloadSlot() { b.downloads.releaseSlot() }

// AddPendingBytes changes the expected size of the awaited responses, which the window bounds, and returns it.
// ReleaseDownloadSlot must follow a decrease.
func (b *Budget) AddPendingBytes(change int) int { return int(b.pendingBytes.Add(int64(change))) }
