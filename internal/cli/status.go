package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxPrintedCauses bounds the text output for one problem. JSON has them all.
const maxPrintedCauses = 5

// nodeStatusTimeout is how long a paused or unreachable node delays a survey.
const nodeStatusTimeout = 2 * time.Second

type statusReport struct {
	Name            string                       `json:"name"`
	NetworkID       protocol.Hash                `json:"network_id"`
	Epoch           uint64                       `json:"epoch"`
	ProtocolVersion uint32                       `json:"protocol_version"`
	IsDraining      bool                         `json:"draining,omitempty"`
	Members         int                          `json:"members"`
	Quorum          int                          `json:"quorum"`
	Margin          int                          `json:"margin"`
	Partitions      []netstatus.PartitionSummary `json:"partitions"`
	Validators      []validatorReport            `json:"validators"`
	Archives        []validatorReport            `json:"archives,omitempty"`
	Problems        health.Problems              `json:"problems"`
	Reservations    []netstatus.Reservation      `json:"reservations,omitempty"`
	// Wipe assesses the validators in --can-wipe together with the reserved ones.
	Wipe *netstatus.WipeAssessment `json:"wipe,omitempty"`
}

type validatorReport struct {
	Index int `json:"index"`
	*netstatus.ValidatorSummary
	Wipe  netstatus.WipeAssessment `json:"wipe"`
	Nodes []apiconv.MessageJSON    `json:"nodes"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every partition and validator",
		Long: "Show the health of every partition and validator, each problem with its next step, and whether each validator\n" +
			"can be wiped now without losing the quorum, the durability margin or history that no other node holds.",
		Args: cobra.NoArgs,
	}
	wiped := command.Flags().StringSlice("can-wipe", nil, "fail unless the validators or archives with these `names`, keys or indexes can be wiped together")
	isCheck := command.Flags().Bool("check", false, "fail unless every partition has a quorum and no payment is overdue")
	nodeTimeout := command.Flags().Duration("node-timeout", nodeStatusTimeout, "how long to wait for each node")
	return withConnection(command, 0, func(ctx context.Context, network *connection, _ []string) error {
		if command.Flags().Changed("can-wipe") && len(*wiped) == 0 {
			return errors.New("--can-wipe names no validator or archive")
		}
		survey, err := netstatus.CollectSurvey(ctx, network.Client, *nodeTimeout)
		if err != nil {
			return err
		}
		if err := survey.CheckAnswered(); err != nil {
			return err
		}
		wipedKeys := make([]protocol.PublicKey, len(*wiped))
		for index, name := range *wiped {
			if wipedKeys[index], err = survey.ResolveKey(name); err != nil {
				return fmt.Errorf("--can-wipe: %w", err)
			}
		}
		report := buildStatusReport(network, survey)
		if len(wipedKeys) > 0 {
			if report.Wipe = new(survey.AssessWipeDuring(report.Reservations, wipedKeys...)); !report.Wipe.Safe {
				err = fmt.Errorf("wiping %s now is not safe: %s", strings.Join(*wiped, ","), strings.Join(report.Wipe.Reasons, "; "))
			}
		}
		if *isCheck {
			err = errors.Join(err, netstatus.CheckSettlement(report.Problems))
		}
		return errors.Join(err, printResult(command, report, report.printText))
	})
}

func buildStatusReport(network *connection, survey *netstatus.Survey) *statusReport {
	committee := survey.Committee
	report := &statusReport{
		Name: network.Genesis().Name, NetworkID: network.Network().ID, Epoch: uint64(committee.Epoch),
		ProtocolVersion: committee.ProtocolVersion, IsDraining: committee.IsDraining(),
		Members: len(committee.Members), Quorum: committee.Quorum(), Margin: committee.Margin(), Partitions: survey.SummarizePartitions(),
		Problems: survey.ListProblems(), Reservations: survey.ListReservations(),
	}
	for _, summary := range survey.SummarizeValidators() {
		list := &report.Validators
		if summary.Archive {
			list = &report.Archives
		}
		validator := validatorReport{
			Index: len(*list), ValidatorSummary: summary, Wipe: survey.AssessWipeDuring(report.Reservations, summary.Key), Nodes: []apiconv.MessageJSON{},
		}
		for _, node := range survey.Nodes {
			if node.Node.Key == summary.Key && node.Err == nil {
				validator.Nodes = append(validator.Nodes, apiconv.MessageJSON{Message: node.Status})
			}
		}
		*list = append(*list, validator)
	}
	return report
}

func (r *statusReport) printText(output io.Writer) {
	fmt.Fprintf(output, "%s: epoch %d, %d members, quorum %d, durability margin %d\n\n", r.Name, r.Epoch, r.Members, r.Quorum, r.Margin)
	if r.IsDraining {
		fmt.Fprint(output, "Payments wait while the network drains for protocol version 4.\n\n")
	}
	fmt.Fprintln(output, "PARTITION\tBATCH\tLEADER\tVOTERS\tCHAINS\tOUTBOX\tOLDEST UNDELIVERED\tOLDEST UNCOVERED")
	for _, partition := range r.Partitions {
		note := ""
		if !partition.HasQuorum {
			note = " (NO QUORUM)"
		} else if !partition.HasMargin {
			note = " (no margin)"
		}
		fmt.Fprintf(output, "%d\t%d\t%s\t%d%s\t%d\t%d\t%v\t%v\n", partition.Partition, partition.BatchHeight, partition.Leader,
			partition.VoterCount, note, partition.ChainCount, partition.OutboxMessages,
			time.Duration(partition.OldestUndeliveredMs)*time.Millisecond, time.Duration(partition.OldestUncoveredMs)*time.Millisecond)
	}
	for _, partition := range r.Partitions {
		if partition.ParkedMessages > 0 {
			fmt.Fprintf(output, "\nPartition %d has %d parked messages in its inbox.\n", partition.Partition, partition.ParkedMessages)
		}
	}
	all := slices.Concat(r.Validators, r.Archives)
	fmt.Fprintln(output, "\nINDEX\tNAME\tREADY\tVOTING\tOUTBOX\tREBUILT OUTBOX\tCAN BE WIPED")
	for _, validator := range all {
		index, voting := strconv.Itoa(validator.Index), fmt.Sprintf("%d/%d", validator.VotingPartitions, len(r.Partitions))
		if validator.Archive {
			index, voting = "-", "archive"
		} else if !validator.Member {
			voting = "not a member"
		}
		fmt.Fprintf(output, "%s\t%s\t%d/%d\t%s\t%d\t%d\t%s\n", index, validator.Name, validator.ReadyPartitions, len(r.Partitions),
			voting, validator.OutboxMessages, validator.RebuiltOutboxMessages, formatWipe(validator.Wipe))
	}
	for _, validator := range all {
		if len(validator.WaitingFor) > 0 {
			fmt.Fprintf(output, "\n%s is waiting for %s\n", validator.Name, strings.Join(validator.WaitingFor, ", "))
		}
	}
	for _, reservation := range r.Reservations {
		fmt.Fprintf(output, "\nMaintenance: %s\n", reservation)
	}
	for _, problem := range r.Problems {
		printProblem(output, problem)
	}
	if r.Wipe != nil {
		fmt.Fprintf(output, "\nThe named validators can be wiped together: %s\n", formatWipe(*r.Wipe))
	}
}

func printProblem(output io.Writer, problem health.Problem) {
	fmt.Fprintf(output, "\n%s (%s)\n", problem.FormatHeading(), problem.Severity)
	for index, cause := range problem.Causes {
		if index == maxPrintedCauses {
			fmt.Fprintf(output, "  and %d more; see --json\n", len(problem.Causes)-index)
			break
		}
		fmt.Fprintf(output, "  %s\n", cause)
	}
	fmt.Fprintf(output, "  next step: %s\n  runbook: %s\n", problem.NextStep, problem.Runbook)
}

func formatWipe(assessment netstatus.WipeAssessment) string {
	switch {
	case !assessment.KeepsHistory:
		return "no (loses history)"
	case !assessment.KeepsQuorum:
		return "no (loses quorum)"
	case !assessment.Safe:
		return "no (loses margin)"
	case !assessment.KeepsMargin:
		return "yes (no margin meanwhile)"
	default:
		return "yes"
	}
}
