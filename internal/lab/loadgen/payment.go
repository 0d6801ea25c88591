package loadgen

import (
	"cmp"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Payment is one scheduled transfer.
type Payment struct {
	// Offset is the time from the start of the run to the submission.
	Offset time.Duration
	Sender client.ChainID
	client.Leg
	// RecipientIsOpen reports that the generator has seen the recipient and the relay on the network.
	RecipientIsOpen bool
	// isOther reports that the payment counts in Report.Others.
	isOther bool
	// isHeld reports that the payment captures a hold, which is set before its attempt.
	isHeld bool
	hold   *scheduledHold
	// keyLifetime, unless it is 0, is that of the payment's idempotency key.
	keyLifetime time.Duration
}

// attemptResult is the final answer to one operation ID.
type attemptResult struct {
	client.Result
	// reason is the decline reason or the reason of the error, if there is one.
	reason string
}

// beginPayment counts payment as submitted. The caller must call finishPayment once.
func (r *Run) beginPayment(payment *Payment) {
	r.pending.Add(1)
	r.latestPayment.Store(payment)
	r.recorder.recordSubmission(payment.Offset)
	if lateness := r.getOffset() - payment.Offset; lateness > 2*minSleep { // A timer explains less.
		r.recorder.recordLateness(payment.Offset, lateness)
	}
}

// submitAttempt signs payment under a new ID and submits it. It calls onSent, which
// may be nil, if the transfer is applied, and then done. Neither may block.
func (r *Run) submitAttempt(payment *Payment, onSent func(client.Result), done func(attemptResult)) {
	operation, signer, err := r.buildOperation(payment)
	if err != nil {
		done(attemptResult{client.Result{Status: client.StatusRejected}, "missing_key"})
		return
	}
	network := r.target.selectClient(payment.Sender)
	network.SignOperation(operation, signer)

	var sentAt int64
	markSent := func(result client.Result) {
		sentAt = r.convertOffset(r.getOffset())
		r.recorder.recordSent()
		if onSent != nil {
			onSent(result)
		}
	}
	submittedAt := r.getOffset()
	options := client.SubmitOptions{
		Wait: r.options.Wait, OnSent: markSent, FailOnOverload: r.options.FailOnOverload, SkipRecipientCheck: payment.RecipientIsOpen,
	}
	if r.options.Observer != nil {
		r.options.Observer.ObserveSubmission(payment)
	}
	network.SubmitAsync(r.getAttemptContext(submittedAt), operation, options, func(answer client.Result, err error) {
		if answer.Status == client.StatusSent && r.options.Wait == client.WaitSent {
			markSent(answer)
		}
		result := attemptResult{answer, cmp.Or(formatReason(err), answer.DeclineReason)}
		if r.options.History != nil || r.options.Observer != nil {
			record := describeAttempt(payment, operation.ID, result)
			record.ScheduledAt, record.SubmittedAt = r.convertOffset(payment.Offset), r.convertOffset(submittedAt)
			record.SentAt, record.CompletedAt = sentAt, r.convertOffset(r.getOffset())
			r.publishAttempt(record)
		}
		done(result)
	})
}

func (r *Run) publishAttempt(record *loadhistory.Payment) {
	if r.options.History != nil {
		r.options.History.Append(loadhistory.Record{Payment: record})
	}
	if r.options.Observer != nil {
		r.options.Observer.ObserveResult(record)
	}
}

// finishPayment records result as the final one of payment.
func (r *Run) finishPayment(payment *Payment, result attemptResult) {
	expected := client.StatusSent
	if r.options.Wait == client.WaitCredited {
		expected = client.StatusCredited
	}
	var failure string
	switch {
	case result.Status == expected:
	case result.reason == "":
		failure = string(result.Status)
	default:
		failure = string(result.Status) + ": " + result.reason
	}
	now := r.getOffset()
	r.recorder.recordCompletion(payment.Offset, now, result.Status == client.StatusCredited, failure)
	if payment.isOther && failure == "" {
		r.recorder.recordOtherLatency(now - payment.Offset)
	}
	r.pending.Done()
}

func describeAttempt(payment *Payment, id client.OperationID, result attemptResult) *loadhistory.Payment {
	record := &loadhistory.Payment{
		ID: id, Sender: payment.Sender, Recipient: payment.Recipient, Amount: payment.Amount,
		Status: string(result.Status), Reason: result.reason, Validator: result.Validator, ValidatorKey: result.ValidatorKey,
		BlockHeight: result.BlockHeight, BatchHeight: result.BatchHeight,
	}
	if payment.HasVia {
		record.Via = &payment.Via
	}
	if len(result.Credits) > 0 {
		record.CreditBlockHeight = client.BlockHeight(result.Credits[0].GetBlockHeight())
		record.CreditBatchHeight = client.BatchHeight(result.Credits[0].GetBatchHeight())
	}
	return record
}

// formatReason returns the API's reason for err in lower case, or "" if err is nil.
func formatReason(err error) string {
	if err == nil {
		return ""
	}
	return apiconv.FormatEnum(cairnv1.ConvertError(err).Reason, "ERROR_REASON_")
}
