package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/node/admin"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newResumeCommand() *cobra.Command {
	propose := withStatementProposal(&cobra.Command{
		Use:   "propose",
		Short: "Write an unsigned statement that names the last known batch of each partition",
		Long: "Write an unsigned statement that names the last known batch, and its time, of each partition in which no\n" +
			"member's log is intact. Payments that were confirmed after those batches are lost when the network resumes.",
	}, func(survey *netstatus.Survey, notBefore, notAfter protocol.Timestamp) (*governance.Proposal, error) {
		batches, err := survey.ListResumeBatches()
		return &governance.Proposal{Resume: &governance.Resume{Batches: batches, NotBefore: notBefore, NotAfter: notAfter}}, err
	})
	submit := withStatementSubmission(&cobra.Command{
		Use:   "submit PROPOSAL...",
		Short: "Give a signed statement to the nodes of one member",
		Long:  "Give a signed statement to the nodes of any one member, through their admin listeners. The other nodes then resume too.",
	}, governance.KindResume, func(ctx context.Context, node admin.Client, proposal *governance.Proposal) error {
		return node.AddResumeStatement(ctx, proposal.BuildResumeStatement())
	})
	return newCommandGroup("resume", "Let a network continue after every member has lost its log", propose, newProposalSignCommand(), submit)
}

func printResumeStatement(output io.Writer, resume *governance.Resume) {
	for _, batch := range resume.Batches {
		fmt.Fprintf(output, "partition %d\tresumes after batch %s\n", batch.Partition, batch)
	}
	fmt.Fprintf(output, "effect\tany payment that was confirmed later is lost\nvalid\tfrom %s to %s\n",
		formatTimestamp(int64(resume.NotBefore)), formatTimestamp(int64(resume.NotAfter)))
}
