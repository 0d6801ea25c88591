package client

import (
	"context"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Wait selects when a submission completes.
type Wait uint8

const (
	// WaitSent completes when the operation's block is certified.
	WaitSent Wait = iota
	// WaitCredited completes when each leg's credit is certified too.
	WaitCredited
)

// Status is what is known about an operation.
type Status string

// The first five statuses come without an error, except that StatusSent comes with
// one if only the wait for credits failed.
const (
	// StatusSent means that the operation was applied in a certified block.
	StatusSent Status = "sent"
	// StatusCredited means that every leg has reached its recipient.
	StatusCredited Status = "credited"
	// StatusDeclined means that the operation was certified without effect.
	StatusDeclined Status = "declined"
	// StatusRefunded means that every leg was returned to the payer.
	StatusRefunded Status = "refunded"
	// StatusPartiallyRefunded means that some legs were credited, and the others were returned
	// to the payer. Result.Credits says which. Paying a credited leg again pays it twice.
	StatusPartiallyRefunded Status = "partially_refunded"
	// StatusExpired means that the time to live ended before the operation executed.
	StatusExpired Status = "expired"
	// StatusRejected means any other error with EffectNotApplied or EffectFinal. Without
	// Config.TrustNodes, that is a conflict or an operation that no node has received.
	StatusRejected Status = "rejected"
	// StatusUnknown means an error with EffectUnknown.
	StatusUnknown Status = "unknown"
)

var statuses = map[cairnv1.Status]Status{
	cairnv1.Status_STATUS_SENT:               StatusSent,
	cairnv1.Status_STATUS_CREDITED:           StatusCredited,
	cairnv1.Status_STATUS_DECLINED:           StatusDeclined,
	cairnv1.Status_STATUS_REFUNDED:           StatusRefunded,
	cairnv1.Status_STATUS_PARTIALLY_REFUNDED: StatusPartiallyRefunded,
}

// SubmitOptions apply to one operation.
type SubmitOptions struct {
	Wait Wait
	// OnSent, if not nil, receives the unverified result with StatusSent before the
	// wait for credits begins. It must not block.
	OnSent func(Result)
	// SkipRecipientCheck makes a payment to an unopened chain end in a refund
	// instead of ErrUnknownRecipient.
	SkipRecipientCheck bool
	// FailOnOverload returns ErrOverloaded, ErrBackpressure and ErrRateLimited instead
	// of retrying, unless an earlier attempt has an unknown effect.
	FailOnOverload bool
}

// Result is the state of an operation when its submission completed.
type Result struct {
	Status        Status
	DeclineReason string
	// BlockHeight and BatchHeight locate the operation's block.
	BlockHeight BlockHeight
	BatchHeight BatchHeight
	// Validator and ValidatorKey identify the node that reported the operation's outcome.
	Validator    string
	ValidatorKey PublicKey
	// Credits has one element per leg after a wait for credits.
	Credits []*cairnv1.CreditResult
	// FirstID is zero unless an earlier operation has used the idempotency key. This one then had no effect. If their
	// fields differ, it is declined with "key_conflict". Otherwise Status and Credits are those of operation FirstID.
	FirstID OperationID
	// Payout holds what a capture or a closure has paid, after a wait for credits. If that is nothing, Status is StatusSent.
	Payout []Leg
}

// IsRepeat reports whether r describes the earlier operation FirstID.
func (r Result) IsRepeat() bool { return r.FirstID != OperationID{} && r.Status != StatusDeclined }

// Submit executes a signed operation and retries it until it has a result or ctx
// ends. The Result is valid even with an error. A declined or refunded operation
// is not an error: check Result.Status.
func (c *Client) Submit(ctx context.Context, operation *Operation, options SubmitOptions) (result Result, err error) {
	completed := make(chan struct{})
	c.SubmitAsync(ctx, operation, options, func(finalResult Result, finalError error) {
		result, err = finalResult, finalError
		close(completed)
	})
	<-completed
	return result, err
}

// SubmitAsync is Submit without waiting. It calls done exactly once, possibly before
// it returns, and done must not block. It blocks only while Config.MaxPending
// operations are pending. The caller must not modify operation until done is
// called. Pending operations may execute in any order.
func (c *Client) SubmitAsync(ctx context.Context, operation *Operation, options SubmitOptions, done func(Result, error)) {
	if err := operation.ValidateForVersion(protocol.Version4); err != nil {
		done(Result{Status: StatusRejected}, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "%v", err))
		return
	}
	if ctx.Err() == nil {
		select {
		case c.pending <- struct{}{}:
			s := &submission{client: c, ctx: ctx, operation: operation, encoded: codec.Encode(operation), options: options, done: done}
			c.findPipeline(operation.Chain).enqueue(&request{submission: s, leg: wholeOperation})
			return
		case <-ctx.Done():
		}
	}
	failure := cairnv1.ConvertError(ctx.Err())
	failure.Effect = EffectNotApplied
	done(Result{Status: StatusRejected}, failure)
}

func (c *Client) findPipeline(chain ChainID) *pipeline {
	return c.pipelines[c.network.PartitionOf(chain)]
}

// submission is one pending operation. It is submitted in its sender's pipeline,
// and its credits are awaited in its recipients' pipelines, so no node calls another.
type submission struct {
	client    *Client
	ctx       context.Context
	operation *Operation
	encoded   []byte
	options   SubmitOptions
	done      func(Result, error)

	validator    string
	validatorKey PublicKey
	answer       *cairnv1.SubmitResult
	creditCount  atomic.Int64
}

func (s *submission) waitsForCredits() bool {
	return s.options.Wait == WaitCredited && s.operation.Kind.CanPay()
}

// needsPayout reports whether the credits to wait for are known only from the answer.
func (s *submission) needsPayout() bool { return s.waitsForCredits() && s.operation.Kind.HasPayout() }

// getTransfer returns the chain, the ID and the legs of the credits that the answer concerns.
func (s *submission) getTransfer() *Operation { return apiconv.FindTransfer(s.operation, s.answer) }

// buildRequest returns the API's submission, which does not wait for credits.
func (s *submission) buildRequest() *cairnv1.Submission {
	return &cairnv1.Submission{EncodedOperation: s.encoded, SkipRecipientCheck: s.options.SkipRecipientCheck, IncludePayout: s.needsPayout()}
}

// handleResult takes a node's answer. ambiguous reports an earlier attempt with an unknown effect.
func (s *submission) handleResult(validator string, validatorKey PublicKey, answer *cairnv1.SubmitResult, ambiguous bool) {
	switch {
	case answer.Error != nil:
		answer = &cairnv1.SubmitResult{Error: answer.Error}
	case answer.Status != cairnv1.Status_STATUS_SENT && answer.Status != cairnv1.Status_STATUS_DECLINED || len(answer.Credits) > 0:
		answer = &cairnv1.SubmitResult{Error: newProofError("%s reported the unexpected status %v", validator, answer.Status)}
	case len(answer.Payout) > protocol.MaxHoldLegs || len(answer.Payout) > 0 && !s.needsPayout():
		answer = &cairnv1.SubmitResult{Error: newProofError("%s reported an unexpected payout of %d legs", validator, len(answer.Payout))}
	}
	// A faulty node can refuse an operation for overload and still submit it.
	if ambiguous || validator != "" && answer.Error.GetRetryable() && !s.client.config.TrustNodes {
		answer.Error = answer.Error.AssumeEarlierAttempt()
	}
	s.validator, s.validatorKey, s.answer = validator, validatorKey, answer
	if answer.Status != cairnv1.Status_STATUS_SENT || !s.waitsForCredits() || len(s.getTransfer().Legs) == 0 {
		s.finish()
		return
	}
	if s.options.OnSent != nil {
		s.options.OnSent(s.buildResult())
	}
	if answer.RetryHint && s.isLargeTransfer() { // For each credit of an earlier attempt, a node may have to search history.
		s.client.tasks.Go(s.confirmCredits)
		return
	}
	s.queryCredits()
}

func (s *submission) queryCredits() {
	legs := s.getTransfer().Legs
	s.creditCount.Store(0)
	s.answer.Credits = make([]*cairnv1.CreditResult, len(legs))
	for index := range legs {
		s.client.findPipeline(legs[index].Recipient).enqueue(&request{submission: s, leg: index})
	}
}

// handleCredit may run concurrently for different legs.
func (s *submission) handleCredit(leg int, credit *cairnv1.CreditResult) {
	if credit.Error.GetEffect() == EffectFinal { // That effect would allow a second payment.
		credit.Error = newProofError("a node reported a final error for leg %d of a sent transfer: %v", leg, credit.Error)
	}
	credits := s.answer.Credits
	credits[leg] = credit
	if s.creditCount.Add(1) != int64(len(credits)) {
		return
	}
	status, failure := apiconv.CombineCredits(credits)
	if failure.Is(ErrUnavailable) && s.ctx.Err() == nil && s.client.ctx.Err() == nil {
		s.client.tasks.Go(s.confirmCredits)
		return
	}
	s.answer.Status, s.answer.Error = status, failure
	s.finish()
}

// confirmCredits asks f+1 validators for credits whose blocks are unavailable, as on an archive
// that is down. If neither their state nor, for a large transfer, history shows the credits, it queries them.
func (s *submission) confirmCredits() {
	methods := []func() (*cairnv1.SubmitResult, error){func() (*cairnv1.SubmitResult, error) { return s.confirmAnswer(true) }}
	if s.isLargeTransfer() {
		methods = append(methods, s.lookUpLegs)
	}
	for _, findAnswer := range methods {
		if answer, err := findAnswer(); err == nil && (answer.Error == nil || answer.Error.Is(ErrConflict)) {
			s.answer = answer
			s.reportResult()
			return
		}
	}
	s.queryCredits()
}

// isRejection reports whether a node has answered that the operation had no effect.
func (s *submission) isRejection() bool {
	return s.validator != "" && s.answer.Error.GetEffect() == EffectNotApplied
}

// finish reports the answer, after verifying it or consulting history if it needs that.
func (s *submission) finish() {
	claimsOutcome := s.answer.Status != cairnv1.Status_STATUS_UNSPECIFIED || s.answer.Error.Effect == EffectFinal || s.isRejection()
	if (s.client.config.TrustNodes || !claimsOutcome) && !s.answer.Error.Is(ErrOutcomeUnknown) {
		s.reportResult()
		return
	}
	s.client.tasks.Go(func() {
		reported := s.answer
		s.answer = s.verifyAnswer()
		// The validators have dropped the outcome since one of them reported it. Verifying their answer consults history.
		if reported.Status != cairnv1.Status_STATUS_UNSPECIFIED && s.answer.Status == cairnv1.Status_STATUS_UNSPECIFIED && s.answer.Error.Is(ErrOutcomeUnknown) {
			s.answer = s.verifyAnswer()
			s.answer.RetryHint = reported.RetryHint
		}
		s.reportResult()
	})
}

func (s *submission) reportResult() {
	c := s.client
	c.observeHeight(c.network.PartitionOf(s.operation.Chain), s.answer.BatchHeight)
	legs := s.getTransfer().Legs
	for leg, credit := range s.answer.Credits {
		route := &legs[leg]
		c.observeHeight(c.network.PartitionOf(route.Recipient), credit.BatchHeight)
		if credit.Error == nil && credit.BatchHeight == 0 {
			c.observeUnnamedBatch(route.Recipient)
		}
		if credit.Error == nil && route.HasVia {
			c.observeUnnamedBatch(route.Via)
		}
	}
	<-c.pending
	if s.answer.Error != nil {
		s.done(s.buildResult(), s.answer.Error)
	} else {
		s.done(s.buildResult(), nil)
	}
}

func (s *submission) buildResult() Result {
	answer := s.answer
	status, known := statuses[answer.Status]
	switch effect := answer.Error.GetEffect(); {
	case known:
	case effect == EffectFinal && answer.Error.Is(ErrExpired):
		status = StatusExpired
	case effect == EffectFinal || effect == EffectNotApplied:
		status = StatusRejected
	default:
		status = StatusUnknown
	}
	return Result{
		Status: status, DeclineReason: answer.DeclineReason, BlockHeight: BlockHeight(answer.BlockHeight),
		BatchHeight: BatchHeight(answer.BatchHeight), Validator: s.validator, ValidatorKey: s.validatorKey, Credits: answer.Credits,
		FirstID: apiconv.ParseOptionalID(answer.FirstId), Payout: apiconv.ParseLegs(answer.Payout),
	}
}
