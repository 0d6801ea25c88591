package scenarios

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
)

func (s *scenario) waitForLogLine(node localnet.Node, pattern string) {
	s.t.Helper()
	s.waitUntil("the log matches "+pattern, func(c *assert.CollectT) {
		content, err := os.ReadFile(node.GetPath(localnet.LogFile))
		require.NoError(c, err)
		require.Regexp(c, pattern, string(content))
	})
}

func TestClockStepOfAQuorumDoesNotBecomeCertifiedTime(t *testing.T) {
	s := startScenario(t, newSpec())
	stepped := s.ListValidatorNodes(0, 1, 2)
	s.setFaults(stepped, fault.Settings{WallClockOffset: 365 * 24 * time.Hour})
	for _, node := range stepped {
		s.waitForLogLine(node, `warning raised" kind=clock_step`)
	}
	s.waitForSettlement()
	response, err := s.client.GetChain(s.NewContext(), 1, client.ReadOptions{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.UnixMilli(response.Position.TimestampMs), time.Hour)

	s.setFaults(stepped, fault.Settings{})
	s.waitForLogLine(stepped[0], `warning cleared" kind=clock_step`)
	s.waitForSettlement()
	s.finishWithAudit()
}

func TestClockCorrectionTowardsThePeersNeedsNoRestart(t *testing.T) {
	s := startIdleScenario(t, newSpec())
	slow := s.ListValidatorNodes(0)
	s.setFaults(slow, fault.Settings{WallClockOffset: -45 * time.Second})
	s.restartNodes(slow)
	s.waitForLogLine(slow[0], `certified time of partition \d+ is .* ahead`)

	s.setFaults(slow, fault.Settings{})
	s.waitForLogLine(slow[0], `warning cleared" kind=certified_time`)
	s.startLoad()
	s.requireSettlementWithout(s.ListValidatorNodes(1))
	s.finishWithAudit()
}

func TestStartingNodesDoNotAdoptClocksThatNoQuorumHasAgreedWith(t *testing.T) {
	s := startIdleScenario(t, newSpec())
	all, stale := s.ListNodes(), s.ListValidatorNodes(0, 1)
	current := fault.Settings{WallClockOffset: 50 * time.Second}
	s.applyAction(s.Kill, all)
	s.setFaults(all, current)
	s.setFaults(stale, fault.Settings{})
	s.applyAction(s.Start, all)
	require.Never(t, func() bool {
		return strings.Contains(s.readLog(s.ListValidatorNodes(2)[0]), "using their time")
	}, 3*time.Second, 100*time.Millisecond)

	s.setFaults(stale, current)
	s.waitUntil("certified time is current", func(c *assert.CollectT) {
		response, err := s.readChain(s.ListValidatorNodes(2)[0], 1)
		require.NoError(c, err)
		require.Positive(c, time.Until(time.UnixMilli(response.Position.TimestampMs)))
	})
}

func TestRollingRestartAcceptsAClockStepWithoutAHalt(t *testing.T) {
	const step = 30 * time.Second
	s := startScenario(t, newSpec())
	measureLead := func() time.Duration {
		s.waitForSettlement()
		response, err := s.client.GetChain(s.NewContext(), 1, client.ReadOptions{})
		require.NoError(t, err)
		return time.Until(time.UnixMilli(response.Position.TimestampMs))
	}
	s.setFaults(s.ListNodes(), fault.Settings{WallClockOffset: step})
	for index := range 2 {
		s.restartNodes(s.ListValidatorNodes(index))
		s.waitForLogLine(s.ListValidatorNodes(index)[0], `using their time until a quorum has restarted`)
		require.Negative(t, measureLead())
	}

	s.restartNodes(s.ListValidatorNodes(2))
	s.waitForLogLine(s.ListValidatorNodes(3)[0], `warning cleared" kind=clock_step`)
	require.Positive(t, measureLead())
}
