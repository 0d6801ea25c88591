package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

const prometheusDirectory = "packaging/prometheus"

// startPrometheus runs the shipped configuration and rules, unmodified, against network.
func startPrometheus(t *testing.T, program string, network *harness.Network) prometheusv1.API {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(repositoryRoot, prometheusDirectory))))
	var targets []string
	for _, node := range network.ListNodes() {
		targets = append(targets, node.Addresses.Admin)
	}
	require.NoError(t, config.WriteJSON(filepath.Join(directory, "targets.yml"), []map[string]any{{"targets": targets}}, config.PublicFileMode))
	address := startServer(t, `msg="Listening on".* address=(\S+)`, program, "--web.listen-address=127.0.0.1:0",
		"--config.file="+filepath.Join(directory, "prometheus.yml"), "--storage.tsdb.path="+filepath.Join(directory, "data"))
	connection, err := api.NewClient(api.Config{Address: "http://" + address})
	require.NoError(t, err)
	return prometheusv1.NewAPI(connection)
}

func listMatches(pattern string, text []byte) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

// waitForAlerts waits until the firing alerts, each as "NAME INSTANCE_OR_PARTITION", are exactly expected.
func waitForAlerts(t *testing.T, server prometheusv1.API, expected ...string) {
	t.Helper()
	waitForAssertions(t, func(collector *assert.CollectT) {
		result, _, _, err := server.Query(t.Context(), `ALERTS{alertstate="firing"}`, time.Now())
		require.NoError(collector, err)
		var firing []string
		for _, alert := range result.(model.Vector) {
			firing = append(firing, string(alert.Metric["alertname"]+" "+alert.Metric["instance"]+alert.Metric["partition"]))
		}
		require.ElementsMatch(collector, expected, firing)
	})
}

func TestHeldDeliveryFiresItsAlertUntilRelease(t *testing.T) {
	t.Parallel()
	program, network := harness.FindProgram(t, "prometheus"), harness.Launch(t, harness.DefaultSpec())
	server := startPrometheus(t, program, network)

	setDeliveryHeld(t, network, true)
	sendPayment(t, network, 1, client.Leg{Recipient: 2, Amount: 5})
	waitForAlerts(t, server, "CairnDeliveryStalled "+strconv.Itoa(int(network.Directory.Genesis.Network().PartitionOf(1))))

	setDeliveryHeld(t, network, false)
	waitForAlerts(t, server)
}

func TestFullDiskFiresItsAlertUntilRestart(t *testing.T) {
	t.Parallel()
	program, network := harness.FindProgram(t, "prometheus"), harness.Launch(t, harness.DefaultSpec())
	server, nodes := startPrometheus(t, program, network), network.ListValidatorNodes(3)

	require.NoError(t, network.UpdateFaults(network.NewContext(), nodes, func(s *fault.Settings) { s.DiskFull = true }))
	waitForAlerts(t, server, "CairnStorageFailed "+nodes[0].Addresses.Admin)

	require.NoError(t, network.UpdateFaults(network.NewContext(), nodes, func(s *fault.Settings) { s.DiskFull = false }))
	require.NoError(t, network.Kill(network.NewContext(), nodes))
	require.NoError(t, network.Start(network.NewContext(), nodes))
	network.WaitUntilReady(nodes)
	waitForAlerts(t, server)
}

func TestDashboardRulesAndDocumentationMatchTheExportedMetrics(t *testing.T) {
	t.Parallel()
	program, network := harness.FindProgram(t, "prometheus"), harness.Launch(t, harness.DefaultSpec())
	server := startPrometheus(t, program, network)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	dashboardJSON := readRepositoryFile(t, "packaging/grafana/dashboard.json")
	require.NoError(t, json.Unmarshal(dashboardJSON, &dashboard))
	variables := strings.NewReplacer("$job", "cairn", "$instance", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			waitForAssertions(t, func(collector *assert.CollectT) {
				result, _, _, err := server.Query(t.Context(), variables.Replace(target.Expr), time.Now())
				require.NoError(collector, err, target.Expr)
				require.NotEmpty(collector, result, target.Expr)
			})
		}
	}

	metadata, err := server.Metadata(t.Context(), "", "")
	require.NoError(t, err)
	var exportedNames []string
	for name := range metadata {
		if strings.HasPrefix(name, "cairn_") {
			exportedNames = append(exportedNames, name)
		}
	}
	const namePattern = `\b(cairn_\w+?)(?:_bucket)?\b`
	documentation := readRepositoryFile(t, "docs/operating/monitoring.md")
	require.Subset(t, listMatches(namePattern, documentation), exportedNames, "monitoring.md must list every metric")
	for _, text := range [][]byte{
		dashboardJSON, documentation, readRepositoryFile(t, prometheusDirectory+"/alerts.yml"), readRepositoryFile(t, "docs/operating/runbook.md"),
	} {
		require.Subset(t, exportedNames, listMatches(namePattern, text))
	}
}

func TestEveryAlertHasARunbookEntryAndARuleTest(t *testing.T) {
	rules := readRepositoryFile(t, prometheusDirectory+"/alerts.yml")
	names := listMatches(`- alert: (\w+)`, rules)
	require.NotEmpty(t, names)
	require.Equal(t, names, listMatches(`### (Cairn\w+)`, readRepositoryFile(t, "docs/operating/runbook.md")))
	require.Equal(t, strings.ToLower(strings.Join(names, " ")), strings.Join(listMatches(`runbook\.md#(\w+)`, rules), " "))
	require.Subset(t, listMatches(`alertname="(\w+)"`, readRepositoryFile(t, "test/operations/testdata/alerts_test.yml")), names)
}

func TestEveryAlertFiresOnSyntheticSeries(t *testing.T) {
	output, err := exec.Command(harness.FindProgram(t, "promtool"), "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
