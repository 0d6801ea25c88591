package maintenance

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// nodeTimeout is how long a paused or unreachable node delays each step.
	nodeTimeout  = 2 * time.Second
	pollInterval = 250 * time.Millisecond
)

// Operator reserves and releases outages. It is not safe for concurrent use.
type Operator struct {
	collectSurvey func(context.Context) (*netstatus.Survey, error)
	// callNode sends reservations to one node, and returns those that it then holds.
	callNode func(context.Context, client.Node, []*cairnv1.Reservation) ([]*cairnv1.Reservation, error)
	// printProgress receives each message that differs from lastProgress.
	printProgress func(message string)
	lastProgress  string
	// jobID, if not empty, ends the ID of each reservation that Begin requests.
	jobID string
}

// computeJobID identifies the script that runs this process, and so is the same for its begin and its end.
func computeJobID() string {
	hostname, _ := os.Hostname() // Without it, jobs on different machines are only more often taken for one.
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %d", hostname, os.Getppid()))
	return fmt.Sprintf("-%x", hash[:8])
}

// NewOperator returns an Operator for network, whose credential needs the permission operate.
func NewOperator(network *client.Client, printProgress func(message string)) *Operator {
	return &Operator{
		collectSurvey: func(ctx context.Context) (*netstatus.Survey, error) {
			survey, err := netstatus.CollectSurvey(ctx, network, nodeTimeout)
			if err != nil {
				return nil, err
			}
			return survey, survey.CheckAnswered()
		},
		callNode: func(ctx context.Context, node client.Node, reservations []*cairnv1.Reservation) ([]*cairnv1.Reservation, error) {
			response, err := network.ConnectNode(node).StoreReservations(ctx, &cairnv1.StoreReservationsRequest{Reservations: reservations})
			if err != nil {
				return nil, cairnv1.ConvertError(err)
			}
			return response.Reservations, nil
		},
		printProgress: printProgress, jobID: computeJobID(),
	}
}

func (o *Operator) reportProgress(format string, arguments ...any) {
	if message := fmt.Sprintf(format, arguments...); message != o.lastProgress {
		o.lastProgress = message
		o.printProgress(message)
	}
}

// resolveName returns a survey, and the key that name identifies in it.
func (o *Operator) resolveName(ctx context.Context, name string) (*netstatus.Survey, protocol.PublicKey, error) {
	survey, err := o.collectSurvey(ctx)
	if err != nil {
		return nil, protocol.PublicKey{}, err
	}
	key, err := survey.ResolveKey(name)
	return survey, key, err
}

// storeOnQuorum sends reservation to the members and to the nodes of its subject. It fails unless a quorum holds it.
func (o *Operator) storeOnQuorum(ctx context.Context, survey *netstatus.Survey, reservation *cairnv1.Reservation) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	failures := make([]error, len(survey.Nodes))
	for index, report := range survey.Nodes {
		if survey.IsReservationKeeper(&report.Node) || report.Node.Key.String() == reservation.Key {
			calls.Go(func() { failures[index] = o.storeOnNode(ctx, report.Node, reservation) })
		}
	}
	calls.Wait()
	holders := map[protocol.PublicKey]bool{}
	var cause error
	for index, report := range survey.Nodes {
		switch {
		case !survey.IsReservationKeeper(&report.Node):
		case failures[index] == nil:
			holders[report.Node.Key] = true
		case cause == nil || errors.Is(failures[index], client.ErrPermissionDenied):
			cause = fmt.Errorf("%s: %w", report.Node.Name, failures[index])
		}
	}
	if quorum := survey.Committee.Quorum(); len(holders) < quorum {
		return errors.Join(fmt.Errorf("%d members stored the reservation's state, expected %d", len(holders), quorum), cause)
	}
	return nil
}

func (o *Operator) storeOnNode(ctx context.Context, node client.Node, reservation *cairnv1.Reservation) error {
	held, err := o.callNode(ctx, node, []*cairnv1.Reservation{reservation})
	isHeld := slices.ContainsFunc(held, func(each *cairnv1.Reservation) bool { return each.Id == reservation.Id && each.Key == reservation.Key })
	if err == nil && !isHeld && reservation.State != stateReleased {
		return errors.New("the reservation has already been released")
	}
	return err
}

// buildMessage returns reservation in state. A faulty member may have reported any remaining time, so that is clamped.
func buildMessage(reservation netstatus.Reservation, state cairnv1.ReservationState) *cairnv1.Reservation {
	return &cairnv1.Reservation{
		Id: reservation.ID, Key: reservation.Key.String(), State: state, RemainingMs: min(max(reservation.RemainingMs, 1), MaxDuration.Milliseconds()),
	}
}
