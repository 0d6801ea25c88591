package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
)

func newLocalnetCommand() *cobra.Command {
	return newCommandGroup("localnet", "Run a test network on this machine",
		newLocalnetUpCommand(), newLocalnetWaitCommand(), newLocalnetListCommand(),
		newLocalnetFaultCommand(), newLocalnetDownCommand())
}

func newLocalnetUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "up",
		Short:   "Create a network, start one background process per node and wait until all are ready",
		Example: "  cairn localnet up --network /tmp/net --validators 4 --chains 1000 --initial-balance 1000000",
		Args:    cobra.NoArgs,
	}
	directory := addNetworkFlag(command)
	buildSpec := addSpecFlags(command, testnet.DefaultSpec())
	options := localnet.Options{Launcher: localnet.Launcher{Detach: true}}
	command.Flags().IntVar(&options.CoresPerNode, "cores-per-node", 0, "GOMAXPROCS of each node (default twice an equal share)")
	addFirstPortFlag(command, &options.FirstPort)
	applyTimeout := addLocalnetTimeoutFlag(command)
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Spec, err = buildSpec(); err != nil {
			return err
		}
		printProgress(command, "Starting %d nodes with %d chains in %d partitions (seed %d)",
			options.Spec.CountNodes(), options.Spec.Chains, options.Spec.CountPartitions(), options.Spec.Seed)
		ctx, cancel := applyTimeout()
		defer cancel()
		network, err := localnet.Launch(ctx, *directory, options)
		if err != nil {
			return err
		}
		return printLocalNodes(command, network.ListNodes())
	}
	return command
}

func addFirstPortFlag(command *cobra.Command, firstPort *int) {
	command.Flags().IntVar(firstPort, "first-port", 0, "use consecutive ports of 127.0.0.1 from this `port`, three for each node (default: any free ones)")
}

func newLocalnetWaitCommand() *cobra.Command {
	var drained bool
	command := newSelectionCommand("wait", "Wait until the validators are ready",
		func(_ *localnet.Network, ctx context.Context, nodes []localnet.Node) error {
			if drained {
				return localnet.WaitUntilDrained(ctx, nodes)
			}
			return localnet.WaitUntilReady(ctx, nodes)
		})
	command.Flags().BoolVar(&drained, "drained", false, "also wait until all their outboxes are empty")
	return command
}

func newLocalnetListCommand() *cobra.Command {
	return newOpenLocalnetCommand("list", "List the nodes with their process IDs and addresses",
		func(network *localnet.Network) ([]localnet.Node, error) { return network.ListNodes(), nil })
}

func newLocalnetDownCommand() *cobra.Command {
	var deleteFiles bool
	command := newOpenLocalnetCommand("down", "Stop every node",
		func(network *localnet.Network) ([]localnet.Node, error) {
			if deleteFiles {
				return nil, network.Delete()
			}
			return nil, network.Close()
		})
	command.Long = "Stop every node. The data remains, and \"cairn localnet fault start --all\" starts the network again."
	command.Flags().BoolVar(&deleteFiles, "delete", false, "also delete the network's data, keys and configuration")
	return command
}

// newOpenLocalnetCommand returns a command that opens --network, calls run, and
// prints the nodes that it returns.
func newOpenLocalnetCommand(name, summary string, run func(*localnet.Network) ([]localnet.Node, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	directory := addNetworkFlag(command)
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := localnet.Open(*directory, localnet.Launcher{Detach: true})
		if err != nil {
			return err
		}
		nodes, err := run(network)
		if err != nil {
			return err
		}
		return printLocalNodes(command, nodes)
	}
	return command
}

// localnetAction has the signature of a method expression such as (*localnet.Network).Kill.
type localnetAction func(*localnet.Network, context.Context, []localnet.Node) error

// newSelectionCommand returns a command that applies action to the nodes that its flags select.
func newSelectionCommand(name, summary string, action localnetAction) *cobra.Command {
	var (
		command      *cobra.Command
		selection    localnet.Selection
		nodeIndex    int
		selectAll    bool
		applyTimeout func() (context.Context, context.CancelFunc)
	)
	command = newOpenLocalnetCommand(name, summary, func(network *localnet.Network) ([]localnet.Node, error) {
		if command.Flags().Changed("node") {
			selection.NodeIndex = &nodeIndex
		}
		nodes, err := network.SelectNodes(selection)
		if err != nil {
			return nil, err
		}
		if selectAll {
			nodes = network.ListNodes()
		}
		ctx, cancel := applyTimeout()
		defer cancel()
		return nil, action(network, ctx, nodes)
	})
	flags := command.Flags()
	flags.IntSliceVar(&selection.Validators, "validators", nil, "`indexes` of validators (default all, unless --archives is given)")
	flags.IntSliceVar(&selection.Archives, "archives", nil, "`indexes` of archives")
	flags.IntVar(&nodeIndex, "node", 0, "select only the node with this `index` in each validator")
	flags.BoolVar(&selectAll, "all", false, "select every validator and every archive")
	for _, other := range []string{"validators", "archives", "node"} {
		command.MarkFlagsMutuallyExclusive("all", other)
	}
	applyTimeout = addLocalnetTimeoutFlag(command)
	return command
}

// addLocalnetTimeoutFlag adds --timeout. The result derives the command's context with that timeout.
func addLocalnetTimeoutFlag(command *cobra.Command) func() (context.Context, context.CancelFunc) {
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "fail after this time")
	return func() (context.Context, context.CancelFunc) {
		return context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("timed out after %s", *timeout))
	}
}

func printLocalNodes(command *cobra.Command, nodes []localnet.Node) error {
	type process struct {
		localnet.Node
		// ProcessID is 0 if the node is not running.
		ProcessID int `json:"pid"`
	}
	processes := make([]process, len(nodes))
	for index, node := range nodes {
		processID, _ := node.FindProcessID(command.Context())
		processes[index] = process{node, processID}
	}
	result := struct {
		OK    bool      `json:"ok"`
		Nodes []process `json:"nodes,omitempty"`
	}{true, processes}
	return printResult(command, result, func(output io.Writer) {
		if len(processes) > 0 {
			fmt.Fprintln(output, "NODE\tPID\tAPI\tADMIN\tPARTITIONS")
		}
		for _, process := range processes {
			var processID any = process.ProcessID
			if process.ProcessID == 0 {
				processID = "stopped"
			}
			fmt.Fprintf(output, "%s\t%v\t%s\t%s\t%v\n",
				process.Node, processID, process.Addresses.API, process.Addresses.Admin, process.Partitions)
		}
	})
}
