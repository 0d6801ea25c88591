package cli

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const testHistoryCacheSize = 1 << 30

// addSpecFlags adds the flags that describe a test network, with the defaults in
// spec. Call the result after the flags are parsed.
func addSpecFlags(command *cobra.Command, spec testnet.Spec) (buildSpec func() (testnet.Spec, error)) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&spec.Validators, "validators", spec.Validators, "number of validators")
	flags.IntVar(&spec.Chains, "chains", spec.Chains, "number of chains, numbered from 0")
	flags.BoolVar(&spec.DerivesAccounts, "derived-accounts", false,
		"give the chains random 64-bit IDs and no records, and derive them from the seed on each node; --relay-chains then counts in ID order")
	flags.Var((*decimalValue)(&spec.InitialBalance), "initial-balance", "balance of each chain, in the currency's smallest unit")
	flags.IntVar(&spec.Partitions, "partitions", spec.Partitions,
		"number of partitions (0: one per node of a validator, at least 2)")
	flags.IntVar(&spec.NodesPerValidator, "nodes-per-validator", spec.NodesPerValidator, "processes per validator")
	flags.IntVar(&spec.Archives, "archives", spec.Archives, "number of archives")
	flags.IntVar(&spec.Config.History.ArchiveQuorum, "archive-quorum", spec.Config.History.ArchiveQuorum,
		"archives that must hold a batch intact before it is pruned (0: two, or one with --archives 1)")
	flags.BoolVar(&spec.Config.History.PruneWithoutArchive, "prune", spec.Config.History.PruneWithoutArchive,
		"prune all that checkpoints cover, without an archive")
	history := &spec.Config.History
	flags.StringArrayVar(&history.StoreURLs, "history-url", nil, "file:// or s3:// `URL` of a history store for the archives; may be repeated")
	flags.Var(&history.CacheSize, "history-cache-size", "size of an archive's logs above which it relies on the history store; 0 keeps all (default 1GiB with two --history-url, or one and an archive quorum of 1)")
	flags.DurationVar((*time.Duration)(&history.SnapshotInterval), "history-snapshot-interval", time.Duration(history.SnapshotInterval), "time between the snapshots in the history store")
	relayChains := flags.UintSlice("relay-chains", nil, "`IDs` of the chains that are relays")
	hideDefaults(flags, "history-cache-size", "relay-chains")
	flags.Var(&spec.StateBytes, "state-bytes", "total size of the chains' records, such as 2GB")
	flags.Var(&spec.HugeChainBytes, "huge-chain-bytes", "size of the additional records of --huge-chain")
	flags.Var((*decimalValue)(&spec.HugeChain), "huge-chain", "`ID` of the chain that gets --huge-chain-bytes")
	addProtocolVersionFlag(command, &spec.ProtocolVersion)
	flags.DurationVar(&spec.PastLoad, "past-load", spec.PastLoad, "start with the state that this much synthetic load leaves")
	flags.Float64Var(&spec.PastRate, "past-rate", spec.PastRate, "payments per second of --past-load")
	flags.DurationVar(&spec.PastLoadOffset, "past-load-offset", spec.PastLoadOffset, "time from now at which --past-load ends and its outcomes begin to expire")
	flags.Uint64Var(&spec.Seed, "seed", 0, "seed of all keys and records (default random)")
	for _, flag := range []struct {
		name, usage string
		value       *time.Duration
	}{
		{"checkpoint-interval", "time within which a changed chain is checkpointed", &spec.CheckpointInterval},
		{"savepoint-interval", "time between the versions that a node can restore from", &spec.SavepointInterval},
		{"leader-term", "time for which one member leads a partition", &spec.LeaderTerm},
		{"operation-ttl", "time within which an operation can execute", &spec.OperationTTL},
		{"outcome-retention", "time for which a chain keeps the outcome of an operation", &spec.OutcomeRetention},
		{"epoch-grace", "time for which the previous committee's message proofs stay valid", &spec.EpochGrace},
		{"recovery-delay", recoveryDelayUsage, &spec.RecoveryDelay},
		{"launch-window", "time within which the network may start from genesis", &spec.LaunchWindow},
	} {
		flags.DurationVar(flag.value, flag.name, *flag.value, flag.usage)
	}
	batchInterval := flags.Duration("batch-interval", 0, "mean time between the batches of a busy partition (default from the idle CPU time)")
	flags.Var(&spec.Config.MemoryLimit, "memory-limit", "memory limit of each node")
	flags.TextVar(&spec.Config.LogLevel, "log-level", spec.Config.LogLevel, "`level` of the nodes' logs")
	overrides := flags.StringArray("tuning", nil, "`KEY=VALUE` override for every node; see \"cairn node tuning\"")
	internalOptions := flags.StringArray("internal-option", nil, "`KEY=VALUE` in testing.internal_options of every node, for experiments")
	traceVotes := flags.Bool("trace-votes", false, "record received votes and chain state changes for the audit")

	return func() (result testnet.Spec, err error) {
		if !flags.Changed("seed") {
			spec.Seed = rand.Uint64()
		}
		if spec.DerivesAccounts && !flags.Changed("state-bytes") {
			spec.StateBytes = 0
		}
		if flags.Changed("relay-chains") {
			spec.RelayChains = nil
			for _, chain := range *relayChains {
				spec.RelayChains = append(spec.RelayChains, protocol.ChainID(chain))
			}
		}
		if len(history.StoreURLs) >= max(1, spec.BuildNodeConfig().History.CountRequiredStores(spec.Archives)) && !flags.Changed("history-cache-size") {
			history.CacheSize = testHistoryCacheSize
		}
		if *traceVotes {
			spec.Config.Testing.TraceFile = testnet.TraceFile
		}
		if spec.Config.Tuning, err = config.ParseTuning(*overrides); err != nil {
			return spec, err
		}
		if spec.Config.Testing.InternalOptions, err = config.ParseTuning(*internalOptions); err != nil {
			return spec, err
		}
		if flags.Changed("batch-interval") {
			spec.Config.Tuning.Set(node.BatchIntervalKey, batchInterval.String())
		}
		if _, err := node.ResolveTuning(spec.Config, 1); err != nil {
			return spec, err
		}
		return spec, spec.Validate()
	}
}

func addProtocolVersionFlag(command *cobra.Command, version *uint32) {
	spec := testnet.Spec{ProtocolVersion: *version}
	command.Flags().Uint32Var(version, "protocol-version", spec.GetProtocolVersion(),
		"protocol `version` of genesis: 4, or 3 to rehearse an upgrade")
}
