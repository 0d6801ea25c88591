package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("sim.first", 1, "first seed of TestSeedRange")
	seedCount   = flag.Uint64("sim.count", 12, "number of seeds of TestSeedRange")
	shouldTrace = flag.Bool("sim.trace", false, "print the nodes' logs; use with -sim.count=1")
)

func TestSeedRange(t *testing.T) {
	var trace io.Writer
	if *shouldTrace {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			report, err := Run(seed, trace)
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range report.Counters {
				totals[name] += count
			}
			return nil
		})
	}
	_ = group.Wait()
	var summary []string
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		summary = append(summary, fmt.Sprintf("%s: %d;", name, totals[name]))
	}
	t.Log(summary)
}
