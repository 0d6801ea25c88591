package maintenance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// End releases the reservation of the validator or archive called name, and reports whether it had one.
// With waitsForRejoin set, it first waits until the subject is ready, and gives it the reservations of others.
func (o *Operator) End(ctx context.Context, name string, waitsForRejoin bool) (wasReserved bool, err error) {
	survey, key, err := o.resolveName(ctx, name)
	if err != nil {
		return false, err
	}
	// A reservation that is granted during the wait belongs to another job.
	own := slices.DeleteFunc(survey.ListReservations(), func(each netstatus.Reservation) bool { return each.Key != key || !each.Granted })
	if waitsForRejoin {
		if survey, err = o.waitForRejoin(ctx, survey, key); err != nil {
			return false, err
		}
		o.copyReservations(ctx, survey, key)
	}
	for _, reservation := range own {
		if err := o.storeOnQuorum(ctx, survey, buildMessage(reservation, stateReleased)); err != nil {
			return true, fmt.Errorf("release the reservation: %w", err)
		}
	}
	return len(own) > 0, nil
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
