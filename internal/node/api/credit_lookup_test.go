package api

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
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
		h.waiters = append(h.waiters, &creditWaiter{query: &cairnv1.CreditQuery{OperationId: id[:], SentBatchHeight: uint64(firstByte)}, done: func(_ int, result *cairnv1.CreditResult) {
			h.reasons[firstByte] = result.Error.GetReason()
		}})
	}
	searchPayments(protocoltest.NewCommittee(1, 1).Network, h.waiters, h.fetchPayment, (*creditWaiter).resolve)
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

func TestPrunedPaymentDoesNotAnswerForAnotherPartitionOrALaterBatch(t *testing.T) {
	network, otherPayer := protocoltest.NewCommittee(1, 2).Network, protocol.ChainID(1)
	for network.PartitionOf(otherPayer) == network.PartitionOf(0) {
		otherPayer++
	}
	earlierID, laterID := protocol.OperationID{1}, protocol.OperationID{2}
	pruned := &cairnv1.CreditQuery{OperationId: laterID[:], SentBatchHeight: 5}
	fetchPayment := func(query *cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
		if query == pruned {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "pruned")
		}
		return &cairnv1.Payment{Legs: []*cairnv1.PaymentLeg{{Status: cairnv1.Status_STATUS_CREDITED}}}, nil
	}
	synctest.Test(t, func(t *testing.T) {
		for _, kept := range []*cairnv1.CreditQuery{
			{Payer: uint64(otherPayer), OperationId: earlierID[:], SentBatchHeight: 4}, {OperationId: earlierID[:], SentBatchHeight: 6},
		} {
			results := map[*cairnv1.CreditQuery]*cairnv1.CreditResult{}
			searchPayments(network, []*creditWaiter{{query: kept}, {query: pruned}}, fetchPayment, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
				results[waiter.query] = result
			})
			require.Equal(t, cairnv1.Status_STATUS_CREDITED, results[kept].Status)
		}
	})
}

func TestRemoteBatchMustBeTheCertifiedOne(t *testing.T) {
	const height = 5
	committee := protocoltest.NewCommittee(4, 1)
	certifyBatch := func(id protocol.ChainID) *protocol.CertifiedBatch {
		block := protocol.Block{Chain: id, Height: 1, Consumed: []protocol.Message{{Kind: protocol.MessageCredit, Sender: 9, Recipient: id, Sequence: 1, Amount: 1}}}
		return committee.CertifyBatch(protocol.Header{Height: height}, &protocol.Body{Blocks: []protocol.Block{block}})
	}
	verifyBatch := func(partition protocol.PartitionID, height protocol.BatchHeight, certificate *protocol.Certificate, body *protocol.CertifiedBatch) error {
		response := &cairnv1.StreamBatchesResponse{Certificate: codec.Encode(certificate), Body: body.Summary.Encoded}
		_, err := verifyRemoteBatch(committee.NewVerifier(t), partition, height, response)
		return err
	}
	batch, other := certifyBatch(1), certifyBatch(2)
	forged := *batch.Certificate
	forged.Header = other.Certificate.Header

	require.NoError(t, verifyBatch(0, height, batch.Certificate, batch))
	require.NoError(t, verifyBatch(0, height, other.Certificate, other))
	require.ErrorContains(t, verifyBatch(0, height+1, batch.Certificate, batch), "expected batch 6 of partition 0")
	require.ErrorContains(t, verifyBatch(1, height, batch.Certificate, batch), "expected batch 5 of partition 1")
	require.Error(t, verifyBatch(0, height, batch.Certificate, other), "the body of another batch")
	require.Error(t, verifyBatch(0, height, &forged, other), "the votes for another header")
}
