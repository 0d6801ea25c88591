package clientapi

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPayrollAndItsDryRunRefuseTheSameInput(t *testing.T) {
	n := startNetwork(t, nil)
	const valid = "to,amount\n2,1\n"
	n.requireStatus(client.StatusSent, client.NewChangeOwner(9, netdir.GenerateKey().NewSigner().PublicKey()))
	wholeBalance := "payroll --from 8 " + writeFile(t, "to,amount,currency\n2,100000,"+strings.ToLower(n.directory.Genesis.Currency))
	n.requireReport(wholeBalance+" --dry-run", 0, `{"total": "100000"}`)
	usedID := n.requireReport(wholeBalance, 0, `{"status": "credited", "chain": "8"}`)["id"].(string)
	n.waitUntilDrained()
	n.requireReport(wholeBalance+" --dry-run --id "+usedID, 0, `{"payments": 1}`)

	for _, test := range []struct{ flags, content, expectedCause string }{
		{"--from 1 --decimal", "recipient,amount,currency\n3,10.00,USD\n", `line 2: the currency is "USD"`},
		{"--from 1 --decimal", "recipient,amount,reference\n2,1,250.00\n", `line 2: amount could be 1 or 1,250.00`},
		{"--from 1", "to,amount,reference\n" + strings.Repeat("2,1,"+strings.Repeat("x", 230)+"\n", protocol.MaxLegs), "bytes"},
		{"--from 1", "to,amount\n2,1\n18446744073709551615,1\n", "admin chain"},
		{"--from 1", "to,amount\n2,1\n999,1\n", "chain 999 has not been opened"},
		{"--from 1", "to,amount,via\n2,1,4\n", "chain 4 is not a relay"},
		{"--from 1", "to,amount\n2,100001\n", "insufficient"},
		{"--from 999", valid, "999"},
		{"--from 9", valid, "signature"},
		{"--from 1 --id 7", valid, "--id"},
		{"--from 8 --id " + usedID, valid, "other fields"},
		{"--from 1 --id " + protocol.NewOperationID(time.Now().Add(-time.Hour)).String(), valid, "expired"},
	} {
		for _, mode := range []string{"--dry-run", ""} {
			_, stderr, exitCode := n.runCommand(strings.Join([]string{"payroll", writeFile(t, test.content), test.flags, mode}, " "))
			assert.Equal(t, 1, exitCode, "%s %s", test.expectedCause, mode)
			assert.Contains(t, stderr, test.expectedCause, mode)
		}
	}
	n.requireFailure("load --trace "+writeFile(t, "offset_ms,from,to,amount,currency\n0,1,2,5,USD\n"), `line 2: the currency is "USD"`)
	require.Equal(t, initialBalance, n.getBalance(1))
}

func TestLegWithOnlyViaGoesThroughTheRelay(t *testing.T) {
	n := startNetwork(t, nil)
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5, Via: relayChain})
	n.requireStatus(client.StatusCredited, transfer)
	n.waitUntilDrained()
	response, err := n.client.GetPayment(n.ctx, 1, transfer.ID)
	require.NoError(t, err)
	require.EqualValues(t, relayChain, response.Payment.Legs[0].GetVia())

	inconsistent := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5})
	inconsistent.Legs[0].Via = relayChain
	_, err = n.client.Submit(n.ctx, n.signOperation(inconsistent), client.SubmitOptions{})
	require.ErrorContains(t, err, "HasVia")
}

// useChannels is for a test of the limits on channels and placeholders, which version 4 does not have.
func useChannels(spec *testnet.Spec) {
	useOnePartition(spec)
	spec.ProtocolVersion = protocol.Version3
}

func TestDryRunAppliesQuotasAndTheAdmissionWindow(t *testing.T) {
	n := startNetwork(t, useChannels)
	dryRun := "payroll --dry-run " + writeFile(t, "to,amount\n2,1\n3,1\n")
	assertRefusal := func(flags, expectedCause string) {
		_, stderr, _ := n.runCommand(dryRun + " " + flags)
		assert.Contains(t, stderr, expectedCause)
	}
	assertRefusal("--from 1 --id "+protocol.NewOperationID(time.Now().Add(n.directory.Genesis.OperationTTL*19/20)).String(), "in the future")

	// Two placeholders exhaust a quota of one, also if the hour changes.
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
	for _, command := range []string{"chain subscribe 1 8", "chain subscribe 1 9", "chain quota 1 --placeholders-per-hour 1"} {
		_, stderr, exitCode := n.runCommand(command)
		require.Zero(t, exitCode, stderr)
	}
	assertRefusal("--from 1", "line 3: quota exceeded")
	n.requireReport("payroll --dry-run --from 1 "+writeFile(t, "to,amount\n2,1\n"), 0, `{"payments": 1}`)

	n.setFaults(n.ListNodes(), fault.Settings{HoldDelivery: true})
	n.requireStatus(client.StatusSent, client.NewTransfer(5, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, protocol.MaxLegs)...))
	assertRefusal("--from 5", "10000 undelivered messages")
	n.requireFailure("payroll --dry-run --from 5 "+writeFile(t, "to,amount\n2,1\n"), "backpressure")
}

func TestDryRunAppliesTheConfiguredBacklogLimit(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		useChannels(spec)
		spec.Config.Tuning.Set("replica.max_channel_backlog", "50")
	})
	n.setFaults(n.ListNodes(), fault.Settings{HoldDelivery: true})
	n.requireStatus(client.StatusSent, client.NewTransfer(5, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, 50)...))
	n.waitUntilApplied()

	n.requireFailure("payroll --dry-run --from 5 "+writeFile(t, "to,amount\n2,1\n"), "nodes admit no more at 50")
	n.requireReport("payroll --dry-run --from 5 "+writeFile(t, "to,amount\n3,1\n"), 0, `{"payments": 1}`)
}

func TestDryRunAppliesTheLimitOnAllOfAPayersMessages(t *testing.T) {
	n := startNetwork(t, useChannels)
	const recipientCount = 8
	var legs []client.Leg
	for recipient := range client.ChainID(recipientCount) {
		legs = append(legs, client.Leg{Recipient: 10 + recipient, Amount: 1})
	}
	n.requireStatus(client.StatusCredited, client.NewTransfer(5, legs...))
	n.setFaults(n.ListNodes(), fault.Settings{HoldDelivery: true})
	for range 7 {
		n.requireStatus(client.StatusSent, client.NewTransfer(5, slices.Repeat(legs, protocol.MaxLegs/recipientCount)...))
	}
	n.waitUntilApplied()

	n.requireFailure("payroll --dry-run --from 5 "+writeFile(t, "to,amount\n10,1\n"), "undelivered messages in all")
}
