package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/ops/web"
	"github.com/corvane-pay/cairn/test/harness"
)

// newSlowRestoreSpec returns a network in which a restore spans many updates of the page.
func newSlowRestoreSpec() testnet.Spec {
	spec := harness.DefaultSpec()
	spec.Validators, spec.Partitions, spec.Chains, spec.StateBytes = 7, 4, 2000, 48<<20
	spec.Config.Tuning.Set("replica.state_sync.serve_bytes_per_second", "250000")
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.chunk_bytes", "32768")
	return spec
}

func TestWebCommandShowsARejoinUnderLoad(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, newSlowRestoreSpec())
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
	require.Regexp(t, `^Chain 7 · .+ · Cairn$`, page.MustInfo().Title)
	page.checkPhoneRendering("chain", "#chain-summary .value")

	page.MustElementR("#blocks a", "Older blocks").MustClick()
	page.waitForText("#blocks", "There are no older blocks")
	page.MustElement("#blocks tr:last-child summary").MustClick()
	page.waitForText("#blocks", "Sent credit of .*"+regexp.QuoteMeta(reference))
	page.waitForCount("main img", 0)
	page.checkRendering("older-blocks")

	page.searchChain("<b>7")
	page.waitForText("#error", `chain is "<b>7", expected an integer`)
	page.searchChain("123456")
	page.waitForText("#error", "chain 123456 does not exist")
	require.Equal(t, http.StatusNotFound, page.MustEval(`async () => (await fetch("data/chains/123456")).status`).Int())
	page.searchChain(" 9 ")
	page.waitForText("#blocks", "no block since genesis")
	page.checkRendering("dormant-chain")

	for _, line := range []string{"hold create --from 8 --to 2 --amount 1250 --expires 1h --reference <b>order", "chain recover 8", "chain freeze 8"} {
		_, stderr, exitCode := harness.RunCommand(t.Context(), append(strings.Fields(line), "--network", network.Path)...)
		require.Zero(t, exitCode, stderr)
	}
	page.searchChain("8")
	page.waitForText("#chain-keys", `Frozen[\s\S]*becomes the owner at`)
	page.waitForText("#holds", `<b>order[\s\S]*12.50 XTS is held, and 180,143,985,094,807.34 XTS is available`)
	page.checkRendering("restricted-chain")
	page.checkPhoneRendering("restricted-chain", "#chain-summary")

	_, err = page.Eval(`() => { document.body.innerHTML = "<p>"; }`)
	require.ErrorContains(t, err, "TrustedHTML", "the content security policy must forbid parsing strings as HTML")
}

func TestAdminPageOfAStoppedNodeShowsFailures(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	stopped := network.ListValidatorNodes(0)
	require.NoError(t, network.UpdateFaults(network.NewContext(), stopped, func(s *fault.Settings) { s.DiskFull = true }))
	page.MustNavigate("http://" + stopped[0].Addresses.Admin)
	page.waitForCount("#grid td.stopped", 2)
	page.waitForText("#problems", `Disk full[\s\S]*no space left[\s\S]*Free space first`)

	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(1)))
	page.waitForCount("#grid td.unreachable", 2)
	page.waitForText("#summary", "No quorum")
	page.checkRendering("failures")

	require.NoError(t, network.Kill(network.NewContext(), stopped))
	page.waitForText("#error", "Cannot load the overview")
}

// newLargeOverview returns a document of 40 validators of 32 nodes, with 11 validators restoring and 2 down.
func newLargeOverview() map[string]any {
	type object = map[string]any
	var validators, partitions []object
	var problems health.Problems
	for index := range 40 {
		name, cell := fmt.Sprintf("validator-%d", index), object{"state": "voting", "height": 1_000_000}
		validator := object{"name": name, "voting_partitions": 32, "waiting_for": []string{}}
		if index == 1 || index == 4 {
			cell, validator["voting_partitions"] = object{"state": "unreachable"}, 0
			for node := range 32 {
				problems.AddCause(health.NodeDown, name, "node at node-%d.%s.example:7401 gave no status: connection refused", node, name)
			}
		} else if index%3 == 1 {
			cell = object{"state": "joining", "restored_fraction": float64(index) / 40}
			validator["voting_partitions"], validator["restore"] = 0, object{"done_bytes": index * 50e6, "total_bytes": 2e9, "eta_ms": 9000}
		}
		validator["replicas"] = slices.Repeat([]object{cell}, 32)
		validators = append(validators, validator)
	}
	for index := range 32 {
		problems.AddCause(health.MarginLost, "", "partition %d has 27 voters, and the margin is 31", index)
		partitions = append(partitions, object{
			"partition": index, "leader": validators[index*3%39]["name"], "voters": 27, "has_quorum": true, "known": true,
			"batch_height": 1_000_000, "chains": 7812, "outbox_messages": 140,
		})
	}
	return object{
		"name": "large", "epoch": 3, "members": 40, "quorum": 27, "margin": 31, "validators": validators, "partitions": partitions, "oldest_undelivered_ms": 0,
		"problems": problems, "age_ms": 900, "answered_count": 38 * 32, "node_count": 40 * 32,
		"samples": []object{{"time_ms": 1, "payments_per_second": 30_000, "p50_ms": 140, "p99_ms": 60_000, "max_latency_ms": 60_000}},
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
	page.waitForCount("#restores progress", 11)
	page.waitForText("#summary", "over 1 min")
	require.True(t, page.MustElement("#grid").MustEval(
		`() => this.offsetWidth <= this.parentNode.clientWidth && this.offsetHeight <= innerHeight`).Bool(), "the grid must fit one window")
	page.MustElement("#grid tr:last-child td:last-child").MustHover()
	page.waitForText("#cell-detail", "validator-39 · partition 31 · batch 1,000,000 · voting")
	page.checkRendering("large")

	page.MustElement("#problems summary").MustClick()
	page.MustElement("#problems article:last-child summary").MustFocus()
	page.Keyboard.MustType(input.Tab, input.ArrowDown, input.ArrowDown, input.ArrowRight, input.ArrowUp)
	page.waitForText("#cell-detail", "validator-1 · partition 1 · unreachable")
	page.waitForText("#problems", "node-31.validator-4")

	require.NoError(t, proto.EmulationSetEmulatedMedia{Features: []*proto.EmulationMediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}}.Call(page))
	page.MustReload()
	page.waitForCount("#grid td", 40*32)
	page.checkPhoneRendering("large-dark", "#problems h3")
}

func TestPageShowsHeldDeliveryUnderLoad(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	finishLoad := startLoad(t, network)
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin)
	page.waitForText("#summary", `Certifying[\s\S]*Payments per second\s+[1-9]`)
	requireSuccess(t, "status --check --network", network.Path)

	setDeliveryHeld(t, network, true)
	page.waitForText("#summary .critical", "Payments are overdue")
	page.waitForText("#problems", `has had no ack[\s\S]*cairn delivery explain[\s\S]*#cairndeliverystalled`)
	page.waitForText("#undelivered", `State`)
	require.Contains(t, page.MustInfo().Title, "Payments are overdue")
	requireFailure(t, "has had no ack", "status --check --network", network.Path)
	page.checkRendering("held")
	page.checkPhoneRendering("held", "#problems h3")

	setDeliveryHeld(t, network, false)
	page.waitForText("#problems", "None reported")
	finishLoad()
}

func TestPageTellsCreditedMessagesFromUndeliveredOnesInALongOutbox(t *testing.T) {
	page, spec := openBrowser(t), harness.DefaultSpec()
	spec.NodesPerValidator = 2
	network := harness.Launch(t, spec)
	partitionOf := network.Directory.Genesis.Network().PartitionOf
	const sender = 7
	recipient := client.ChainID(sender + 1)
	for partitionOf(recipient) == partitionOf(sender) {
		recipient++
	}
	setDeliveryHeld(t, network, true)
	payroll := network.SignAsOwner(client.NewTransfer(sender, slices.Repeat([]client.Leg{{Recipient: recipient, Amount: 1}}, 60)...))
	_, err := network.NewClient().Submit(network.NewContext(), payroll, client.SubmitOptions{})
	require.NoError(t, err)
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin + "/#chain/7")
	page.waitForText("#outbox", `not delivered[\s\S]*Showing 50 of 60`)
	page.MustElementR("#outbox a", "More messages").MustClick()
	page.waitForText("#outbox", `not delivered\s+51\s[\s\S]*Showing 10 of 60`)

	// Without a quorum, the sender's partition still delivers its certified messages, and cannot apply their acks.
	senderHosts := slices.DeleteFunc(network.ListNodes(), func(node localnet.Node) bool { return !slices.Contains(node.Partitions, partitionOf(sender)) })
	require.NoError(t, network.Kill(network.NewContext(), senderHosts[2:]))
	setDeliveryHeld(t, network, false)
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin + "/#")
	page.waitForText("#undelivered", "credited; only its ack is missing")
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin + "/#chain/7?allow_stale")
	page.waitForText("#outbox", "delivered; ack pending")
	page.waitForCount("#outbox .warning", 0)
}

func TestPageNamesAStoppedChainAlsoOnItsOwnPage(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	require.NoError(t, network.UpdateFaults(network.NewContext(), network.ListValidatorNodes(3), func(s *fault.Settings) {
		s.FailWrites = fault.Rule{Probability: 1, Chain: new(client.ChainID(7))}
	}))
	sendPayment(t, network, 7, client.Leg{Recipient: 8, Amount: 1})
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin)
	page.waitForText("#problems", `Chains stopped validator-3\s+partition \d: chain 7 is stopped`)

	page.MustEval(`() => document.querySelector("#problems a").click()`)
	page.waitForText("#chain-failures", `unavailable on 1 node\s+stopped on validator-3`)
	page.checkRendering("stopped-chain")
	page.checkPhoneRendering("stopped-chain", "#chain-failures")
}

func TestNinePagesStayCurrentWithAPausedNodeAndShowUnknownWithoutNodes(t *testing.T) {
	first, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	address := startServer(t, `(http://\S+)`, os.Args[0], "web", "--network", network.Path, "--listen", "127.0.0.1:0")
	require.NoError(t, network.Pause(network.NewContext(), network.ListValidatorNodes(3)))
	var pages []browserPage
	for range 9 {
		pages = append(pages, first.openWindow(address))
	}
	for _, page := range pages {
		page.waitForText("#source", `reported by 3 of 4 nodes \d s ago, via 127.0.0.1`)
	}

	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	for _, page := range pages {
		page.waitForText("#summary", `Unknown[\s\S]*chain count unknown[\s\S]*outboxes\s+–\s+unknown`)
		page.waitForCount("#error[hidden]", 1)
	}
	pages[0].waitForText("#undelivered", "Unknown")
	pages[0].checkRendering("unknown")
}

func TestPageShowsARestoreThatIsCutOff(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, newSlowRestoreSpec())
	joiner := network.ListValidatorNodes(2)
	page.MustNavigate("http://" + network.ListNodes()[0].Addresses.Admin)
	require.NoError(t, network.Wipe(network.NewContext(), joiner))
	page.waitForText("#restores", `validator-2\s+\d+% of`)

	require.NoError(t, network.Isolate(network.NewContext(), joiner))
	page.waitForText("#problems", `Start makes no progress validator-2[\s\S]*no progress for \d+s: restoring`)
	page.waitForText("#restores", "ETA unknown")
	page.checkRendering("cut-off")

	require.NoError(t, network.Reconnect(network.NewContext(), joiner))
	page.waitForText("#problems", "None reported")
}
