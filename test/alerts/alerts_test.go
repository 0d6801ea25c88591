package alerts

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestEveryAlertFiresOnARealFault(t *testing.T) {
	t.Parallel()
	rules := regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(readFile(t, rulesPath), -1)
	require.GreaterOrEqual(t, len(rules), len(alertFaults), "alertFaults has an entry without a rule")
	for _, rule := range rules {
		name := rule[1]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry, found := alertFaults[name]
			require.True(t, found, "add a fault that fires %s to alertFaults", name)
			n := launchNetwork(t, entry.configure)
			entry.inject(n)
			waitUntilAlertFires(t, n.Network, name)
			if !slices.Contains(slowAlerts, name) {
				n.waitUntilToolsAgree(name)
			}
		})
	}
}

func TestNoAlertFiresOnAHealthyNetwork(t *testing.T) {
	t.Parallel()
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 2 })
	n.sendPayment()
	waitUntilQueryIsEmpty(t, n.Network, `ALERTS{alertstate="firing"} or absent(cairn_ready == 1)`)
	require.EventuallyWithT(t, func(c *assert.CollectT) { require.Empty(c, n.listStatusProblems(c)) }, harness.Timeout, time.Second)
}

func TestDashboardShowsNoQuorumDuringAnOutage(t *testing.T) {
	t.Parallel()
	match := regexp.MustCompile(`"expr": (".*cairn_active_members.*"),`).FindStringSubmatch(readFile(t, "../../packaging/grafana/dashboard.json"))
	query, err := strconv.Unquote(strings.NewReplacer("$job", "cairn", "$instance", ".*").Replace(match[1]))
	require.NoError(t, err)
	for name, inject := range map[string]func(*network){
		"killed members": (*network).removeQuorum,
		"full disks":     func(n *network) { n.fillDisks(0, 1, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := launchNetwork(t, nil)
			waitUntilQueryIsEmpty(t, n.Network, "absent("+query+" >= max(cairn_quorum_members))")
			inject(n)
			waitUntilQueryIsEmpty(t, n.Network, "absent("+query+" < max(cairn_quorum_members))")
		})
	}
}
