package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/ops/web"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestWebCommandShowsARejoinUnderLoad(t *testing.T) {
	page, spec := openBrowser(t), harness.DefaultSpec()
	spec.Validators, spec.Partitions, spec.Chains, spec.StateBytes = 7, 4, 2000, 48<<20
	// A slow download spans many updates of the page.
	spec.Config.Tuning.Set("replica.state_sync.serve_bytes_per_second", "250000")
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.chunk_bytes", "32768")
	network := harness.Launch(t, spec)
	finishLoad := startLoad(t, network)
	page.MustNavigate(startServer(t, `(http://\S+)`, os.Args[0], "web", "--network", network.Path, "--listen", "127.0.0.1:0"))
	page.waitForCount("#grid td.voting", 28)
	page.waitForText("#summary", `Payments per second\s+[1-9][\s\S]*Settlement p99\s+[\d.]+ m?s`)
	page.waitForCount(`.plot path[d*="L"]`, 3)

	require.NoError(t, network.Wipe(network.NewContext(), network.ListValidatorNodes(2)))
	page.waitForText("#restores", `validator-2\s+[6-9]\d% of .* MB · ETA \d`)
	page.checkRendering("rejoin")

	page.waitForText("#restores", "No validator is restoring")
	page.waitForCount("#grid td.voting", 28)
	finishLoad()
}

func TestAdminPageShowsAnUndeliveredPaymentAndItsChain(t *testing.T) {
	// The recipient and the amount are above 2^53, where JavaScript numbers lose digits.
	const recipient, amount, reference = 1<<64 - 3, 1<<53 + 1, `<img src=x onerror="pageErrors.push(1)"> Rechnung ä`
	page, spec := openBrowser(t), harness.DefaultSpec()
	spec.InitialBalance = 1 << 54
	network := harness.Launch(t, spec)
	setDeliveryHeld(t, network, true)
	id := sendPayment(t, network, 7, client.Leg{Recipient: recipient, Amount: amount, Reference: []byte(reference)})
	for range 20 {
		sendPayment(t, network, 7, client.Leg{Recipient: 8, Amount: 1250})
	}
	_, err := network.NewClient().CheckpointChain(network.NewContext(), 7)
	require.NoError(t, err)

	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin)
	page.waitForText("#undelivered", `chain 7\s+To\s+chain 18446744073709551613[\s\S]*`+id.String())
	page.checkRendering("undelivered")

	page.MustEval(`() => document.querySelector("#undelivered a").click()`)
	page.waitForText("#blocks", `checkpoint\s*21 unfinished messages`)
	page.waitForText("#outbox", `90,071,992,547,409\.93.*`+regexp.QuoteMeta(reference))
	page.checkRendering("chain")

	page.MustElementR("#blocks a", "Older blocks").MustClick()
	page.waitForText("#blocks", "There are no older blocks")
	page.MustElement("#blocks tr:last-child summary").MustClick()
	page.waitForText("#blocks", "Sent credit of .*"+regexp.QuoteMeta(reference))
	page.waitForCount("main img", 0)
	page.checkRendering("older-blocks")

	page.searchChain("<b>7")
	page.waitForText("#error", `chain is "<b>7", expected an integer`)
	page.searchChain("123456")
	page.waitForText("#error", "123456")
	page.searchChain(" 9 ")
	page.waitForText("#blocks", "no block since genesis")
	page.checkRendering("dormant-chain")

	_, err = page.Eval(`() => { document.body.innerHTML = "<p>"; }`)
	require.ErrorContains(t, err, "TrustedHTML", "the content security policy must forbid parsing strings as HTML")
}

func TestAdminPageOfAStoppedNodeShowsFailures(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	stopped := network.ListValidatorNodes(0)
	require.NoError(t, network.UpdateFaults(network.NewContext(), stopped, func(s *fault.Settings) { s.DiskFull = true }))
	page.MustNavigate("http://" + stopped[0].Addresses.Admin)
	page.waitForCount("#grid td.stopped", 2)
	page.waitForText("#problems", "no space left")

	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(1)))
	page.waitForCount("#grid td.unreachable", 2)
	page.waitForText("#summary", "No quorum")
	page.checkRendering("failures")

	require.NoError(t, network.Kill(network.NewContext(), stopped))
	page.waitForText("#error", "Cannot load the overview")
}

// newLargeOverview returns a document of 40 validators and 32 partitions, with 13 validators restoring.
func newLargeOverview() map[string]any {
	type object = map[string]any
	var validators, partitions []object
	for index := range 40 {
		name, cell := fmt.Sprintf("validator-%d", index), object{"state": "voting", "height": 1_000_000}
		validator := object{"name": name, "voting_partitions": 32, "problems": []string{}, "waiting_for": []string{}}
		if index%3 == 1 {
			cell = object{"state": "joining", "restored_fraction": float64(index) / 40}
			validator["voting_partitions"], validator["restore"] = 0, object{"done_bytes": index * 50e6, "total_bytes": 2e9, "eta_ms": 9000}
		}
		validator["replicas"] = slices.Repeat([]object{cell}, 32)
		validators = append(validators, validator)
	}
	for index := range 32 {
		partitions = append(partitions, object{
			"partition": index, "leader": validators[index*3%39]["name"], "voters": 27, "has_quorum": true, "batch_height": 1_000_000, "chains": 7812, "outbox_messages": 140,
		})
	}
	return object{
		"name": "large", "epoch": 3, "members": 40, "quorum": 27, "margin": 31, "validators": validators, "partitions": partitions, "oldest_undelivered_ms": 0,
		"samples": []object{{"time_ms": 1, "payments_per_second": 30_000, "p50_ms": 140, "p99_ms": 1380}},
	}
}

func TestPageFitsFortyValidatorsOfThirtyTwoNodes(t *testing.T) {
	page, mux := openBrowser(t), http.NewServeMux()
	mux.Handle("/", web.NewServer(nil))
	mux.HandleFunc("/data/overview", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(newLargeOverview())
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	page.MustNavigate(server.URL)
	page.waitForCount("#grid td", 40*32)
	page.waitForCount("#restores progress", 13)
	require.True(t, page.MustElement("#grid").MustEval(
		`() => this.offsetWidth <= this.parentNode.clientWidth && this.offsetHeight <= innerHeight`).Bool(), "the grid must fit one window")
	page.MustElement("#grid tr:last-child td:last-child").MustHover()
	page.waitForText("#cell-detail", "validator-39 · partition 31 · batch 1,000,000 · voting")
	page.checkRendering("large")

	require.NoError(t, proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}}.Call(page))
	page.MustSetViewport(400, viewportHeight, 1, false).MustReload()
	page.waitForCount("#grid td", 40*32)
	page.checkRendering("narrow-dark")
}
