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

func TestPaymentResultBindsOnlyTheKeyThatReportedIt(t *testing.T) {
	readKey := protocol.PublicKey{9}
	for resultKey, expected := range map[protocol.PublicKey]bool{readKey: true, {10}: false} {
		f := newFixture()
		for index := range f.payments {
			f.payments[index].ValidatorKey = resultKey
		}
		read := buildRead(300, 0, 0, 1000)
		read.Validator = readKey
		f.reads = append(f.reads[:0], read)
		report, err := f.runAudit(t)
		require.NoError(t, err)
		require.Equal(t, expected, findStatus(report, CheckMonotonicReads) == StatusFailed)
	}
}
