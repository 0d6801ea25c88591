package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestFailedScrubIsReportedUntilOneSucceeds(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n, status := &node{logger: logger, warnings: warningSet{logger: logger}}, &cairnv1.NodeStatus{}
	n.reportScrub(ledger.ErrDamagedManifest)
	n.warnings.describeWarnings(status)
	require.Contains(t, status.WarningsByKind["scrub"], ledger.ErrDamagedManifest.Error())
	n.reportScrub(nil)
	n.warnings.describeWarnings(status)
	require.Empty(t, status.WarningsByKind)
}
