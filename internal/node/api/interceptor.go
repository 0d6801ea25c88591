package api

import (
	"context"
	"time"

	"connectrpc.com/connect"
)

// interceptor applies the request rate limit to every call, and attaches a
// cairnv1.Error to every failure.
type interceptor struct{ limiter *rateLimiter }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if failure := i.limiter.admitRequest(request.Peer().Addr, time.Now()); failure != nil {
			return nil, failure.BuildStatus()
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := next(ctx, request)
		if err != nil {
			return nil, convertError(err).BuildStatus()
		}
		return response, nil
	}
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if failure := i.limiter.admitRequest(stream.Peer().Addr, time.Now()); failure != nil {
			return failure.BuildStatus()
		}
		if err := next(ctx, stream); err != nil {
			return convertError(err).BuildStatus()
		}
		return nil
	}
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
