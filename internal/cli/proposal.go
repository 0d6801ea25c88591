package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newProposalSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign PROPOSAL",
		Short: "Add a governance key's signature to a proposal file, without using the network",
		Args:  cobra.ExactArgs(1),
	}
	keyPath := command.Flags().String("key", "", "`file` with the private governance key")
	isDryRun := command.Flags().Bool("dry-run", false, "only print what the key would sign")
	command.MarkFlagsOneRequired("key", "dry-run")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		proposal, err := governance.ReadProposal(paths[0])
		if err != nil {
			return err
		}
		var key netdir.PrivateKey
		if command.Flags().Changed("key") || !*isDryRun {
			if key, err = netdir.ReadKeyFile(*keyPath); err != nil {
				return err
			}
		}
		if !*isDryRun {
			proposal.Sign(key.NewSigner())
			if err := proposal.Save(paths[0]); err != nil {
				return err
			}
		}
		return printProposal(command, proposal, proposal.Previous)
	}
	return command
}

func addProposalOutputFlag(command *cobra.Command) *string {
	path := command.Flags().String("output", "", "`file` to write the proposal to")
	requireFlags(command, "output")
	return path
}

// printProposal prints everything that a signature covers. If current is not nil,
// it also prints how the proposal relates to that epoch.
func printProposal(command *cobra.Command, proposal *governance.Proposal, current *protocol.EpochRecord) error {
	result := struct {
		*governance.Proposal
		Digest  protocol.Hash `json:"digest"`
		Changes []string      `json:"changes,omitempty"`
	}{Proposal: proposal, Digest: proposal.ComputeDigest()}
	if current != nil && proposal.Committee != nil {
		result.Changes = governance.ListDifferences(current, proposal.Committee)
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "network\t%s\ndigest\t%s\n", proposal.Network, result.Digest)
		if lost := proposal.LostDisk; lost != nil {
			fmt.Fprintf(output, "lost disk\tmember %s\nvalid\tfrom %s to %s\n",
				lost.Member, formatTimestamp(int64(lost.NotBefore)), formatTimestamp(int64(lost.NotAfter)))
		} else if proposal.Resume != nil {
			printResumeStatement(output, proposal.Resume)
		} else {
			printEpochRecord(output, proposal.Committee)
			deadline := "another change takes its epoch number"
			if proposal.Committee.NotAfter != 0 {
				deadline = formatTimestamp(int64(proposal.Committee.NotAfter))
			}
			fmt.Fprintf(output, "valid\tuntil %s\n", deadline)
		}
		for _, change := range result.Changes {
			fmt.Fprintf(output, "effect\t%s\n", change)
		}
		validCount := 0
		for _, signature := range proposal.Signatures {
			fmt.Fprintf(output, "signed by\t%s\n", signature.Key)
			if current != nil && slices.Contains(current.GovernanceKeys, signature.Key) {
				validCount++
			}
		}
		if current != nil {
			fmt.Fprintf(output, "signatures\t%d of the %d that epoch %d requires\n", validCount, current.GovernanceThreshold, current.Epoch)
		}
	})
}

func printEpochRecord(output io.Writer, record *protocol.EpochRecord) {
	fmt.Fprintf(output, "epoch\t%d\nprotocol version\t%d\nquorum\t%d of %d\n", record.Epoch, record.ProtocolVersion, record.Quorum(), len(record.Members))
	for index, member := range record.Members {
		fmt.Fprintf(output, "member %d\t%s %q\n", index, member.Key, member.Name)
	}
	fmt.Fprintf(output, "governance threshold\t%d of %d\n", record.GovernanceThreshold, len(record.GovernanceKeys))
	for _, key := range record.GovernanceKeys {
		fmt.Fprintf(output, "governance key\t%s\n", key)
	}
	fmt.Fprintf(output, "registrar key\t%s\n", record.RegistrarKey)
	if !record.ControllerKey.IsZero() {
		fmt.Fprintf(output, "controller key\t%s\nrecovery delay\t%s\n", record.ControllerKey, record.GetRecoveryDelay())
	}
	fmt.Fprintf(output, "leader term\t%s\n", record.GetLeaderTerm())
	if record.IsDraining() {
		fmt.Fprintf(output, "drain\tfor protocol version %d, cancelled after %s\n", protocol.Version4, record.GetDrainTimeout())
	}
}
