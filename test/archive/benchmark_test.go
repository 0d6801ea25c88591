package archive

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	benchmarkPeriod           = 30 * time.Second
	benchmarkSnapshotInterval = 10 * time.Second
	benchmarkRepeats          = 9
)

// agedNetwork has carried some periods of load.
type agedNetwork struct {
	*harness.Network
	b *testing.B
	// closingPath is the closing before the last period, which ends at lastEnd. The first period has the payment paymentID.
	closingPath, paymentID, firstEnd, lastEnd string
}

func (n *agedNetwork) runCommand(arguments ...string) {
	_, stderr, exitCode := harness.RunCommand(n.b.Context(), append(arguments, "--network", n.Path)...)
	require.Zero(n.b, exitCode, stderr)
}

// launchAgedNetwork uses few channels and short outcome retention, so that the state stops growing within the first period.
func launchAgedNetwork(b *testing.B, periodCount int) *agedNetwork {
	spec := harness.DefaultSpec()
	spec.Validators, spec.Archives, spec.Chains, spec.Config.Testing.TraceFile = 1, 1, 2000, ""
	spec.OperationTTL, spec.OutcomeRetention = 5*time.Second, 6*time.Second
	spec.Config.History = config.History{StoreURLs: []string{"file://" + b.TempDir()}, CacheSize: 1, SnapshotInterval: config.Duration(benchmarkSnapshotInterval)}
	spec.Config.History.AllowSingleCopy = true
	spec.Config.Testing.InternalOptions = map[string]any{"history_index": map[string]any{"window_bytes": 256 << 10, "part_windows": 4}}
	spec.Config.Tuning.Set(node.BatchIntervalKey, "40ms") // Otherwise the number of batches depends on the machine's other work.
	n := &agedNetwork{Network: harness.Launch(b, spec), b: b, closingPath: filepath.Join(b.TempDir(), "closing"), paymentID: protocol.NewOperationID(time.Now()).String()}
	n.runCommand("pay", "--from", "1", "--to", "2", "--amount", "1", "--id", n.paymentID, "--wait", "credited")
	for index := range periodCount {
		if index == periodCount-1 {
			n.RequireCleanAudit(audit.Options{SavePath: n.closingPath})
		}
		n.runCommand("load", "--rate", "5000", "--merchants", "20", "--seed", "1", "--duration", benchmarkPeriod.String())
		n.lastEnd = time.Now().UTC().Format(time.RFC3339Nano)
		n.firstEnd = cmp.Or(n.firstEnd, n.lastEnd)
	}
	return n
}

// BenchmarkHistoryLength does the same work, alternately, on networks of real processes with ten periods of history and with one.
func BenchmarkHistoryLength(b *testing.B) {
	labels, outputPath := []string{"10x", "1x"}, filepath.Join(b.TempDir(), "output")
	networks := []*agedNetwork{launchAgedNetwork(b, 10), launchAgedNetwork(b, 1)}
	measureMedians := func(name string, run func(*agedNetwork)) {
		// Snapshots of the idle networks are stored by then, and the first scrub of a wiped archive has ended.
		time.Sleep(3 * benchmarkSnapshotInterval)
		durations := make([][]time.Duration, len(networks))
		for range benchmarkRepeats {
			for index, n := range networks {
				start := time.Now()
				run(n)
				durations[index] = append(durations[index], time.Since(start).Round(100*time.Microsecond))
			}
		}
		for index, label := range labels {
			slices.Sort(durations[index])
			b.Log(name, label, durations[index])
			b.ReportMetric(durations[index][benchmarkRepeats/2].Seconds()*1000, name+"-ms-"+label)
		}
	}
	measureMedians("start", func(n *agedNetwork) {
		require.NoError(b, n.Wipe(n.NewContext(), n.ListArchiveNodes()))
		n.WaitUntilReady(n.ListArchiveNodes())
	})
	measureMedians("close", func(n *agedNetwork) {
		n.runCommand("audit", "--since", n.closingPath, "--at", n.lastEnd, "--save", n.closingPath+"-next")
	})
	measureMedians("lookup", func(n *agedNetwork) { n.runCommand("receipt", "--from", "1", "--id", n.paymentID) })
	measureMedians("statement", func(n *agedNetwork) { n.runCommand("statement", "1", "--to", n.firstEnd, "--output", outputPath) })
}
