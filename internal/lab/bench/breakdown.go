package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/lab/breakdown"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// tracedPaymentRate bounds the payments per second whose steps are traced.
const tracedPaymentRate = 1000

// finishBreakdown fetches the nodes' remaining records, and reports on the time from the start of the recording until end.
func (s *Session) finishBreakdown(ctx context.Context, end time.Time, joiners []breakdown.Joiner) *breakdown.Report {
	var requests errgroup.Group
	requests.SetLimit(maxPolledNodes)
	for _, node := range slices.Concat(s.listValidators()...) {
		requests.Go(func() error {
			_, err := s.fetchStatus(ctx, node)
			return err
		})
	}
	_ = requests.Wait() // The report counts what it cannot trace, and the monitor reports an unreachable node.
	return s.collector.StopRecording(end).BuildReport(joiners)
}

func (o *startup) describeJoiner(node netdir.Node) breakdown.Joiner {
	joiner := breakdown.Joiner{
		Name: node.Name, Address: node.APIAddress, StartedAt: o.startedAt, DownloadedBytes: o.downloadedBytes, InvalidItems: o.invalidItems,
	}
	for _, stages := range o.stages {
		joiner.ReplayedBatches += stages.ReplayedBatches
		for phase, seconds := range map[breakdown.Phase]float64{
			breakdown.PhaseFence: stages.FenceSeconds, breakdown.PhasePivot: stages.PivotSeconds, breakdown.PhaseDownload: stages.DownloadSeconds,
			breakdown.PhaseOpen: stages.OpenSeconds, breakdown.PhaseReplay: stages.ReplaySeconds,
		} {
			joiner.EndSeconds[phase] = max(joiner.EndSeconds[phase], seconds)
		}
	}
	joiner.EndSeconds[breakdown.PhaseReady] = o.readyAt.Sub(o.startedAt).Seconds()
	return joiner
}
