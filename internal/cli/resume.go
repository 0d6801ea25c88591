package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newResumeCommand() *cobra.Command {
	var recoveryID string
	var discardsGaps bool
	propose := withStatementProposal(&cobra.Command{
		Use:   "propose",
		Short: "Write an unsigned statement that names the last consistent batch of each partition",
		Long: "Write an unsigned statement that names a last batch, and its time, for each partition that waits for one. They are the latest\n" +
			"at which no partition has used a lost batch of another. Payments that were confirmed after them are lost when the network resumes.",
	}, netstatus.ResumeTimeout, func(ctx context.Context, network *connection, survey *netstatus.Survey, notBefore, notAfter protocol.Timestamp) (*governance.Proposal, error) {
		logs := netstatus.CollectResumeSurvey(ctx, network.Client, survey)
		logs.DiscardsGaps = discardsGaps
		batches, err := selectResumeBatches(survey, recoveryID, logs.Accepted...)
		if err != nil {
			return nil, err
		}
		batches, err = logs.FindCut(ctx, batches, notBefore)
		return &governance.Proposal{Resume: &governance.Resume{Batches: batches, NotBefore: notBefore, NotAfter: notAfter, Previous: logs.Generation}}, err
	})
	propose.Flags().StringVar(&recoveryID, "recovery-id", "", "the `ID` that \"cairn archive recover --apply\" printed; required after a rebuild from a history store")
	propose.Flags().BoolVar(&discardsGaps, "discard-gap", false, "end a partition before batches that no node holds, if those may have used a lost one")
	submit := withStatementSubmission(&cobra.Command{
		Use:   "submit PROPOSAL...",
		Short: "Give a signed statement to the nodes of one member",
		Long: "Give a signed statement to every node of any one member, through their admin listeners. The first checks it against the\n" +
			"batches of all partitions. The other members then resume too, in each partition that one of those nodes hosts.",
	}, governance.KindResume, netstatus.ResumeTimeout, func(ctx context.Context, node admin.Client, proposal *governance.Proposal) error {
		return node.AddResumeStatement(ctx, proposal.BuildResumeStatement())
	})
	return newCommandGroup("resume", "Let a network continue after every member has lost its log", propose, newProposalSignCommand(), submit)
}

// selectResumeBatches returns the last batches of the waiting partitions. accepted holds the earlier statements.
func selectResumeBatches(survey *netstatus.Survey, recoveryID string, accepted ...*protocol.ResumeStatement) ([]protocol.KnownBatch, error) {
	batches, err := survey.ListResumeBatches()
	// Some partitions may have resumed already. Their statement then limits the others too.
	isPartlyResumed := slices.ContainsFunc(accepted, func(statement *protocol.ResumeStatement) bool {
		return len(batches) < survey.PartitionCount && strings.EqualFold(recoveryID, computeRecoveryID(statement.Batches))
	})
	// A disk from before the recovery can hold a discarded batch after a gap, which no node will ever apply.
	if !isPartlyResumed && (err == nil || recoveryID != "" && errors.Is(err, netstatus.ErrUnappliedBatch)) {
		err = cmp.Or(checkRecoveryID(survey, batches, recoveryID), err)
	}
	return batches, err
}

// computeRecoveryID identifies the heights of the last batches of all partitions, in partition order. It guards against mistakes, not forgery.
func computeRecoveryID(batches []protocol.KnownBatch) string {
	hasher := sha256.New()
	for _, batch := range batches {
		fmt.Fprintf(hasher, "%d %d\n", batch.Partition, batch.Height)
	}
	return hex.EncodeToString(hasher.Sum(nil)[:8])
}

// checkRecoveryID refuses batches that only history stores have kept, unless "archive recover --apply" has verified and selected
// exactly those. Its remedy empties every disk, so it does not apply once a disk has survived or a partition runs.
func checkRecoveryID(survey *netstatus.Survey, batches []protocol.KnownBatch, recoveryID string) error {
	const remedy = `stop every node, run "cairn archive recover --apply", start the nodes on empty data directories, and pass the printed --recovery-id`
	hasSurvivingDisk := survey.HasIntactLog() || slices.ContainsFunc(batches, survey.IsOnlyOnDisks)
	switch {
	case recoveryID != "" && len(batches) < survey.PartitionCount:
		return fmt.Errorf("recovery ID %s is not that of the partitions that are running: omit --recovery-id", recoveryID)
	case recoveryID == "" && len(batches) == survey.PartitionCount && !hasSurvivingDisk && slices.ContainsFunc(batches, survey.IsFromHistoryStore):
		return errors.New("the last batches come from a history store, in which one partition can hold a credit whose debit another has lost: " + remedy)
	case recoveryID != "" && !strings.EqualFold(recoveryID, computeRecoveryID(batches)):
		heights := make([]protocol.BatchHeight, len(batches))
		for index, batch := range batches {
			heights[index] = batch.Height
		}
		return fmt.Errorf("recovery ID %s does not match the nodes' last batches %v: if the ID is correct and every node has started, %s", recoveryID, heights, remedy)
	}
	return nil
}

func printResumeStatement(output io.Writer, resume *governance.Resume) {
	for _, batch := range resume.Batches {
		fmt.Fprintf(output, "partition %d\tresumes after batch %s\n", batch.Partition, batch)
	}
	if resume.Previous != 0 {
		fmt.Fprintf(output, "follows\tthe recovery of %s\n", resume.Previous)
	}
	fmt.Fprintf(output, "effect\tany payment that was confirmed later is lost\nvalid\tfrom %s to %s\n",
		formatTimestamp(int64(resume.NotBefore)), formatTimestamp(int64(resume.NotAfter)))
}
