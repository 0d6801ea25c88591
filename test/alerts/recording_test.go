package alerts

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

// A rule can take 30 minutes to fire. The tests therefore scrape the nodes for a few
// seconds, repeat that recording for replayDuration, and let promtool evaluate the
// unmodified rules over the result.
const (
	// scrapeInterval is no multiple of the idle batch interval, so a healthy batch age rises and falls.
	scrapeInterval = 1500 * time.Millisecond
	scrapeCount    = 4
	replayDuration = 35 * time.Minute

	rulesPath = "../../packaging/prometheus/alerts.yml"
)

// scrapeNode returns the samples that Prometheus would store for one scrape of node.
func scrapeNode(node localnet.Node) model.Vector {
	samples, err := fetchSamples(node)
	up := &model.Sample{Metric: model.Metric{model.MetricNameLabel: "up"}, Value: 1}
	if err != nil {
		samples, up.Value = nil, 0
	}
	samples = append(samples, up)
	for _, sample := range samples {
		sample.Metric[model.JobLabel], sample.Metric[model.InstanceLabel] = "cairn", model.LabelValue(node.Name)
	}
	return samples
}

func fetchSamples(node localnet.Node) (samples model.Vector, err error) {
	response, err := (&http.Client{Timeout: harness.Timeout}).Get("http://" + node.Addresses.Admin + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	decoder := expfmt.SampleDecoder{Dec: expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header)), Opts: &expfmt.DecodeOptions{}}
	for {
		var family model.Vector
		if err := decoder.Decode(&family); errors.Is(err, io.EOF) {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		samples = append(samples, family...)
	}
}

// recordSeries returns scrapeCount values of each series whose metric name occurs in queries.
func recordSeries(nodes []localnet.Node, queries string) map[string][]float64 {
	recording := map[string][]float64{}
	for index := range scrapeCount {
		if index > 0 {
			time.Sleep(scrapeInterval)
		}
		for _, node := range nodes {
			for _, sample := range scrapeNode(node) {
				series := sample.Metric.String()
				if strings.Contains(queries, string(sample.Metric[model.MetricNameLabel])) {
					recording[series] = append(recording[series], float64(sample.Value))
				}
			}
		}
	}
	maps.DeleteFunc(recording, func(_ string, values []float64) bool { return len(values) < scrapeCount })
	return recording
}

// extendSeries repeats values for replayDuration, in promtool's notation. A series
// that rose, or fell, at every scrape keeps doing so at the same rate.
func extendSeries(values []float64) string {
	period, trend := len(values)-1, 0.0
	ascending := slices.Compact(slices.Sorted(slices.Values(values)))
	descending := slices.Clone(ascending)
	slices.Reverse(descending)
	if slices.Equal(values, ascending) || slices.Equal(values, descending) {
		trend = values[period] - values[0]
	}
	extended := make([]string, replayDuration/scrapeInterval+1)
	for index := range extended {
		extended[index] = strconv.FormatFloat(values[index%period]+trend*float64(index/period), 'f', -1, 64)
	}
	return strings.Join(extended, " ")
}

// waitUntilQueryIsEmpty records the metrics of network until query has no result at the end of their replay.
func waitUntilQueryIsEmpty(t *testing.T, network *harness.Network, query string) {
	t.Helper()
	type object = map[string]any
	program, path := harness.FindProgram(t, "promtool"), filepath.Join(t.TempDir(), "replay.yml")
	absoluteRulesPath, err := filepath.Abs(rulesPath)
	require.NoError(t, err)
	for deadline := time.Now().Add(harness.Timeout); ; {
		recording := recordSeries(network.ListNodes(), readFile(t, rulesPath)+query)
		var inputs []object
		for series, values := range recording {
			inputs = append(inputs, object{"series": series, "values": extendSeries(values)})
		}
		require.NoError(t, config.WriteJSON(path, object{
			"rule_files": []string{absoluteRulesPath}, "evaluation_interval": "15s",
			"tests": []object{{
				"interval": model.Duration(scrapeInterval), "input_series": inputs,
				"promql_expr_test": []object{{"expr": query, "eval_time": model.Duration(replayDuration)}},
			}},
		}, config.PublicFileMode))
		output, err := exec.Command(program, "test", "rules", path).CombinedOutput()
		if err == nil {
			return
		}
		require.Truef(t, time.Now().Before(deadline), "%s\nrecorded: %v", output, recording)
	}
}

func waitUntilAlertFires(t *testing.T, network *harness.Network, name string) {
	t.Helper()
	waitUntilQueryIsEmpty(t, network, fmt.Sprintf(`absent(ALERTS{alertstate="firing",alertname=%q})`, name))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
