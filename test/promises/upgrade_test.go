package promises

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/test/harness"
)

// relaunchWithExecutable starts network again from genesis, with another build. The
// faults of the returned scheduler restart nodes with that build too.
func relaunchWithExecutable(t *testing.T, network *harness.Network, executable string) *faultScheduler {
	previous := *network
	var err error
	previous.Network, err = localnet.Open(network.Path, localnet.Launcher{Executable: executable})
	require.NoError(t, err)
	require.NoError(t, network.EraseData(network.NewContext(), network.ListNodes()))
	for _, node := range network.ListNodes() {
		require.NoError(t, os.Remove(node.GetPath(network.Spec.Config.Testing.TraceFile)))
	}
	require.NoError(t, previous.Start(network.NewContext(), network.ListNodes()))
	network.WaitUntilReady(network.ListNodes())
	scheduler := newFaultScheduler(t, &previous)
	scheduler.isPreviousBuild = true
	return scheduler
}

// upgradeNodes kills all nodes at once, so that the current build has only the data of the previous one.
func (s *faultScheduler) upgradeNodes() {
	s.t.Log("upgrade")
	s.applyAction(s.Kill, s.ListNodes())
	s.upgradeTime = time.Now()
	s.limitCaches()
	logSizes := map[string]int{}
	for _, node := range s.ListNodes() {
		logSizes[node.Directory] = len(s.readLog(node))
	}
	s.applyAction(s.Start, s.ListNodes())
	s.WaitUntilReady(s.ListNodes())
	for _, node := range s.ListNodes() {
		require.NotRegexp(s.t, `level=ERROR|discard|restoring|unusable|chain is unavailable`, s.readLog(node)[logSizes[node.Directory]:], "%s must start from its own data", node)
	}
}

func (s *faultScheduler) readLog(node localnet.Node) string {
	content, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(s.t, err)
	return string(content)
}
