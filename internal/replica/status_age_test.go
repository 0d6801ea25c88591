package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

func TestUncoveredChangeAgesWhileCertifiedTimeIsAhead(t *testing.T) {
	var previous *Status
	publishOldest := func(certified, now protocol.Timestamp) protocol.Timestamp {
		status := &Status{Ledger: ledger.Status{OldestUncovered: certified}}
		status.clampOldestUncovered(previous, time.UnixMilli(int64(now)))
		previous = status
		return status.Ledger.OldestUncovered
	}
	require.EqualValues(t, 50, publishOldest(50, 100))
	require.EqualValues(t, 200, publishOldest(9000, 200))
	require.EqualValues(t, 200, publishOldest(9000, 300))
	require.Zero(t, publishOldest(0, 400))
	require.EqualValues(t, 500, publishOldest(9000, 500))
}
