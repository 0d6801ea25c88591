package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newLocalnetFaultCommand() *cobra.Command {
	command := newCommandGroup("fault", "Apply or end a fault",
		newSelectionCommand("kill", "Send SIGKILL", (*localnet.Network).Kill),
		newSelectionCommand("stop", "Send SIGTERM", (*localnet.Network).Terminate),
		newSelectionCommand("start", "Start the nodes that are not running", (*localnet.Network).Start),
		newSelectionCommand("pause", "Send SIGSTOP", (*localnet.Network).Pause),
		newSelectionCommand("resume", "Send SIGCONT", (*localnet.Network).Resume),
		newSelectionCommand("wipe", "Kill all at once, delete everything but keys and configuration, start", (*localnet.Network).Wipe),
		newSelectionCommand("replace", "Replace each by a new key and an empty disk, through a committee change", (*localnet.Network).Replace),
		newSelectionCommand("lose", "Kill, delete the data, and give the others a lost-disk statement", (*localnet.Network).DeclareLost),
		newReshardCommand(),
		newSelectionCommand("backup", "Copy the data directory aside", (*localnet.Network).BackUp),
		newSelectionCommand("rollback", "Kill, put the backup back, start", (*localnet.Network).RollBack),
		newSelectionCommand("partition", "Cut the validators off from the rest", (*localnet.Network).Isolate),
		newSelectionCommand("heal", "Reconnect the validators", (*localnet.Network).Reconnect),
		newInjectionCommand("disk-full", "Fail every write with ENOSPC",
			func(settings *fault.Settings) { settings.DiskFull = true }),
		newInjectionCommand("disk-free", "End disk-full",
			func(settings *fault.Settings) { settings.DiskFull = false }),
		newInjectionCommand("hold-delivery", "Drop cross-chain deliveries",
			func(settings *fault.Settings) { settings.HoldDelivery = true }),
		newInjectionCommand("release-delivery", "End hold-delivery",
			func(settings *fault.Settings) { settings.HoldDelivery = false }),
		newFailWritesCommand(),
		newRuleCommand("corrupt-snapshots", "Alter the snapshot data that the validators serve",
			func(settings *fault.Settings, rule fault.Rule) { settings.CorruptSnapshots = rule }),
	)
	command.Long = "Apply or end a fault. The command returns once the fault is applied, not when recovery ends.\n" +
		"Injected faults persist across restarts and wipes until they are ended."
	// An unknown action is then reported as such, and not as an unknown flag.
	command.FParseErrWhitelist.UnknownFlags = true
	return command
}

func newReshardCommand() *cobra.Command {
	var nodeCount int
	command := newSelectionCommand("reshard", "Move each validator's partitions to --nodes new nodes",
		func(network *localnet.Network, ctx context.Context, nodes []localnet.Node) error {
			return network.Reshard(ctx, nodes, nodeCount)
		})
	command.Flags().IntVar(&nodeCount, "nodes", 0, "new number of nodes per validator")
	requireFlags(command, "nodes")
	return command
}

func newInjectionCommand(name, summary string, change func(*fault.Settings)) *cobra.Command {
	return newSelectionCommand(name, summary, func(network *localnet.Network, ctx context.Context, nodes []localnet.Node) error {
		return network.UpdateFaults(ctx, nodes, change)
	})
}

func newRuleCommand(name, summary string, setRule func(*fault.Settings, fault.Rule)) *cobra.Command {
	var rule fault.Rule
	command := newInjectionCommand(name, summary, func(settings *fault.Settings) { setRule(settings, rule) })
	command.Flags().Float64Var(&rule.Probability, "probability", 1, "probability from 0 to 1; 0 ends the fault")
	chain := addDecimalFlag(command, "chain", "affect only the chain with this `ID`")
	command.PreRun = func(command *cobra.Command, _ []string) {
		if command.Flags().Changed("chain") {
			rule.Chain = (*protocol.ChainID)(chain)
		}
	}
	return command
}

func newFailWritesCommand() *cobra.Command {
	var appliedFraction float64
	command := newRuleCommand("fail-writes", "Fail writes, or only the saves of --chain",
		func(settings *fault.Settings, rule fault.Rule) {
			settings.FailWrites, settings.AppliedFraction = rule, appliedFraction
		})
	command.Flags().Float64Var(&appliedFraction, "applied-fraction", 0.5,
		"fraction of the failed writes that take effect although they report an error")
	return command
}
