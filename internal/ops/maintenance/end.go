package maintenance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// EndResult says which outage End has ended.
type EndResult int

// The values of EndResult.
const (
	NoReservation EndResult = iota
	ReleasedReservation
	// EndedExpiredOutage means that the subject's current reservation belongs to a later job, and stays.
	EndedExpiredOutage
)

// End ends one outage of the validator or archive called name. With waitsForRejoin set, it first waits
// until the subject is ready and gives it the reservations of others, and returns once it is not drained.
func (o *Operator) End(ctx context.Context, name string, waitsForRejoin bool) (EndResult, error) {
	survey, key, err := o.resolveName(ctx, name)
	if err != nil {
		return NoReservation, err
	}
	// A reservation that is granted during the wait belongs to another job.
	own := slices.DeleteFunc(survey.ListReservations(), func(each netstatus.Reservation) bool { return each.Key != key || !each.Granted })
	if waitsForRejoin {
		if survey, err = o.waitForRejoin(ctx, survey, key); err != nil {
			return NoReservation, err
		}
		o.copyReservations(ctx, survey, key)
	}
	result := NoReservation
	if expired := findExpiredReservation(survey, key); expired != nil && (len(own) == 0 || waitsForRejoin && isOutagePending(survey, own) && !o.isOwnJob(survey, own)) {
		// The caller may be the job whose reservation has expired, and the outage of the next job is still to come.
		o.releaseOnSubject(ctx, survey, *expired)
		if len(own) > 0 {
			return EndedExpiredOutage, nil
		}
	}
	for _, reservation := range own {
		if err := o.storeOnQuorum(ctx, survey, buildMessage(reservation, stateReleased)); err != nil {
			return NoReservation, fmt.Errorf("release the reservation: %w", err)
		}
		result = ReleasedReservation
	}
	if waitsForRejoin {
		err = o.endDrain(ctx, survey, key, own)
	}
	return result, err
}

// findExpiredReservation returns the oldest reservation of key that has expired without a release, or nil.
func findExpiredReservation(survey *netstatus.Survey, key protocol.PublicKey) (oldest *netstatus.Reservation) {
	for _, report := range survey.Nodes {
		if expired := report.Status.GetExpiredReservations(); report.Node.Key == key && len(expired) > 0 && (oldest == nil || expired[0].Id < oldest.ID) {
			oldest = &netstatus.Reservation{ID: expired[0].Id, Key: key}
		}
	}
	return oldest
}

// isOwnJob reports whether the caller's job has requested own, the grants of one subject, and none of its expired reservations.
// The nodes cannot show that: one of several that was down at the grant restarts alike for the earlier job and for this one.
func (o *Operator) isOwnJob(survey *netstatus.Survey, own []netstatus.Reservation) bool {
	for _, report := range survey.Nodes {
		isFromJob := func(expired *cairnv1.Reservation) bool { return strings.HasSuffix(expired.Id, o.jobID) }
		if report.Node.Key == own[0].Key && slices.ContainsFunc(report.Status.GetExpiredReservations(), isFromJob) {
			return false
		}
	}
	return !slices.ContainsFunc(own, func(grant netstatus.Reservation) bool { return !strings.HasSuffix(grant.ID, o.jobID) })
}

// isListed reports whether reservations has held.
func isListed(reservations []netstatus.Reservation, held *cairnv1.Reservation) bool {
	return slices.ContainsFunc(reservations, func(each netstatus.Reservation) bool { return each.ID == held.Id && each.Key.String() == held.Key })
}

// isOutagePending reports whether own, the grants of one subject, still drain every node that has stored them, and at least one.
// A node that has missed them counts as drained if it has run since before their request.
func isOutagePending(survey *netstatus.Survey, own []netstatus.Reservation) (isPending bool) {
	for _, report := range survey.Nodes {
		switch {
		case report.Node.Key != own[0].Key || report.Status == nil:
		case slices.ContainsFunc(report.Status.Reservations, func(held *cairnv1.Reservation) bool { return held.State == stateGranted && isListed(own, held) }):
			if isPending = report.Status.Draining; !isPending {
				return false
			}
		case slices.ContainsFunc(own, func(grant netstatus.Reservation) bool {
			return report.Status.StartTimeMs <= parseRequestTime(grant.ID).UnixMilli()
		}):
			isPending = true
		}
	}
	return isPending
}

// parseRequestTime returns the time that Begin has put at the start of id, or the Unix epoch for another form of ID.
func parseRequestTime(id string) time.Time {
	var nanoseconds int64
	_, _ = fmt.Sscanf(id, "%x-", &nanoseconds)
	return time.Unix(0, nanoseconds)
}

// releaseOnSubject sends the release of reservation to the nodes of its subject. It ignores failures.
func (o *Operator) releaseOnSubject(ctx context.Context, survey *netstatus.Survey, reservation netstatus.Reservation) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, report := range survey.Nodes {
		if report.Node.Key == reservation.Key {
			calls.Go(func() { _ = o.storeOnNode(ctx, report.Node, buildMessage(reservation, stateReleased)) })
		}
	}
	calls.Wait()
}

// listEndedDrains returns the reservations that drain a node of key, although they are in released or the committee has refuted them.
// isComplete reports that every node of key has answered.
func listEndedDrains(survey *netstatus.Survey, key protocol.PublicKey, released []netstatus.Reservation) (ended []netstatus.Reservation, isComplete bool) {
	current, isComplete := survey.ListReservations(), true
	for _, report := range survey.Nodes {
		if report.Node.Key != key {
			continue
		}
		isComplete = isComplete && report.Status != nil
		for _, held := range report.Status.GetReservations() {
			if report.Status.Draining && held.Key == key.String() && held.State == stateGranted && (isListed(released, held) || !isListed(current, held)) {
				ended = append(ended, netstatus.Reservation{ID: held.Id, Key: key, RemainingMs: held.RemainingMs})
			}
		}
	}
	return ended, isComplete
}

// endDrain repeats the releases that the nodes of key have missed, until a survey shows none.
func (o *Operator) endDrain(ctx context.Context, survey *netstatus.Survey, key protocol.PublicKey, released []netstatus.Reservation) error {
	for attempt := 0; ; attempt++ {
		ended, isComplete := listEndedDrains(survey, key, released)
		if len(ended) == 0 && isComplete {
			return nil
		}
		for _, reservation := range ended {
			o.releaseOnSubject(ctx, survey, reservation)
		}
		if attempt > 0 {
			o.reportProgress("waiting for a node to store the release and end its drain")
			if err := async.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("the reservation is released, but a node may still be drained: %w", err)
			}
		}
		if next, err := o.collectSurvey(ctx); err == nil && ctx.Err() == nil {
			survey = next
		}
	}
}

// waitForRejoin returns the first survey in which the subject is ready.
func (o *Operator) waitForRejoin(ctx context.Context, survey *netstatus.Survey, key protocol.PublicKey) (*netstatus.Survey, error) {
	var reportedAt time.Time
	for {
		obstacle := survey.ExplainAbsence(key)
		if obstacle == "" {
			return survey, nil
		}
		if time.Since(reportedAt) >= retryInterval {
			reportedAt = time.Now()
			o.reportProgress("%s", obstacle)
		}
		if err := async.Sleep(ctx, pollInterval); err != nil {
			return nil, fmt.Errorf("the reservation stays until it expires: %s: %w", obstacle, err)
		}
		// A failed survey is no reason to stop waiting.
		if next, err := o.collectSurvey(ctx); err == nil && ctx.Err() == nil {
			survey = next
		}
	}
}

// copyReservations sends the reservations of others to a member, whose machine may have been replaced.
func (o *Operator) copyReservations(ctx context.Context, survey *netstatus.Survey, key protocol.PublicKey) {
	var messages []*cairnv1.Reservation
	for _, reservation := range survey.ListReservations() {
		state := stateRequested
		if reservation.Granted {
			state = stateGranted
		}
		if reservation.Key != key && len(reservation.ID) > 0 && len(reservation.ID) <= maxIDBytes {
			messages = append(messages, buildMessage(reservation, state))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	for _, report := range survey.Nodes {
		if report.Node.Key == key && survey.IsReservationKeeper(&report.Node) && len(messages) > 0 {
			if _, err := o.callNode(ctx, report.Node, messages); err != nil {
				o.reportProgress("warning: %s did not store the reservations of others: %v", report.Node.Name, err)
			}
		}
	}
}
