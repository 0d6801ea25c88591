package delivery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

func TestUndeliveredMessageAgesWhileCertifiedTimeIsAhead(t *testing.T) {
	const age = 10 * time.Second
	c := newCluster(t)
	futureTime := protocol.NewTimestamp(c.Now().Add(3 * age))
	c.source.alterSelection = func(selection *delivery.Selection) { selection.MinimumTimestamp = futureTime }
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(age)

	oldest := c.source.services[0].Status().OldestUndelivered
	require.NotZero(t, oldest)
	require.InDelta(t, age, c.Now().Sub(oldest.Time()), float64(time.Second))
}
