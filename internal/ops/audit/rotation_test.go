package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestReadsAreOrderedByKeyAfterAKeyRotation(t *testing.T) {
	f := newFixture()
	addReadOfOldKey := func(startedAt int64, batchHeight protocol.BatchHeight) {
		read := buildRead(startedAt, batchHeight, 0, 1000)
		read.Validator = protocol.PublicKey{9}
		f.reads = append(f.reads, read)
	}
	addReadOfOldKey(300, 0)
	addReadOfOldKey(400, 1)
	require.Equal(t, StatusPartial, findStatus(f.requireCleanAudit(t), CheckMonotonicReads))

	f.options = Options{}
	addReadOfOldKey(500, 0)
	report, err := f.runAudit(t)
	require.NoError(t, err)
	require.Equal(t, StatusFailed, findStatus(report, CheckMonotonicReads))
}
