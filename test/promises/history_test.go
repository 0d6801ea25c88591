package promises

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	receiptsPerGroup = 24
	statementPeriods = 16
)

// checkReceipts looks up payments of each final status, with and without a relay, from the whole run.
func (w *workload) checkReceipts() {
	statuses := map[client.Status]cairnv1.Status{
		client.StatusCredited: cairnv1.Status_STATUS_CREDITED,
		client.StatusRefunded: cairnv1.Status_STATUS_REFUNDED,
		client.StatusDeclined: cairnv1.Status_STATUS_DECLINED,
	}
	type groupKey struct {
		status    cairnv1.Status
		isRelayed bool
	}
	groups := map[groupKey][]loadhistory.Payment{}
	w.forEachPayment(func(payment *loadhistory.Payment) {
		if status, isExecuted := statuses[client.Status(payment.Status)]; isExecuted {
			key := groupKey{status, payment.Via != nil}
			groups[key] = append(groups[key], *payment)
		}
	})
	receiptCount := 0
	for key, payments := range groups {
		for chunk := range slices.Chunk(payments, 1+len(payments)/receiptsPerGroup) {
			response, err := w.clients[0].GetPayment(w.NewContext(), chunk[0].Sender, chunk[0].ID)
			require.NoError(w.t, err, "receipt of %+v", chunk[0])
			require.Equal(w.t, key.status, response.Payment.Status, "receipt of %+v", chunk[0])
			receiptCount++
		}
	}
	w.t.Logf("%d receipts agree", receiptCount)
}

// checkStatements compares the statements of the least busy, a middle and the busiest recipient, and of
// the merchant with the most channels, with the history and ledger. A chain receives what it refunds.
func (w *workload) checkStatements(ledger *audit.Ledger, refundedIDs map[client.ChainID][]string) {
	credits, unknown := maps.Clone(refundedIDs), map[string]bool{}
	w.forEachPayment(func(payment *loadhistory.Payment) {
		switch client.Status(payment.Status) {
		case client.StatusCredited:
			credits[payment.Recipient] = append(credits[payment.Recipient], payment.ID.String())
		case client.StatusUnknown, client.StatusSent:
			unknown[payment.ID.String()] = true
		}
	})
	recipients := slices.SortedFunc(maps.Keys(credits), func(a, b client.ChainID) int { return len(credits[a]) - len(credits[b]) })
	recipients = slices.DeleteFunc(recipients, func(id client.ChainID) bool { return id >= firstCustomerChain })
	for _, id := range []client.ChainID{recipients[0], recipients[len(recipients)/2], recipients[len(recipients)-1], largestMerchant.id} {
		received, closingBalance := w.readStatements(id, ledger.Time)
		slices.Sort(received)
		slices.Sort(credits[id])
		expected := slices.Compact(credits[id]) // A repeated payment has several records.
		received = slices.DeleteFunc(received, func(operationID string) bool {
			_, isExpected := slices.BinarySearch(expected, operationID)
			return !isExpected && unknown[operationID]
		})
		require.True(w.t, slices.Equal(expected, received), "chain %d: the %d received IDs differ from the history's %d", id, len(received), len(expected))
		require.Equal(w.t, audit.Balance{Chain: id, Amount: closingBalance}, ledger.Balances[id])
	}
}

// readStatements reads consecutive periods from genesis to end. Each must open with the closing balance of the previous one.
func (w *workload) readStatements(id client.ChainID, end time.Time) (received []string, balance client.Amount) {
	from := w.Directory.Genesis.Timestamp.Time()
	period := (end.Sub(from) / statementPeriods).Truncate(time.Millisecond) + time.Millisecond
	for balance = w.Spec.InitialBalance; !from.After(end); from = from.Add(period) {
		openingBalance := balance
		summary, err := w.clients[0].StreamStatement(w.NewContext(), id, from, from.Add(period), func(rows []*cairnv1.StatementRow) error {
			for _, row := range rows {
				balance = client.Amount(row.Balance)
				if row.Kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED {
					received = append(received, row.OperationId)
				}
			}
			return nil
		})
		require.NoError(w.t, err)
		require.EqualValues(w.t, openingBalance, summary.OpeningBalance, "chain %d at %v", id, from)
	}
	return received, balance
}
