package statesync

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A partition must execute every batch after its pivot, and most of a download is records and cold
// channels, which rarely change. So an empty partition of a busy network fetches those under a
// preliminary pivot, and the rest under a late one. See docs/internals/earlier-versions.md#rejoin.

const (
	// minBatchesPerSecond is twice the rate of an idle partition.
	minBatchesPerSecond = 2
	// chainsPerChunk is the number of average chains in a chunk above which heads are most of the download.
	chainsPerChunk = 1024
	// latePivotLead is the remaining time of the node's preliminary downloads at which it chooses late pivots.
	latePivotLead = 2 * time.Second
	// expectedFirstSecondBytes stands in for the rate of those downloads until it is measured.
	expectedFirstSecondBytes = 400 << 20
)

// preliminaryState is what a preliminary download has stored: a manifest, and every page below roots.
type preliminaryState struct {
	manifest item
	// roots is in the order of compareItems.
	roots     []item
	doneBytes uint64
}

// mayDeferPivot reports whether the search suggests a late pivot. holderCount is the number of peers with any one pivot.
// If many lack it, they are probably joiners, which need this node as a source.
func (s *Service) mayDeferPivot(pivot *protocol.Header, holderCount int) bool {
	config, budget, network := &s.config, s.config.Budget, s.config.Verifier.Network()
	hasQuorum := config.Loop.Now().Sub(pivot.Timestamp.Time()) < 3*network.SavepointInterval
	isBusy := float64(int64(pivot.Height)-int64(pivot.ReplayFrom)) > minBatchesPerSecond*network.CheckpointInterval.Seconds()
	isLone := 4*holderCount >= 3*len(config.Sender.ListPeers())
	isShortOfResources := budget.pacer.coreCount <= config.Options.MaxLatePivotCores || budget.flow.IsDistant()
	// The other partitions follow the first, whose requests shorten their tails.
	return hasQuorum && (budget.preliminary.hasStarted() || isLone && isBusy && isShortOfResources)
}

// shouldDeferPivot reports whether the manifest of d confirms that: the download is long, and mostly not heads.
func (s *Service) shouldDeferPivot(d *download) bool {
	options, totalBytes := &s.config.Options, s.progress.TotalBytes
	return len(d.planner.localKeys) == 0 && totalBytes*uint64(s.config.Budget.partitionCount) >= options.MinLatePivotBytes &&
		totalBytes >= d.pivot.ManifestRoot.Count*uint64(options.ChunkBytes/chainsPerChunk)
}

// fetchPreliminaryState stores the records and cold channels of heads, which it requests as summaries.
func (s *Service) fetchPreliminaryState(attempt *restore, heads []item) {
	d, state := attempt.download, &preliminaryState{manifest: item{kind: itemManifestPage, ref: attempt.download.pivot.ManifestRoot}}
	s.config.Logger.Info("downloading records and cold channels", "pivot", d.pivot.Height)
	s.config.Budget.preliminary.startDownload(s.config.Partition, s.progress.TotalBytes, s.config.Loop.Now())
	d.isPreliminary = true
	d.filterRoots = func(roots []item) ([]item, error) {
		slices.SortFunc(roots, compareItems)
		state.roots = slices.Clone(roots)
		return roots, nil
	}
	listSummaries := func() ([]item, error) {
		for index := range heads {
			heads[index].kind = itemSummary
		}
		return heads, nil
	}
	s.fetchOrFinish(attempt, listSummaries, func() {
		s.config.Budget.preliminary.removePartition(s.config.Partition)
		s.slot.releaseSlot()
		s.restore = &restore{callbacks: attempt.callbacks, isAwaitingSlot: true}
		// A refused chain has incomplete subtrees. Without a state, the planner verifies the store.
		if len(d.refused) == 0 {
			s.restore.preliminary, state.doneBytes = state, d.fetchedBytes
		}
		s.waitForLatePivot(s.restore)
	})
}

// waitForLatePivot queues attempt for a restore slot once the node's preliminary downloads are about to end.
func (s *Service) waitForLatePivot(attempt *restore) {
	config := &s.config
	switch remaining, isStalled := config.Budget.preliminary.estimateRemainingTime(config.Loop.Now()); {
	case s.restore != attempt:
	case remaining > latePivotLead && !isStalled:
		config.Loop.Schedule(slotCheckInterval, func() { s.waitForLatePivot(attempt) })
	default:
		config.Budget.restores.acquireSlot(math.MaxInt, func() { config.Loop.Post(func() { s.useRestoreSlot(attempt) }) })
	}
}

// reusePreliminaryRoots removes from roots, the children of the late pivot's heads, those that state has. The
// pages below the other roots of state become local keys, which the planner reuses or lists for deletion.
func (p *planner) reusePreliminaryRoots(state *preliminaryState, roots []item) ([]item, error) {
	isReused := make([]bool, len(state.roots))
	roots = slices.DeleteFunc(roots, func(root item) bool {
		index, found := slices.BinarySearchFunc(state.roots, root, compareItems)
		if found && state.roots[index] == root {
			isReused[index] = true
			return true
		}
		return false
	})
	var replaced []item
	for index, root := range state.roots {
		if !isReused[index] {
			replaced = append(replaced, root)
		}
	}
	return roots, p.addVerifiedSubtrees(replaced)
}

// preliminaryProgress tracks the preliminary downloads of a node. It is safe for concurrent use.
type preliminaryProgress struct {
	mutex sync.Mutex
	// remainingBytes has each partition that may still make one. It is unknownBytes before the start.
	remainingBytes map[protocol.PartitionID]uint64
	// partitionBytes is the size of the latest download, and 0 while none has started.
	partitionBytes, doneBytes uint64
	startTime, progressTime   time.Time
}

const unknownBytes = math.MaxUint64

func (p *preliminaryProgress) addPartition(partition protocol.PartitionID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.remainingBytes) == 0 {
		p.remainingBytes, p.partitionBytes, p.doneBytes = map[protocol.PartitionID]uint64{}, 0, 0
	}
	p.remainingBytes[partition] = unknownBytes
}

func (p *preliminaryProgress) removePartition(partition protocol.PartitionID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.remainingBytes, partition)
}

func (p *preliminaryProgress) startDownload(partition protocol.PartitionID, totalBytes uint64, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.partitionBytes == 0 {
		p.startTime = now
	}
	p.remainingBytes[partition], p.partitionBytes, p.progressTime = totalBytes, totalBytes, now
}

func (p *preliminaryProgress) hasStarted() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.partitionBytes > 0
}

func (p *preliminaryProgress) hasEnded() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.remainingBytes) == 0
}

func (p *preliminaryProgress) recordProgress(partition protocol.PartitionID, doneBytes uint64, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if remainingBytes, exists := p.remainingBytes[partition]; exists && doneBytes > 0 {
		p.remainingBytes[partition], p.doneBytes, p.progressTime = remainingBytes-min(doneBytes, remainingBytes), p.doneBytes+doneBytes, now
	}
}

// estimateRemainingTime returns the maximum duration while no download has started.
func (p *preliminaryProgress) estimateRemainingTime(now time.Time) (remaining time.Duration, isStalled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.partitionBytes == 0 {
		return math.MaxInt64, true
	}
	var totalBytes uint64
	for _, remainingBytes := range p.remainingBytes {
		if remainingBytes == unknownBytes {
			remainingBytes = p.partitionBytes
		}
		totalBytes += remainingBytes
	}
	elapsed := now.Sub(p.startTime).Abs()
	bytesPerSecond := float64(p.doneBytes) / max(elapsed.Seconds(), 1)
	if elapsed < time.Second {
		bytesPerSecond += expectedFirstSecondBytes * (1 - elapsed.Seconds())
	}
	seconds := min(float64(totalBytes)/max(bytesPerSecond, 1), math.MaxInt32)
	return time.Duration(seconds * float64(time.Second)), now.Sub(p.progressTime).Abs() >= slotStallTimeouts*minChunkTimeout
}
