package alerts

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/test/harness"
)

// slowAlerts fire only after a trend or an age that the replay of a recording produces, and the running network does not have.
var slowAlerts = []string{"CairnDiskFillingUp", "CairnCheckpointsOverdue"}

func (n *network) listStatusProblems(t require.TestingT) health.Problems {
	stdout, stderr, exitCode := harness.RunCommand(n.t.Context(), "status", "--json", "--network", n.toolPath)
	require.Zero(t, exitCode, stderr)
	var report struct{ Problems health.Problems }
	require.NoError(t, json.Unmarshal([]byte(stdout), &report))
	return report.Problems
}

// waitUntilToolsAgree waits until status, doctor and the subject's /readyz show the problem of alert, with the severity of its rule.
func (n *network) waitUntilToolsAgree(alert string) {
	severity := regexp.MustCompile(`(?s)alert: ` + alert + `\n.*?severity: (\w+)`).FindStringSubmatch(readFile(n.t, rulesPath))[1]
	isExpected := func(problem health.Problem) bool {
		return problem.Alert == alert && string(problem.Severity) == severity
	}
	require.EventuallyWithT(n.t, func(c *assert.CollectT) {
		problems := n.listStatusProblems(c)
		index := slices.IndexFunc(problems, isExpected)
		require.GreaterOrEqual(c, index, 0, "status shows %v", problems)
		problem := problems[index]
		require.Equal(c, "docs/operating/runbook.md#"+strings.ToLower(alert), problem.Runbook)

		_, _, exitCode := harness.RunCommand(n.t.Context(), "status", "--check", "--network", n.toolPath)
		require.Equal(c, problems.HasKind(health.PartitionStalled, health.DeliveryStalled), exitCode != 0)
		if problem.Kind == health.NodeDown {
			return
		}
		stdout, _, exitCode := harness.RunCommand(n.t.Context(), "doctor", "--network", n.toolPath)
		require.Contains(c, stdout, problem.Runbook)
		require.True(c, exitCode != 0 || problem.Severity != health.SeverityCritical, stdout)
		for _, node := range n.ListNodes() {
			// A node cannot compare itself with the other members.
			if node.Name == problem.Subject && problem.Kind != health.MemberSlow {
				status, err := node.Admin().GetStatus(n.t.Context())
				require.NoError(c, err)
				require.True(c, slices.ContainsFunc(status.Problems, isExpected), "/readyz shows %v", status.Problems)
			}
		}
	}, harness.Timeout, time.Second)
}
