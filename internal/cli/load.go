package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
)

const (
	loadProgressInterval = 5 * time.Second
	// loadDrainTimeout is how long pending payments may complete after an interrupt.
	loadDrainTimeout   = 10 * time.Second
	generatorGCPercent = 400
	clientsUsage       = "number of clients, each of which submits to one node per partition"
	seriesUsage        = "add per-second counts and histograms to the JSON output, for plots and for \"load merge\""
)

// loadFlags holds the flags of the load command.
type loadFlags struct {
	networkPath                      *string
	tracePath, historyPath, waitName string
	includeSeries                    bool
	profile                          loadgen.Profile
	target                           loadgen.TargetOptions
	options                          loadgen.Options
}

func newLoadCommand() *cobra.Command {
	load := &loadFlags{profile: loadgen.DefaultProfile()}
	command := &cobra.Command{
		Use:   "load (--rate R --duration D | --trace FILE)",
		Short: "Submit payments on a fixed schedule and measure their settlement",
		Long: "Submit payments on a fixed schedule, whatever the network's speed, and measure latency from each scheduled time.\n" +
			"The command fails if no payment was sent, or if a payment of a trace failed. An interrupt ends the schedule early.",
		Example: "  cairn load --network net --rate 2000 --duration 30s --history history.jsonl",
		Args:    cobra.NoArgs,
		RunE:    load.runLoad,
	}
	load.networkPath = addNetworkFlag(command)
	addJSONFlag(command)
	flags := command.Flags()
	flags.Float64Var(&load.profile.Rate, "rate", 0, "payments per second, of all shards together")
	flags.DurationVar(&load.profile.Duration, "duration", 0, "length of the schedule")
	flags.Var((*decimalValue)(&load.profile.Seed), "seed", "seed of the merchants and the payments")
	flags.Lookup("seed").DefValue = "random"
	addProfileFlags(flags, &load.profile)
	addAccountMixFlags(flags, &load.profile.AccountMix)
	flags.IntVar(&load.profile.ShardIndex, "shard", 0, "index of this generator among --shards, from 0")
	flags.IntVar(&load.profile.ShardCount, "shards", 1, "number of generators that share the workload; they need the same --seed")
	flags.StringVar(&load.tracePath, "trace", "", "CSV `file` to replay, with the header offset_ms,sender,recipient,amount,via")
	flags.StringVar(&load.waitName, "wait", "credited", "a payment is settled once it is sent or credited")
	flags.StringVar(&load.historyPath, "history", "", "`file` to which every payment and sampled read is appended, for \"cairn audit\"")
	flags.DurationVar(&load.options.ReadInterval, "read-interval", loadgen.DefaultReadInterval, "time between the history's reads from each validator; 0 disables them")
	flags.DurationVar(&load.options.Timeout, "timeout", loadgen.DefaultTimeout, "how long to wait for one payment")
	flags.BoolVar(&load.options.FailOnOverload, "fail-on-overload", false, "count a refusal by an overloaded node as a failure instead of retrying")
	flags.TimeVar(&load.options.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which the schedule starts (default now)")
	flags.IntVar(&load.target.ClientCount, "clients", 1, clientsUsage)
	flags.BoolVar(&load.target.Verify, "verify", false, "verify the certificates of every result, at about twice the CPU")
	flags.BoolVar(&load.includeSeries, "series", false, seriesUsage)
	command.MarkFlagsOneRequired("rate", "trace")
	command.MarkFlagsRequiredTogether("rate", "duration")
	command.MarkFlagsMutuallyExclusive("trace", "rate")
	command.MarkFlagsMutuallyExclusive("trace", "shards")
	command.AddCommand(newLoadMergeCommand(), newLoadServeCommand())
	return command
}

// addProfileFlags adds the flags of the traffic mix, with the values in profile as defaults.
func addProfileFlags(flags *pflag.FlagSet, profile *loadgen.Profile) {
	flags.IntVar(&profile.MerchantCount, "merchants", profile.MerchantCount, "number of recipients (default a tenth of the chains, at most 10000)")
	flags.Float64Var(&profile.Skew, "skew", profile.Skew, "exponent of the Zipf distribution over the merchants")
	flags.Float64Var(&profile.TopMerchantShare, "top-merchant-share", profile.TopMerchantShare, "share of the payments that one merchant receives (default from --skew)")
	flags.Float64Var(&profile.TopSenderShare, "top-sender-share", profile.TopSenderShare, "share of the payments that one chain sends")
	flags.DurationVar(&profile.BurstDuration, "burst-duration", profile.BurstDuration, "length of one burst")
	flags.DurationVar(&profile.BurstStart, "burst-start", profile.BurstStart, "time from the start of the load to the burst")
	flags.Float64Var(&profile.BurstFactor, "burst-factor", profile.BurstFactor, "rate of the burst, as a multiple of --rate")
	flags.Float64Var(&profile.RelayShare, "relay-share", profile.RelayShare, "share of the payments that go via a relay")
	flags.Var((*decimalValue)(&profile.MaxAmount), "max-amount", "largest amount (default from 1 to 100, by the senders' balances)")
}

// addAccountMixFlags is addProfileFlags for holds and idempotency keys.
func addAccountMixFlags(flags *pflag.FlagSet, mix *loadgen.AccountMix) {
	flags.Float64Var(&mix.HoldShare, "hold-share", mix.HoldShare, "share of the payments that create a hold and capture it")
	flags.DurationVar(&mix.HoldDuration, "hold-duration", mix.HoldDuration, "time by which a hold precedes its payment; with 0, the latency covers both")
	flags.Float64Var(&mix.KeyedShare, "keyed-share", mix.KeyedShare, "share of the payments that have an idempotency key")
	flags.DurationVar(&mix.KeyLifetime, "key-lifetime", mix.KeyLifetime, "time for which each idempotency key stays in use")
}

func (f *loadFlags) runLoad(command *cobra.Command, _ []string) (err error) {
	if f.options.Wait, err = parseWait(f.waitName); err != nil {
		return err
	}
	if f.options.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.options.Timeout)
	}
	if start := f.options.StartAt; !start.IsZero() && time.Since(start) > f.options.Timeout {
		return fmt.Errorf("--start-at is %s in the past", time.Since(start).Round(time.Second))
	}
	defer raiseGCPercent()()
	target, err := loadgen.OpenTarget(command.Context(), *f.networkPath, f.target)
	if err != nil {
		return err
	}
	defer target.Close()
	workload, err := f.buildWorkload(command, target)
	if err != nil {
		return err
	}
	if f.historyPath != "" {
		if f.options.History, err = loadhistory.OpenWriter(f.historyPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, f.options.History.Close()) }()
	}
	report := executeLoad(command, target, workload, f.options)
	if err := printLoadReport(command, report, f.includeSeries); err != nil {
		return err
	}
	switch trace, isTrace := workload.(loadgen.Trace); {
	case len(trace) > int(report.Submitted):
		return errors.Join(report.CheckFailures(), fmt.Errorf("%d of the trace's %d payments were not submitted", len(trace)-int(report.Submitted), len(trace)))
	case report.Sent == 0:
		return cmp.Or(report.CheckFailures(), errors.New("no payment was sent"))
	case isTrace:
		return report.CheckFailures()
	}
	return nil
}

// raiseGCPercent makes a generator's garbage collections rare, unless GOGC is set. Each delays its submissions and results.
func raiseGCPercent() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(generatorGCPercent)
	return func() { debug.SetGCPercent(previous) }
}

func (f *loadFlags) buildWorkload(command *cobra.Command, target *loadgen.Target) (loadgen.Workload, error) {
	if f.tracePath != "" {
		trace, ignoredColumns, err := target.ReadTrace(f.tracePath)
		if len(ignoredColumns) > 0 {
			printProgress(command, "ignoring the columns %q", ignoredColumns)
		}
		return trace, err
	}
	if f.profile.ShardCount > 1 && !command.Flags().Changed("seed") {
		return nil, errors.New("--shards needs --seed, so that all generators choose the same merchants")
	}
	ctx, cancel := context.WithTimeout(command.Context(), f.options.Timeout)
	defer cancel()
	accounts, err := target.ListAccounts(ctx)
	if err != nil {
		return nil, err
	}
	printProgress(command, "seed %d, %d chains", f.profile.Seed, len(accounts))
	return loadgen.NewSynthetic(f.profile, accounts)
}

// executeLoad runs workload and prints its progress.
func executeLoad(command *cobra.Command, target *loadgen.Target, workload loadgen.Workload, options loadgen.Options) *loadgen.Report {
	ctx, cancel := context.WithCancel(context.WithoutCancel(command.Context()))
	defer cancel()
	run := loadgen.Start(ctx, target, workload, options)
	defer context.AfterFunc(command.Context(), func() {
		run.Stop()
		time.AfterFunc(loadDrainTimeout, cancel)
	})()
	for ticks := time.Tick(loadProgressInterval); ; {
		select {
		case <-run.Done():
			return run.Wait()
		case <-ticks:
			counts := run.GetProgress()
			printProgress(command, "submitted %d, sent %d, credited %d, failed %d", counts.Submitted, counts.Sent, counts.Credited, counts.Failed)
		}
	}
}

func newLoadMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Combine the outputs of concurrent \"load --series --json\" runs",
		Args:  cobra.MinimumNArgs(1),
	}
	addJSONFlag(command)
	includeSeries := command.Flags().Bool("series", false, seriesUsage)
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports := make([]*loadgen.Report, len(paths))
		for index, path := range paths {
			text, err := config.ReadText(path)
			if err != nil {
				return err
			}
			reports[index] = &loadgen.Report{}
			if err := json.Unmarshal(text, reports[index]); err != nil {
				return fmt.Errorf("read report %s: %w", path, err)
			}
		}
		merged, err := loadgen.MergeReports(reports)
		if err != nil {
			return err
		}
		return printLoadReport(command, merged, *includeSeries)
	}
	return command
}

func printLoadReport(command *cobra.Command, report *loadgen.Report, includeSeries bool) error {
	if !includeSeries {
		report.Seconds = nil
	}
	return printResult(command, report, func(output io.Writer) { writeLoadReport(output, report) })
}

func writeLoadReport(output io.Writer, report *loadgen.Report) {
	fmt.Fprintf(output, "payments\t%d submitted, %d sent, %d credited, %d failed, %d retried\n",
		report.Submitted, report.Sent, report.Credited, report.Failed, report.Retried)
	for _, failure := range report.ListFailures() {
		fmt.Fprintf(output, "failed\t%s\n", failure)
	}
	fmt.Fprintf(output, "rate\t%.0f payments/s for %.1f s\n", report.PaymentsPerSecond, report.DurationSeconds)
	fmt.Fprintf(output, "latency\tp50 %.1f ms, p99 %.1f ms, maximum %.1f ms\n", report.P50, report.P99, report.Max)
	fmt.Fprintf(output, "worst 10 s window\tp99 %.1f ms\n", report.WorstWindowP99)
	if others := report.Others; others != nil {
		fmt.Fprintf(output, "without the top chains\tp50 %.1f ms, p99 %.1f ms\n", others.P50, others.P99)
	}
	fmt.Fprintf(output, "generator CPU\t%.1f s; %.1f s stolen, %d garbage collections, submissions up to %.0f ms late\n",
		report.CPUSeconds, report.StolenSeconds, report.CollectionCount, report.MaxLatenessMs)
}
