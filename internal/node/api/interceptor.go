package api

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// interceptor applies the caller's scope and the memory budgets to each message of a call
// that the gate has admitted, and attaches a cairnv1.Error to every failure.
type interceptor struct{}

func (interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := runUnaryCall(ctx, request, next)
		return response, buildStatus(ctx, err)
	}
}

func runUnaryCall(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	c := getCall(ctx)
	if err := c.acceptRequest(request.Any()); err != nil {
		return nil, err
	}
	if err := c.budgets.reads.admitRead(ctx, c.client, request.Any()); err != nil {
		return nil, err
	}
	c.pageBytes.Store(estimatePageBytes(request.Any()))
	if c.pageBytes.Load() > 0 {
		expectGrowingResponse(ctx)
	}
	if err := c.response.ResizeOrWait(ctx, c.pageBytes.Load(), budgetTimeout); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := next(ctx, request)
	if err != nil {
		return nil, err
	}
	restrictChannelStates(c.caller, request.Any(), response.Any())
	if err := c.acceptResponse(response.Any()); err != nil {
		return nil, err
	}
	return response, nil
}

func (interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return buildStatus(ctx, next(ctx, checkedStream{stream, getCall(ctx)}))
	}
}

func (c *call) acceptRequest(request any) error {
	if err := authorizeRequest(c.caller, request); err != nil {
		return err
	}
	return c.body.acceptMessage(request)
}

func (c *call) acceptResponse(response any) error {
	err := restrictResponse(c.caller, response)
	if err == nil {
		err = c.response.ResizeOrWait(c.ctx, estimateResponseBytes(response), budgetTimeout)
	}
	if _, hasSubmitted := response.(*cairnv1.SubmitResponse); hasSubmitted && err != nil {
		return convertError(err).AssumeEarlierAttempt()
	}
	return err
}

// checkedStream is the interceptor's view of a stream.
type checkedStream struct {
	connect.StreamingHandlerConn
	call *call
}

func (s checkedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	// Every caller may read the definition of the API.
	if strings.HasPrefix(s.Spec().Procedure, "/grpc.reflection.") {
		s.call.body.takeReservation().Release()
		return nil
	}
	return s.call.acceptRequest(message)
}

func (s checkedStream) Send(message any) error {
	if err := s.call.ctx.Err(); err != nil {
		return err
	}
	// The reservation of a SubmitStream's request covers its results.
	if _, isCovered := message.(*cairnv1.SubmitStreamResponse); !isCovered {
		if err := s.call.acceptResponse(message); err != nil {
			return err
		}
		defer s.call.response.Release()
	}
	return s.StreamingHandlerConn.Send(message)
}

// buildStatus returns the RPC status of a call that ended with err, which may be nil.
func buildStatus(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if cause, isAborted := errors.AsType[*cairnv1.Error](context.Cause(ctx)); isAborted {
		return cause.AssumeEarlierAttempt().BuildStatus()
	}
	if status, ok := errors.AsType[*connect.Error](err); ok && errors.Is(err, errInvalidMessage) {
		return status // A unary method fails in the same way, before the interceptor.
	}
	failure := convertError(err)
	if len(failure.Message) > maxErrorBytes {
		failure = proto.CloneOf(failure)
		failure.Message = truncateErrorMessage(failure.Message)
	}
	// This node has authenticated the caller, so the refusal is of its own key.
	if failure.Reason == cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED {
		failure = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "another node's nodes_file does not list this node: %v", err)
	}
	return failure.BuildStatus()
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// getPeerAddress returns the address of a unary call's client, or "" for a direct call.
func getPeerAddress(ctx context.Context) string {
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return info.Peer().Addr
	}
	return ""
}
