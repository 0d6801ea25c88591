package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newCommitteeCommand() *cobra.Command {
	return newCommandGroup("committee", "Change the validators, the governance keys or the protocol version",
		newCommitteeShowCommand(), newCommitteeProposeCommand(), newProposalSignCommand(), newCommitteeSubmitCommand())
}

func newCommitteeShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show [PROPOSAL...]",
		Short: "Show the current committee, or what a proposal changes and who has signed it",
	}
	outputPath := command.Flags().String("output", "", "also write the current epoch record to this `file`, for use as a trust root")
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, paths []string) error {
		current, err := governance.SyncCommittee(ctx, network.Client)
		if err == nil && *outputPath != "" {
			err = config.WriteJSON(*outputPath, current, config.PublicFileMode)
		}
		if err != nil {
			return err
		}
		if len(paths) == 0 {
			return printResult(command, current, func(output io.Writer) { printEpochRecord(output, current) })
		}
		proposal, err := governance.ReadProposal(paths...)
		if err != nil {
			return err
		}
		if err := proposal.CheckNetwork(network.Network().ID); err != nil {
			return err
		}
		return printProposal(command, proposal, current)
	})
}

func newCommitteeProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "propose",
		Short:   "Write an unsigned proposal for the next epoch",
		Example: "  cairn committee propose --network net --replace alpha=PUBLIC_KEY --output change.json",
		Args:    cobra.NoArgs,
	}
	change := governance.Change{ReplaceMembers: map[string]protocol.Member{}}
	flags := command.Flags()
	flags.Func("add", "add the member `NAME=KEY`", func(text string) error {
		member, err := parseMember(text)
		change.AddMembers = append(change.AddMembers, member)
		return err
	})
	flags.Func("replace", "give a member a new key and optionally a new name: `NAME[:NEW_NAME]=KEY`", func(text string) error {
		member, err := parseMember(text)
		oldName, newName, isRenamed := strings.Cut(member.Name, ":")
		if isRenamed {
			member.Name = newName
		}
		change.ReplaceMembers[oldName] = member
		return err
	})
	flags.StringArrayVar(&change.RemoveMembers, "remove", nil, "remove the member with this `name`")
	addGovernanceFlags(command, &change.GovernanceKeys, &change.GovernanceThreshold, &change.RegistrarKey)
	flags.Uint32Var(&change.ProtocolVersion, "protocol-version", 0, "activate this protocol `version`")
	flags.DurationVar(&change.LeaderTerm, "leader-term", 0, "time for which one member leads a partition")
	outputPath := addProposalOutputFlag(command)
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, _ []string) error {
		current, err := governance.SyncCommittee(ctx, network.Client)
		if err != nil {
			return err
		}
		proposal := &governance.Proposal{Network: network.Network().ID}
		if proposal.Committee, err = change.ApplyTo(current); err != nil {
			return err
		}
		if err := proposal.Save(*outputPath); err != nil {
			return err
		}
		return printProposal(command, proposal, current)
	})
}

func newCommitteeSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit PROPOSAL...",
		Short: "Submit a signed proposal and wait until every partition has switched",
		Long: "Submit a signed proposal, given as one file or as separately signed copies.\n" +
			"Once the command succeeds, removed members may be stopped. Repeating it is safe.",
		Args: cobra.MinimumNArgs(1),
	}
	skipChecks := command.Flags().Bool("force", false, "submit although a new member is not ready or the network could halt")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, paths []string) error {
		proposal, err := governance.ReadProposal(paths...)
		if err != nil {
			return err
		}
		if proposal.Committee == nil {
			return errors.New("the proposal is a lost-disk statement: use \"cairn lost-disk submit\"")
		}
		if !*skipChecks {
			if err := governance.CheckSuccessor(ctx, network.Client, proposal.Committee); err != nil {
				return fmt.Errorf("%w; nothing was submitted (see --force)", err)
			}
		}
		if err := governance.SubmitChange(ctx, network.Client, proposal); err != nil {
			return err
		}
		return printResult(command, proposal.Committee, func(output io.Writer) {
			fmt.Fprintf(output, "Every partition has certified a batch in epoch %d. Removed members may be stopped.\n", proposal.Committee.Epoch)
		})
	})
}

func addGovernanceFlags(command *cobra.Command, keys *[]protocol.PublicKey, threshold *int, registrar *protocol.PublicKey) {
	flags := command.Flags()
	flags.Func("governance-keys", "the public `keys`, separated by commas, that authorize committee changes", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			var key protocol.PublicKey
			if err := key.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
				return err
			}
			*keys = append(*keys, key)
		}
		return nil
	})
	flags.IntVar(threshold, "governance-threshold", 0, "how many governance keys must sign")
	flags.Func("registrar-key", "the public `key` that opens chains", func(text string) error { return registrar.UnmarshalText([]byte(text)) })
}

func parseMember(text string) (protocol.Member, error) {
	name, key, found := strings.Cut(text, "=")
	if !found {
		return protocol.Member{}, errors.New("expected NAME=PUBLIC_KEY")
	}
	member := protocol.Member{Name: name}
	err := member.Key.UnmarshalText([]byte(key))
	return member, err
}
