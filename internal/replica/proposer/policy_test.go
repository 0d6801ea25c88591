package proposer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestLeaderIsSlowOnlyInComparisonWithItsPredecessor(t *testing.T) {
	for _, test := range []struct {
		predecessorDuration, ownDuration time.Duration
		expectsSlow                      bool
	}{
		{75 * time.Millisecond, 150 * time.Millisecond, true},
		{150 * time.Millisecond, 150 * time.Millisecond, false},
		{time.Second, time.Second, true}, // The predecessor counts only up to the target duration.
	} {
		policy, now := NewPolicy(Config{RoundTimeout: 500 * time.Millisecond, CensorshipTimeout: 3 * time.Second}), time.UnixMilli(1)
		runBatch := func(isOwnProposal bool, transferTime, votingTime time.Duration) (isSlow bool) {
			certificate := &protocol.Certificate{Header: protocol.Header{Timestamp: protocol.NewTimestamp(now)}}
			policy.RecordProposal(now.Add(transferTime))
			now = now.Add(transferTime + votingTime)
			_, isSlow = policy.RecordBatch(now, AppliedBatch{
				CertifiedBatch: &protocol.CertifiedBatch{Certificate: certificate, Body: &protocol.Body{}}, IsOwnProposal: isOwnProposal,
			})
			return isSlow
		}
		runBatch(false, test.predecessorDuration, 0)
		policy.RecordLeaderChange(now)
		for range handoverBatches {
			require.False(t, runBatch(true, 0, test.ownDuration))
		}

		require.Equal(t, test.expectsSlow, runBatch(true, 0, test.ownDuration), "%+v", test)
	}
}
