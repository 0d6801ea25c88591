package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newDeployCommand() *cobra.Command {
	return newCommandGroup("deploy", "Spread a network over many hosts", newDeployGenerateCommand(), newDeployRunCommand())
}

func newDeployGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate",
		Short: "Write the configuration of every node for a list of hosts",
		Long: "Write the configuration of every node of the current committee, and the nodes file, to the network directory.\n" +
			"With --test-network, also create the genesis file, the accounts and all keys from a seed.",
		Example: "  cairn deploy generate --network net --hosts hosts.txt --nodes-per-validator 4",
		Args:    cobra.NoArgs,
	}
	path := addNetworkFlag(command)
	addJSONFlag(command)
	var options deploy.Options
	hostsPath := command.Flags().String("hosts", "", "`file` with one host name or IP address per line")
	command.Flags().IntVar(&options.FirstPort, "first-port", config.DefaultPeerPort, "first port on each host; a node takes three")
	command.Flags().BoolVar(&options.IsTestNetwork, "test-network", false, "create a network whose keys derive from --seed")
	dataRoot := command.Flags().String("data-root", "", "absolute `directory` on each host for the nodes' data (default: each node's directory)")
	defaults := testnet.DefaultSpec()
	defaults.Config.MemoryLimit = config.DefaultNode().MemoryLimit
	buildSpec := addSpecFlags(command, defaults)
	requireFlags(command, "hosts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *dataRoot != "" && !filepath.IsAbs(*dataRoot) {
			return fmt.Errorf("--data-root is %q, expected an absolute path, because each host resolves it", *dataRoot)
		}
		hosts, err := os.ReadFile(*hostsPath)
		if err != nil {
			return err
		}
		if options.Hosts, err = deploy.ReadHosts(bytes.NewReader(hosts)); err != nil {
			return fmt.Errorf("%s: %w", *hostsPath, err)
		}
		if options.Spec, err = buildSpec(); err != nil {
			return err
		}
		options.Spec.Config.DataDirectory = *dataRoot
		if !options.IsTestNetwork {
			if options.Committee, options.UnconfirmedCommittee, err = findCurrentCommittee(command.Context(), *path); err != nil {
				return err
			}
		}
		report, err := deploy.Generate(*path, options)
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "%d nodes on %d hosts, at most %d on one, whose memory limits total %s.\n",
				report.Nodes, report.Hosts, report.MaxNodesPerHost, humanize.IBytes(uint64(report.MaxNodesPerHost)*uint64(options.Spec.Config.MemoryLimit)))
			fmt.Fprintf(output, "Every partition keeps its quorum if any %d hosts fail.\n", report.ToleratedHostFailures)
			if !options.IsTestNetwork {
				fmt.Fprintf(output, "Before a node starts, put its validator's key in its directory as %s.\n", testnet.KeyFile)
			}
		})
	}
	return command
}

// findCurrentCommittee returns the epoch that a certificate confirms or, without a quorum, the latest that any node
// proves. Both are nil if no node of the network directory at path answers, as before a launch.
func findCurrentCommittee(ctx context.Context, path string) (confirmed, unconfirmed *protocol.EpochRecord, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 4*nodeStatusTimeout)
	defer cancel()
	directory, err := netdir.Open(path)
	if err != nil {
		return nil, nil, nil // deploy.Generate needs no nodes file, and reports invalid files.
	}
	confirmationCtx, cancelConfirmation := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancelConfirmation()
	network, err := netclient.Connect(confirmationCtx, directory)
	if err != nil {
		return nil, nil, nil // No node can be asked.
	}
	defer network.Close()
	if confirmed, err = governance.ConfirmCommittee(confirmationCtx, network, client.ReadOptions{}); err == nil {
		return confirmed, nil, nil
	}
	// The survey asks every node, because the first to answer may have missed a change.
	survey, err := netstatus.CollectSurvey(ctx, network, nodeStatusTimeout)
	if err != nil || survey.CountAnswers() == 0 {
		return nil, nil, err
	}
	// A node can know a change before it takes part in that epoch.
	unconfirmed, err = network.SyncEpochs(ctx, 0)
	return nil, unconfirmed, err
}

func newDeployRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the nodes of one host, and restart those that exit",
		Args:  cobra.NoArgs,
	}
	path := addNetworkFlag(command)
	host := command.Flags().String("host", "", "this machine's `name` in the host list (default: its host name)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err == nil && *host == "" {
			*host, err = os.Hostname()
		}
		if err != nil {
			return err
		}
		protectErrorOutput(command)
		return deploy.Supervise(command.Context(), executable, *path, *host, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
	}
	return command
}
