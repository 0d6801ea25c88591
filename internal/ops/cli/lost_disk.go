package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/node/admin"
	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newLostDiskCommand() *cobra.Command {
	return newCommandGroup("lost-disk", "Let a mass recovery proceed without a validator that will not return",
		newLostDiskProposeCommand(), newProposalSignCommand(), newLostDiskSubmitCommand())
}

func newLostDiskProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose",
		Short: "Write an unsigned statement that a validator's disk is lost",
		Long: "Write an unsigned statement that a validator has lost its disk and will not run while the statement is valid.\n" +
			"A false statement can lose confirmed payments. The network needs no quorum for this command.",
		Args: cobra.NoArgs,
	}
	name := command.Flags().String("validator", "", "`name` of the member")
	validity := command.Flags().Duration("valid-for", time.Hour, "how long the statement is valid, from now")
	outputPath := addProposalOutputFlag(command)
	requireFlags(command, "validator")
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, _ []string) error {
		// A wiped node may know no committee change, so every node is asked for its epoch.
		survey, err := netstatus.CollectSurvey(ctx, network.Client, nodeStatusTimeout)
		if err != nil {
			return err
		}
		current, err := network.SyncEpochs(ctx, uint64(survey.Committee.Epoch))
		if err != nil {
			return err
		}
		member, err := governance.FindMember(current, *name)
		if err != nil {
			return err
		}
		now := protocol.NewTimestamp(time.Now())
		proposal := &governance.Proposal{
			Network: network.Network().ID, LostDisk: &governance.LostDisk{Member: member.Key, NotBefore: now, NotAfter: now.Add(*validity)},
		}
		if err := proposal.Save(*outputPath); err != nil {
			return err
		}
		return printProposal(command, proposal, current)
	})
}

func newLostDiskSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit PROPOSAL...",
		Short: "Give a signed statement to nodes",
		Long:  "Give a signed statement to nodes through their admin listeners. Every waiting node needs it, and needs it again after a restart.",
		Args:  cobra.MinimumNArgs(1),
	}
	addresses := command.Flags().StringSlice("admin", []string{config.FormatLoopbackAddress(config.DefaultAdminPort)},
		"`addresses` of the admin listeners")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		proposal, err := governance.ReadProposal(paths...)
		if err != nil {
			return err
		}
		if proposal.LostDisk == nil {
			return errors.New("the proposal is a committee change: use \"cairn committee submit\"")
		}
		accepted := []string{}
		for _, address := range *addresses {
			ctx, cancel := context.WithTimeout(command.Context(), readTimeout)
			if failure := (admin.Client{Address: address}).AddLostDiskStatement(ctx, proposal.BuildStatement()); failure != nil {
				err = errors.Join(err, failure)
			} else {
				accepted = append(accepted, address)
			}
			cancel()
		}
		return errors.Join(err, printResult(command, map[string]any{"accepted": accepted}, func(output io.Writer) {
			fmt.Fprintf(output, "%d of %d nodes accepted the statement.\n", len(accepted), len(*addresses))
		}))
	}
	return command
}
