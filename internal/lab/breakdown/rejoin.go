package breakdown

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/node/resources"
)

const (
	// maxLastJoiners bounds Rejoin.Last.
	maxLastJoiners = 5
	// moreWorkFactor times the median joiner's bytes or batches counts as more work.
	moreWorkFactor = 1.2
	// peakRateSamples is the number of sampling intervals, about a second, over which a link's peak rate is taken.
	peakRateSamples = 4
)

// Phase is a part of a node's start.
type Phase int

// The phases, in order.
const (
	PhaseFence Phase = iota
	PhasePivot
	PhaseDownload
	PhaseOpen
	PhaseReplay
	PhaseReady
	phaseCount
)

var phaseNames = [phaseCount]string{"peers answered", "pivot chosen", "state stored", "outboxes rebuilt", "tail replayed", "ready"}

// The causes for which a joiner was late.
const (
	CauseSlowerMachine = "slower machine"
	CauseMoreWork      = "more work"
	CauseFault         = "fault"
	CauseUnknown       = "unknown"
	CauseWaiting       = "waiting for others"
)

// Joiner is what a benchmark has observed of one node's start.
type Joiner struct {
	Name, Address string
	StartedAt     time.Time
	// EndSeconds has the time from StartedAt until its last partition had ended each phase, or 0 for a phase that it skipped.
	EndSeconds                                     [phaseCount]float64
	DownloadedBytes, ReplayedBatches, InvalidItems uint64
}

func (j *Joiner) getEndTime(phase Phase) int64 {
	return j.StartedAt.UnixMicro() + int64(j.EndSeconds[phase]*1e6)
}

// measurePhase returns the seconds by which phase has outlasted all earlier ones.
func (j *Joiner) measurePhase(phase Phase) float64 {
	return max(j.EndSeconds[phase]-slices.Max(append([]float64{0}, j.EndSeconds[:phase]...)), 0)
}

// Rejoin divides the time of the joiners.
type Rejoin struct {
	Seconds float64 `json:"seconds"`
	// LimitSeconds is 0 if nothing was downloaded, or no rate was measured. LimitBasis says how it was counted.
	LimitSeconds float64    `json:"limit_seconds"`
	LimitBasis   string     `json:"limit_basis"`
	Phases       []PhaseEnd `json:"phases"`
	// Download and Replay add up the joiners' machines before and after each had stored the state, until
	// 90% were ready. An idle CPU waits for the sources in the first, and for batches or the fence in the second.
	Download resources.Usage `json:"download"`
	Replay   resources.Usage `json:"replay"`
	// Last has the last joiner, and the others after the first 90%.
	Last []LateJoiner `json:"last"`

	downloadedBytes float64
}

// PhaseEnd has the seconds after their starts at which half, 90% and all of the joiners had ended a phase.
type PhaseEnd struct {
	Name        string  `json:"name"`
	HalfSeconds float64 `json:"p50_seconds"`
	MostSeconds float64 `json:"p90_seconds"`
	LastSeconds float64 `json:"max_seconds"`
}

// LateJoiner says why a joiner took longer than the median one or, if it is that one, what took it longest.
type LateJoiner struct {
	Name    string  `json:"name"`
	Address string  `json:"address"`
	Seconds float64 `json:"seconds"`
	// Phase is the one in which it lost the most time.
	Phase    string `json:"phase"`
	Cause    string `json:"cause"`
	Evidence string `json:"evidence"`
}

// findMostReadyTime returns when 90% of joiners were ready.
func findMostReadyTime(joiners []Joiner) int64 {
	var times []int64
	for index := range joiners {
		times = append(times, joiners[index].getEndTime(PhaseReady))
	}
	return findPercentile(times, 90)
}

func (r *Recording) analyzeRejoin(joiners []Joiner, mostReadyTime int64) *Rejoin {
	rejoin := &Rejoin{LimitBasis: "nothing was downloaded"}
	for phase := range phaseCount {
		var seconds []float64
		for _, joiner := range joiners {
			seconds = append(seconds, joiner.EndSeconds[phase])
		}
		if last := slices.Max(seconds); last > 0 {
			rejoin.Phases = append(rejoin.Phases, PhaseEnd{phaseNames[phase], findPercentile(seconds, 50), findPercentile(seconds, 90), last})
			rejoin.Seconds = last
		}
	}
	var peakRate float64
	for _, joiner := range joiners {
		node, storedAt := r.nodes[joiner.Address], min(joiner.getEndTime(PhaseDownload), mostReadyTime)
		rejoin.Download.Add(node.measureUsage(r.start, storedAt))
		rejoin.Replay.Add(node.measureUsage(storedAt, min(joiner.getEndTime(PhaseReady), mostReadyTime)))
		rejoin.downloadedBytes = max(rejoin.downloadedBytes, float64(joiner.DownloadedBytes))
		peakRate = max(peakRate, node.measurePeakReceiveRate())
	}
	if rejoin.downloadedBytes > 0 {
		rejoin.LimitBasis = "no rate of a link or of a plain copy was measured"
	}
	// A link that has not carried the download, as on one machine, says nothing about it.
	if rejoin.Download.ReceivedBytes >= rejoin.downloadedBytes/2 {
		rejoin.LowerLimit(peakRate, "a joiner's link in its best second")
	}
	rejoin.Last = r.explainLastJoiners(joiners)
	return rejoin
}

// LowerLimit makes the limit one transfer of the largest download at bytesPerSecond, the rate of source, unless it is lower.
func (r *Rejoin) LowerLimit(bytesPerSecond float64, source string) {
	if bytesPerSecond <= 0 || r.downloadedBytes == 0 {
		return
	}
	if seconds := r.downloadedBytes / bytesPerSecond; r.LimitSeconds == 0 || seconds < r.LimitSeconds {
		r.LimitSeconds = seconds
		r.LimitBasis = fmt.Sprintf("%.0f MB at %.0f MB/s, the rate of %s", r.downloadedBytes/1e6, bytesPerSecond/1e6, source)
	}
}

func (n *nodeState) measurePeakReceiveRate() (bytesPerSecond float64) {
	for index := peakRateSamples; index < len(n.samples); index++ {
		if usage := resources.MeasureUsage(n.samples[index-peakRateSamples : index+1]); usage.Seconds > 0 {
			bytesPerSecond = max(bytesPerSecond, usage.ReceivedBytes/usage.Seconds)
		}
	}
	return bytesPerSecond
}

func (r *Recording) explainLastJoiners(joiners []Joiner) (last []LateJoiner) {
	sorted := slices.SortedStableFunc(slices.Values(joiners), func(a, b Joiner) int {
		return cmp.Compare(b.EndSeconds[PhaseReady], a.EndSeconds[PhaseReady])
	})
	median := &sorted[len(sorted)/2]
	for index := range min(max(len(sorted)/10, 1), maxLastJoiners) {
		joiner := &sorted[index]
		if joiner == median {
			median = nil
		}
		last = append(last, r.explainJoiner(joiner, median))
	}
	return last
}

// explainJoiner finds the use of its machine for which joiner needed the most seconds more than median, which may be nil.
func (r *Recording) explainJoiner(joiner, median *Joiner) LateJoiner {
	baseline, baselineSeconds, comparison := Joiner{}, [len(uses)]float64{}, ""
	if median != nil {
		baseline, baselineSeconds, comparison = *median, r.divideRejoinTime(median), " more than the median joiner"
	}
	var phaseExcess, useExcess []float64
	for phase := range phaseCount {
		phaseExcess = append(phaseExcess, joiner.measurePhase(phase)-baseline.measurePhase(phase))
	}
	for index, seconds := range r.divideRejoinTime(joiner) {
		useExcess = append(useExcess, seconds-baselineSeconds[index])
	}
	use := uses[slices.Index(useExcess, slices.Max(useExcess))]
	late := LateJoiner{
		Name: joiner.Name, Address: joiner.Address, Seconds: joiner.EndSeconds[PhaseReady],
		Phase: phaseNames[slices.Index(phaseExcess, slices.Max(phaseExcess))], Cause: use.cause,
		Evidence: fmt.Sprintf("%s %.1f s%s; %.0f MB and %d batches", use.name, slices.Max(useExcess), comparison,
			float64(joiner.DownloadedBytes)/1e6, joiner.ReplayedBatches),
	}
	hasMoreWork := float64(joiner.DownloadedBytes) > moreWorkFactor*float64(baseline.DownloadedBytes) ||
		float64(joiner.ReplayedBatches) > moreWorkFactor*float64(baseline.ReplayedBatches)
	switch {
	case joiner.InvalidItems > 0:
		late.Cause = CauseFault
		late.Evidence += fmt.Sprintf("; its sources served %d invalid items", joiner.InvalidItems)
	case slices.Max(useExcess) <= 0:
		late.Cause, late.Evidence = CauseUnknown, "its machine's counters show no cause"
	case use.cause == CauseMoreWork && !hasMoreWork:
		late.Cause = CauseSlowerMachine
	}
	return late
}

// divideRejoinTime returns the wall seconds of joiner, in proportion to each of uses.
func (r *Recording) divideRejoinTime(joiner *Joiner) (seconds [len(uses)]float64) {
	usage := r.nodes[joiner.Address].measureUsage(r.start, joiner.getEndTime(PhaseReady))
	for index, use := range uses {
		seconds[index] = joiner.EndSeconds[PhaseReady] * usage.ComputeShare(use.getSeconds(&usage))
	}
	return seconds
}

// uses divides the time of a machine's CPUs. cause applies to a joiner that is late by that use.
var uses = [...]struct {
	name, cause string
	getSeconds  func(*resources.Usage) float64
}{
	{"computing", CauseMoreWork, func(u *resources.Usage) float64 { return u.NodeSeconds }},
	{"network", CauseMoreWork, func(u *resources.Usage) float64 { return u.NetworkSeconds }},
	{"other processes", CauseSlowerMachine, func(u *resources.Usage) float64 { return u.OtherProcessesSeconds }},
	{"other guests", CauseSlowerMachine, func(u *resources.Usage) float64 { return u.StolenSeconds }},
	{"disk", CauseSlowerMachine, func(u *resources.Usage) float64 { return u.DiskWaitSeconds }},
	{"waiting", CauseWaiting, func(u *resources.Usage) float64 { return u.IdleSeconds }},
}
