package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/corvane-pay/cairn/internal/lab/bench"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The default benchmark has a tenth of the reference workload's size.
const (
	benchChainCount    = 25_000
	benchStateBytes    = 200_000_000
	benchRate          = 3000
	benchRelayCount    = 16
	benchBalance       = 1_000_000_000
	benchLaunchTimeout = 10 * time.Minute
)

// maxReplayedChains bounds a network that is audited from genesis, which takes about 700 bytes for each chain.
const maxReplayedChains = 1 << 24

// benchFlags holds the flags that all benchmarks share.
type benchFlags struct {
	command                  *cobra.Command
	buildSpec                func() (testnet.Spec, error)
	localnet                 localnet.Options
	config                   bench.Config
	reportDirectory          string
	skipAudit, includeSeries bool
}

// newBenchSpec returns a network with scale times the chains and records of the default benchmark.
func newBenchSpec(scale int) testnet.Spec {
	spec := testnet.DefaultSpec()
	spec.Chains, spec.StateBytes, spec.InitialBalance = scale*benchChainCount, config.ByteSize(scale)*benchStateBytes, benchBalance
	for relay := range protocol.ChainID(benchRelayCount) {
		spec.RelayChains = append(spec.RelayChains, relay+1)
	}
	return spec
}

func addBenchFlags(command *cobra.Command) *benchFlags {
	b := &benchFlags{command: command, buildSpec: addSpecFlags(command, newBenchSpec(1)), config: bench.Config{Profile: loadgen.DefaultProfile()}}
	flags := command.Flags()
	// A benchmark wipes validators, so the environment never selects its network.
	flags.StringVar(&b.config.Path, "network", "", "`directory` of a running test network to measure (default a new local one)")
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "network" && flag.Name != "seed" {
			command.MarkFlagsMutuallyExclusive("network", flag.Name)
		}
	})
	flags.IntVar(&b.localnet.CoresPerNode, "cores-per-node", 0, "cores of each node (default twice an equal share of this machine)")
	flags.Float64Var(&b.config.Profile.Rate, "rate", benchRate, "payments per second")
	addProfileFlags(flags, &b.config.Profile)
	addAccountMixFlags(flags, &b.config.Profile.AccountMix)
	addReaderFlags(flags, &b.config.Readers)
	flags.IntVar(&b.config.ClientCount, "clients", 1, clientsUsage)
	flags.StringSliceVar(&b.config.WorkerAddresses, "load-workers", nil, "`addresses` of \"cairn load serve\" processes that submit the load; needs --network")
	flags.DurationVar(&b.config.LatencyLimit, "latency-limit", bench.DefaultLatencyLimit, "limit on the settlement p99 of every 10 s window")
	flags.StringVar(&b.config.HistoryPath, "history", "", "`file` that keeps the history of the load (default a temporary one)")
	flags.DurationVar(&b.config.Timeout, "timeout", 5*time.Minute, "limit on each rejoin, and on each wait for all validators to be current and idle")
	flags.DurationVar(&b.config.Age, "age", 0, "first give the network the channels and outcomes of this much load at --rate")
	flags.StringVar(&b.reportDirectory, "report", "", "`directory` for the full report and profiles (default a temporary one, if the run fails)")
	flags.BoolVar(&b.skipAudit, "skip-audit", false, "do not audit; the result is then not valid")
	flags.BoolVar(&b.includeSeries, "series", false, seriesUsage)
	addJSONFlag(command)
	return b
}

// parseFlags checks the flags before any network starts.
func (b *benchFlags) parseFlags() (err error) {
	if b.localnet.Spec, err = b.buildSpec(); err != nil {
		return err
	}
	if b.config.LatencyLimit <= 0 {
		return fmt.Errorf("--latency-limit is %s, expected a positive duration", b.config.LatencyLimit)
	}
	if b.config.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", b.config.Timeout)
	}
	if len(b.config.WorkerAddresses) > 0 && b.config.Path == "" {
		return errors.New("--load-workers needs --network, because the workers need its directory")
	}
	if b.config.Age < 0 {
		return fmt.Errorf("--age is %s, expected at least 0", b.config.Age)
	}
	if err := b.config.Readers.Validate(); err != nil {
		return err
	}
	b.config.Profile.Seed, b.config.Progress = b.localnet.Spec.Seed, b.command.ErrOrStderr()
	profile := b.config.Profile
	profile.Duration = max(b.config.Age, time.Second)
	if err := profile.Validate(); err != nil || b.reportDirectory == "" {
		return err
	}
	return os.MkdirAll(b.reportDirectory, config.DirectoryMode)
}

// runBenchmark calls measure on the selected network, and then reports and audits,
// whatever its outcome. After an error it keeps the nodes' files and the history.
func (b *benchFlags) runBenchmark(result benchResult, measure func(*bench.Session) (bench.Verdict, error)) (err error) {
	workDirectory, err := os.MkdirTemp("", "cairn-bench-")
	if err != nil {
		return err
	}
	defer func() {
		if err == nil || b.command.Context().Err() != nil {
			err = errors.Join(err, os.RemoveAll(workDirectory))
		} else if isEmpty := os.Remove(workDirectory) == nil; !isEmpty {
			err = fmt.Errorf("%w; the run's files are in %s", err, workDirectory)
		}
	}()
	closeNetwork, err := b.openNetwork(workDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeNetwork()) }()
	if !b.skipAudit && b.config.HistoryPath == "" {
		b.config.HistoryPath = filepath.Join(workDirectory, "history.jsonl")
	}
	session, err := bench.Open(b.command.Context(), b.config)
	if err != nil {
		return err
	}
	restoreGCPercent := raiseGCPercent()
	verdict, err := measure(session)
	restoreGCPercent()
	err = errors.Join(err, session.Close())
	if verdict.Violations == nil { // The options do not fit the network, so no run began.
		return err
	}
	summary := result.getSummary()
	summary.Seed, summary.NetworkSize, summary.Audit = b.config.Profile.Seed, session.DescribeNetwork(), "pending"
	hasFailed := err != nil || len(verdict.Violations) > 0
	// The audit of a failed network can take long, so the report does not wait for it.
	err = errors.Join(err, b.writeReport(result, &verdict.Diagnostics, hasFailed))
	outcome, auditErr := b.auditNetwork(summary.Chains)
	hasFailed = hasFailed || auditErr != nil
	summary.Audit, summary.Valid = outcome, !hasFailed && !b.skipAudit
	return errors.Join(err, auditErr, b.writeReport(result, &verdict.Diagnostics, hasFailed), b.printResult(result, &verdict))
}

// openNetwork opens --network, or launches a network in workDirectory.
func (b *benchFlags) openNetwork(workDirectory string) (closeNetwork func() error, err error) {
	printProgress(b.command, "Seed %d", b.config.Profile.Seed)
	if b.config.Path != "" {
		b.config.Local, err = localnet.Open(b.config.Path, localnet.Launcher{Detach: true})
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return func() error { return nil }, err
	}
	printProgress(b.command, "Starting %d nodes with %d chains in %s", b.localnet.Spec.CountNodes(), b.localnet.Spec.Chains, workDirectory)
	ctx, cancel := context.WithTimeout(b.command.Context(), benchLaunchTimeout)
	defer cancel()
	b.config.Path = workDirectory
	b.config.Local, err = localnet.Launch(ctx, workDirectory, b.localnet)
	return b.config.Local.Close, err
}

// auditNetwork runs the audit command, with its output on standard error.
func (b *benchFlags) auditNetwork(chainCount int) (outcome string, err error) {
	if b.skipAudit {
		return "skipped", nil
	}
	printProgress(b.command, "Auditing")
	arguments := []string{"audit", "--network", b.config.Path, "--history", b.config.HistoryPath}
	if chainCount > maxReplayedChains {
		arguments = append(arguments, "--state-only")
	}
	debug.FreeOSMemory()
	exitCode := Run(b.command.Context(), arguments, b.command.ErrOrStderr(), b.command.ErrOrStderr())
	if cause := context.Cause(b.command.Context()); cause != nil {
		return "interrupted", fmt.Errorf("the audit was interrupted: %w", cause)
	}
	if exitCode != 0 {
		return "failed", errors.New("the audit failed")
	}
	return "passed", nil
}
