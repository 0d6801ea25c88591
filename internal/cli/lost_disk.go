package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newLostDiskCommand() *cobra.Command {
	submit := withStatementSubmission(&cobra.Command{
		Use:   "submit PROPOSAL...",
		Short: "Give a signed statement to nodes",
		Long:  "Give a signed statement to nodes through their admin listeners. Every waiting node needs it, and needs it again after a restart.",
	}, governance.KindLostDisk, readTimeout, func(ctx context.Context, node admin.Client, proposal *governance.Proposal) error {
		return node.AddLostDiskStatement(ctx, proposal.BuildStatement())
	})
	return newCommandGroup("lost-disk", "Let a recovery proceed without a validator or archive that will not return",
		newLostDiskProposeCommand(), newProposalSignCommand(), submit)
}

func newLostDiskProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose",
		Short: "Write an unsigned statement that the disk of a validator or archive is lost",
		Long: "Write an unsigned statement that a validator or archive has lost its disk and will not run while the statement\n" +
			"is valid. A false statement can lose confirmed payments. The network needs no quorum for this command.",
	}
	memberName := command.Flags().String("validator", "", "`name` or key of the validator, which may be an outgoing member")
	archiveName := command.Flags().String("archive", "", "`name` of the archive")
	command.MarkFlagsOneRequired("validator", "archive")
	command.MarkFlagsMutuallyExclusive("validator", "archive")
	return withStatementProposal(command, readTimeout, func(_ context.Context, network *connection, survey *netstatus.Survey, notBefore, notAfter protocol.Timestamp) (*governance.Proposal, error) {
		var lost protocol.Member
		var err error
		if command.Flags().Changed("archive") {
			lost.Key, err = survey.FindArchiveKey(*archiveName)
		} else {
			// The nodes file may list only a successor of the same name, whose disk is not lost.
			if previous, found := network.FindEpoch(uint64(survey.Committee.Epoch) - 1); found {
				survey.OutgoingMembers = previous.Members
			}
			lost.Key, err = survey.FindValidatorKey(*memberName)
		}
		return &governance.Proposal{LostDisk: &governance.LostDisk{Member: lost.Key, NotBefore: notBefore, NotAfter: notAfter}}, err
	})
}

// withStatementProposal makes command write the statement that build derives from a survey.
func withStatementProposal(command *cobra.Command, defaultTimeout time.Duration,
	build func(ctx context.Context, network *connection, survey *netstatus.Survey, notBefore, notAfter protocol.Timestamp) (*governance.Proposal, error),
) *cobra.Command {
	command.Args = cobra.NoArgs
	validity := command.Flags().Duration("valid-for", time.Hour, "how long the statement is valid, from now")
	outputPath := addProposalOutputFlag(command)
	return withConnection(command, defaultTimeout, func(ctx context.Context, network *connection, _ []string) error {
		// A wiped node may know no committee change, so every node is asked for its epoch.
		survey, err := netstatus.CollectSurvey(ctx, network.Client, nodeStatusTimeout)
		if err != nil {
			return err
		}
		if survey.Committee, err = network.SyncEpochs(ctx, uint64(survey.Committee.Epoch)); err != nil {
			return err
		}
		now := protocol.NewTimestamp(time.Now())
		proposal, err := build(ctx, network, survey, now, now.Add(*validity))
		if err != nil {
			return err
		}
		proposal.Network = network.Network().ID
		if err := proposal.Save(*outputPath); err != nil {
			return err
		}
		return printProposal(command, proposal, survey.Committee)
	})
}

// withStatementSubmission makes command read a proposal of the given kind, and call send for each address in --admin.
func withStatementSubmission(command *cobra.Command, kind governance.Kind, timeout time.Duration,
	send func(ctx context.Context, node admin.Client, proposal *governance.Proposal) error,
) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	addresses := command.Flags().StringSlice("admin", []string{config.FormatLoopbackAddress(config.DefaultAdminPort)},
		"`addresses` of the admin listeners; beyond loopback, set "+netdir.TokenVariable+" to a token with the permission admin:KEY")
	rootsPath := command.Flags().String("ca-file", "", "PEM `file` with the certificates of listeners beyond loopback (default: the system roots)")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		proposal, err := governance.ReadProposal(paths...)
		if err != nil {
			return err
		}
		if err := proposal.CheckKind(kind); err != nil {
			return err
		}
		credentials, err := readAdminCredentials(*rootsPath)
		if err != nil {
			return err
		}
		accepted := []string{}
		for _, address := range *addresses {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			if failure := send(ctx, admin.Client{Address: address, Credentials: credentials}, proposal); failure != nil {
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
