package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func getTrace() io.Writer {
	if *shouldTrace {
		return os.Stdout
	}
	return nil
}

// drawUpgrade starts the drain at any time of the load.
func drawUpgrade(seed uint64) scenario {
	drawn := drawScenario(seed, protocol.Version3)
	drawn.upgradeTime = time.Duration(1+seed%8) * time.Second
	if seed%5 == 0 {
		drawn.partitionCount, drawn.splitsValidators, drawn.byzantineCount = 3, true, 0
		drawn.faults = slices.DeleteFunc(drawn.faults, func(kind faultKind) bool { return kind.name == "committee change" })
	}
	return drawn
}

func TestUpgradeToVersion4UnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, drawUpgrade(seed), getTrace())
			report, err := s.runScenario()
			require.NoError(t, err)
			require.Equal(t, s.network.PartitionCount, report.Counters[eventConversion])
		})
	}
}

func TestByzantineLeaderOfVersion4AfterTheUpgrade(t *testing.T) {
	t.Parallel()
	forgedCount := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		drawn := drawScenario(seed, protocol.Version3)
		drawn.upgradeTime, drawn.leaderTerm, drawn.loadDuration = time.Second, time.Second, 20*time.Second
		drawn.byzantineCount, drawn.forgesBatches = 1, true
		report, err := newSimulation(seed, drawn, getTrace()).runScenario()
		require.NoError(t, err, "seed %d", seed)
		forgedCount += report.Counters[eventForgedStreamBatch]
	}
	require.Positive(t, forgedCount)
}

// drawUpgradeForDisaster spreads the upgrade around the backups, after about 4 s, and the disaster 3 to 5 s later.
func drawUpgradeForDisaster(seed uint64) scenario {
	drawn := drawScenario(seed, protocol.Version3)
	drawn.upgradeTime = 2*time.Second + time.Duration(seed*2_371%6_000)*time.Millisecond
	return drawn
}

func TestDisastersAroundTheUpgradeConserveTheSupply(t *testing.T) {
	runDrawnDisasters(t, disasters, drawUpgradeForDisaster)
}

func TestUpgradeDisastersThatFailed(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{
		"rollback beside a lagging archive": 4, "rollback beside a current archive": 46, "loss of one partition": 54,
	} {
		_, err := runDisaster(seed, drawUpgradeForDisaster(seed), disasters[name], true, getTrace())
		require.NoError(t, err, name)
	}
}

func TestLossOfASwitchWhoseCertificateSurvivesDemandsAResumeStatement(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{15, 75} {
		_, err := runDisaster(seed, drawUpgradeForDisaster(seed), disasters["loss of every disk"], false, getTrace())
		require.NoError(t, err, "seed %d", seed)
	}
}
