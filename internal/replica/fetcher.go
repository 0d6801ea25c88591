package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	initialFetchBytes, minFetchBytes = 128 << 10, 16 << 10
	// distantFetchFactor multiplies Options.FetchBytes on a link with a long round trip.
	distantFetchFactor = 4
	// explorationOdds is how rarely such a link tries a random source instead of the fastest.
	explorationOdds = 16
	// fetchDemotionTimeouts is how long other sources are preferred to one that has timed out.
	fetchDemotionTimeouts = 10
)

// batchFetcher decides which peer to ask for the batches that follow the log, for how
// many bytes, and how long to wait. It has one request at a time, and does no I/O.
type batchFetcher struct {
	options   *Options
	flow      *peer.FlowController
	random    *rand.Rand
	listPeers func() []protocol.PublicKey
	// isRestoreQueued reports a restore that has yet to search. It may make the missing batch unnecessary.
	isRestoreQueued func() bool

	// requested holds the peers whose next response with batches may be verified.
	// A response of any other peer could postpone the source's timeout indefinitely.
	requested    map[protocol.PublicKey]*peer.Transfer
	requestBytes int
	isVerifying  bool
	// passBytes is the count of bulk bytes from all peers at the end of the last pass.
	passBytes uint64
	fetchAttempt
}

// fetchAttempt is the search for one batch.
type fetchAttempt struct {
	// source is kept until it fails.
	source protocol.PublicKey
	// untried lists the peers that have not been asked since the last progress.
	untried []protocol.PublicKey
	// hint is a peer that is known to have the next batch.
	hint protocol.PublicKey
	// deadline is when the request, or the pause after a pass over all peers,
	// ends. It is zero if neither is under way.
	deadline time.Time
	// sawPruned reports that a peer has pruned the next batch. failedPasses
	// counts the passes over all peers that did not yield it.
	sawPruned    bool
	failedPasses int
}

func (f *batchFetcher) recordProgress() {
	f.fetchAttempt = fetchAttempt{source: f.source, hint: f.hint}
}

// isRequestDue handles an expired deadline, and reports whether a request may be sent at now.
func (f *batchFetcher) isRequestDue(now time.Time) bool {
	if now.Before(f.deadline) {
		return false
	}
	if !f.deadline.IsZero() {
		f.handleTimeout(now)
	}
	return f.deadline.IsZero() && !f.isVerifying
}

func (f *batchFetcher) handleTimeout(now time.Time) {
	if transfer := f.requested[f.source]; transfer != nil && !f.source.IsZero() {
		if f.flow.CheckProgress(transfer, now) {
			f.deadline = now.Add(f.flow.ComputeTimeout(f.options.FetchTimeout))
			return
		}
		f.requestBytes = max(f.requestBytes/2, minFetchBytes)
		f.flow.SetDemotion(f.source, now.Add(fetchDemotionTimeouts*f.options.FetchTimeout))
	}
	f.abandonSource(f.source, now)
}

// startRequest returns the request to send to f.source. isLastBatch reports that no batch above next is known.
func (f *batchFetcher) startRequest(next protocol.BatchHeight, isLastBatch bool, now time.Time) *batchRequest {
	if f.source.IsZero() {
		f.source = f.chooseSource(isLastBatch, now)
	}
	maxBytes := f.options.FetchBytes
	if f.flow.IsDistant() {
		maxBytes *= distantFetchFactor
	}
	f.requestBytes = min(f.requestBytes, maxBytes)
	f.deadline, f.requested[f.source] = now.Add(f.flow.ComputeTimeout(f.options.FetchTimeout)), new(f.flow.StartTransfer(f.source, now))
	return &batchRequest{from: next, maxBytes: uint32(f.requestBytes)}
}

// chooseSource spreads the requests over the peers. Over a long round trip it prefers the
// fastest, because each new source costs a handshake and TCP's slow start.
func (f *batchFetcher) chooseSource(isLastBatch bool, now time.Time) protocol.PublicKey {
	if f.untried == nil {
		f.untried = f.listPeers()
	}
	if len(f.untried) == 0 {
		return protocol.PublicKey{}
	}
	candidates := slices.DeleteFunc(slices.Clone(f.untried), func(key protocol.PublicKey) bool { return f.flow.IsLastResort(key, now) })
	if len(candidates) == 0 {
		candidates = f.untried
	}
	source := candidates[f.random.IntN(len(candidates))]
	switch {
	case isLastBatch && slices.Contains(candidates, f.hint):
		source = f.hint
	case f.flow.IsDistant() && f.random.IntN(explorationOdds) != 0:
		source = slices.MaxFunc(append([]protocol.PublicKey{source}, candidates...), func(a, b protocol.PublicKey) int {
			return cmp.Compare(f.flow.GetRate(a), f.flow.GetRate(b))
		})
	}
	f.untried = slices.DeleteFunc(f.untried, func(key protocol.PublicKey) bool { return key == source })
	return source
}

// abandonSource ends the request to source, and pauses if every peer has failed.
func (f *batchFetcher) abandonSource(source protocol.PublicKey, now time.Time) {
	if source != f.source {
		return
	}
	f.source, f.deadline = protocol.PublicKey{}, time.Time{}
	if f.untried == nil || len(f.untried) > 0 {
		return
	}
	// While data arrives, the peers may only be slow.
	receivedBytes := f.flow.CountBulkBytes(f.listPeers())
	if !f.isRestoreQueued() && (receivedBytes == f.passBytes || f.sawPruned) {
		f.failedPasses++
	}
	f.untried, f.passBytes, f.deadline = nil, receivedBytes, now.Add(f.options.FetchTimeout/10)
}

// acceptResponse returns the transfer of a response that has the batch at next, or nil. The caller must
// then verify it and call finishResponse. A late response counts too, so that a slow network makes progress.
func (f *batchFetcher) acceptResponse(from protocol.PublicKey, response *batchResponse, next protocol.BatchHeight, now time.Time) *peer.Transfer {
	transfer, end := f.requested[from], response.from+protocol.BatchHeight(len(response.batches))
	switch {
	case transfer == nil || f.isVerifying:
		return nil
	case response.from == next && end == next:
		f.sawPruned = f.sawPruned || response.pruned && from == f.source
		f.abandonSource(from, now)
		return nil
	case response.from > next || end <= next:
		if from == f.source {
			f.source, f.deadline = protocol.PublicKey{}, time.Time{}
		}
		return nil
	}
	delete(f.requested, from)
	f.isVerifying, f.deadline = true, time.Time{}
	return transfer
}

// finishResponse takes the outcome of an accepted response. verifiedBytes is 0 unless it has extended the log.
func (f *batchFetcher) finishResponse(transfer *peer.Transfer, arrivalTime time.Time, verifiedBytes int, now time.Time) {
	f.isVerifying = false
	if verifiedBytes == 0 {
		f.abandonSource(transfer.Source, now)
		return
	}
	f.flow.RecordResponse(transfer, arrivalTime, verifiedBytes)
	f.requestBytes = max(f.flow.ResizeRequest(f.requestBytes, verifiedBytes, arrivalTime.Sub(transfer.StartTime)), minFetchBytes)
	f.recordProgress()
}
