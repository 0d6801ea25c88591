package answers

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const version4Relay, unopenedChain = 3, 500

func startVersion4(t *testing.T, adjust func(*testnet.Spec)) *testNetwork {
	t.Parallel()
	return startNetwork(t, func(spec *testnet.Spec) {
		spec.Partitions, spec.RelayChains = 2, []protocol.ChainID{version4Relay}
		adjust(spec)
	})
}

// submitToNode returns the node's own answer, which no client has verified.
func (n *testNetwork) submitToNode(node localnet.Node, operation *client.Operation) *cairnv1.SubmitResult {
	submission := &cairnv1.Submission{EncodedOperation: codec.Encode(operation), Wait: cairnv1.Wait_WAIT_CREDITED, SkipRecipientCheck: true}
	response, err := n.connectNode(node).Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{submission}})
	require.NoError(n.t, err)
	return response.Results[0]
}

func TestVersion4ProvesEveryRouteOfALeg(t *testing.T) {
	n := startVersion4(t, func(spec *testnet.Spec) { spec.NodesPerValidator = 2 })
	const credited, refunded, relay = cairnv1.Status_STATUS_CREDITED, cairnv1.Status_STATUS_REFUNDED, version4Relay
	type route struct {
		leg        client.Leg
		status     cairnv1.Status
		stepChains []uint64
	}
	routesByPayer := map[client.ChainID][]route{
		1: {
			{client.Leg{Recipient: 2}, credited, []uint64{2}},
			{client.Leg{Recipient: 2, Via: relay}, credited, []uint64{relay, 2}},
			{client.Leg{Recipient: relay, Via: relay}, credited, []uint64{relay, relay}},
			{client.Leg{Recipient: 2, Via: 5}, refunded, []uint64{5, 1}},
			{client.Leg{Recipient: unopenedChain}, refunded, []uint64{unopenedChain, 1}},
			{client.Leg{Recipient: unopenedChain, Via: relay}, refunded, []uint64{relay, unopenedChain, 1}},
		},
		relay: { // A leg via its own payer is direct.
			{client.Leg{Recipient: 2, Via: relay}, credited, []uint64{2}},
			{client.Leg{Recipient: relay, Via: relay}, credited, []uint64{relay}},
			{client.Leg{Recipient: unopenedChain, Via: relay}, refunded, []uint64{unopenedChain, relay}},
		},
	}
	transfers := map[client.ChainID]*client.Operation{}
	for payer, payerRoutes := range routesByPayer {
		var legs []client.Leg
		for _, route := range payerRoutes {
			route.leg.Amount = 1
			legs = append(legs, route.leg)
		}
		transfers[payer] = n.SignAsOwner(client.NewTransfer(payer, legs...))
		result, err := n.client.Submit(n.ctx, transfers[payer], client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
		require.Equal(t, client.StatusPartiallyRefunded, result.Status, err)
	}

	// An open recipient would accept the credit now, so only the outcome log shows the refund.
	_, stderr, exitCode := n.runCommand(fmt.Sprintf("chain open %d", unopenedChain))
	require.Zero(t, exitCode, stderr)
	n.WaitUntilDrained(n.ListValidatorNodes())
	nodes := n.ListValidatorNodes(0)
	require.NoError(t, n.Kill(n.ctx, nodes)) // That empties their indexes of recent credits.
	require.NoError(t, n.Start(n.ctx, nodes))
	n.WaitUntilReady(nodes)
	for payer, transfer := range transfers {
		whole, err := n.client.GetReceipt(n.ctx, payer, transfer.ID, client.ReceiptOptions{DiscloseBlocks: true})
		require.NoError(t, err)
		repeated := n.submitToNode(nodes[0], transfer)
		require.Nil(t, repeated.Error)
		for index, route := range routesByPayer[payer] {
			single, err := n.client.GetReceipt(n.ctx, payer, transfer.ID, client.ReceiptOptions{Leg: new(uint32(index))})
			require.NoError(t, err, "leg %d of chain %d", index, payer)
			require.Equal(t, route.status, repeated.Credits[index].Status, "leg %d of chain %d", index, payer)
			for _, leg := range []*cairnv1.PaymentLeg{whole.Payment.Legs[index], single.Payment.Legs[0]} {
				var stepChains []uint64
				for _, step := range leg.Steps {
					stepChains = append(stepChains, step.Chain)
				}
				require.Equal(t, route.status, leg.Status, "leg %d of chain %d", index, payer)
				require.Equal(t, route.stepChains, stepChains, "leg %d of chain %d", index, payer)
			}
		}
	}

	// The partition's refunds are no blocks of the chain that was opened later.
	cursors := []client.ChainCursor{{Chain: unopenedChain}}
	for id := range client.ChainID(6) {
		cursors = append(cursors, client.ChainCursor{Chain: id})
	}
	heights := map[client.ChainID]uint64{}
	require.NoError(t, n.client.WatchChains(n.ctx, cursors, client.StreamOptions{}, func(id client.ChainID, update client.ChainUpdate) error {
		for _, block := range update.Blocks {
			heights[id]++
			require.Equal(t, heights[id], block.Height, "chain %d", id)
		}
		return nil
	}))
	require.NotZero(t, heights[unopenedChain])
}

func TestVersion4ReportsParkedCreditsAndCongestion(t *testing.T) {
	n := startVersion4(t, func(spec *testnet.Spec) { spec.InitialBalance = 10 * v4.CongestionThreshold })
	const payer, recipient = 1, 2
	stopped, running := n.ListNodes()[:2], n.ListNodes()[3]
	require.NoError(t, n.UpdateFaults(n.ctx, stopped, func(settings *fault.Settings) {
		settings.FailWrites = fault.Rule{Probability: 1, Chain: new(client.ChainID(recipient))}
	}))
	n.requireStatus(client.StatusSent, n.SignAsOwner(client.NewSetRecord(recipient, []byte("saved"), nil)))
	for _, node := range stopped {
		n.waitForRefusal(node, recipient, client.ErrStopped)
	}
	legs := append(slices.Repeat([]client.Leg{{Recipient: recipient, Amount: 1}}, protocol.MaxLegs-1), client.Leg{Recipient: 4, Amount: 1})
	single, payroll := n.signTransfer(payer, recipient, 1), n.SignAsOwner(client.NewTransfer(payer, legs...))
	var sent client.Result
	for _, transfer := range []*client.Operation{single, payroll} {
		var err error
		sent, err = n.client.Submit(n.ctx, transfer, client.SubmitOptions{})
		require.NoError(t, err)
	}

	var report netstatus.DeliveryReport
	n.waitUntil(func() bool {
		stdout, _, _ := n.runCommand(fmt.Sprintf("delivery explain --json --chain %d", payer))
		report = netstatus.DeliveryReport{}
		return json.Unmarshal([]byte(stdout), &report) == nil && report.Messages == 0 &&
			len(report.Channels) == 1 && report.Channels[0].Parked == v4.CongestionThreshold
	})
	require.Equal(t, netstatus.CauseChainUnavailable, report.Channels[0].Cause)
	require.Equal(t, single.ID.String(), report.Channels[0].UndeliveredID)
	n.waitUntil(func() bool {
		stdout, _, _ := n.runCommand("status")
		return regexp.MustCompile(`a message of chain 1 has been undelivered for .* 10000 are parked`).MatchString(stdout)
	})

	// The credit has an ack, but no block.
	payment, err := n.client.GetPayment(n.ctx, payer, single.ID)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_SENT, payment.Payment.Status)
	query := apiconv.BuildCreditQuery(payroll, protocol.MaxLegs-1, sent.BatchHeight)
	credits, err := n.connectNode(running).WaitCredits(n.ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}})
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, credits.Results[0].Status, "the parked legs must not delay another recipient's")
	channels, err := n.connectNode(stopped[0]).GetChannels(n.ctx, &cairnv1.GetChannelsRequest{
		Partition: uint32(n.client.Network().PartitionOf(recipient)), Queries: []*cairnv1.ChannelQuery{{Chain: recipient, Sender: new(uint64(payer))}},
	})
	require.NoError(t, err)
	require.ErrorIs(t, channels.States[0].Error, client.ErrStopped)

	refusal := n.submitOperation(running, n.signTransfer(payer, recipient, 1), routingAny).Error
	require.ErrorIs(t, refusal, client.ErrBackpressure)
	require.Equal(t, client.EffectNotApplied, refusal.Effect)
	rowsPath := filepath.Join(t.TempDir(), "payroll.csv")
	require.NoError(t, os.WriteFile(rowsPath, []byte("to,amount\n4,1\n2,1\n"), 0o600))
	_, stderr, _ := n.runCommand("payroll --dry-run --from 1 " + rowsPath)
	require.Regexp(t, "line 3: backpressure: .*chain 2 has at least 10000 parked messages", stderr)

	require.NoError(t, n.UpdateFaults(n.ctx, stopped, func(settings *fault.Settings) { *settings = fault.Settings{} }))
	require.NoError(t, n.Kill(n.ctx, stopped[:1]))
	require.NoError(t, n.Start(n.ctx, stopped[:1]))
	n.requireStatus(client.StatusCredited, single)
}

// Without blocks and outcomes, an open recipient that has consumed a credit may also have refunded it.
func TestVersion4GuessesNothingOnceOutcomesHaveExpired(t *testing.T) {
	n := startVersion4(t, func(spec *testnet.Spec) { spec.OperationTTL, spec.OutcomeRetention = 4*time.Second, 5*time.Second })
	node := n.ListNodes()[0]
	refunded := n.signTransfer(1, unopenedChain, 1)
	require.Equal(t, cairnv1.Status_STATUS_REFUNDED, n.submitToNode(node, refunded).Status)
	// Its ID is above all that its chain has executed.
	unsent := n.signTransfer(1, 2, 1)
	_, stderr, exitCode := n.runCommand(fmt.Sprintf("chain open %d", unopenedChain))
	require.Zero(t, exitCode, stderr)

	for isUnknown := false; !isUnknown; {
		repeated := n.submitToNode(node, refunded)
		isUnknown = repeated.Status == cairnv1.Status_STATUS_UNSPECIFIED && repeated.Error.Is(client.ErrOutcomeUnknown)
		require.NotEqual(t, cairnv1.Status_STATUS_CREDITED, repeated.Status)
		require.NotErrorIs(t, repeated.Error, client.ErrExpired)
		payment, err := n.connectNode(node).GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(1)), Id: refunded.ID.String()})
		if err == nil {
			require.Equal(t, cairnv1.Status_STATUS_REFUNDED, payment.Payment.Status)
		} else {
			require.NotErrorIs(t, cairnv1.ConvertError(err), client.ErrExpired)
		}
		require.NoError(t, async.Sleep(n.ctx, 100*time.Millisecond))
	}
	require.ErrorIs(t, n.submitToNode(node, unsent).Error, client.ErrExpired)
}
