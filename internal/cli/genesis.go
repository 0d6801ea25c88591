package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/table"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

// minGenesisMembers is the smallest committee that tolerates a faulty member. The founder
// of a committee of one could also certify a second history from an old machine image.
const minGenesisMembers = 4

type genesisOptions struct {
	document        protocol.Genesis
	keyFlags        *governanceFlags
	accountsPath    string
	totalText       string
	isDecimal       bool
	launchWindow    time.Duration
	outputDirectory string
	isDryRun        bool
}

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "genesis ENTRY...",
		Short: "Create a network from the nodes' public entries and a CSV file of accounts",
		Long: "Create genesis.json, accounts.bin and nodes.toml from the entry.toml of every node and a CSV file of accounts.\n" +
			"The columns are id, owner, balance and, optionally, kind. A network needs at least four validators.\n" +
			"The command reads and writes no private key.",
		Args: cobra.MinimumNArgs(1),
	}
	options := genesisOptions{document: protocol.Genesis{Parameters: protocol.DefaultParameters()}}
	document, committee, flags := &options.document, &options.document.Committee, command.Flags()
	committee.ProtocolVersion = protocol.Version
	flags.SortFlags = false
	flags.StringVar(&options.outputDirectory, "output", "", "`directory` to write the network's files to")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check everything and write nothing")
	flags.StringVar(&document.Name, "name", "", "name of the network")
	flags.StringVar(&document.Currency, "currency", "", "currency code, such as EUR")
	flags.Uint8Var(&document.Scale, "scale", 2, "decimal digits of the currency's smallest unit")
	flags.StringVar(&options.accountsPath, "accounts", "", "CSV `file` of the accounts")
	flags.StringVar(&options.totalText, "total", "", "`amount` that the balances must add up to; it becomes the fixed supply")
	flags.BoolVar(&options.isDecimal, "decimal", false, "balances and --total are in the currency's main unit, such as 12.50, instead of its smallest")
	options.keyFlags = addGovernanceFlags(command, &committee.GovernanceThreshold, &committee.RecoveryDelay)
	flags.IntVar(&document.PartitionCount, "partitions", document.PartitionCount, "number of partitions, and so the most nodes that a validator can have")
	flags.DurationVar(&options.launchWindow, "launch-window", 24*time.Hour, "time from now within which the network may start from genesis")
	flags.DurationVar(&document.CheckpointInterval, "checkpoint-interval", document.CheckpointInterval, "time within which a changed chain is checkpointed")
	flags.DurationVar(&document.OperationTTL, "operation-ttl", document.OperationTTL, "time within which an operation can execute")
	flags.DurationVar(&document.OutcomeRetention, "outcome-retention", document.OutcomeRetention, "time for which a chain keeps the outcome of an operation")
	flags.DurationVar(&committee.LeaderTerm, "leader-term", protocol.DefaultLeaderTerm, "time for which one member leads a partition")
	requireFlags(command, "name", "currency", "accounts", "total", "governance-keys", "governance-threshold", "registrar-key")
	command.MarkFlagsOneRequired("output", "dry-run")
	addJSONFlag(command)
	command.RunE = options.createNetwork
	return command
}

func (o *genesisOptions) createNetwork(command *cobra.Command, entryPaths []string) error {
	document := &o.document
	if err := document.Parameters.Validate(); err != nil {
		return err
	}
	if err := o.checkOutputDirectory(); err != nil {
		return err
	}
	proofs, err := o.keyFlags.parseKeys(command, &document.Committee.GovernanceKeys, &document.Committee.RegistrarKey, &document.Committee.ControllerKey)
	if err != nil {
		return err
	}
	if err := governance.CheckPossession(&protocol.EpochRecord{}, &document.Committee, proofs); err != nil {
		return err
	}
	nodes, err := netdir.MergeNodes(entryPaths, document.PartitionCount)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if member := (protocol.Member{Name: node.Name, Key: node.Key}); !node.Archive && !slices.Contains(document.Committee.Members, member) {
			document.Committee.Members = append(document.Committee.Members, member)
		}
	}
	if memberCount := len(document.Committee.Members); memberCount < minGenesisMembers {
		return fmt.Errorf("the entries name %d validators, expected at least %d: a smaller committee tolerates no fault; "+
			"use \"cairn localnet up\" for a smaller test network", memberCount, minGenesisMembers)
	}
	if err := errors.Join(document.Committee.Validate(), netdir.CheckCoverage(nodes, document.Committee.Members, document.PartitionCount)); err != nil {
		return err
	}
	accounts, err := o.readAccounts(command)
	if err != nil {
		return err
	}
	document.Timestamp = protocol.NewTimestamp(time.Now())
	document.LaunchDeadline = document.Timestamp.Add(o.launchWindow)
	if err := versions.CommitAccounts(document, genesis.IterateSlice(accounts)); err != nil {
		return err
	}
	result := map[string]any{
		"chains": document.ChainCount, "supply": fmt.Sprint(document.Supply), "validators": len(document.Committee.Members), "dry_run": o.isDryRun,
	}
	if !o.isDryRun {
		if err := o.writeFiles(nodes, accounts); err != nil {
			return err
		}
		result["network_id"], result["launch_deadline"] = document.Network().ID, formatTimestamp(int64(document.LaunchDeadline))
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "chains\t%d\nsupply\t%s\nvalidators\t%d, of which %d may fail\n", document.ChainCount,
			formatAmount(document, uint64(document.Supply)), len(document.Committee.Members), document.Committee.FaultLimit())
		if o.isDryRun {
			fmt.Fprintln(output, "The input is valid. Nothing was written.")
		} else {
			fmt.Fprintf(output, "network ID\t%s\nlaunch before\t%s\n", result["network_id"], result["launch_deadline"])
		}
	})
}

// readAccounts returns the accounts in ascending ID order, if they add up to --total.
func (o *genesisOptions) readAccounts(command *cobra.Command) (accounts []genesis.Account, err error) {
	var scale uint8
	if o.isDecimal {
		scale = o.document.Scale
	}
	expectedTotal, err := parseDecimal(o.totalText, scale)
	if err != nil {
		return nil, fmt.Errorf("--total: %w (see --decimal)", err)
	}
	var total uint64
	lines := map[protocol.ChainID]int{}
	columns := append(slices.Clone(chainColumns), table.Column{
		Name: "balance", Aliases: []string{"amount"}, Currency: o.document.Currency, AllowsSeparators: true, Scale: scale,
	})
	err = readTable(command, o.accountsPath, columns, func(row *table.Row) error {
		parsed, err := parseChainRow(row, lines)
		if err != nil {
			return err
		}
		balance, err := parseDecimal(row.GetText("balance"), scale)
		if err != nil {
			return fmt.Errorf("balance: %w (see --decimal)", err)
		}
		if total += balance; total < balance {
			return errors.New("balance makes the total exceed 64 bits")
		}
		accounts = append(accounts, genesis.Account{ID: parsed.id, Owner: parsed.owner, Kind: parsed.kind, Balance: protocol.Amount(balance)})
		return nil
	})
	if err == nil && total != expectedTotal {
		err = fmt.Errorf("the %d balances in %s add up to %s, but --total is %s", len(accounts), o.accountsPath, formatDecimal(total, scale), o.totalText)
	}
	slices.SortFunc(accounts, func(a, b genesis.Account) int { return cmp.Compare(a.ID, b.ID) })
	return accounts, err
}

func (o *genesisOptions) checkOutputDirectory() error {
	if o.isDryRun && o.outputDirectory == "" {
		return nil
	}
	for _, name := range []string{netdir.GenesisFile, netdir.AccountsFile, netdir.NodesFile} {
		path := filepath.Join(o.outputDirectory, name)
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s already exists, and a new one would belong to another network: use another --output", path)
		}
	}
	return nil
}

func (o *genesisOptions) writeFiles(nodes []netdir.Node, accounts []genesis.Account) error {
	err := errors.Join(
		config.WriteFile(filepath.Join(o.outputDirectory, netdir.AccountsFile), genesis.EncodeAccounts(accounts), config.PublicFileMode),
		netdir.WriteNodes(filepath.Join(o.outputDirectory, netdir.NodesFile), nodes),
	)
	if err != nil {
		return err
	}
	return netdir.WriteGenesis(filepath.Join(o.outputDirectory, netdir.GenesisFile), &o.document)
}
