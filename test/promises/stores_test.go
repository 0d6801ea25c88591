package promises

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

const fileScheme = "file://"

// useHistoryStores gives spec two archives that keep as little as possible, so that two directories hold the only copies of history.
func useHistoryStores(t *testing.T, spec *testnet.Spec) {
	history := &spec.Config.History
	spec.Archives, history.PruneWithoutArchive = 2, false
	history.StoreURLs = []string{fileScheme + harness.CreateDirectory(t), fileScheme + harness.CreateDirectory(t)}
	history.CacheSize, history.SnapshotInterval = 1, config.Duration(10*time.Second)
	spec.Config.Tuning.Set("replica.log_scrub_interval", "1s")
	spec.Config.Testing.InternalOptions.Set("history_index.window_batches", "64")
	spec.Config.Testing.InternalOptions.Set("history_index.part_windows", "4")
}

// injectStoreFaults follows the seeded schedule. The final checks then read all history from the stores.
func (s *faultScheduler) injectStoreFaults() {
	archives := s.ListArchiveNodes()
	s.injectInOrder([]faultKind{
		{"wipe of one archive", func(s *faultScheduler) { s.applyAction(s.Wipe, s.ListArchiveNodes(s.random.IntN(2))) }},
		{"rollback of both archives", func(s *faultScheduler) { s.applyTemporarily(s.BackUp, s.RollBack, archives) }},
		{"damaged objects", func(s *faultScheduler) { s.damageObjects(0) }},
		{"wipe of both archives", func(s *faultScheduler) { s.applyAction(s.Wipe, archives) }},
		{"damaged objects", func(s *faultScheduler) { s.damageObjects(1) }},
		{"concurrent maintenance", (*faultScheduler).runMaintenanceJobs},
	})
}

// damageObjects deletes or alters half of the segments of one store, and waits until the archives have written them again.
func (s *faultScheduler) damageObjects(storeIndex int) {
	directory := strings.TrimPrefix(s.Spec.Config.History.StoreURLs[storeIndex], fileScheme)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "partition-*", "segments", "*", "*", "[0-9]*.segment"))
	require.NoError(s.t, err)
	require.NotEmpty(s.t, paths, "segments in %s", directory)
	const damagedContent = "damaged"
	for _, path := range paths {
		switch s.random.IntN(4) {
		case 0:
			require.NoError(s.t, os.WriteFile(path, []byte(damagedContent), 0o600))
		case 1:
			require.NoError(s.t, os.Remove(path))
		}
	}
	require.EventuallyWithT(s.t, func(c *assert.CollectT) {
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(c, err)
			require.Greater(c, info.Size(), int64(len(damagedContent)), "size of %s", path)
		}
	}, harness.Timeout, pollInterval, "the archives must repair store %s", directory)
}

// runMaintenanceJobs starts the manual's wipe job for every validator and archive at once.
// The granted outages must stay within the fault model.
func (s *faultScheduler) runMaintenanceJobs() {
	nodesByName := map[string][]localnet.Node{}
	for _, node := range s.ListNodes() {
		nodesByName[node.Name] = append(nodesByName[node.Name], node)
	}
	var mutex sync.Mutex
	outageCounts, limits := map[bool]int{}, map[bool]int{false: s.committee.FaultLimit(), true: 1}
	countOutage := func(node localnet.Node, change int) {
		mutex.Lock()
		defer mutex.Unlock()
		outageCounts[node.Archive] += change
		assert.LessOrEqual(s.t, outageCounts[node.Archive], limits[node.Archive], "concurrent outages at the grant of %s", node.Name)
	}
	runStep := func(arguments ...string) bool {
		stdout, stderr, exitCode := harness.RunCommand(s.t.Context(), append(arguments, "--network", s.Path)...)
		return assert.Zero(s.t, exitCode, "%v: %s\n%s", arguments, stdout, stderr)
	}
	var jobs sync.WaitGroup
	for name, nodes := range nodesByName {
		jobs.Go(func() {
			if !runStep("maintenance", "begin", name, "--wait", (2 * harness.Timeout).String()) {
				return
			}
			countOutage(nodes[0], 1)
			assert.NoError(s.t, s.Wipe(s.NewContext(), nodes))
			assert.NoError(s.t, localnet.WaitUntilReady(s.NewContext(), nodes))
			countOutage(nodes[0], -1)
			runStep("maintenance", "end", name, "--timeout", harness.Timeout.String())
		})
	}
	jobs.Wait()
}
