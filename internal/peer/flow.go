package peer

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// See docs/internals/bootstrap.md#slow-links.
const (
	// A response should take roundTripsPerResponse times the fastest one so far, within these bounds.
	minTargetResponseTime, maxTargetResponseTime = 500 * time.Millisecond, 2 * time.Second
	roundTripsPerResponse                        = 5
	// A caller with one request at a time idles the link for a round trip after each response, so its responses are longer.
	roundTripsPerSerialResponse, maxSerialResponseTime = 15, 3 * time.Second
	// distantResponseTime is the fastest response from which a change of source is expensive.
	distantResponseTime = 20 * time.Millisecond
	// maxGrowthFactor bounds the growth of the window, and of a request, in one round trip.
	maxGrowthFactor = 4

	initialWindowBytes, minWindowBytes = 256 << 10, 64 << 10
	// These are the numbers of responses or items that fill the window.
	requestsPerWindow, distantRequestsPerWindow, distantItemsPerWindow = 8, 16, 32

	// The timeout is medianMultiple times the median of each source's latest response time.
	medianMultiple = 4
	maxTimeout     = time.Minute
	// sampleLifetime is how long a response counts for that median and for the ranking of its source.
	sampleLifetime = 30 * time.Second
	// responseTimeHalfLife is the decay of EstimateResponseTime.
	responseTimeHalfLife = 2 * time.Second
	// A source is slow below the best rate divided by slowRateDivisor.
	slowRateDivisor = 8
	// A transfer outlasts its timeout only at minProgressBytesPerSecond or more, and up to maxTransferDuration.
	minProgressBytesPerSecond = 8 << 10
	maxTransferDuration       = time.Minute
)

// FlowController sizes and times a node's requests for bulk data, and ranks its sources. The
// partitions of a node share one, because they share its link. It reads no clock, and is
// safe for concurrent use.
type FlowController struct {
	Joiners        JoinerSet
	countBulkBytes func(protocol.PublicKey) uint64

	mutex           sync.Mutex
	windowBytes     int
	minResponseTime time.Duration
	samples         map[protocol.PublicKey]responseSample
	demotedUntil    map[protocol.PublicKey]time.Time
	// retainedSamples is samples without expiry, so that the only source in use is still compared with the others.
	retainedSamples map[protocol.PublicKey]responseSample
	stalls          stallMeter
}

// responseSample describes the latest response of a source.
type responseSample struct {
	arrivalTime time.Time
	duration    time.Duration
	// bytesPerSecond counts verified bytes only.
	bytesPerSecond float64
}

// NewFlowController returns a FlowController for an unknown link. countBulkBytes is
// Transport.CountBulkBytes. If it is nil, no transfer outlasts its timeout.
func NewFlowController(countBulkBytes func(protocol.PublicKey) uint64) *FlowController {
	if countBulkBytes == nil {
		countBulkBytes = func(protocol.PublicKey) uint64 { return 0 }
	}
	return &FlowController{
		countBulkBytes: countBulkBytes, windowBytes: initialWindowBytes,
		samples: map[protocol.PublicKey]responseSample{}, demotedUntil: map[protocol.PublicKey]time.Time{},
		retainedSamples: map[protocol.PublicKey]responseSample{},
	}
}

// RecordTick must be called at the given interval, if f is to recognize the node's own stalls. It also expires old response times.
func (f *FlowController) RecordTick(now time.Time, interval time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stalls.recordActivity(now)
	f.stalls.maxGap = 2 * interval
	f.deleteExpiredSamples(now)
}

func (f *FlowController) deleteExpiredSamples(now time.Time) {
	maps.DeleteFunc(f.samples, func(_ protocol.PublicKey, sample responseSample) bool { return sample.isExpired(now) })
}

// Transfer is one request whose response is awaited.
type Transfer struct {
	Source    protocol.PublicKey
	StartTime time.Time

	checkTime time.Time
	// startBytes and checkBytes are the source's count of bulk bytes at StartTime and checkTime.
	startBytes, checkBytes uint64
	// startStallDuration is the node's total stall at StartTime.
	startStallDuration time.Duration
	// wasExtendedForStall bounds the wait of a node that keeps stalling.
	wasExtendedForStall bool
}

// StartTransfer returns the Transfer of a request that is sent to source at now.
func (f *FlowController) StartTransfer(source protocol.PublicKey, now time.Time) Transfer {
	receivedBytes := f.countBulkBytes(source)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Transfer{
		Source: source, StartTime: now, checkTime: now, startBytes: receivedBytes, checkBytes: receivedBytes,
		startStallDuration: f.stalls.recordActivity(now),
	}
}

// CheckProgress reports whether to wait another timeout for transfer: since the last check, its
// source has sent data at a rate that is not slow. The data is not verified yet, so the wait is bounded.
// A stall of this node extends the wait once, because the response may still be in its socket.
func (f *FlowController) CheckProgress(transfer *Transfer, now time.Time) bool {
	receivedBytes := f.countBulkBytes(transfer.Source)
	bytesPerSecond := computeRate(int(receivedBytes-transfer.checkBytes), now.Sub(transfer.checkTime))
	transfer.checkTime, transfer.checkBytes = now, receivedBytes
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !transfer.wasExtendedForStall && f.stalls.isMostlyStall(transfer.StartTime, now, transfer.startStallDuration) {
		transfer.wasExtendedForStall = true
		return true
	}
	return bytesPerSecond >= max(minProgressBytesPerSecond, f.findBestRate(now)/slowRateDivisor) &&
		receivedBytes-transfer.startBytes <= MaxMessageBytes && now.Sub(transfer.StartTime) < maxTransferDuration
}

// CountBulkBytes returns how much bulk data sources have sent so far.
func (f *FlowController) CountBulkBytes(sources []protocol.PublicKey) (byteCount uint64) {
	for _, source := range sources {
		byteCount += f.countBulkBytes(source)
	}
	return byteCount
}

func computeRate(byteCount int, duration time.Duration) float64 {
	return float64(byteCount) / max(duration, time.Millisecond).Seconds()
}

// RecordResponse records a response that arrived at arrivalTime and had verifiedBytes of valid data. It returns
// false, and records nothing, if the node's own stall was most of the wait. The caller must then not use that duration either.
func (f *FlowController) RecordResponse(transfer *Transfer, arrivalTime time.Time, verifiedBytes int) (isMeasured bool) {
	duration := max(arrivalTime.Sub(transfer.StartTime), time.Millisecond)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.stalls.isMostlyStall(transfer.StartTime, arrivalTime, transfer.startStallDuration) {
		return false
	}
	if f.minResponseTime == 0 || duration < f.minResponseTime {
		f.minResponseTime = duration
	}
	f.deleteExpiredSamples(arrivalTime)
	f.samples[transfer.Source] = responseSample{arrivalTime, duration, computeRate(verifiedBytes, duration)}
	f.retainedSamples[transfer.Source] = f.samples[transfer.Source]
	return true
}

// RecordUnreachable removes source, which has refused a connection, from ComputeTimeout until its next response.
func (f *FlowController) RecordUnreachable(source protocol.PublicKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.samples, source)
}

// ForgetSource removes source, which has failed a request, from GetRate and LimitTimeout until its next response.
func (f *FlowController) ForgetSource(source protocol.PublicKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.retainedSamples, source)
}

// LimitTimeout returns the longest timeout that the response times of more than faultLimit sources justify, or 0.
func (f *FlowController) LimitTimeout(faultLimit int) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	durations := sortDurations(f.retainedSamples)
	if len(durations) <= faultLimit {
		return 0
	}
	return medianMultiple * durations[len(durations)-1-faultLimit]
}

func sortDurations(samples map[protocol.PublicKey]responseSample) []time.Duration {
	durations := make([]time.Duration, 0, len(samples))
	for _, sample := range samples {
		durations = append(durations, sample.duration)
	}
	slices.Sort(durations)
	return durations
}

func (s responseSample) isExpired(now time.Time) bool {
	return now.Sub(s.arrivalTime).Abs() > sampleLifetime
}

// ComputeTimeout returns at least minimum. It scales with the median response time, so that
// congestion causes no duplicate requests, and a minority of slow sources cannot raise it.
func (f *FlowController) ComputeTimeout(minimum time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.samples) == 0 {
		return minimum
	}
	durations := sortDurations(f.samples)
	return max(minimum, min(medianMultiple*durations[(len(durations)-1)/2], maxTimeout))
}

// getTargetResponseTime is long enough to keep the link busy, and short enough to bound its queue.
func (f *FlowController) getTargetResponseTime() time.Duration {
	return min(max(roundTripsPerResponse*f.minResponseTime, minTargetResponseTime), maxTargetResponseTime)
}

// scaleToTarget returns the bytes that would have taken targetTime, if byteCount took duration.
func scaleToTarget(byteCount int, duration, targetTime time.Duration) int {
	return int(min(computeRate(byteCount, duration)*targetTime.Seconds(), float64(maxGrowthFactor*byteCount)))
}

// ResizeRequest returns the next size for a caller with one request at a time, whose
// request for requestedBytes was answered with responseBytes after duration.
func (f *FlowController) ResizeRequest(requestedBytes, responseBytes int, duration time.Duration) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	targetTime := max(f.getTargetResponseTime(), min(roundTripsPerSerialResponse*f.minResponseTime, maxSerialResponseTime))
	scaledBytes := scaleToTarget(responseBytes, duration, targetTime)
	if scaledBytes < responseBytes {
		return scaledBytes
	}
	return max(requestedBytes, scaledBytes)
}

// GetWindowBytes returns how much the callers with concurrent requests may await in total.
func (f *FlowController) GetWindowBytes() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.windowBytes
}

// ResizeWindow adapts the window to a request that took duration for responseBytes, and was sent with
// pendingBytes awaited. The responses to one window scale it to the bytes that take the target time.
func (f *FlowController) ResizeWindow(pendingBytes, responseBytes int, duration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change := scaleToTarget(responseBytes, duration, f.getTargetResponseTime()) - responseBytes
	// A fast response in a nearly empty window does not show that a larger one would fit the link.
	if change < 0 || maxGrowthFactor*pendingBytes >= f.windowBytes {
		f.windowBytes = max(f.windowBytes+change, f.windowBytes/2, minWindowBytes)
	}
}

// IsDistant reports whether no source has ever answered within distantResponseTime.
func (f *FlowController) IsDistant() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.minResponseTime >= distantResponseTime
}

// RequestLimits says how callers with concurrent requests divide the window.
type RequestLimits struct {
	// RequestBytes is the size of one response, and MaxItemBytes that of a part which cannot be split later.
	RequestBytes, MaxItemBytes int
	// PrioritizesLastRequest gives the next slot to a request that alone delays further ones.
	PrioritizesLastRequest bool
}

// ComputeRequestLimits gives a distant node smaller requests, so that a source has a second one when it finishes the first.
// Its items are small too: one connection needs seconds for a large one, and the window would shrink to a single request.
func (f *FlowController) ComputeRequestLimits() RequestLimits {
	windowBytes := f.GetWindowBytes()
	if !f.IsDistant() {
		return RequestLimits{RequestBytes: windowBytes / requestsPerWindow, MaxItemBytes: math.MaxInt}
	}
	return RequestLimits{
		RequestBytes: windowBytes / distantRequestsPerWindow, MaxItemBytes: max(windowBytes/distantItemsPerWindow, minWindowBytes),
		PrioritizesLastRequest: true,
	}
}

// GetRate returns the verified bytes per second of the latest response of source, however old, or 0 if there is none.
func (f *FlowController) GetRate(source protocol.PublicKey) float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.retainedSamples[source].bytesPerSecond
}

// EstimateResponseTime returns the duration of the latest response of source, or 0 if there is none.
// The estimate decays, so that a source that was slow is tried again.
func (f *FlowController) EstimateResponseTime(source protocol.PublicKey, now time.Time) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sample := f.samples[source]
	return time.Duration(float64(sample.duration) * math.Exp2(-float64(now.Sub(sample.arrivalTime).Abs())/float64(responseTimeHalfLife)))
}

func (f *FlowController) findBestRate(now time.Time) (bytesPerSecond float64) {
	for _, sample := range f.samples {
		if !sample.isExpired(now) {
			bytesPerSecond = max(bytesPerSecond, sample.bytesPerSecond)
		}
	}
	return bytesPerSecond
}

// SetDemotion makes source a last resort until the given time.
func (f *FlowController) SetDemotion(source protocol.PublicKey, until time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.demotedUntil[source] = until
}

// IsLastResort reports whether source is demoted, or has taken long for far less data than another.
func (f *FlowController) IsLastResort(source protocol.PublicKey, now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sample := f.samples[source]
	isSlow := sample.duration > f.getTargetResponseTime() && !sample.isExpired(now) && sample.bytesPerSecond < f.findBestRate(now)/slowRateDivisor
	return isSlow || now.Before(f.demotedUntil[source])
}
