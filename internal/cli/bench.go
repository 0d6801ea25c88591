package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/bench"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

func newBenchCommand() *cobra.Command {
	return newCommandGroup("bench", "Measure rejoin time, capacity and CPU time per payment",
		newBenchRejoinCommand(), newBenchCapacityCommand(), newBenchRecordCommand(), newBenchVoterCommand())
}

func newBenchRejoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin",
		Short: "Wipe validators under load and time their return",
		Long: "Wipe validators under load, and measure the time from process start until they vote in every partition.\n" +
			"Then stop f other validators to prove those votes, and audit the network.",
		Example: "  cairn bench rejoin --validators 7 --chains 250000 --state-bytes 2GB --rate 10000 --plots plots",
		Args:    cobra.NoArgs,
	}
	benchmark := addBenchFlags(command)
	var options bench.RejoinOptions
	flags := command.Flags()
	flags.IntVar(&options.JoinerCount, "joiners", 1, "number of validators to wipe at once; they are the last of the nodes file")
	flags.BoolVar(&options.SingleNode, "single-node", false, "wipe only the first node of each joiner")
	flags.IntVar(&options.PausedValidatorCount, "paused-validators", 0, "number of other validators to pause during each rejoin")
	flags.BoolVar(&options.KeepData, "keep-data", false, "kill and restart the joiners without wiping their disks")
	flags.BoolVar(&options.SkipPlainCopy, "skip-plain-copy", false, "do not time a plain copy of the downloaded bytes")
	flags.DurationSliceVar(&options.WipeAfter, "wipe-after", []time.Duration{45 * time.Second}, "`durations` of the load before each wipe")
	flags.BoolVar(&options.MeasureReplay, "genesis-replay", false, "after each rejoin, time a wiped archive's replay from genesis; needs --archives 2")
	plotDirectory := flags.String("plots", "", "`directory` for SVG plots")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := benchmark.parseFlags(); err != nil {
			return err
		}
		spec := benchmark.localnet.Spec
		if benchmark.config.Path == "" {
			if err := options.Validate(spec.Validators, spec.Archives); err != nil {
				return err
			}
		}
		if options.MeasureReplay {
			spec.Config.Testing.InternalOptions.SetDefault("replica.max_archive_lag_batches", strconv.Itoa(math.MaxInt32))
		}
		if *plotDirectory != "" {
			if err := os.MkdirAll(*plotDirectory, config.DirectoryMode); err != nil {
				return err
			}
		}
		var result rejoinResult
		return benchmark.runBenchmark(&result, func(session *bench.Session) (verdict bench.Verdict, err error) {
			result.Rejoin, err = session.MeasureRejoin(command.Context(), options)
			if *plotDirectory != "" {
				err = errors.Join(err, result.WritePlots(*plotDirectory))
			}
			return result.Verdict, err
		})
	}
	return command
}

type rejoinResult struct {
	benchSummary
	bench.Rejoin
}

func (result *rejoinResult) listLoads() []*loadgen.Report {
	if result.Load == nil {
		return nil
	}
	return []*loadgen.Report{result.Load}
}

func (result *rejoinResult) writeFigures(output io.Writer) {
	if index := slices.IndexFunc(result.Wipes, func(wipe bench.Wipe) bool { return wipe.Seconds == result.Seconds }); index >= 0 {
		result.Wipes[index].Breakdown.WriteTables(output)
	}
	for _, wipe := range result.Wipes {
		fmt.Fprintf(output, "rejoin\t%.2f s, after %d payments\n", wipe.Seconds, wipe.HistoryPayments)
		fmt.Fprintf(output, "  download\t%.2f s, %.0f MB, %d outbox messages rebuilt\n", wipe.RestoreSeconds, float64(wipe.DownloadedBytes)/1e6, wipe.RebuiltOutboxMessages)
		fmt.Fprintf(output, "  settlement\tp50 %.1f ms, p99 %.1f ms, no backlog after %.2f s\n", wipe.P50, wipe.P99, wipe.DrainedSeconds)
		if wipe.PlainWriteSeconds > 0 {
			fmt.Fprintf(output, "  plain copy\t%.2f s; the rejoin took %.2f times as long\n", wipe.PlainWriteSeconds, wipe.Seconds/wipe.PlainWriteSeconds)
		}
		if wipe.PeakMemoryBytes > 0 {
			fmt.Fprintf(output, "  peak memory\t%.0f MB\n  CPU time\t%.2f s: about %.2f s to restore, and %.2f s in ready partitions\n",
				float64(wipe.PeakMemoryBytes)/1e6, wipe.CPUSeconds, wipe.CPUSeconds-wipe.VotingCPUSeconds, wipe.VotingCPUSeconds)
		}
		for _, stages := range wipe.Stages {
			fmt.Fprintf(output, "  partition %d\tfence %.2f, download %.2f, open %.2f, replay %.2f (%d batches), ready %.2f s\n", stages.Partition,
				stages.FenceSeconds, stages.DownloadSeconds, stages.OpenSeconds, stages.ReplaySeconds, stages.ReplayedBatches, stages.ReadySeconds)
		}
		if wipe.ReplaySeconds > 0 {
			fmt.Fprintf(output, "  genesis replay\t%.2f s\n", wipe.ReplaySeconds)
		}
	}
	if result.Load != nil {
		writeLoadReport(output, result.Load)
	}
	fmt.Fprintf(output, "voting proven\t%t\n", result.VotingProven)
}

func newBenchCapacityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "capacity",
		Short: "Find the highest payment rate that the network holds",
		Long: "Search from --rate for the highest rate that is held for --duration, with no failed payment\n" +
			"and every 10 s window's p99 within --latency-limit. Then audit the network.",
		Example: "  cairn bench capacity --chains 250000 --cores-per-node 4 --rate 10000",
		Args:    cobra.NoArgs,
	}
	benchmark := addBenchFlags(command)
	var options bench.CapacityOptions
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "how long the final rate must be held")
	flags.DurationVar(&options.ProbeDuration, "probe-duration", 15*time.Second, "length of each trial of the search")
	flags.Float64Var(&options.MinRate, "min-rate", 0, "lowest rate to try (default a sixteenth of --rate)")
	flags.Float64Var(&options.MaxRate, "max-rate", 0, "highest rate to try; with this and --min-rate equal to --rate, there is one trial")
	flags.IntVar(&options.PausedValidatorCount, "paused-validators", 0, "number of validators to pause during the middle third of each trial")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := cmp.Or(benchmark.parseFlags(), options.Validate(benchmark.config.Profile.Rate)); err != nil {
			return err
		}
		options.CoresPerNode = benchmark.localnet.CoresPerNode
		var result capacityResult
		return benchmark.runBenchmark(&result, func(session *bench.Session) (verdict bench.Verdict, err error) {
			result.Capacity, err = session.MeasureCapacity(command.Context(), options)
			return result.Verdict, err
		})
	}
	return command
}

type capacityResult struct {
	benchSummary
	bench.Capacity
}

func (result *capacityResult) listLoads() (loads []*loadgen.Report) {
	for _, trial := range result.Trials {
		loads = append(loads, trial.Load)
	}
	return loads
}

func (result *capacityResult) writeFigures(output io.Writer) {
	if count := len(result.Trials); count > 0 {
		result.Trials[count-1].Breakdown.WriteTables(output)
	}
	fmt.Fprintf(output, "capacity\t%.0f payments/s\n", result.PaymentsPerSecond)
	if result.PerCore > 0 {
		fmt.Fprintf(output, "per core\t%.0f payments/s\n", result.PerCore)
	}
	if len(result.Trials) == 0 {
		return
	}
	last := result.Trials[len(result.Trials)-1]
	if last.ValidatorCPU > 0 {
		fmt.Fprintf(output, "validator CPU\t%.0f us per payment\n", last.ValidatorCPU)
	}
	if pause := last.Pause; pause != nil {
		fmt.Fprintf(output, "worst second of the pause\tp99 %.1f ms in the first two, %.1f ms after them\n", pause.EarlyP99, pause.LateP99)
	}
	writeLoadReport(output, last.Load)
}
