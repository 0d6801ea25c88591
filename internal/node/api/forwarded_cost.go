package api

import (
	"context"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
)

// maxUnchargedBytes is the size up to which the slot of a call covers another node's response until it is passed on.
const maxUnchargedBytes = callBytes

// incompleteDivisor reduces the charge of a message that is still arriving, which takes only its receive buffer.
const incompleteDivisor = 3

// chargeFunc raises the charge for one response message from previousBytes to wireBytes.
type chargeFunc func(ctx context.Context, previousBytes, wireBytes int64) error

func computeChargedBytes(receivedBytes int64, isComplete bool) int64 {
	switch {
	case receivedBytes <= maxUnchargedBytes:
		return 0
	case isComplete:
		return receivedBytes
	}
	return receivedBytes / incompleteDivisor
}

// runChargedForwarding runs forward with a context that calls charge while it reads a large response of another node.
// A refusal cancels that context, because it is no failure of that node, and another cannot help. But if
// isHedged, each response is an alternative to the others, and one that has been charged in full may still succeed.
func runChargedForwarding(ctx context.Context, charge chargeFunc, isHedged bool, forward func(context.Context) error) error {
	forwardCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var hasResponse atomic.Bool
	err := forward(nodepool.WithSizeCheck(forwardCtx, func(previousBytes, receivedBytes int64, isComplete bool) (err error) {
		if wireBytes := computeChargedBytes(receivedBytes, isComplete); wireBytes > 0 {
			if err = charge(forwardCtx, computeChargedBytes(previousBytes, false), wireBytes); err != nil && !hasResponse.Load() {
				cancel(err)
			}
			if err == nil && isComplete && isHedged {
				hasResponse.Store(true)
			}
		}
		return err
	}))
	if err != nil && forwardCtx.Err() != nil && ctx.Err() == nil {
		return context.Cause(forwardCtx)
	}
	return err
}

// reserveUnaryMessage charges the unary call of ctx, until it ends.
func reserveUnaryMessage(ctx context.Context, previousBytes, wireBytes int64) error {
	return reserveResponseBytes(ctx, wireBytes-previousBytes)
}

// reserveStreamMessage charges the stream of ctx for its next response, until that has been sent.
func reserveStreamMessage(ctx context.Context, _, wireBytes int64) error {
	return getCall(ctx).response.ResizeOrWait(ctx, wireBytes*responseBytesPerByte, budgetTimeout)
}
