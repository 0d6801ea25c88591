package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/voterbench"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// The reference workload is referenceScale times the default benchmark, on this committee.
const (
	referenceScale      = 10
	referenceValidators = 40
	referencePartitions = 6
	referenceCores      = 4
)

func addStreamFlag(command *cobra.Command) *string {
	directory := command.Flags().String("stream", "", "`directory` of the recorded stream and its network")
	requireFlags(command, "stream")
	return directory
}

func newBenchRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "record",
		Short:   "Record what one voter of a large committee receives under load",
		Long:    "Record a stream for \"cairn bench voter\". One real node leads every partition, and the other members vote without executing.",
		Example: "  cairn bench record --stream stream",
		Args:    cobra.NoArgs,
	}
	spec := newBenchSpec(referenceScale)
	spec.Validators, spec.Partitions = referenceValidators, referencePartitions
	spec.Config.MemoryLimit, spec.Config.History.PruneWithoutArchive = config.DefaultNode().MemoryLimit, true
	buildSpec := addSpecFlags(command, spec)
	options := voterbench.RecordOptions{Profile: loadgen.DefaultProfile()}
	flags := command.Flags()
	directory := addStreamFlag(command)
	flags.IntVar(&options.Network.CoresPerNode, "cores-per-node", referenceCores, "cores of the leader, and of the voter in a replay")
	flags.Float64Var(&options.Profile.Rate, "rate", referenceScale*benchRate, "payments per second")
	addProfileFlags(flags, &options.Profile)
	flags.DurationVar(&options.Warmup, "warmup", 40*time.Second, "load before the measured period; it should exceed the checkpoint interval")
	flags.DurationVar(&options.Profile.Duration, "duration", 30*time.Second, "length of the measured period")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Network.Spec, err = buildSpec(); err != nil {
			return err
		}
		options.Profile.Seed = options.Network.Spec.Seed
		printProgress(command, "Recording with seed %d", options.Profile.Seed)
		summary, err := voterbench.Record(command.Context(), *directory, options)
		if err != nil {
			return err
		}
		return printResult(command, summary, func(output io.Writer) { writeStreamSummary(output, summary) })
	}
	return command
}

func writeStreamSummary(output io.Writer, summary voterbench.Summary) {
	fmt.Fprintf(output, "stream\t%d payments in %s, %d validators, seed %d\n",
		summary.Payments, summary.MeasuredUntil.Sub(summary.MeasuredFrom), summary.Validators, summary.Seed)
	fmt.Fprintf(output, "recorded latency\tp50 %.0f ms, p99 %.0f ms\n", summary.P50, summary.P99)
}

func newBenchVoterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "voter",
		Short: "Measure one voter's CPU time per payment on a recorded stream",
		Long: "Start one node on an empty disk, and send it the stream of \"cairn bench record\" at the recorded speed.\n" +
			"The command fails unless the node casts both votes for every batch.",
		Example: "  cairn bench voter --stream stream --cpu-profile voter.pprof",
		Args:    cobra.NoArgs,
	}
	directory := addStreamFlag(command)
	var options voterbench.ReplayOptions
	command.Flags().StringVar(&options.Executable, "executable", "", "cairn binary `file` of the node (default this one)")
	profilePath := command.Flags().String("cpu-profile", "", "`file` for the node's CPU profile of the measured period")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.CaptureProfile = *profilePath != ""
		cost, err := voterbench.Replay(command.Context(), *directory, options)
		if err != nil {
			return err
		}
		err = printResult(command, cost, func(output io.Writer) {
			fmt.Fprintf(output, "CPU time\t%.1f us per payment, %.2f s in all\n", cost.CPUPerPayment, cost.CPUSeconds)
			fmt.Fprintf(output, "executed\t%d payments\n", cost.Operations)
			fmt.Fprintf(output, "peak memory\t%.0f MB\n", float64(cost.PeakMemoryBytes)/1e6)
			fmt.Fprintf(output, "votes\t%d, at most %.2f s behind the recording\n", cost.Votes, cost.MaxDelaySeconds)
			writeStreamSummary(output, cost.Stream)
		})
		if err != nil || !options.CaptureProfile {
			return err
		}
		return os.WriteFile(*profilePath, cost.Profile, config.PublicFileMode)
	}
	return command
}
