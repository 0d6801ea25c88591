package scenarios

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// P2, for a download in two passes, of which the first attempt is killed.
func TestValidatorWithLatePivotsEqualsArchiveAndVotes(t *testing.T) {
	const preliminaryMessage, lateMessage = "downloading records and cold channels", "late=true"
	spec := newSpec()
	spec.ProtocolVersion = protocol.Version3 // Version 4 downloads in one pass.
	spec.Config.Tuning.Set("replica.state_sync.serve_bytes_per_second", strconv.FormatUint(uint64(spec.StateBytes)/16, 10))
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.chunk_bytes", strconv.Itoa(32<<10))
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.min_late_pivot_bytes", "1")
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.max_late_pivot_cores", strconv.Itoa(runtime.NumCPU()))
	s := startScenario(t, spec)
	joiners, archive := s.ListValidatorNodes(3), s.ListArchiveNodes()[0]
	countLogLines := func(t require.TestingT, text string) int {
		content, err := os.ReadFile(joiners[0].GetPath(localnet.LogFile))
		require.NoError(t, err)
		return strings.Count(string(content), text)
	}
	s.waitUntilPruned(s.ListValidatorNodes())

	s.applyAction(s.Wipe, joiners)
	s.waitUntil("a first pass has started", func(c *assert.CollectT) { require.Positive(c, countLogLines(c, preliminaryMessage)) })
	s.restartNodes(joiners)
	s.WaitUntilReady(joiners)
	lateCount := countLogLines(t, lateMessage)
	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.applyAction(s.Wipe, joiners)
	s.WaitUntilReady(joiners)

	require.Greater(t, countLogLines(t, lateMessage), lateCount)
	samples := s.listChains(t, joiners[0])
	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.finishWithAudit()
	s.requireBlocksOfArchive(archive, samples)
	s.requireEqualFields(archive, joiners[0])
}
