package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLedgerIsNotReportedAtATimeThatAPartitionHasNotReached(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.certifyBodies()
	f.options.At = f.batches[len(f.batches)-1].Certificate.Header.Timestamp.Time().Add(time.Millisecond)
	_, err := f.runAudit(t)
	require.ErrorContains(t, err, "can still change")
}
