package api

import (
	"cmp"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// traceHop is the chain on a credit's route whose state is read next.
type traceHop uint8

const (
	hopPayer traceHop = iota
	hopRelay
	hopRecipient
)

// traceProgress is how far a credit has been followed.
type traceProgress struct {
	hop traceHop
	// sequence is an upper bound on the credit's number on the channel into hop.
	sequence uint64
	// sendTime is that of the latest batch that is known to have sent the credit on its route, or 0.
	sendTime protocol.Timestamp
	// isIndirect reports that one of the lookups so far was. The result is then only a hint.
	isIndirect bool
	// hasStreams reports that the latest lookup was of protocol version 4, so that sequence is a position in a stream.
	hasStreams bool
}

// findRelay returns nil for a direct credit. From protocol version 4 on, a payer is not its own relay.
func (p *traceProgress) findRelay(credit *cairnv1.CreditQuery) *uint64 {
	if p.hasStreams && credit.GetVia() == credit.Payer {
		return nil
	}
	return credit.Via
}

// creditTracer finds the fate of credits from current state alone. A chain that
// has sent a credit gives an upper bound on its sequence number. Channels are
// ordered, so once the next chain has consumed that number it has consumed the
// credit, and a relay has then forwarded it in the same block. The same holds
// for the positions in a stream, among the messages of one sender.
type creditTracer struct {
	operationTTL   time.Duration
	lookUpChannels func([]*channelLookup)
}

// traceCredits advances every waiter as far as the state allows, with one round of
// lookups per hop, and calls resolve for those that reach an answer.
func (t creditTracer) traceCredits(waiters []*creditWaiter, resolve func(*creditWaiter, *cairnv1.CreditResult)) {
	for len(waiters) > 0 {
		lookups := make([]*channelLookup, len(waiters))
		for index, waiter := range waiters {
			lookups[index] = &channelLookup{query: buildHopQuery(waiter.query, &waiter.progress)}
		}
		t.lookUpChannels(lookups)
		var advanced []*creditWaiter
		for index, waiter := range waiters {
			lookup, progress := lookups[index], &waiter.progress
			if !hasReachedHop(waiter, lookup) {
				continue
			}
			progress.isIndirect = progress.isIndirect || lookup.isIndirect
			relay := progress.findRelay(waiter.query)
			progress.hasStreams = lookup.state.HasStreams
			if progress.hop == hopPayer && progress.findRelay(waiter.query) != relay {
				advanced = append(advanced, waiter) // The query has named the wrong recipient.
				continue
			}
			if result := t.findResult(waiter.query, progress, lookup); result != nil {
				resolve(waiter, result)
				continue
			}
			progress.hop++
			if relay == nil {
				progress.hop = hopRecipient
			}
			progress.sequence = lookup.state.CreditSequence
			progress.sendTime = max(progress.sendTime, protocol.Timestamp(lookup.state.CreditSentMs))
			advanced = append(advanced, waiter)
		}
		waiters = advanced
	}
}

// hasReachedHop reports whether lookup shows that the credit of waiter has reached its hop.
func hasReachedHop(waiter *creditWaiter, lookup *channelLookup) bool {
	switch progress := &waiter.progress; {
	case !lookup.hasState() || progress.hasStreams && !lookup.state.HasStreams:
		return false
	case progress.hop == hopPayer:
		return lookup.batchHeight >= waiter.query.SentBatchHeight
	case !progress.hasStreams && lookup.state.HasStreams:
		return true // No message crosses the conversion.
	default:
		return lookup.state.Received >= progress.sequence
	}
}

func buildHopQuery(credit *cairnv1.CreditQuery, progress *traceProgress) *cairnv1.ChannelQuery {
	relay := progress.findRelay(credit)
	query := &cairnv1.ChannelQuery{OperationId: credit.OperationId, Payer: credit.Payer, Leg: credit.Leg}
	switch progress.hop {
	case hopPayer:
		query.Chain, query.Recipient = credit.Payer, cmp.Or(relay, &credit.Recipient)
	case hopRelay:
		query.Chain, query.Sender, query.Recipient = *credit.Via, &credit.Payer, &credit.Recipient
	case hopRecipient:
		query.Chain, query.Sender = credit.Recipient, cmp.Or(relay, &credit.Payer)
	}
	return query
}

// findResult returns the result of a credit that has reached the hop of progress, or nil if it went on from there.
func (t creditTracer) findResult(query *cairnv1.CreditQuery, progress *traceProgress, lookup *channelLookup) *cairnv1.CreditResult {
	id, state := protocol.OperationID(query.OperationId), lookup.state
	hop := progress.hop
	earliestArrival := max(id.Timestamp().Add(-t.operationTTL), progress.sendTime)
	switch {
	case hop == hopPayer && state.CreditSequence == 0 && state.ConvertedMs > 0 && state.ConvertedMs >= int64(earliestArrival):
		return &cairnv1.CreditResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN,
			"chain %d may have sent leg %d of operation %v before protocol version 4: only its blocks show that", query.Payer, query.Leg, id)}
	case hop == hopPayer && state.CreditSequence == 0:
		return &cairnv1.CreditResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND,
			"chain %d has not sent leg %d of operation %v", query.Payer, query.Leg, id)}
	case hop == hopPayer:
		return nil
	case state.CreditRefunded, state.Kind == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER,
		hop == hopRelay && state.Kind != cairnv1.ChainKind_CHAIN_KIND_RELAY:
		return &cairnv1.CreditResult{Status: cairnv1.Status_STATUS_REFUNDED}
	case state.LastRefundMs >= int64(earliestArrival):
		return &cairnv1.CreditResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN,
			"chain %d has consumed leg %d of operation %v: only its blocks show whether it has refunded it",
			lookup.query.Chain, query.Leg, id)}
	case hop == hopRelay:
		return nil
	default:
		return &cairnv1.CreditResult{Status: cairnv1.Status_STATUS_CREDITED, BatchHeight: lookup.batchHeight}
	}
}
