package cli

import (
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"github.com/corvane-pay/cairn/internal/lab/bench"
)

func addReaderFlags(flags *pflag.FlagSet, options *bench.ReaderOptions) {
	flags.Float64Var(&options.ReadsPerPayment, "reads-per-payment", 0, "balance reads to add for each payment; a tenth are of merchants")
	flags.BoolVar(&options.VerifyReads, "verify-reads", false, "ask f+1 validators for each balance")
	flags.IntVar(&options.WatchStreams, "watch-streams", 0, "number of chains, merchants first, to watch with a stream each")
	flags.IntVar(&options.WatchedChains, "watched-chains", 0, "number of chains, merchants first, to watch on shared streams")
	flags.DurationVar(&options.WatchOutage, "watch-outage", 0, "disconnect all watch streams for this long, 5 s into the load, and time their recovery")
}

func writeReaderReport(output io.Writer, report bench.ReaderReport) {
	if reads := report.Reads; reads != nil {
		fmt.Fprintf(output, "balance reads\t%.0f/s, p50 %.1f ms, p99 %.1f ms, %d failed\n", reads.ReadsPerSecond, reads.P50, reads.P99, reads.Failed)
	}
	if watches := report.Watches; watches != nil {
		fmt.Fprintf(output, "watches\t%d updates, lag p50 %.1f ms, p99 %.1f ms\n", watches.Updates, watches.P50, watches.P99)
		if watches.RecoverySeconds > 0 {
			fmt.Fprintf(output, "  recovery\t%.1f s after the outage\n", watches.RecoverySeconds)
		}
	}
}
