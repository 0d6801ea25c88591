package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("sim.first", 1, "first seed of TestSeedRange")
	seedCount   = flag.Uint64("sim.count", 12, "number of seeds of TestSeedRange")
	shouldTrace = flag.Bool("sim.trace", false, "print the nodes' logs; use with -sim.count=1")
)

// runSeedVariants is Run, preceded by a run without distant nodes if seed draws any.
func runSeedVariants(seed uint64, trace io.Writer) (Report, error) {
	if drawn := drawScenario(rand.New(rand.NewPCG(seed, 1))); drawn.distantCount > 0 {
		drawn.distantCount = 0
		if report, err := newSimulation(seed, drawn, trace).runScenario(); err != nil {
			return report, fmt.Errorf("without distant nodes: %w", err)
		}
	}
	return Run(seed, trace)
}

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
			report, err := runSeedVariants(seed, trace)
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

func TestRunDependsOnlyOnSeed(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/6, 1); seed++ {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, io.Discard)
		require.Equal(t, first, second, "seed %d", seed)
	}
}

// TestSeedsThatFailed runs the seeds in testdata/failed-seeds.txt.
func TestSeedsThatFailed(t *testing.T) {
	content, err := os.ReadFile("testdata/failed-seeds.txt")
	require.NoError(t, err)
	for field := range strings.FieldsSeq(string(content)) {
		t.Run(field, func(t *testing.T) {
			t.Parallel()
			seed, err := strconv.ParseUint(field, 10, 64)
			require.NoError(t, err)
			_, err = runSeedVariants(seed, nil)
			require.NoError(t, err)
		})
	}
}
