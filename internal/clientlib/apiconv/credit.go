package apiconv

import (
	"iter"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// CreditKey identifies the credit of one leg on its final recipient.
type CreditKey struct {
	OperationID      protocol.OperationID
	Payer, Recipient protocol.ChainID
	Leg              uint64
}

// GetCreditKey returns the key of query, whose operation ID must have 16 bytes.
func GetCreditKey(query *cairnv1.CreditQuery) CreditKey {
	return CreditKey{protocol.OperationID(query.OperationId), protocol.ChainID(query.Payer), protocol.ChainID(query.Recipient), uint64(query.Leg)}
}

// BuildCreditQuery returns the query for one leg of a transfer that was sent in the
// batch at sentHeight. The query aliases operation.
func BuildCreditQuery(operation *protocol.Operation, legIndex int, sentHeight protocol.BatchHeight) *cairnv1.CreditQuery {
	leg := &operation.Legs[legIndex]
	return &cairnv1.CreditQuery{
		Payer:           uint64(operation.Chain),
		OperationId:     operation.ID[:],
		Leg:             uint32(legIndex),
		Recipient:       uint64(leg.Recipient),
		Via:             describeOptionalChain(leg.HasVia, leg.Via),
		SentBatchHeight: uint64(sentHeight),
	}
}

// IterateCredits yields each credit that block consumed as its final recipient, with
// STATUS_CREDITED or STATUS_REFUNDED.
func IterateCredits(block *protocol.Block) iter.Seq2[CreditKey, cairnv1.Status] {
	return func(yield func(CreditKey, cairnv1.Status) bool) {
		for message, isRefunded := range block.IterateConsumed {
			key, status, isCredit := DescribeCredit(engine.ConsumedMessage{Message: message, Chain: block.Chain, IsRefunded: isRefunded})
			if isCredit && !yield(key, status) {
				return
			}
		}
	}
}

// DescribeCredit returns what IterateCredits yields for message. isCredit is false unless that is a credit at its final recipient.
func DescribeCredit(message engine.ConsumedMessage) (key CreditKey, status cairnv1.Status, isCredit bool) {
	key, status = CreditKey{message.OperationID, message.Payer, message.Chain, uint64(message.Leg)}, cairnv1.Status_STATUS_CREDITED
	if message.IsRefunded {
		status = cairnv1.Status_STATUS_REFUNDED
	}
	return key, status, message.Kind == protocol.MessageCredit && !message.HasFinalRecipient
}

// CombineCredits returns the status of a sent transfer given the results of all its
// legs. If the wait for one failed, the status stays STATUS_SENT, with an error.
func CombineCredits(credits []*cairnv1.CreditResult) (cairnv1.Status, *cairnv1.Error) {
	refundCount := 0
	for leg, credit := range credits {
		switch {
		case credit.Error != nil:
			return cairnv1.Status_STATUS_SENT, credit.Error.AssumeEarlierAttempt()
		case credit.Status == cairnv1.Status_STATUS_REFUNDED:
			refundCount++
		case credit.Status != cairnv1.Status_STATUS_CREDITED:
			return cairnv1.Status_STATUS_SENT, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node reported leg %d as %v", leg, credit.Status)
		}
	}
	return GetSettledStatus(len(credits), refundCount), nil
}

// GetSettledStatus returns the status of a transfer with legCount legs, of which
// refundCount were refunded and the others credited.
func GetSettledStatus(legCount, refundCount int) cairnv1.Status {
	switch refundCount {
	case 0:
		return cairnv1.Status_STATUS_CREDITED
	case legCount:
		return cairnv1.Status_STATUS_REFUNDED
	default:
		return cairnv1.Status_STATUS_PARTIALLY_REFUNDED
	}
}
