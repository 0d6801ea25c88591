package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/cli/doctor"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check genesis, clocks, disk, reachability, partition coverage and health, and name the fix",
		Long: "Check a node's files and its view of the network (--config), or only the network (--network).\n" +
			"The command fails on an error, such as a launched network without a quorum. A node that does not answer is a\n" +
			"warning, so it can run before a launch.",
		Args: cobra.NoArgs,
	}
	configPath := command.Flags().String("config", "", "configuration `file` of a node on this machine")
	networkPath := command.Flags().String("network", os.Getenv(networkVariable), "network `directory`")
	command.MarkFlagsMutuallyExclusive("config", "network")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var report *doctor.Report
		switch {
		case *configPath != "":
			report = doctor.CheckNode(command.Context(), *configPath)
		case *networkPath != "":
			directory, err := netdir.Open(*networkPath)
			if err != nil {
				return err
			}
			report = doctor.CheckNetwork(command.Context(), directory)
		default:
			return errors.New("--config or --network is required")
		}
		err := printResult(command, map[string]any{"ok": !report.HasErrors(), "findings": report.Findings}, func(output io.Writer) {
			for _, finding := range report.Findings {
				fmt.Fprintf(output, "%s\t%s\t%s\n", finding.Level, finding.Check, strings.ReplaceAll(finding.Detail, "\n", "\n\t\t"))
				if finding.Fix != "" {
					fmt.Fprintf(output, "\t\tfix: %s\n", finding.Fix)
				}
				if finding.Runbook != "" {
					fmt.Fprintf(output, "\t\trunbook: %s\n", finding.Runbook)
				}
			}
		})
		if report.HasErrors() {
			return errors.Join(errors.New("some checks failed"), err)
		}
		return err
	}
	return command
}
