package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
)

// maxUnchargedBytes is the size up to which the slot of a call covers another node's response until it is passed on.
const maxUnchargedBytes = callBytes

// runChargedForwarding runs forward with a context that calls reserve before it reads a large response of another node.
// A refusal cancels that context, because it is no failure of that node, and another cannot help.
func runChargedForwarding(ctx context.Context, reserve func(ctx context.Context, wireBytes int64) error, forward func(context.Context) error) error {
	forwardCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := forward(nodepool.WithSizeCheck(forwardCtx, func(wireBytes int64) (err error) {
		if wireBytes > maxUnchargedBytes {
			if err = reserve(forwardCtx, wireBytes); err != nil {
				cancel(err)
			}
		}
		return err
	}))
	if err != nil && forwardCtx.Err() != nil && ctx.Err() == nil {
		return context.Cause(forwardCtx)
	}
	return err
}

// reserveStreamMessage charges the stream of ctx for its next response, until that has been sent.
func reserveStreamMessage(ctx context.Context, wireBytes int64) error {
	return getCall(ctx).response.ResizeOrWait(ctx, wireBytes*responseBytesPerByte, budgetTimeout)
}
