package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// wholeOperation is the leg index of the request that submits the operation.
const wholeOperation = -1

// request is one unit of work in a pipeline: the submission of an operation, or
// the wait for the credit of one of its legs.
type request struct {
	submission *submission
	leg        int

	tag             uint64
	sentAt, retryAt time.Time
	retryCount      int
	// deferralCount is the number of overflow streams on which a credit query has stalled.
	deferralCount int
	// lastFailure is the latest retryable error that a node returned.
	lastFailure *Error
	// ambiguous reports that an attempt has ended with an unknown effect.
	ambiguous bool
}

func compareTags(a, b *request) int { return cmp.Compare(a.tag, b.tag) }

// appendTo adds the request to message and returns its approximate size.
func (r *request) appendTo(message *cairnv1.SubmitStreamRequest) int {
	s := r.submission
	if r.leg != wholeOperation {
		query := apiconv.BuildCreditQuery(s.getTransfer(), r.leg, BatchHeight(s.answer.BatchHeight))
		query.Tag, query.Retry = r.tag, s.answer.RetryHint || r.ambiguous
		message.CreditQueries = append(message.CreditQueries, query)
		return creditQueryBytes
	}
	submitted := s.buildRequest()
	submitted.Tag = r.tag
	message.Submissions = append(message.Submissions, submitted)
	return len(s.encoded)
}

// scheduleRetry reports whether failure, which may be nil, calls for a retry, and
// if so sets its time.
func (r *request) scheduleRetry(now time.Time, failure *Error) bool {
	if !failure.GetRetryable() {
		return false
	}
	r.ambiguous = r.ambiguous || failure.Effect != EffectNotApplied
	overloaded := failure.Is(ErrOverloaded) || failure.Is(ErrBackpressure) || failure.Is(ErrRateLimited)
	if overloaded && r.submission.options.FailOnOverload && r.leg == wholeOperation && !r.ambiguous {
		return false
	}
	if r.leg != wholeOperation && failure.Is(ErrUnavailable) && r.retryCount >= maxCreditQueryRetries {
		return false // submission.confirmCredits takes over.
	}
	r.retryAt, r.lastFailure = now.Add(drawRetryDelay(r.retryCount)), failure
	r.retryCount++
	return true
}

// drawRetryDelay returns an exponential backoff with jitter.
func drawRetryDelay(retryCount int) time.Duration {
	delay := minRetryDelay << min(retryCount, maxRetryDoublings)
	return delay + rand.N(delay)
}

// abandon completes the request without an answer, because of cause. sessionError,
// which may be nil, is the latest failure of its pipeline.
func (r *request) abandon(cause, sessionError error) {
	failure := proto.CloneOf(cairnv1.ConvertError(cause)) // Other requests have the same cause, but their own effect.
	if r.lastFailure != nil {
		failure = cairnv1.NewError(r.lastFailure.Reason, "%v; last error: %v", cause, r.lastFailure)
	} else if sessionError != nil {
		failure.Message += "; last error: " + sessionError.Error()
	}
	failure.Effect = EffectNotApplied
	if r.ambiguous || !r.sentAt.IsZero() && !r.submission.client.config.TrustNodes {
		failure.Effect = EffectUnknown
	}
	r.fail(failure)
}

func (r *request) fail(failure *Error) {
	if r.leg == wholeOperation {
		r.submission.handleResult("", PublicKey{}, &cairnv1.SubmitResult{Error: failure}, r.ambiguous)
	} else {
		r.submission.handleCredit(r.leg, &cairnv1.CreditResult{Error: failure})
	}
}
