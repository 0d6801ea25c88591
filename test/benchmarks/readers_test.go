package benchmarks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func TestLoadWithReadsAndWatchStreamsIsValid(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())

	result, _, _ := runBenchmark(t, network, capacityCommand+" --rate 20 --max-rate 20 --duration 2s"+
		" --reads-per-payment 10 --verify-reads --watch-streams 10 --watched-chains 50")

	require.True(t, result.Valid, result.Violations)
	require.Positive(t, min(result.Reads.Count, result.Watches.Updates))
}
