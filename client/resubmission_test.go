package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestRefusedSubmissionPrecedesTheBacklog(t *testing.T) {
	p := &pipeline{window: 1, inFlight: map[uint64]*request{}, session: &session{cancel: func(error) {}}}
	for index := range 2 * minWindow {
		p.enqueue(&request{submission: &submission{encoded: []byte{byte(index)}}, leg: wholeOperation})
	}
	first, _ := p.takeMessage()
	refused := first.Submissions[0]
	p.takeAnswered(time.Now(), refused.Tag, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "the mempool is full"))
	p.checkTimers(time.Now().Add(2 * minRetryDelay))

	second, _ := p.takeMessage()

	require.Len(t, second.Submissions, minWindow)
	require.Equal(t, refused.EncodedOperation, second.Submissions[0].EncodedOperation)
}
