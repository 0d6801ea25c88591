package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// tokenRefusingNode refuses streams until remainingRefusals is used up.
type tokenRefusingNode struct {
	scriptedNode
	remainingRefusals atomic.Int64
}

func (n *tokenRefusingNode) SubmitStream(ctx context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	if n.remainingRefusals.Add(-1) >= 0 {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "scripted").BuildStatus()
	}
	return n.scriptedNode.SubmitStream(ctx, stream)
}

func TestEarlierRefusalsOfATokenDoNotEndALaterOperation(t *testing.T) {
	node := &tokenRefusingNode{}
	node.answer = answerSent
	config := newScriptedConfig(t, node)
	addScriptedMember(t, &config, node)
	config.Nodes = config.Nodes[1:] // The first member is unreachable.
	c := newTestClient(t, config)
	submitAfterRefusals := func(refusalCount int64) error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		node.remainingRefusals.Store(refusalCount)
		_, err := c.Submit(ctx, NewSetRecord(1, []byte("key"), nil), SubmitOptions{})
		return err
	}
	require.ErrorIs(t, submitAfterRefusals(1000), ErrUnauthenticated)
	require.NoError(t, submitAfterRefusals(1))
}
