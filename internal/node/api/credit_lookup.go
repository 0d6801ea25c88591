package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// historyPassDuration is the time after which a pass starts no further search in history.
	historyPassDuration = 500 * time.Millisecond
	// historySearchTimeout bounds the search for the blocks of one payment.
	historySearchTimeout = 5 * time.Second
	// maxSingleSearches is the number of waiters in a pass above which it downloads the batches that the log lacks.
	maxSingleSearches = 4
)

// creditLookup answers the credit queries that a creditTracker's index has missed.
//
// A creditTracer tells cheaply when a credit must have been consumed, provided that it was sent.
// A caller can claim that of any leg. So the answer comes from the blocks, or is "unknown".
// See docs/reference/api.md#submitting.
type creditLookup struct {
	server    *Server
	partition *partition
}

// refuseWaiters ends the waits that this node can no longer answer.
func (l creditLookup) refuseWaiters(waiters []*creditWaiter) {
	p := l.partition
	partitionFailure := convertError(p.checkServing())
	if partitionFailure == nil && len(p.replica.Status().UnavailableChains) == 0 {
		return
	}
	for _, waiter := range waiters {
		failure := partitionFailure
		if failure == nil {
			failure = convertError(p.replica.CheckChain(protocol.ChainID(waiter.query.Recipient)))
		}
		if failure != nil {
			p.credits.resolveWaiter(waiter, &cairnv1.CreditResult{Error: failure})
		}
	}
}

// resolveWaiters answers those of waiters whose credit is no longer in flight.
func (l creditLookup) resolveWaiters(waiters []*creditWaiter) {
	var settled []*creditWaiter
	traced := map[*creditWaiter]*cairnv1.CreditResult{}
	tracer := creditTracer{l.server.network.OperationTTL, l.server.lookUpChannels}
	tracer.traceCredits(waiters, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
		settled, traced[waiter] = append(settled, waiter), result
	})
	l.searchRecentBatches(slices.Clone(settled))
	for _, waiter := range settled {
		if result := traced[waiter]; waiter.isSent && result.Error == nil && !waiter.progress.isIndirect {
			l.partition.credits.resolveWaiter(waiter, result)
		}
	}
	l.searchHistory(slices.DeleteFunc(settled, (*creditWaiter).isResolved))
}

// searchRecentBatches indexes again, latest first, the batches of the fingerprintRing that may hold
// a credit of waiters, which it modifies. Each batch also answers all other queries for its credits.
func (l creditLookup) searchRecentBatches(waiters []*creditWaiter) {
	p := l.partition
	var isAwaited [math.MaxUint16 + 1]bool
	earliest := protocol.Timestamp(math.MaxInt64)
	for _, waiter := range waiters {
		id := protocol.OperationID(waiter.query.OperationId)
		isAwaited[computeIDFingerprint(id)], earliest = true, min(earliest, id.Timestamp().Add(-p.network.MaxClockSkew))
	}
	for height := p.replica.Status().AppliedHeight; len(waiters) > 0; height-- {
		recorded := p.consumed.findBatch(height)
		if recorded.height == 0 || recorded.timestamp < earliest {
			return
		}
		if !slices.ContainsFunc(recorded.idFingerprints, func(fingerprint uint16) bool { return isAwaited[fingerprint] }) {
			continue
		}
		if !l.indexBatch(height) {
			return
		}
		waiters = slices.DeleteFunc(waiters, (*creditWaiter).isResolved)
	}
}

// indexBatch reports whether the log has the batch at height.
func (l creditLookup) indexBatch(height protocol.BatchHeight) bool {
	batch, err := l.partition.readBatch(height)
	if err == nil {
		l.partition.credits.indexBatch(batch, time.Now())
	}
	return err == nil
}

// searchHistory answers waiters from the blocks of their payments, on any node. It leaves
// those for which it has no time to a later pass. The batch of each credit that it finds
// answers the other queries for its credits, so a backlog costs one search per batch.
func (l creditLookup) searchHistory(waiters []*creditWaiter) {
	shouldDownload := len(waiters) > maxSingleSearches
	fetchPayment := func(query *cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
		return l.fetchPayment(l.server.ctx, query)
	}
	searchPayments(l.server.network, waiters, fetchPayment, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
		l.partition.credits.resolveWaiter(waiter, result)
		height := protocol.BatchHeight(result.BatchHeight)
		if height > 0 && height <= l.partition.replica.Status().AppliedHeight && !l.indexBatch(height) && shouldDownload {
			shouldDownload = l.indexRemoteBatch(height)
		}
	})
}

// indexRemoteBatch reports whether another node has sent the certified batch at height.
func (l creditLookup) indexRemoteBatch(height protocol.BatchHeight) bool {
	s, p := l.server, l.partition
	ctx, cancel := context.WithTimeout(s.ctx, historySearchTimeout)
	defer cancel()
	candidates := s.listOtherHosts(destination{partition: p.id})
	nodepool.PreferArchives(candidates)
	batch, err := nodepool.Call(ctx, candidates, nodepool.ReadHedgeDelay, func(ctx context.Context, endpoint *nodepool.Endpoint) (*engine.Batch, error) {
		stream, err := openBatchStream(ctx, endpoint, p.id, uint64(height-1), uint64(height))
		if err != nil {
			return nil, err
		}
		defer func() { _ = stream.Close() }()
		if !stream.Receive() {
			return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
		return verifyRemoteBatch(p.verifier, p.id, height, stream.Msg())
	})
	if err != nil {
		s.config.Logger.Debug("batch download for credit queries failed", "partition", p.id, "height", height, "error", err)
		return false
	}
	p.credits.indexBatch(batch, time.Now())
	return true
}

// verifyRemoteBatch decodes response, which must be the certified batch of partition at height.
func verifyRemoteBatch(verifier *protocol.Verifier, partition protocol.PartitionID, height protocol.BatchHeight, response *cairnv1.StreamBatchesResponse,
) (*engine.Batch, error) {
	certificate, err := codec.Decode[protocol.Certificate](response.Certificate)
	if err != nil {
		return nil, err
	}
	header := &certificate.Header
	if header.Partition != partition || header.Height != height {
		return nil, fmt.Errorf("certificate is for batch %d of partition %d, expected batch %d of partition %d", header.Height, header.Partition, height, partition)
	}
	if err := verifier.VerifyOldCertificate(certificate); err != nil {
		return nil, err
	}
	return versions.DecodeBatch(verifier.Network(), partition, certificate, response.Body)
}

// searchPayments is one pass of searchHistory. The waiters that earlier passes have left go first, so new ones cannot starve them.
func searchPayments(network *protocol.Network, waiters []*creditWaiter, fetchPayment func(*cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error),
	resolve func(*creditWaiter, *cairnv1.CreditResult),
) {
	start := time.Now()
	for _, waiter := range waiters {
		waiter.searchDueTime = cmp.Or(waiter.searchDueTime, start)
	}
	// An ID starts with its timestamp, so a pruned payment precedes those that it answers for.
	slices.SortFunc(waiters, func(a, b *creditWaiter) int {
		return cmp.Or(a.searchDueTime.Compare(b.searchDueTime), bytes.Compare(b.query.OperationId, a.query.OperationId), cmp.Compare(a.query.Leg, b.query.Leg))
	})
	var (
		previous *cairnv1.CreditQuery
		payment  *cairnv1.Payment
		failure  *cairnv1.Error
		pruned   = map[protocol.PartitionID]prunedPayment{}
		timedOut timedOutSearch
	)
	for _, waiter := range waiters {
		query := waiter.query
		partition := network.PartitionOf(protocol.ChainID(query.Payer))
		switch {
		case waiter.isResolved():
			continue
		case pruned[partition].coversWaiter(waiter):
			previous, payment, failure = query, nil, pruned[partition].failure
		case previous != nil && previous.Payer == query.Payer && bytes.Equal(previous.OperationId, query.OperationId) &&
			(previous.Leg == query.Leg || failure != nil):
		case timedOut.coversQuery(partition, query):
			previous, payment, failure = query, nil, timedOut.failure
		case time.Since(start) > historyPassDuration && timedOut.failure != nil:
			continue
		case time.Since(start) > historyPassDuration:
			return
		default:
			searchStart := time.Now()
			payment, failure = fetchPayment(query)
			previous = query
			if failure.GetRetryable() && time.Since(searchStart) >= historySearchTimeout {
				timedOut = timedOutSearch{partition, query, failure}
			}
			if failure.GetReason() == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
				pruned[partition] = prunedPayment{waiter, failure}
			}
		}
		resolve(waiter, describeCredit(query, payment, failure))
	}
}

// timedOutSearch is a search that no node has answered within historySearchTimeout. Its zero value covers no query.
type timedOutSearch struct {
	partition protocol.PartitionID
	query     *cairnv1.CreditQuery
	failure   *cairnv1.Error
}

// coversQuery reports whether query, whose payer is in partition, is for the same batch or an earlier one, and would
// thus wait for the same node. The failure is retryable, so unlike a prunedPayment it also counts for other calls.
// The height is the caller's claim, but the ID's timestamp selects the history that was searched, so query's ID must not be later either.
func (t timedOutSearch) coversQuery(partition protocol.PartitionID, query *cairnv1.CreditQuery) bool {
	return t.failure != nil && partition == t.partition && query.SentBatchHeight <= t.query.SentBatchHeight &&
		bytes.Compare(query.OperationId, t.query.OperationId) <= 0
}

// prunedPayment is a waiter whose operation is in a batch that no node has.
type prunedPayment struct {
	waiter  *creditWaiter
	failure *cairnv1.Error
}

// coversWaiter reports whether the operation of other, in the same partition, is in that batch or an earlier one.
// The heights are the caller's claims, so they count only within its own call.
func (p prunedPayment) coversWaiter(other *creditWaiter) bool {
	height := other.query.SentBatchHeight
	return p.waiter != nil && p.waiter.ctx == other.ctx && height > 0 && height <= p.waiter.query.SentBatchHeight
}

// fetchPayment returns the payment with only the leg of query, or nil if it has no such leg.
// It fails with ERROR_REASON_PRUNED only if the payer's own block is pruned.
func (l creditLookup) fetchPayment(ctx context.Context, query *cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
	s := l.server
	ctx, cancel := context.WithTimeout(ctx, historySearchTimeout)
	defer cancel()
	minimums := make([]uint64, s.network.PartitionCount)
	minimums[s.network.PartitionOf(protocol.ChainID(query.Payer))] = query.SentBatchHeight
	response, err := s.lookUpPayment(ctx, &cairnv1.GetPaymentRequest{
		Sender: new(query.Payer), Id: protocol.OperationID(query.OperationId).String(), Leg: &query.Leg, MinBatchHeights: minimums,
	})
	if errors.Is(err, receipt.ErrNoLeg) {
		return nil, nil
	}
	failure := convertError(err)
	if failure.GetReason() == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
		if origin, _, _ := s.fetchBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(query.Payer), OperationId: query.OperationId}, false); origin != nil {
			failure = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "%v", failure)
		}
	}
	return response.GetPayment(), failure
}

// describeCredit returns the answer to query, given the result of fetchPayment.
func describeCredit(query *cairnv1.CreditQuery, payment *cairnv1.Payment, failure *cairnv1.Error) *cairnv1.CreditResult {
	refuse := func(reason cairnv1.ErrorReason, cause string) *cairnv1.CreditResult {
		return &cairnv1.CreditResult{Error: cairnv1.NewError(reason, "leg %d of operation %v from chain %d to chain %d %s",
			query.Leg, protocol.OperationID(query.OperationId), query.Payer, query.Recipient, cause)}
	}
	var leg *cairnv1.PaymentLeg
	if legs := payment.GetLegs(); len(legs) > 0 {
		leg = legs[0]
	}
	switch reason := failure.GetReason(); {
	case failure.GetRetryable():
		return refuse(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "cannot be looked up now: "+failure.Message)
	case failure != nil && reason != cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND && reason != cairnv1.ErrorReason_ERROR_REASON_EXPIRED:
		return refuse(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "has no proof on a reachable node: "+failure.Message)
	case leg == nil || leg.Recipient != query.Recipient || leg.Status == cairnv1.Status_STATUS_DECLINED:
		return refuse(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "has not been sent")
	case leg.Status == cairnv1.Status_STATUS_SENT:
		return refuse(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "is still in flight")
	}
	result := &cairnv1.CreditResult{Status: leg.Status}
	for _, step := range leg.Steps {
		if step.Chain == query.Recipient && step.Kind != cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED {
			result.BlockHeight, result.BatchHeight = step.BlockHeight, step.BatchHeight
		}
	}
	return result
}
