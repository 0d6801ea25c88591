package api

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// slowHistory takes searchDuration for each search, and has pruned the payments up to lastPruned.
type slowHistory struct {
	searchDuration time.Duration
	lastPruned     byte
	waiters        []*creditWaiter
	searchCount    int
	// reasons holds the answers by the first byte of the ID, which ascends with time.
	reasons map[byte]cairnv1.ErrorReason
}

func (h *slowHistory) runPass(addedIDs ...byte) {
	for _, firstByte := range addedIDs {
		id := protocol.OperationID{firstByte}
		h.waiters = append(h.waiters, &creditWaiter{query: &cairnv1.CreditQuery{OperationId: id[:]}, done: func(_ int, result *cairnv1.CreditResult) {
			h.reasons[firstByte] = result.Error.GetReason()
		}})
	}
	searchPayments(h.waiters, h.fetchPayment, (*creditWaiter).resolve)
	h.waiters = slices.DeleteFunc(h.waiters, (*creditWaiter).isResolved)
}

func (h *slowHistory) fetchPayment(query *cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
	h.searchCount++
	time.Sleep(h.searchDuration)
	if query.OperationId[0] <= h.lastPruned {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "pruned")
	}
	return &cairnv1.Payment{Legs: []*cairnv1.PaymentLeg{{Status: cairnv1.Status_STATUS_CREDITED}}}, nil
}

func TestNewCreditQueriesDoNotStarveOldOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := &slowHistory{searchDuration: 2 * historyPassDuration, reasons: map[byte]cairnv1.ErrorReason{}}
		history.runPass(1, 2, 3)
		history.runPass(4)
		history.runPass(5)
		require.ElementsMatch(t, []byte{1, 2, 3}, slices.Collect(maps.Keys(history.reasons)))
	})
}

func TestPrunedPaymentAnswersOnlyForEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unknown, credited = cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED
		history := &slowHistory{searchDuration: 2 * historyPassDuration, lastPruned: 3, reasons: map[byte]cairnv1.ErrorReason{}}
		history.runPass(1, 2, 3, 4)
		history.searchDuration = 0
		history.runPass(5)
		require.Equal(t, map[byte]cairnv1.ErrorReason{1: unknown, 2: unknown, 3: unknown, 4: credited, 5: credited}, history.reasons)
		require.Equal(t, 3, history.searchCount)
	})
}
