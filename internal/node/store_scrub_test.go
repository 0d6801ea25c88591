package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/replica/ledger"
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

func TestScrubPacesAReadAboveTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		require.NoError(t, waitForBytes(t.Context(), rate.NewLimiter(100, 100), 350))
		require.Equal(t, 2500*time.Millisecond, time.Since(start))
	})
}
