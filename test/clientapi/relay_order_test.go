package clientapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestRelaysDirectPaymentDoesNotOvertakeItsPaymentViaItself(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{protocol.Version3, protocol.Version4} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			requireRelaysOwnOrder(t, startNetwork(t, func(spec *testnet.Spec) { spec.ProtocolVersion = version }))
		})
	}
}

func requireRelaysOwnOrder(t *testing.T, n *testNetwork) {
	t.Helper()
	n.setFaults(n.ListNodes(), fault.Settings{HoldDelivery: true})
	viaItself := client.NewTransfer(relayChain, client.Leg{Recipient: 2, Amount: 1, HasVia: true, Via: relayChain})
	n.requireStatus(client.StatusSent, viaItself)
	direct := n.signOperation(client.NewTransfer(relayChain, client.Leg{Recipient: 2, Amount: 2}))
	completed := make(chan error, 1)
	n.client.SubmitAsync(n.ctx, direct, client.SubmitOptions{Wait: client.WaitCredited}, func(_ client.Result, err error) { completed <- err })
	// Payments to other recipients do not wait. Their batches could have held the direct payment.
	for range 3 {
		n.requireStatus(client.StatusSent, client.NewTransfer(relayChain, client.Leg{Recipient: 4, Amount: 1}))
	}
	n.setFaults(n.ListNodes(), fault.Settings{})
	require.NoError(t, <-completed)
	n.requireStatus(client.StatusCredited, viaItself)

	n.waitUntilDrained()
	stdout, stderr, exitCode := n.runCommand("statement 2")
	require.Zero(t, exitCode, stderr)
	require.Regexp(t, "(?s)"+viaItself.ID.String()+".*"+direct.ID.String(), stdout)
}
