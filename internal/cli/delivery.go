package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
)

// maxPrintedChannels bounds the text output of "delivery explain". JSON has them all.
const maxPrintedChannels = 20

func newDeliveryCommand() *cobra.Command {
	command := &cobra.Command{Use: "explain", Short: "Name what blocks the undelivered payments of a chain", Args: cobra.NoArgs}
	sender := addDecimalFlag(command, "chain", "`ID` of the sending chain or relay")
	requireFlags(command, "chain")
	withConnection(command, operationTimeout, func(ctx context.Context, network *connection, _ []string) error {
		survey, err := netstatus.CollectSurvey(ctx, network.Client, nodeStatusTimeout)
		if err != nil {
			return err
		}
		if err := checkSurveyPermission(survey); err != nil {
			return err
		}
		report, err := survey.ExplainDelivery(ctx, network.Client, client.ChainID(*sender))
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) { printDeliveryReport(output, report) })
	})
	return newCommandGroup("delivery", "Diagnose the delivery of messages between chains", command)
}

// checkSurveyPermission fails if the nodes have refused the credential, which the survey would take for an outage.
func checkSurveyPermission(survey *netstatus.Survey) error {
	var refusal error
	refusingKeys := map[client.PublicKey]bool{}
	for _, report := range survey.Nodes {
		if errors.Is(report.Err, client.ErrPermissionDenied) || errors.Is(report.Err, client.ErrUnauthenticated) {
			refusal, refusingKeys[report.Node.Key] = report.Err, true
		}
	}
	if refusal != nil && (len(refusingKeys) > survey.Committee.FaultLimit() || survey.CountAnswers() == 0) {
		return fmt.Errorf("the cause of a delay is in the nodes' status: %w; \"cairn chain outbox\" lists the undelivered messages without it", refusal)
	}
	return nil
}

func printDeliveryReport(output io.Writer, report *netstatus.DeliveryReport) {
	if len(report.Channels) == 0 {
		fmt.Fprintf(output, "Chain %d has no undelivered messages. For a payment via a relay, explain the relay too.\n", report.Chain)
		return
	}
	qualifier := ""
	if report.Truncated {
		qualifier = "more than "
	}
	var parkedCount uint64
	for _, channel := range report.Channels {
		parkedCount += channel.Parked
	}
	parked := ""
	if parkedCount > 0 {
		parked = fmt.Sprintf(" and %d parked", parkedCount)
	}
	fmt.Fprintf(output, "Chain %d has %s%d unacknowledged%s messages for %d chains.\n\n", report.Chain, qualifier, report.Messages, parked, len(report.Channels))
	fmt.Fprintln(output, "RECIPIENT\tMESSAGES\tOLDEST\tCAUSE")
	for index, channel := range report.Channels {
		if index == maxPrintedChannels {
			fmt.Fprintf(output, "and %d more; see --json\n", len(report.Channels)-index)
			break
		}
		fmt.Fprintf(output, "%d\t%d\t%v\t%s\n", channel.Recipient, max(channel.Messages, channel.Parked),
			time.Duration(channel.OldestAgeMs)*time.Millisecond, channel.Explanation)
	}
}
