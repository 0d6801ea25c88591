package clientapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// submitUntilLimited returns how many operations of build execute before a quota declines or refuses one.
func (n *testNetwork) submitUntilLimited(maxCount int, build func(index int) *client.Operation) int {
	n.t.Helper()
	for index := range maxCount {
		result, err := n.client.Submit(n.ctx, n.signOperation(build(index)), client.SubmitOptions{SkipRecipientCheck: true})
		if err != nil {
			require.ErrorContains(n.t, err, "quota")
			return index
		}
		if result.DeclineReason == "quota_exceeded" {
			return index
		}
	}
	require.Failf(n.t, "no quota applied", "all %d operations executed", maxCount)
	return maxCount
}

func newPayroll(payer, firstRecipient client.ChainID, amount client.Amount) *client.Operation {
	legs := make([]client.Leg, 10_000)
	for index := range legs {
		legs[index] = client.Leg{Recipient: firstRecipient + client.ChainID(index), Amount: amount}
	}
	return client.NewTransfer(payer, legs...)
}

func TestRecordQuotaAppliesUntilTheRegistrarRaisesIt(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.HugeChain, spec.HugeChainBytes = 2, 4<<20 })
	newRecord := func(index int) *client.Operation {
		return client.NewSetRecord(1, fmt.Append(nil, index), make([]byte, 64<<10))
	}
	require.Equal(t, 15, n.submitUntilLimited(20, newRecord))
	n.requireStatus(client.StatusSent, newRecord(0))
	batchHeight := n.requireReport("chain quota 1 --record-bytes 2MiB", 0, `{"status": "sent"}`)["batch_height"]
	n.requireReport(fmt.Sprint("chain controls 1 --min-batch-height ", batchHeight), 0,
		`{"record_bytes": "2097152", "unpaid_bytes_per_hour": "8388608", "placeholders_per_hour": "100", "subscription_policy": "open"}`)
	require.Equal(t, 31, n.submitUntilLimited(40, newRecord))
	n.requireReport("chain quota 1 --record-bytes 1KiB", 0, `{"status": "sent"}`)
	n.requireStatus(client.StatusSent, newRecord(30))
	n.requireReport("chain record set 1 name Ada", 1, `{"decline_reason": "quota_exceeded"}`)
	n.requireReport("chain record set 2 name Ada", 0, `{"status": "sent"}`)
}

func TestLargeDeclinedTransfersStopBeingLogged(t *testing.T) {
	n := startNetwork(t, nil)
	// The bound allows for a second hour's quota, in case the hour ends during the test.
	n.submitUntilLimited(60, func(int) *client.Operation { return newPayroll(1, 1000, initialBalance) })
	n.requireStatus(client.StatusDeclined, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 2 * initialBalance}))
	funded := newPayroll(1, 0, 1)
	for index := range funded.Legs {
		funded.Legs[index].Recipient = 2
	}
	n.requireStatus(client.StatusSent, funded)
}

func TestAChainThatCreatesPlaceholdersCanPayOnlyItsKnownRecipients(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.ProtocolVersion = protocol.Version3 })
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
	count := n.submitUntilLimited(4, func(index int) *client.Operation { return newPayroll(1, client.ChainID(1+index)*10_000, 1) })
	require.Equal(t, 1, count)
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
	n.requireStatus(client.StatusDeclined, client.NewSubscribe(1, unopenedChain))
	n.requireReport("pay --from 1 --to 4 --amount 1", 1, `{"decline_reason": "quota_exceeded"}`)
	n.requireReport("chain quota 1 --placeholders-per-hour 20000", 0, `{"status": "sent"}`)
	n.requireReport("pay --from 1 --to 4 --amount 1", 0, `{"status": "credited"}`)
}

func TestAPublisherRefusesAndRemovesSubscribers(t *testing.T) {
	n := startNetwork(t, nil)
	const sent, refused = `{"status": "sent"}`, "is not subscribed"
	n.requireFailure("chain subscribe 2 3", refused)
	n.requireReport("chain subscribers approve 3 2", 0, sent)
	n.requireReport("chain subscribe 2 3", 0, sent)
	height := n.requireReport("chain subscribers remove 3 2", 0, sent)["height"]
	require.NotContains(t, n.requireReport(fmt.Sprint("chain show 3 --min-height ", height), 0, `{}`), "subscribers")
	n.requireFailure("chain subscribe 2 3", refused)
	n.requireReport("chain subscribers policy 3 open", 0, sent)
	n.requireReport("chain subscribe 2 3", 0, sent)
	n.requireReport("chain subscribers policy 1 approved", 0, sent)
	n.requireFailure("chain subscribe 2 1", refused)
}
