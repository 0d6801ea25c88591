package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// statementNode reports its historyID as every balance.
type statementNode struct{ laggingNode }

func (n *statementNode) StreamStatement(_ context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	return stream.Send(&cairnv1.StreamStatementResponse{Period: &cairnv1.StatementPeriod{ToMs: request.ToMs, OpeningBalance: uint64(n.historyID)}})
}

func (n *statementNode) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	batch := n.buildBatch(request.AfterBatchHeight + 1)
	return stream.Send(&cairnv1.StreamBatchesResponse{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded})
}

// exportHistory exports the history with historyID to directory, and returns the summary's rows.
func exportHistory(t *testing.T, historyID byte, directory string) (rows string, resumedCount int, err error) {
	t.Helper()
	network := connectToLaggingNode(t, &statementNode{laggingNode{historyID: historyID}})
	report, err := exportStatements(t.Context(), network, client.StatementOptions{To: time.UnixMilli(4)}, directory)
	if err != nil {
		return "", 0, err
	}
	summary, err := os.ReadFile(report.Summary)
	return strings.TrimPrefix(string(summary), exportSummaryHead), report.ResumedCount, err
}

func TestExportOfDiscardedHistoryIsNotResumed(t *testing.T) {
	directory := t.TempDir()
	for expectedCount := range 2 {
		rows, resumedCount, err := exportHistory(t, 1, directory)
		require.NoError(t, err)
		require.Equal(t, "7,0,1,1\n", rows)
		require.Equal(t, expectedCount, resumedCount)
	}
	_, _, err := exportHistory(t, 2, directory)
	require.ErrorContains(t, err, "choose another directory")

	// A released build records no history.
	require.NoError(t, os.Remove(filepath.Join(directory, "history.txt")))
	rows, _, err := exportHistory(t, 2, directory)
	require.NoError(t, err)
	require.Equal(t, "7,0,2,2\n", rows)
}

func TestExportRewritesADamagedSummaryLine(t *testing.T) {
	directory := t.TempDir()
	expected, _, err := exportHistory(t, 1, directory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, exportProgressFile), []byte("7,0,8,0,1,1\n"), 0o600))
	rows, _, err := exportHistory(t, 1, directory)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

// fullDisk has room for half of its first write, and for all later ones.
type fullDisk struct{ content []byte }

func (d *fullDisk) Write(data []byte) (int, error) {
	if len(d.content) == 0 {
		d.content = append(d.content, data[:len(data)/2]...)
		return len(d.content), syscall.ENOSPC
	}
	d.content = append(d.content, data...)
	return len(data), nil
}

func TestNoProgressLineFollowsAFailedWrite(t *testing.T) {
	disk := &fullDisk{}
	appendLine := newLineAppender(disk)
	require.ErrorIs(t, appendLine("7,0,1,1\n"), syscall.ENOSPC)
	require.ErrorIs(t, appendLine("8,0,1,1\n"), syscall.ENOSPC)
	require.Equal(t, "7,0,", string(disk.content))
}

// unverifiableHistoryNode sends batches that the client cannot verify, like those before its trust root.
type unverifiableHistoryNode struct{ statementNode }

func (*unverifiableHistoryNode) StreamBatches(_ context.Context, _ *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	return stream.Send(&cairnv1.StreamBatchesResponse{})
}

func TestExportFromBeforeTheTrustRootIsWrittenAgain(t *testing.T) {
	directory := t.TempDir()
	_, _, err := exportHistory(t, 1, directory)
	require.NoError(t, err)
	network := connectToLaggingNode(t, &unverifiableHistoryNode{})
	network.directory = &netdir.Directory{TrustedEpoch: network.LatestEpoch()}
	report, err := exportStatements(t.Context(), network, client.StatementOptions{To: time.UnixMilli(4)}, directory)
	require.NoError(t, err)
	require.Zero(t, report.ResumedCount)
}

func TestExportContinuesWithFewerStatementsAfterATimeout(t *testing.T) {
	ids := []client.ChainID{1, 2, 3, 4, 5, 6, 7, 8}
	for _, failure := range []error{client.ErrPruned, cairnv1.ConvertError(context.Canceled)} {
		synctest.Test(t, func(t *testing.T) {
			var activeCount, exportedCount atomic.Int64
			err := exportChains(t.Context(), ids, func(_ context.Context, id client.ChainID) error {
				isShared := activeCount.Add(1) > 1
				defer activeCount.Add(-1)
				time.Sleep(time.Duration(id) * time.Second)
				if isShared {
					return failure
				}
				exportedCount.Add(1)
				return nil
			})
			if errors.Is(failure, client.ErrPruned) {
				require.ErrorIs(t, err, failure)
			} else {
				require.NoError(t, err)
				require.EqualValues(t, len(ids), exportedCount.Load())
			}
		})
	}
}

func TestExportOutlastsABriefRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyTime := time.Now().Add(2 * time.Second)
		require.NoError(t, exportChains(t.Context(), []client.ChainID{1}, func(context.Context, client.ChainID) error {
			if time.Now().Before(readyTime) {
				return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "scripted")
			}
			return nil
		}))
	})
}
