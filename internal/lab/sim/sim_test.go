package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	firstSeed   = flag.Uint64("sim.first", 1, "first seed of TestSeedRange")
	seedCount   = flag.Uint64("sim.count", 12, "number of seeds of TestSeedRange")
	version     = flag.Uint("sim.version", protocol.Version4, "protocol version of the tests that name none")
	shouldTrace = flag.Bool("sim.trace", false, "print the nodes' logs; use with -sim.count=1")
)

// repeatedTests matches the tests that name no version, and depend on its execution, delivery or snapshots.
const repeatedTests = "SeedRange|DependsOnlyOnSeed|Test(Checker|Audit)Reports|OnlyAfterALoss|SeveralNodesKeep|LostProgressRecords|MisleadsItsPeers|" +
	"MisroutedOpenings|FalsePruning|PrivatePivot|DuringAnAttack$|AttackOnDelivery|ThrottlingLeader|StoppedInABareQuorum|" +
	"RepairedFromTheLocalLog|RepairedChain|ForgedOwnerSignature|VotesThroughTheTree|BacklogShrinks"

// TestMain runs repeatedTests again on version 3, unless the command line selects tests or a version.
func TestMain(m *testing.M) {
	isSelective := false
	flag.Parse()
	flag.Visit(func(given *flag.Flag) {
		isSelective = isSelective || slices.Contains([]string{"test.run", "test.list", "test.fuzz", "test.bench", "sim.version"}, given.Name)
	})
	if m.Run() == 0 && !isSelective {
		fmt.Println("repeating tests with -sim.version", protocol.Version3)
		*version = protocol.Version3
		if err := flag.Set("test.run", repeatedTests); err != nil {
			panic(err)
		}
		m.Run()
	}
}

func getVersion() uint32 { return uint32(*version) }

// runSeedVariants is Run, preceded by a run without distant nodes if seed draws any.
func runSeedVariants(seed uint64, protocolVersion uint32, trace io.Writer) (Report, error) {
	if drawn := drawScenario(seed, protocolVersion); drawn.distantCount > 0 {
		drawn.distantCount = 0
		if report, err := newSimulation(seed, drawn, trace).runScenario(); err != nil {
			return report, fmt.Errorf("without distant nodes: %w", err)
		}
	}
	return Run(seed, protocolVersion, trace)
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
			report, err := runSeedVariants(seed, getVersion(), trace)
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
		first, _ := Run(seed, getVersion(), nil)
		second, _ := Run(seed, getVersion(), io.Discard)
		require.Equal(t, first, second, "seed %d", seed)
	}
}

func TestSeedsThatFailed(t *testing.T) {
	runListedSeeds(t, "testdata/failed-seeds.txt", protocol.Version3)
}

func runListedSeeds(t *testing.T, path string, protocolVersion uint32) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for field := range strings.FieldsSeq(string(content)) {
		t.Run(field, func(t *testing.T) {
			t.Parallel()
			seed, err := strconv.ParseUint(field, 10, 64)
			require.NoError(t, err)
			_, err = runSeedVariants(seed, protocolVersion, nil)
			require.NoError(t, err)
		})
	}
}
