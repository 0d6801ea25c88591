package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A node trusts the other nodes of its validator, which hold the same key.

// hostProbeTimeout is how long the validator's host may be silent before the calls that wait for it fail.
const hostProbeTimeout = time.Second

// hostProber tells a paused or disconnected host from one that waits for a batch. The zero value is ready to use.
type hostProber struct {
	// probes maps the address of a host to its *hostProbe.
	probes sync.Map
}

// hostProbe is the latest probe of one host. Its mutex is held while one runs.
type hostProbe struct {
	mutex      sync.Mutex
	finishedAt time.Time
	err        error
}

// checkHost returns an error if host does not answer within hostProbeTimeout. Concurrent calls share a probe.
func (h *hostProber) checkHost(ctx context.Context, host *nodepool.Endpoint) error {
	stored, _ := h.probes.LoadOrStore(host.Address, &hostProbe{})
	probe := stored.(*hostProbe)
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if time.Since(probe.finishedAt) < nodepool.ReadHedgeDelay {
		return probe.err
	}
	ctx, cancel := context.WithTimeout(ctx, hostProbeTimeout)
	defer cancel()
	// Any answer, also a refusal, shows that the host runs. This one does not wait for a replica.
	_, err := host.Service.ListEpochChanges(ctx, &cairnv1.ListEpochChangesRequest{AfterEpoch: math.MaxUint32})
	probe.finishedAt, probe.err = time.Now(), nil
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		probe.err = fmt.Errorf("the partition's host at %s has not answered for %v", host.Address, hostProbeTimeout)
	}
	return probe.err
}

// callOwnHosts is nodepool.Call for the validator's hosts. It ends a call whose host is silent, because no other node can take it over.
func callOwnHosts[T any](ctx context.Context, s *Server, hosts []*nodepool.Endpoint,
	invoke func(context.Context, *nodepool.Endpoint) (T, error),
) (T, error) {
	return nodepool.Call(ctx, hosts, nodepool.WaitHedgeDelay, func(ctx context.Context, host *nodepool.Endpoint) (T, error) {
		callCtx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		watchdog := time.AfterFunc(nodepool.ReadHedgeDelay, func() {
			s.startTask(func() {
				for callCtx.Err() == nil {
					if err := s.hostProber.checkHost(s.ctx, host); err != nil {
						cancel(err)
					}
					_ = async.Sleep(callCtx, nodepool.ReadHedgeDelay)
				}
			})
		})
		defer watchdog.Stop()
		value, err := invoke(callCtx, host)
		if err != nil && ctx.Err() == nil {
			err = cmp.Or(context.Cause(callCtx), err)
		}
		return value, err
	})
}

// forwardCall sends request to the validator's host.
func forwardCall[Request, Response any](ctx context.Context, s *Server, hosts []*nodepool.Endpoint, request *Request,
	method unaryMethod[Request, Response],
) (*Response, error) {
	return callOwnHosts(ctx, s, hosts, func(ctx context.Context, host *nodepool.Endpoint) (*Response, error) {
		return method(host.Service, ctx, request)
	})
}

// streamMethod is a method expression of cairnv1.CairnServiceClient.
type streamMethod[Request, Response any] = func(cairnv1.CairnServiceClient, context.Context, *Request) (*connect.ServerStreamForClient[Response], error)

// forwardStream returns a route.forward that passes each response to request to send.
func forwardStream[Request, Response any](ctx context.Context, request *Request, method streamMethod[Request, Response],
	send func(*Response) error,
) func([]*nodepool.Endpoint) error {
	return func(hosts []*nodepool.Endpoint) error {
		return relayStream(ctx, send, func(ctx context.Context, send func(*Response) error) error {
			return nodepool.Stream[Response]{
				Open: func(ctx context.Context, host *nodepool.Endpoint) (*connect.ServerStreamForClient[Response], error) {
					return method(host.Service, ctx, request)
				},
				Handle: send,
			}.Receive(ctx, hosts)
		})
	}
}

// relayStream runs receive within the budget of the stream of ctx. An error of send cancels it: another node cannot help then.
func relayStream[Response any](ctx context.Context, send func(*Response) error,
	receive func(ctx context.Context, send func(*Response) error) error,
) error {
	expectGrowingResponse(ctx)
	return runChargedForwarding(ctx, reserveStreamMessage, false, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var sendErr error
		err := receive(ctx, func(response *Response) error {
			if sendErr = send(response); sendErr != nil {
				cancel()
			}
			return sendErr
		})
		return cmp.Or(sendErr, err)
	})
}

// itemResult is the answer to one item of a batched request.
type itemResult interface{ GetError() *cairnv1.Error }

// forwardItems returns the count results that invoke gets from the validator's host. Without one it returns localFailure.
func forwardItems[T itemResult](ctx context.Context, s *Server, to destination, count int, localFailure *cairnv1.Error,
	invoke func(context.Context, *nodepool.Endpoint) ([]T, error),
) ([]T, *cairnv1.Error) {
	hosts := s.listOwnHosts(to)
	if len(hosts) == 0 {
		return nil, localFailure
	}
	slots := s.budgets.forwardedCreditWaits
	if to.submission {
		slots = s.budgets.forwardedSubmissions
	}
	slot := slots.NewReservation(getClient(ctx))
	if err := slot.Resize(1); err != nil {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "%v; use a node that serves partition %d", err, to.partition)
	}
	defer slot.Release()
	results, err := callOwnHosts(ctx, s, hosts, func(ctx context.Context, host *nodepool.Endpoint) ([]T, error) {
		results, err := invoke(ctx, host)
		if err != nil {
			return nil, err
		}
		return results, checkItemResults(results, count)
	})
	return results, cairnv1.ConvertError(err)
}

// checkItemResults returns an error if another node did not return count results,
// which must be positive, or could serve none of the items.
func checkItemResults[T itemResult](results []T, count int) error {
	if len(results) != count {
		return fmt.Errorf("node returned %d results for %d items", len(results), count)
	}
	if slices.ContainsFunc(results, func(result T) bool { return !isNodeFailure(result.GetError()) }) {
		return nil
	}
	return results[0].GetError()
}
