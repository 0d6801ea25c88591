package maintenance

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// MinDuration is the shortest time for which an outage can be reserved.
	MinDuration = time.Second
	// requestLifetime is how long the request of a killed Operator blocks others. A grant
	// is stored within attemptTimeout, so no survey falls between a request and its grant.
	requestLifetime = 40 * time.Second
	attemptTimeout  = requestLifetime / 2
	// contentionTimeout is how long Begin waits for conflicting requests to be decided.
	contentionTimeout = 2 * requestLifetime
	// retryInterval separates the surveys while the outage is unsafe.
	retryInterval      = time.Second
	waitReportInterval = time.Minute
	drainTimeout       = 15 * time.Second
)

// UnsafeError reports that an outage was not granted.
type UnsafeError struct {
	Reasons []string
	// isContended reports that only undecided requests prevent the outage.
	isContended bool
}

func (e *UnsafeError) Error() string {
	return "the outage is not safe now: " + strings.Join(e.Reasons, "; ")
}

// Grant is a reserved outage.
type Grant struct {
	Key protocol.PublicKey
	// Expiry is the time before which the subject must be stopped.
	Expiry time.Time
	// IsDrained reports that none of the subject's running nodes leads a partition or serves clients.
	IsDrained bool
}

// Begin reserves the outage of the validator or archive called name for duration, and drains it. While the
// outage is unsafe, it tries again for waitTimeout, and then returns an *UnsafeError.
func (o *Operator) Begin(ctx context.Context, name string, duration, waitTimeout time.Duration) (*Grant, error) {
	if duration < MinDuration || duration > MaxDuration {
		return nil, fmt.Errorf("duration is %v, expected %v to %v", duration, MinDuration, MaxDuration)
	}
	start, reportedAt := time.Now(), time.Time{}
	survey, key, err := o.resolveName(ctx, name)
	for err == nil {
		// The ID starts with the time, so the request that has waited longest goes first.
		id := fmt.Sprintf("%016x-%s%s", start.UnixNano(), rand.Text(), o.jobID)
		reservation := netstatus.Reservation{ID: id, Key: key, RemainingMs: duration.Milliseconds()}
		var grant *Grant
		if grant, err = o.attemptReservation(ctx, survey, reservation); err == nil {
			return grant, nil
		}
		refusal, isUnsafe := errors.AsType[*UnsafeError](err)
		if !isUnsafe || time.Since(start) >= waitTimeout && (!refusal.isContended || time.Since(start) >= waitTimeout+contentionTimeout) {
			break
		}
		if time.Since(reportedAt) >= waitReportInterval {
			reportedAt = time.Now()
			o.reportProgress("waiting: %s", strings.Join(refusal.Reasons, "; "))
		}
		if err = async.Sleep(ctx, retryInterval); err == nil {
			survey, err = o.collectSurvey(ctx)
		}
	}
	return nil, err
}

// attemptReservation leaves nothing reserved if it fails.
func (o *Operator) attemptReservation(ctx context.Context, survey *netstatus.Survey, reservation netstatus.Reservation) (grant *Grant, err error) {
	if err := checkOutage(survey, reservation, false); err != nil {
		return nil, err
	}
	sent := reservation
	sent.RemainingMs = requestLifetime.Milliseconds()
	defer func() {
		if err != nil {
			_ = o.storeOnQuorum(context.WithoutCancel(ctx), survey, buildMessage(sent, stateReleased)) // Otherwise it expires.
		}
	}()
	attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if err := o.storeOnQuorum(attempt, survey, buildMessage(sent, stateRequested)); err != nil {
		return nil, classifyFailure(ctx, attempt, err)
	}
	if err := o.waitForLaterRequests(attempt, survey.Committee.Epoch, reservation); err != nil {
		return nil, classifyFailure(ctx, attempt, err)
	}
	grant = &Grant{Key: reservation.Key, Expiry: time.Now().Add(time.Duration(reservation.RemainingMs) * time.Millisecond)}
	sent.RemainingMs = max(sent.RemainingMs, reservation.RemainingMs)
	if err := o.storeOnQuorum(attempt, survey, buildMessage(reservation, stateGranted)); err != nil {
		return nil, classifyFailure(ctx, attempt, err)
	}
	grant.IsDrained = o.waitUntilDrained(ctx, grant)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !time.Now().Before(grant.Expiry) {
		return nil, errors.New("the reservation expired before the drain ended: give a longer duration")
	}
	return grant, nil
}

// classifyFailure returns an *UnsafeError for each failure that another attempt may not have.
func classifyFailure(ctx, attempt context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, client.ErrPermissionDenied):
		return err
	case attempt.Err() != nil:
		return &UnsafeError{Reasons: []string{fmt.Sprintf("the request was not decided within %v", attemptTimeout)}, isContended: true}
	case errors.As(err, new(*UnsafeError)):
		return err
	}
	return &UnsafeError{Reasons: strings.Split(err.Error(), "\n")}
}

// waitForLaterRequests returns nil once a new survey shows that request, which the committee of epoch has
// stored, is safe together with all others. Conflicting requests with higher IDs withdraw meanwhile.
func (o *Operator) waitForLaterRequests(ctx context.Context, epoch protocol.Epoch, request netstatus.Reservation) error {
	for {
		survey, err := o.collectSurvey(ctx)
		if err != nil {
			return err
		}
		if survey.Committee.Epoch != epoch {
			return &UnsafeError{Reasons: []string{"the committee changed during the request"}, isContended: true}
		}
		if err := checkOutage(survey, request, false); err != nil || checkOutage(survey, request, true) == nil {
			return err
		}
		if err := async.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// checkOutage returns an *UnsafeError unless request is safe together with the granted reservations,
// the requests with lower IDs and, if includesLater is set, all other requests.
func checkOutage(survey *netstatus.Survey, request netstatus.Reservation, includesLater bool) error {
	var granted, all []netstatus.Reservation
	for _, other := range survey.ListReservations() {
		if other.ID == request.ID {
			continue
		}
		if other.Granted {
			granted = append(granted, other)
		}
		if other.Granted || other.ID < request.ID || includesLater {
			all = append(all, other)
		}
	}
	for index, others := range [][]netstatus.Reservation{granted, all} {
		refusal := &UnsafeError{isContended: index > 0}
		// With two reservations of one subject, the first job's End would release that of the second.
		if same := slices.IndexFunc(others, func(other netstatus.Reservation) bool { return other.Key == request.Key }); same >= 0 {
			refusal.Reasons = []string{others[same].String() + ", by another job"}
			return refusal
		}
		// Validators prune what two archives hold at any time until those stop, so their own copies do not count.
		if other := slices.IndexFunc(others, func(other netstatus.Reservation) bool { return survey.IsArchive(other.Key) }); other >= 0 && survey.IsArchive(request.Key) {
			refusal.Reasons = []string{"only one archive may be out at a time", others[other].String()}
			return refusal
		}
		if assessment := survey.AssessWipeDuring(others, request.Key); !assessment.Safe {
			refusal.Reasons = assessment.Reasons
			return refusal
		}
	}
	return nil
}

// waitUntilDrained reports whether the subject of grant was drained within drainTimeout.
func (o *Operator) waitUntilDrained(ctx context.Context, grant *Grant) bool {
	ctx, cancel := context.WithTimeout(ctx, min(drainTimeout, time.Until(grant.Expiry)/2))
	defer cancel()
	for {
		survey, err := o.collectSurvey(ctx)
		if err != nil || ctx.Err() != nil {
			return false
		}
		if isDrained(survey, grant.Key) {
			return true
		}
		o.reportProgress("moving leadership and clients away")
		if async.Sleep(ctx, pollInterval) != nil {
			return false
		}
	}
}

func isDrained(survey *netstatus.Survey, key protocol.PublicKey) bool {
	for _, report := range survey.Nodes {
		if report.Node.Key != key || report.Status == nil {
			continue
		}
		if !report.Status.Draining {
			return false
		}
		for _, status := range report.Status.Partitions {
			if survey.IsVoter(&report, status) && !status.Consensus.GetHasWithdrawn() {
				return false
			}
		}
	}
	return true
}
