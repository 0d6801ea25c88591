package bench

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestSearchReportsOnlyRateHeldForFullDuration(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sustainedRate := rapid.Float64Range(200, 1e6).Draw(t, "sustained rate")
		burstRate := sustainedRate * rapid.Float64Range(1, 3).Draw(t, "burst factor")
		options := CapacityOptions{Duration: time.Minute, ProbeDuration: time.Second, MaxRate: rapid.SampledFrom([]float64{0, 1000, 5000}).Draw(t, "limit")}
		rate, err := searchRate(1000, options, func(rate float64, duration time.Duration) (bool, error) {
			return rate <= sustainedRate || duration < options.Duration && rate <= burstRate, nil
		})
		require.NoError(t, err)
		expected := sustainedRate
		if options.MaxRate > 0 {
			expected = min(expected, options.MaxRate)
		}
		require.LessOrEqual(t, rate, expected)
		require.Greater(t, rate, 0.89*expected)
	})
}

func TestSearchEndsWhenNoRateIsHeld(t *testing.T) {
	rate, err := searchRate(1000, CapacityOptions{}, func(float64, time.Duration) (bool, error) { return false, nil })
	require.NoError(t, err)
	require.Zero(t, rate)
}

func TestEqualRateLimitsGiveOneFullLengthTrial(t *testing.T) {
	options := CapacityOptions{Duration: time.Minute, ProbeDuration: time.Second, MinRate: 1000, MaxRate: 1000}
	var durations []time.Duration
	_, err := searchRate(1000, options, func(_ float64, duration time.Duration) (bool, error) {
		durations = append(durations, duration)
		return false, nil
	})
	require.NoError(t, err)
	require.Equal(t, []time.Duration{time.Minute}, durations)
	require.ErrorContains(t, options.Validate(999), "minimum rate is 1000")
}

func TestStartupIsCompleteOnlyWhenEveryPartitionVotes(t *testing.T) {
	checkStatus := func(change func(*cairnv1.PartitionStatus)) error {
		status := &cairnv1.NodeStatus{Ready: true}
		for range 2 {
			status.Partitions = append(status.Partitions, &cairnv1.PartitionStatus{Ready: true, Consensus: &cairnv1.ConsensusStatus{Voting: true}})
		}
		change(status.Partitions[0])
		return new(startup).recordStatus(status, false, time.Now())
	}
	require.NoError(t, checkStatus(func(*cairnv1.PartitionStatus) {}))
	for expected, change := range map[string]func(*cairnv1.PartitionStatus){
		"not voting":    func(p *cairnv1.PartitionStatus) { p.Consensus.Voting = false },
		"is fenced":     func(p *cairnv1.PartitionStatus) { p.Ready, p.Phase = false, "fenced" },
		"1 unavailable": func(p *cairnv1.PartitionStatus) { p.Ledger = &cairnv1.LedgerStatus{UnavailableChainCount: 1} },
		"has stopped":   func(p *cairnv1.PartitionStatus) { p.Failure = "disk full" },
	} {
		require.ErrorContains(t, checkStatus(change), expected)
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	result := Rejoin{
		Wipes: []Wipe{{Seconds: 2, OffsetSeconds: 3, ReplaySeconds: 9}},
		Load:  &loadgen.Report{Seconds: slices.Repeat([]loadgen.Second{{Scheduled: 10, Settled: 10}}, 8)},
	}
	directory := t.TempDir()
	require.NoError(t, result.WritePlots(directory))
	for name, expected := range map[string]string{TimelinePlotFile: "rejoin from 3.0 to 5.0", HistoryPlotFile: "replay from genesis"} {
		image, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(image, new(struct{})))
		require.Contains(t, string(image), expected)
	}
}
