package rejoin

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

const (
	// minRequestTimeout is the shortest wait after which a source counts as silent.
	minRequestTimeout = time.Second
	// minHedgeDelay is the shortest wait after which an idle download asks a second source for a unit.
	minHedgeDelay = 100 * time.Millisecond
	// stallTimeouts is the number of timeouts without a valid answer after which a download fails.
	stallTimeouts = 10
	// While records wait, a lone joiner asks for outcomes with one request in outcomeRequestPeriod. One writer
	// stores those, so a run of them would hold every download slot and leave the link idle.
	outcomeRequestPeriod = 3
	// An outcome piece is oversized above minOversizedBytes and oversizedFactor times its estimated size.
	minOversizedBytes, oversizedFactor = 4 * fullResponseBytes, 8
	// unreachableBackoff is short, because another attempt costs only a refused connection, and the peer may be restarting.
	unreachableBackoff = 100 * time.Millisecond
)

// pendingRequest is a request without a response.
type pendingRequest struct {
	id       uint64
	unit     *unit
	source   *source
	transfer peer.Transfer
	// checkTime is the start of its current timeout.
	checkTime time.Time
	// pendingBytes is the node's awaited bytes once it was added.
	pendingBytes int
	// An expired request holds no slot of the budget, but its answer is still used.
	isExpired bool
	// prefix has the outcome segments of the earlier responses to it, prefixCount in number.
	prefix      []byte
	prefixCount uint64
}

// requestUnits sends one request for each slot that it gets.
func (d *download) requestUnits() {
	if !d.isRunning || d.isAwaitingSlot || len(d.urgent)+len(d.bulk) == 0 {
		return
	}
	config := &d.service.config
	rank := d.rank
	if d.isOfPivot && len(d.urgent) > 0 && len(d.bulk) == 0 && len(d.requests) == 0 {
		rank = 0 // The short steps at the start of a partition then overlap the download of an earlier one.
	}
	d.isAwaitingSlot = true
	config.Budget.AcquireDownloadSlot(rank, func() {
		config.Loop.Post(func() {
			d.isAwaitingSlot = false
			if d.isRunning && d.sendRequest() {
				d.requestUnits()
			} else {
				config.Budget.ReleaseDownloadSlot()
			}
		})
	})
}

// sendRequest requests the best unit for which a source is free, and reports whether there is one.
func (d *download) sendRequest() bool {
	config, now := &d.service.config, d.readClock()
	d.sources.rankSources(now)
	requested, chosen := d.takeUnit(&d.urgent, now)
	if requested == nil {
		requested, chosen = d.takeUnit(&d.bulk, now)
	}
	if requested == nil {
		return false
	}
	pending := &pendingRequest{
		id: config.Rand.Uint64(), unit: requested, source: chosen, transfer: d.sources.flow.StartTransfer(chosen.key, now),
		checkTime: now, pendingBytes: config.Budget.AddPendingBytes(requested.estimatedBytes),
	}
	d.requests = append(d.requests, pending)
	d.requestCount++
	chosen.requestCount++
	requested.awaitedSources = append(requested.awaitedSources, chosen)
	d.service.sendPayload(chosen.key, encodeRequest(pending.id, d.height, requested.encodedItems))
	return true
}

// takeUnit removes from queue the unit of the highest priority that has a free source. Among other joiners,
// it searches from a random index, so that they fetch different units.
func (d *download) takeUnit(queue *[]*unit, now time.Time) (taken *unit, chosen *source) {
	*queue = slices.DeleteFunc(*queue, func(queued *unit) bool { return queued.isAnswered })
	holders, offset, start := d.sources.listHolders(), d.service.config.Rand.IntN(1<<20), 0
	if d.swarm != nil && len(d.swarm.joiners) > 0 {
		start = offset
	} else if d.requestCount%outcomeRequestPeriod != 0 {
		start = max(slices.IndexFunc(*queue, func(queued *unit) bool { return queued.items[0].kind != itemOutcomes }), 0)
	}
	usualHolder := chooseSource(holders, new(unit), offset, true)
	idle, mayExceedShare := d.swarm.chooseIdleSource(holders, offset, now), d.swarm.mayExceedShare(now)
	bestIndex, bestPriority := 0, priorityFromLagging+1
	for step := 0; step < len(*queue) && bestPriority > priorityOwnShare; step++ {
		index := (start + step) % len(*queue)
		queued, holder := (*queue)[index], usualHolder
		if len(queued.failedSources)+len(queued.awaitedSources) > 0 {
			holder = chooseSource(holders, queued, offset, len(queued.awaitedSources) == 0)
		}
		if candidate, priority := d.swarm.chooseSource(queued, holder, idle, offset, mayExceedShare); candidate != nil && priority < bestPriority {
			bestIndex, bestPriority, chosen = index, priority, candidate
		}
	}
	if chosen == nil {
		return nil, nil
	}
	taken = (*queue)[bestIndex]
	taken.isQueued = false
	*queue = slices.Delete(*queue, bestIndex, bestIndex+1)
	return taken, chosen
}

// checkRequests expires the requests whose sources have stopped sending. While no unit waits, it also offers
// a unit that takes twice the usual time to a second source, so that a slow one never holds the last.
func (d *download) checkRequests(now time.Time) {
	flow := d.sources.flow
	timeout, hedgeDelay := flow.ComputeTimeout(minRequestTimeout), flow.ComputeTimeout(2*minHedgeDelay)/2
	isIdle, isStalled := len(d.urgent)+len(d.bulk) == 0, false
	for _, pending := range d.requests {
		switch {
		case pending.isExpired:
		case now.Sub(pending.checkTime) < timeout:
			isLate := now.Sub(pending.transfer.StartTime) >= hedgeDelay
			if isIdle && isLate && !pending.unit.isAnswered && len(pending.unit.awaitedSources) == 1 {
				d.queueUnit(pending.unit)
			}
		case flow.CheckProgress(&pending.transfer, now):
			pending.checkTime = now
		default:
			flow.ResizeWindow(0, pending.unit.estimatedBytes, 2*timeout)
			d.sources.penalizeSource(pending.source, now, timeout, demotionDuration)
			d.expireRequest(pending)
			isStalled = isStalled || pending.transfer.StartTime.Sub(d.answerTime) > stallTimeouts*timeout
		}
	}
	d.requests = slices.DeleteFunc(d.requests, func(pending *pendingRequest) bool {
		return pending.isExpired && now.Sub(pending.checkTime) > (1+stallTimeouts)*timeout
	})
	if isStalled {
		d.failForStall(now)
	}
}

func (d *download) failForStall(now time.Time) {
	d.fail(fmt.Errorf("%w: no valid answer for %s", statesync.ErrNoSource, now.Sub(d.answerTime)))
}

// endWait stops counting pending against its source and the window. The caller must release its slot.
func (d *download) endWait(pending *pendingRequest) {
	pending.source.requestCount--
	pending.unit.awaitedSources = slices.DeleteFunc(pending.unit.awaitedSources, func(awaited *source) bool { return awaited == pending.source })
	d.service.config.Budget.AddPendingBytes(-pending.unit.estimatedBytes)
}

// expireRequest offers the unit of pending to the other sources. It can be repeated.
func (d *download) expireRequest(pending *pendingRequest) {
	if pending.isExpired {
		return
	}
	pending.isExpired, pending.source.isSilent = true, true
	d.endWait(pending)
	d.service.config.Budget.ReleaseDownloadSlot()
	if !pending.unit.isAnswered && len(pending.unit.awaitedSources) == 0 {
		d.queueUnit(pending.unit)
	}
}

func (d *download) handleUnreachable(key protocol.PublicKey) {
	now, hasExpired := d.readClock(), false
	d.requests = slices.DeleteFunc(d.requests, func(pending *pendingRequest) bool {
		if pending.source.key != key || pending.isExpired {
			return false
		}
		d.sources.penalizeSource(pending.source, now, unreachableBackoff, minRequestTimeout)
		d.expireRequest(pending)
		hasExpired = true
		return true
	})
	if hasExpired && now.Sub(d.answerTime) > stallTimeouts*d.sources.flow.ComputeTimeout(minRequestTimeout) {
		d.failForStall(now)
	}
	d.requestUnits()
}

// isOversized reports whether to drop the responses to pending, whose latest has answerBytes. They are unverified, so a faulty source
// could fill the memory with them. The limit ends once a correct holder has failed the unit too, or only one holder is left.
func (d *download) isOversized(pending *pendingRequest, answerBytes int) bool {
	requested := pending.unit
	if pending.prefix == nil || len(pending.prefix)+answerBytes <= max(minOversizedBytes, oversizedFactor*requested.estimatedBytes) {
		return false
	}
	holders := d.sources.listHolders()
	holderCount := len(holders)
	failedCount := len(slices.DeleteFunc(holders, func(holder *source) bool { return !slices.Contains(requested.failedSources, holder) }))
	isLastHolder := pending.source.hasPivot && failedCount == holderCount-1
	return failedCount <= d.service.getFaultLimit() && !isLastHolder
}

// continueRequest asks the source of pending for the rest of an outcome piece that exceeds one response, and
// reports whether it has. Only the whole piece can be verified, so all of it must come from one source.
func (d *download) continueRequest(pending *pendingRequest, answer []byte) bool {
	rest := pending.unit.items[0]
	if rest.kind != itemOutcomes || len(answer) < fullResponseBytes {
		return false
	}
	count := uint64(len(splitSegments(answer, rest.end-rest.index)))
	if rest.index += pending.prefixCount + count; count == 0 || rest.index >= rest.end {
		return false
	}
	pending.prefix = append(pending.prefix, answer...)
	pending.prefixCount += count
	pending.checkTime = d.readClock()
	pending.transfer = d.sources.flow.StartTransfer(pending.source.key, pending.checkTime)
	d.service.sendPayload(pending.source.key, encodeRequest(pending.id, d.height, codec.AppendList(nil, []item{rest})))
	return true
}

// splitSegments returns the segments of an answer, which they alias, or nil unless it has 1 to maxCount.
func splitSegments(answer []byte, maxCount uint64) (segments [][]byte) {
	reader := codec.NewReader(answer)
	for reader.Remaining() > 0 && uint64(len(segments)) < maxCount {
		segments = append(segments, readFramed(reader))
	}
	if reader.Finish() != nil {
		return nil
	}
	return segments
}
