package loadgen

import (
	"runtime/metrics"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/resources"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GeneratorState describes the generator's own process during a period. It tells a slow generator from a slow network.
type GeneratorState struct {
	CPUSeconds float64 `json:"generator_cpu_seconds"`
	// StolenSeconds is the time that the process's CPUs have lost to other guests of their host.
	StolenSeconds float64 `json:"generator_stolen_seconds"`
	// CollectionCount counts the garbage collections.
	CollectionCount uint64 `json:"generator_collections"`
	// MaxLatenessMs is the longest time by which a first submission has followed its scheduled time.
	MaxLatenessMs float64 `json:"generator_max_lateness_ms"`
}

// addState combines s with the state of another period or of another generator.
func (s *GeneratorState) addState(other GeneratorState) {
	s.CPUSeconds += other.CPUSeconds
	s.StolenSeconds += other.StolenSeconds
	s.CollectionCount += other.CollectionCount
	s.MaxLatenessMs = max(s.MaxLatenessMs, other.MaxLatenessMs)
}

// processMeter measures the process between consecutive calls of takeState.
type processMeter struct {
	sampler         *resources.Sampler
	counters        *cairnv1.HostCounters
	collectionCount uint64
}

func newProcessMeter() *processMeter {
	meter := &processMeter{sampler: resources.NewSampler(resources.OpenContainer()), counters: &cairnv1.HostCounters{}}
	meter.takeState()
	return meter
}

func (m *processMeter) takeState() GeneratorState {
	counters := m.sampler.TakeSample(time.Now())
	usage := resources.MeasureUsage([]*cairnv1.HostCounters{m.counters, counters})
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	collectionCount := collections[0].Value.Uint64()
	state := GeneratorState{CPUSeconds: usage.NodeSeconds, StolenSeconds: usage.StolenSeconds, CollectionCount: collectionCount - m.collectionCount}
	m.counters, m.collectionCount = counters, collectionCount
	return state
}

// measureProcess records the state of the process at the end of each second, and when the run ends.
func (r *Run) measureProcess(meter *processMeter) {
	for isRunning := true; isRunning; {
		second := max(r.getOffset(), 0).Truncate(time.Second)
		isRunning = async.Sleep(r.ctx, second+time.Second-r.getOffset()) == nil
		r.recorder.recordGenerator(second, meter.takeState())
	}
}
