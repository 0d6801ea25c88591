package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Steps divides the time of typical and of slow batches, or payments.
type Steps struct {
	// Count is the number that was traced.
	Count int `json:"count"`
	// Median describes those from the 40th to the 60th percentile, and Slowest the slowest 1%.
	Median  Group `json:"median"`
	Slowest Group `json:"slowest"`
	// LimitMs is the least time that the network and the disks of this run allow. LimitBasis says how it was counted.
	LimitMs    float64 `json:"limit_ms"`
	LimitBasis string  `json:"limit_basis"`
}

// Group holds mean values, so that its steps add up to TotalMs.
type Group struct {
	TotalMs    float64 `json:"total_ms"`
	Operations float64 `json:"operations,omitempty"`
	Steps      []Step  `json:"steps"`
}

// Step is one part of a Group.
type Step struct {
	Name string  `json:"name"`
	Ms   float64 `json:"ms"`
	// Member is the one for which the step waited longest, and MemberShare its part of Ms.
	Member      string  `json:"member,omitempty"`
	MemberShare float64 `json:"member_share,omitempty"`
}

// memberWaits has the microseconds for which each member was awaited.
type memberWaits map[string]int64

func (w memberWaits) findLongest() (longest string) {
	var longestMicros int64
	for _, member := range slices.Sorted(maps.Keys(w)) {
		if w[member] > longestMicros {
			longest, longestMicros = member, w[member]
		}
	}
	return longest
}

// summarizePaths returns nil without paths. It sorts them.
func summarizePaths(paths []*path) *Steps {
	count := len(paths)
	if count == 0 {
		return nil
	}
	slices.SortFunc(paths, func(a, b *path) int { return cmp.Compare(a.end-a.start, b.end-b.start) })
	return &Steps{Count: count, Median: averagePaths(paths[count*2/5 : count-count*2/5]), Slowest: averagePaths(paths[count*99/100:])}
}

func averagePaths(paths []*path) (group Group) {
	count := float64(len(paths))
	for _, p := range paths {
		group.TotalMs += float64(p.end-p.start) / 1000 / count
		group.Operations += float64(p.operationCount) / count
	}
	for index, first := range paths[0].steps {
		waits, totalMicros := memberWaits{}, int64(0)
		for _, p := range paths {
			waits[p.steps[index].member] += p.steps[index].micros
			totalMicros += p.steps[index].micros
		}
		step := Step{Name: first.name, Ms: float64(totalMicros) / 1000 / count, Member: waits.findLongest()}
		if step.Member != "" {
			step.MemberShare = float64(waits[step.Member]) / float64(totalMicros)
		}
		group.Steps = append(group.Steps, step)
	}
	return group
}

// latencyFloor has the durations that the hardware imposes, in milliseconds.
type latencyFloor struct{ roundTrip, write float64 }

// measureFloor takes the tenth percentiles of the commit phase, which computes next to nothing.
// A vote of the leader itself shows no round trip.
func measureFloor(batches []*path) latencyFloor {
	var roundTrips, writes []float64
	for _, p := range batches {
		steps := map[string]pathStep{}
		for _, step := range p.steps {
			steps[step.name] = step
		}
		writes = append(writes, float64(steps[stepCommitWrite].micros)/1000)
		leader := p.steps[len(p.steps)-1].member
		if transfer := steps[stepLockTransfer]; transfer.member != leader {
			roundTrips = append(roundTrips, float64(transfer.micros+steps[stepCommitTransfer].micros+steps[stepMargin].micros)/1000)
		}
	}
	return latencyFloor{findPercentile(roundTrips, 10), findPercentile(writes, 10)}
}

// setLimit accepts a nil receiver.
func (s *Steps) setLimit(floor latencyFloor, roundTripCount, writeCount int) {
	if s == nil {
		return
	}
	s.LimitMs = float64(roundTripCount)*floor.roundTrip + float64(writeCount)*floor.write
	s.LimitBasis = fmt.Sprintf("%d round trips of %.2f ms and %d log writes of %.2f ms, the tenth percentiles of the commit phase",
		roundTripCount, floor.roundTrip, writeCount, floor.write)
}

// findPercentile returns the least of values that is not below percent of them, or 0 without values.
func findPercentile[T int64 | float64](values []T, percent int) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
}
