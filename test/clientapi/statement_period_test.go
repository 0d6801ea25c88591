package clientapi

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestStatementRefusesAPeriodThatHasNotEnded(t *testing.T) {
	n := startNetwork(t, nil)
	later := time.Now().Add(time.Hour)
	n.requireFailure("statement 1 --to "+later.Format(time.RFC3339), "has not ended")
	_, err := n.client.StreamStatement(n.ctx, 1, later, time.Time{}, func([]*cairnv1.StatementRow) error { return nil })
	require.ErrorContains(t, err, "has not ended")
}

func TestStatementWaitsForTheEndOfItsPeriod(t *testing.T) {
	n := startNetwork(t, nil)
	end := time.Now().Add(2 * time.Second).Truncate(time.Millisecond)
	rowCount := 0
	countRows := func(rows []*cairnv1.StatementRow) error {
		rowCount += len(rows)
		return nil
	}
	firstResult := make(chan error, 1)
	go func() {
		_, err := n.client.StreamStatement(n.ctx, 1, time.Time{}, end, countRows)
		firstResult <- err
	}()
	paymentCount := 0
	for ; time.Now().Before(end); paymentCount++ {
		n.requireStatus(client.StatusSent, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
	}
	require.NoError(t, <-firstResult)
	_, err := n.client.StreamStatement(n.ctx, 1, end, time.Time{}, countRows)
	require.NoError(t, err)
	require.Equal(t, paymentCount, rowCount)
}

func TestAuditAndStatementAgreeAtEveryInstant(t *testing.T) {
	n := startNetwork(t, nil)
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 7})
	n.requireStatus(client.StatusCredited, transfer)
	n.waitUntilDrained()
	response, err := n.client.GetPayment(n.ctx, 1, transfer.ID)
	require.NoError(t, err)
	for offsetMs, expected := range []int{initialBalance, initialBalance - 7} {
		instant := time.UnixMilli(response.Payment.TimestampMs + int64(offsetMs)).Format(time.RFC3339Nano)
		n.requireReport("statement 1 --to "+instant+" --output "+writeFile(t, ""), 0, fmt.Sprintf(`{"closing_balance": "%d"}`, expected))
		balancesPath := writeFile(t, "")
		n.requireReport("audit --at "+instant+" --balances "+balancesPath, 0, `{"ok": true}`)
		balances, err := os.ReadFile(balancesPath)
		require.NoError(t, err)
		require.Contains(t, string(balances), fmt.Sprintf("\n1,%d\n", expected))
	}
}

func TestFailedAuditWritesNoBalances(t *testing.T) {
	n := startNetwork(t, nil)
	balancesPath := t.TempDir() + "/balances.csv"
	n.requireReport("audit --balances "+balancesPath+" --history "+writeFile(t, `{"payment":{"status":"sent"}}`), 1, `{"ok": false}`)
	require.NoFileExists(t, balancesPath)
}
