package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	initialFetchBytes, minFetchBytes = 128 << 10, 16 << 10
	// distantFetchFactor multiplies Config.MaxBytes on a link with a long round trip.
	distantFetchFactor = 4
	// On such a link, one in requestsPerExploration goes to a random source instead of the fastest.
	requestsPerExploration = 16
	// fetchDemotionTimeouts is how long other sources are preferred to one that has timed out.
	fetchDemotionTimeouts = 10
	// maxExtendedWait bounds the time for which the data of one source extends the timeouts of all requests for one batch.
	maxExtendedWait = time.Minute
	// explorationPauseTimeouts is how long a timeout suspends the requests that measure new sources. Retired peers may never answer.
	explorationPauseTimeouts = 4
	// maxKeptResponseTime is the longest response after which a short download keeps its source.
	maxKeptResponseTime = 500 * time.Millisecond
)

// Fetcher decides which peer to ask for the batches that follow the log, for how
// many bytes, and how long to wait. It has one request at a time, and does no I/O.
type Fetcher struct {
	config *Config
	// requested holds the peers whose next response with batches may be verified.
	// A response of any other peer could postpone the source's timeout indefinitely.
	requested    map[protocol.PublicKey]*peer.Transfer
	requestBytes int
	isVerifying  bool
	// passBytes is the count of bulk bytes from each peer at the end of the last pass.
	passBytes map[protocol.PublicKey]uint64
	// explorationTime ends the pause after a timeout.
	explorationTime time.Time
	fetchAttempt
}

// fetchAttempt is the search for one batch.
type fetchAttempt struct {
	// source is kept until it fails or is slow.
	source protocol.PublicKey
	// untried lists the peers that have not been asked since the last progress.
	untried []protocol.PublicKey
	// hint is a peer that is known to have the next batch.
	hint protocol.PublicKey
	// deadline is when the request, or the pause after a pass over all peers,
	// ends. It is zero if neither is under way.
	deadline time.Time
	// isLastBatch reports that no batch above the missing one was known at the latest request.
	isLastBatch bool
	// prunedSources lists the peers that have answered that they have pruned the batch.
	prunedSources []protocol.PublicKey
	// denialCount counts the peers that have answered without the batch in this pass.
	denialCount  int
	failedPasses int
	// extendedWaits holds the time by which the data of each source has extended its timeouts.
	extendedWaits map[protocol.PublicKey]time.Duration
	// lateDeadline is when the first request with a shortened timeout would have expired. No pass fails before it.
	lateDeadline time.Time
}

// NewFetcher returns an idle Fetcher.
func NewFetcher(config *Config) *Fetcher {
	return &Fetcher{
		config: config, requested: map[protocol.PublicKey]*peer.Transfer{}, requestBytes: initialFetchBytes, passBytes: map[protocol.PublicKey]uint64{},
	}
}

// SetHint names a peer that has the highest known batch.
func (f *Fetcher) SetHint(source protocol.PublicKey) { f.hint = source }

// Source returns the peer that is being asked, or the zero key.
func (f *Fetcher) Source() protocol.PublicKey { return f.source }

// Deadline returns when IsRequestDue must be called again, or the zero time.
func (f *Fetcher) Deadline() time.Time { return f.deadline }

// SawPruned reports that the next batch is pruned. A faulty peer can claim that, so it needs f+1
// peers, or a pass in which no peer had the batch. A correct peer prunes a batch only after later ones.
func (f *Fetcher) SawPruned() bool {
	return !f.isLastBatch && (len(f.prunedSources) > f.getFaultLimit() || len(f.prunedSources) > 0 && f.failedPasses > 0)
}

func (f *Fetcher) getFaultLimit() int { return f.config.Verifier.LatestEpoch().FaultLimit() }

func (f *Fetcher) recordPruned(source protocol.PublicKey) {
	if source == f.source && !slices.Contains(f.prunedSources, source) {
		f.prunedSources = append(f.prunedSources, source)
	}
}

// FailedPasses counts the passes over all peers that did not yield the next batch.
func (f *Fetcher) FailedPasses() int { return f.failedPasses }

// Reset forgets the source and the failures, because the log now needs another batch.
func (f *Fetcher) Reset() { f.fetchAttempt = fetchAttempt{} }

// RecordProgress forgets the failures, because the log has the batch that was missing.
func (f *Fetcher) RecordProgress() {
	f.fetchAttempt = fetchAttempt{source: f.source, hint: f.hint}
}

// IsRequestDue handles an expired deadline, and reports whether a request may be sent at now.
func (f *Fetcher) IsRequestDue(now time.Time) bool {
	if now.Before(f.deadline) {
		return false
	}
	if !f.deadline.IsZero() {
		f.handleTimeout(now)
	}
	return f.deadline.IsZero() && !f.isVerifying
}

func (f *Fetcher) handleTimeout(now time.Time) {
	if transfer := f.requested[f.source]; transfer != nil && !f.source.IsZero() {
		if f.config.Flow.CheckProgress(transfer, now) && f.extendedWaits[f.source] < maxExtendedWait {
			if f.extendedWaits == nil {
				f.extendedWaits = map[protocol.PublicKey]time.Duration{}
			}
			timeout := f.computeTimeout(now)
			f.deadline, f.extendedWaits[f.source] = now.Add(timeout), f.extendedWaits[f.source]+timeout
			return
		}
		f.explorationTime = now.Add(explorationPauseTimeouts * min(f.config.Flow.ComputeTimeout(f.config.MinTimeout), f.computeTimeoutLimit()))
		f.requestBytes = max(f.requestBytes/2, minFetchBytes)
		f.config.Flow.SetDemotion(f.source, now.Add(fetchDemotionTimeouts*f.config.MinTimeout))
	}
	f.AbandonSource(f.source, now)
}

// computeTimeout keeps f sources from raising their own timeout while the other peers may have the batch.
func (f *Fetcher) computeTimeout(now time.Time) time.Duration {
	timeout := f.config.Flow.ComputeTimeout(f.config.MinTimeout)
	limit := f.computeTimeoutLimit()
	if timeout <= limit || f.denialCount > 0 {
		return timeout
	}
	if f.lateDeadline.IsZero() {
		f.lateDeadline = now.Add(timeout)
	}
	return limit
}

func (f *Fetcher) computeTimeoutLimit() time.Duration {
	return max(f.config.Flow.LimitTimeout(f.getFaultLimit()), f.config.MinTimeout)
}

// StartRequest returns the request to send to Source. isLastBatch reports that no batch above next is known.
func (f *Fetcher) StartRequest(next protocol.BatchHeight, isLastBatch bool, now time.Time) *Request {
	if f.isLastBatch && !isLastBatch {
		// A later certificate shows that correct members have the batch by now, whatever they have answered.
		f.fetchAttempt = fetchAttempt{source: f.source, hint: f.hint}
	}
	f.isLastBatch = isLastBatch
	if f.source.IsZero() {
		f.source = f.chooseSource(isLastBatch, now)
	}
	maxBytes := f.config.MaxBytes
	if f.config.Flow.IsDistant() {
		maxBytes *= distantFetchFactor
	}
	f.requestBytes = min(f.requestBytes, maxBytes)
	f.deadline, f.requested[f.source] = now.Add(f.computeTimeout(now)), new(f.config.Flow.StartTransfer(f.source, now))
	return &Request{From: next, MaxBytes: uint32(f.requestBytes)}
}

// chooseSource spreads the requests over the peers. Over a long round trip it prefers the
// fastest, because each new source costs a handshake and TCP's slow start. Until most
// peers have a rate, the fastest may be slow or faulty, so each pass begins with one that has none.
func (f *Fetcher) chooseSource(isLastBatch bool, now time.Time) protocol.PublicKey {
	isNewPass := f.untried == nil
	if isNewPass {
		f.untried = f.config.ListPeers()
	}
	if len(f.untried) == 0 {
		return protocol.PublicKey{}
	}
	candidates := avoidPeers(f.untried, func(key protocol.PublicKey) bool { return f.config.Flow.IsLastResort(key, now) })
	usesHint := isLastBatch && slices.Contains(candidates, f.hint)
	// A joiner may lack the batches, and must verify their votes before it serves them.
	candidates = avoidPeers(candidates, func(key protocol.PublicKey) bool { return f.config.Flow.Joiners.ContainsPeer(key, now) })
	source := candidates[f.config.Rand.IntN(len(candidates))]
	unmeasured, mayExplore := f.selectUnmeasured(candidates), isNewPass && !now.Before(f.explorationTime)
	switch {
	case usesHint:
		source = f.hint
	case f.config.Flow.IsDistant() && mayExplore && len(unmeasured) > 0 && 2*len(f.selectUnmeasured(f.untried)) >= len(f.untried):
		source = unmeasured[f.config.Rand.IntN(len(unmeasured))]
	case f.config.Flow.IsDistant() && f.config.Rand.IntN(requestsPerExploration) != 0:
		source = slices.MaxFunc(append([]protocol.PublicKey{source}, candidates...), func(a, b protocol.PublicKey) int {
			return cmp.Compare(f.config.Flow.GetRate(a), f.config.Flow.GetRate(b))
		})
	}
	f.untried = slices.DeleteFunc(f.untried, func(key protocol.PublicKey) bool { return key == source })
	return source
}

// avoidPeers returns the keys that isAvoided rejects, or all of them if there is none.
func avoidPeers(keys []protocol.PublicKey, isAvoided func(protocol.PublicKey) bool) []protocol.PublicKey {
	if preferred := slices.DeleteFunc(slices.Clone(keys), isAvoided); len(preferred) > 0 {
		return preferred
	}
	return keys
}

func (f *Fetcher) selectUnmeasured(keys []protocol.PublicKey) []protocol.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key protocol.PublicKey) bool { return f.config.Flow.GetRate(key) > 0 })
}

// AbandonSource ends the request to source, and pauses if every peer has failed.
func (f *Fetcher) AbandonSource(source protocol.PublicKey, now time.Time) {
	if source != f.source {
		return
	}
	f.config.Flow.ForgetSource(source)
	f.source, f.deadline = protocol.PublicKey{}, time.Time{}
	if f.untried == nil || len(f.untried) > 0 {
		return
	}
	// While data arrives, the peers may only be slow. Faulty peers can send data at will,
	// so that of at most f does not outweigh the answers of f+1.
	senderCount, faultLimit := 0, f.getFaultLimit()
	for _, key := range f.config.ListPeers() {
		if receivedBytes := f.config.Flow.CountBulkBytes([]protocol.PublicKey{key}); receivedBytes != f.passBytes[key] {
			f.passBytes[key] = receivedBytes
			senderCount++
		}
	}
	isConclusive := senderCount == 0 || len(f.prunedSources) > 0 || senderCount <= faultLimit && f.denialCount > faultLimit
	if isConclusive && !now.Before(f.lateDeadline) && !f.config.IsRestoreQueued() {
		f.failedPasses++
	}
	f.untried, f.denialCount, f.deadline = nil, 0, now.Add(f.config.MinTimeout/10)
}

// AcceptResponse returns the transfer of a response that has the batch at next, or nil. The caller must
// then verify it and call FinishResponse. A late response counts too, so that a slow network makes progress.
func (f *Fetcher) AcceptResponse(from protocol.PublicKey, response *Response, next protocol.BatchHeight, now time.Time) *peer.Transfer {
	transfer, end := f.requested[from], response.From+protocol.BatchHeight(len(response.Batches))
	switch {
	case transfer == nil || f.isVerifying:
		return nil
	case response.From == next && end == next:
		if response.Pruned {
			f.recordPruned(from)
		}
		if from == f.source {
			f.denialCount++
		}
		f.AbandonSource(from, now)
		return nil
	case response.From > next || end <= next:
		if from == f.source {
			f.source, f.deadline = protocol.PublicKey{}, time.Time{}
		}
		return nil
	}
	delete(f.requested, from)
	f.isVerifying, f.deadline = true, time.Time{}
	return transfer
}

// Outcome describes an accepted response once it is verified.
type Outcome struct {
	ArrivalTime time.Time
	// Err is the error of VerifyResponse.
	Err error
	// AppendedBytes is the size of the batches that have extended the log.
	AppendedBytes int
	// IsFarBehind reports that the log still lacks many batches.
	IsFarBehind bool
}

// FinishResponse ends the verification that AcceptResponse has started.
func (f *Fetcher) FinishResponse(transfer *peer.Transfer, outcome Outcome, now time.Time) {
	arrivalTime, verifiedBytes := outcome.ArrivalTime, outcome.AppendedBytes
	if errors.Is(outcome.Err, ErrBeforeTrustRoot) {
		f.recordPruned(transfer.Source)
	}
	f.isVerifying = false
	if verifiedBytes == 0 {
		f.AbandonSource(transfer.Source, now)
		return
	}
	if f.config.Flow.RecordResponse(transfer, arrivalTime, verifiedBytes) {
		f.requestBytes = max(f.config.Flow.ResizeRequest(f.requestBytes, verifiedBytes, arrivalTime.Sub(transfer.StartTime)), minFetchBytes)
	}
	f.RecordProgress()
	if outcome.IsFarBehind || arrivalTime.Sub(transfer.StartTime) > maxKeptResponseTime {
		f.source = protocol.PublicKey{} // A long or slow download chooses its source for each request.
	}
}
