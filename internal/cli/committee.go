package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const defaultProposalValidity = 7 * 24 * time.Hour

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
		current, err := findShownCommittee(ctx, network, *outputPath != "")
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
		if err := cmp.Or(proposal.CheckNetwork(network.Network().ID), proposal.CheckUnsignedFields(current)); err != nil {
			return err
		}
		return printProposal(command, proposal, current)
	})
}

// findShownCommittee also works during an outage. A trust root then needs a node that has the admin chain's state, however old.
func findShownCommittee(ctx context.Context, network *connection, isTrustRoot bool) (*protocol.EpochRecord, error) {
	current, err := governance.ConfirmCommittee(ctx, network.Client, client.ReadOptions{})
	if !errors.Is(err, governance.ErrUnconfirmed) {
		return current, err
	}
	if current, err = network.SyncEpochs(ctx, 0); err == nil && isTrustRoot && current.Epoch == 0 {
		current, err = governance.ConfirmCommittee(ctx, network.Client, client.ReadOptions{AllowStale: true})
	}
	if err == nil {
		printProgress(network.command, "warning: %v", governance.ErrUnconfirmed)
	}
	return current, err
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
	added := flags.StringArray("add", nil, "add the member `NAME=KEY`")
	replaced := flags.StringArray("replace", nil, "give a member a new key and optionally a new name: `NAME[:NEW_NAME]=KEY`")
	flags.StringArrayVar(&change.RemoveMembers, "remove", nil, "remove the member with this `name`")
	keyFlags := addGovernanceFlags(command, &change.GovernanceThreshold, &change.RecoveryDelay)
	flags.Uint32Var(&change.ProtocolVersion, "protocol-version", 0, "activate this protocol `version`")
	flags.DurationVar(&change.DrainTimeout, "drain-timeout", 0,
		fmt.Sprintf("longest pause of payments before the change to protocol version 4 is cancelled (default %s)", governance.DefaultDrainTimeout))
	flags.DurationVar(&change.LeaderTerm, "leader-term", 0, "time for which one member leads a partition")
	validity := flags.Duration("valid-for", defaultProposalValidity, "time within which the change must be submitted, from protocol version 3")
	outputPath := addProposalOutputFlag(command)
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, _ []string) error {
		if flags.Changed("controller-key") {
			change.ControllerKey = new(protocol.PublicKey)
		}
		proofs, err := keyFlags.parseKeys(command, &change.GovernanceKeys, &change.RegistrarKey, change.ControllerKey)
		if err := errors.Join(err, parseMemberChanges(&change, *added, *replaced, network.directory.Nodes)); err != nil {
			return err
		}
		current, err := governance.SyncCommittee(ctx, network.Client)
		if err != nil {
			return err
		}
		if *validity <= 0 {
			return fmt.Errorf("--valid-for is %s, expected a positive duration", *validity)
		}
		if current.HasVersion(protocol.Version3) || flags.Changed("valid-for") {
			change.NotAfter = protocol.NewTimestamp(time.Now().Add(*validity))
		}
		proposal := &governance.Proposal{Network: network.Network().ID, Previous: current, KeyProofs: proofs}
		if proposal.Committee, err = change.ApplyTo(current); err != nil {
			return err
		}
		if err := proposal.CheckUnsignedFields(current); err != nil {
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
			"Once the command succeeds, removed members may be stopped. Repeating it is safe.\n" +
			"The change to protocol version 4 pauses payments for some seconds. The validators finish or cancel it without this command.",
		Args: cobra.MinimumNArgs(1),
	}
	skipChecks := command.Flags().Bool("force", false, "submit although a new member is not ready, fault tolerance decreases or the network could halt")
	allowReduction := command.Flags().Bool("reduce-fault-tolerance", false, "submit although the new committee tolerates fewer faulty members")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, paths []string) error {
		proposal, err := governance.ReadProposal(paths...)
		if err != nil {
			return err
		}
		if err := proposal.CheckKind(governance.KindCommittee); err != nil {
			return err
		}
		if !*skipChecks {
			if err := checkSuccessor(ctx, network, proposal, *allowReduction); err != nil {
				return fmt.Errorf("%w; nothing was submitted", err)
			}
		}
		if proposal.Committee.IsDraining() {
			return submitUpgrade(ctx, network, proposal)
		}
		if err := governance.SubmitChange(ctx, network.Client, proposal); err != nil {
			return err
		}
		return printResult(command, proposal.Committee, func(output io.Writer) {
			fmt.Fprintf(output, "Every partition has certified a batch in epoch %d. Removed members may be stopped.\n", proposal.Committee.Epoch)
		})
	})
}

// checkSuccessor returns every objection to proposal, so that --force overrides none that the user has not seen.
func checkSuccessor(ctx context.Context, network *connection, proposal *governance.Proposal, allowReduction bool) error {
	current, err := governance.SyncCommittee(ctx, network.Client)
	next := proposal.Committee
	if err != nil || next.IsDraining() && proposal.HasStarted(current) {
		return err
	}
	var objections []error
	if err := governance.CheckSuccessor(ctx, network.Client, next); err != nil {
		objections = append(objections, fmt.Errorf("%w (see --force)", err))
	}
	if err := governance.CheckFaultTolerance(current, next); err != nil && !allowReduction {
		objections = append(objections, fmt.Errorf("%w (see --reduce-fault-tolerance)", err))
	}
	return errors.Join(objections...)
}

// parseMemberChanges stores the values of --add and --replace in change.
func parseMemberChanges(change *governance.Change, added, replaced []string, nodes []netdir.Node) error {
	for _, text := range added {
		member, err := parseMember(text, nodes)
		if err != nil {
			return fmt.Errorf("--add: %w", err)
		}
		change.AddMembers = append(change.AddMembers, member)
	}
	for _, text := range replaced {
		member, err := parseMember(text, nodes)
		if err != nil {
			return fmt.Errorf("--replace: %w", err)
		}
		oldName, newName, isRenamed := strings.Cut(member.Name, ":")
		if isRenamed {
			member.Name = newName
		}
		change.ReplaceMembers[oldName] = member
	}
	return nil
}
