package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestArchiveThatSendsOnlyHeartbeatsDoesNotBlockAFirstStatement(t *testing.T) {
	t.Parallel()
	config := newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, &certifiedNode{})
	members := config.Genesis.Committee.Members
	config.Genesis.Committee.Members = append(slices.Clone(members), protocol.Member{}) // The next key is the fifth.
	addScriptedMember(t, &config, &silentArchive{})
	config.Genesis.Committee.Members, config.Nodes[4].Archive = members, true
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	rowCount := 0

	_, err := newTestClient(t, config).StreamStatement(ctx, 1, time.UnixMilli(30), time.UnixMilli(60), func(rows []*cairnv1.StatementRow) error {
		rowCount += len(rows)
		return nil
	})

	require.NoError(t, err)
	require.Equal(t, 6, rowCount)
}
