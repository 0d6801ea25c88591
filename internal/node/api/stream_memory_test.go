package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

func TestStreamMayEndWhileAResponseIsBeingSent(t *testing.T) {
	shared := budget.New("request_bytes", 1000)
	var memory streamMemory
	for _, itemCount := range []int{1, 2} {
		reservation := shared.NewReservation("client")
		require.NoError(t, reservation.Resize(10))
		countResult := memory.addMessage(reservation, itemCount)
		countResult()
	}
	answeredCount := memory.countAnswered()
	require.Equal(t, 1, answeredCount)
	memory.releaseAll()
	memory.releaseAnswered(answeredCount)
	require.Zero(t, shared.GetUsage().Used)
}
