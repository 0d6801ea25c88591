package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestResumeStatementsCanBeSavedConcurrently(t *testing.T) {
	const statementCount, writersPerStatement = 32, 2
	directory, err := OpenDirectory(vfs.Default, t.TempDir(), Identity{}, DefaultOptions(), nil, discardLogger)
	require.NoError(t, err)
	defer directory.Close()
	var writers errgroup.Group
	for index := range statementCount * writersPerStatement {
		writers.Go(func() error {
			return directory.SaveResumeStatement(&protocol.ResumeStatement{NotBefore: protocol.Timestamp(index / writersPerStatement)})
		})
	}
	require.NoError(t, writers.Wait())
	require.False(t, directory.HasFailedWrite())

	verifier := protocoltest.NewCommittee(1, 1).NewVerifier(t)
	require.NoError(t, directory.LoadResumeStatements(verifier))
	require.Len(t, verifier.ListResumeStatements(), statementCount)
}
