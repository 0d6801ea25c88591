package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/offline"
)

// withNodeFiles adds --config and --json to command, and makes it call run with that node's files.
func withNodeFiles(command *cobra.Command, run func(command *cobra.Command, node *offline.Node, arguments []string) error) *cobra.Command {
	path := command.Flags().String("config", "", "configuration `file` of the node")
	requireFlags(command, "config")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := offline.LoadNode(*path)
		if err != nil {
			return err
		}
		return run(command, node, arguments)
	}
	return command
}

// withArchiveOverride is withNodeFiles with a flag that sets history.prune_without_archive.
func withArchiveOverride(command *cobra.Command, run func(command *cobra.Command, node *offline.Node) error) *cobra.Command {
	withoutArchive := command.Flags().Bool("without-archive", false, "ask no archive; history that no other node has is lost for ever")
	return withNodeFiles(command, func(command *cobra.Command, node *offline.Node, _ []string) error {
		node.Config.History.PruneWithoutArchive = node.Config.History.PruneWithoutArchive || *withoutArchive
		return run(command, node)
	})
}

func newInspectCommand() *cobra.Command {
	return withNodeFiles(&cobra.Command{
		Use: "inspect", Short: "Describe the data directory of a stopped node; works on a full disk", Args: cobra.NoArgs,
	}, func(command *cobra.Command, node *offline.Node, _ []string) error {
		inspection, err := node.InspectData()
		if err != nil {
			return err
		}
		return printResult(command, inspection, func(output io.Writer) {
			fmt.Fprintf(output, "network %s, epoch %d, %s free\n", inspection.Network, inspection.Epoch, humanize.IBytes(inspection.FreeBytes))
			fmt.Fprintln(output, "PARTITION\tBATCHES\tLOG SIZE\tDAMAGED\tRESTART NEEDS\tSAVEPOINT\tCHAINS\tUNSAVED")
			for _, partition := range inspection.Partitions {
				savepoint := "none\t\t"
				if len(partition.Savepoints) > 0 {
					latest := partition.Savepoints[len(partition.Savepoints)-1]
					savepoint = fmt.Sprintf("%d at %s\t%d\t%d",
						latest.BatchHeight, latest.Time.Format(time.RFC3339), latest.ChainCount, len(latest.UnsavedChains))
				}
				fmt.Fprintf(output, "%d\t%d-%d\t%s\t%t\t%d\t%s\n", partition.Partition, partition.FirstBatchHeight, partition.LastBatchHeight,
					humanize.IBytes(partition.LogBytes), partition.LogDamaged, partition.RestartHeight, savepoint)
			}
		})
	})
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune",
		Short: "Delete the archived batches of a stopped validator; works on a full disk",
		Long: "Delete the batches of a stopped validator that its next start does not need and that\n" +
			"history.archive_quorum archives report as stored. It works on a full disk.",
		Args: cobra.NoArgs,
	}
	return withArchiveOverride(command, func(command *cobra.Command, node *offline.Node) error {
		pruned, err := node.PruneLogs(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"partitions": pruned}, func(output io.Writer) {
			fmt.Fprintln(output, "PARTITION\tFIRST BATCH\tFREED")
			for _, partition := range pruned {
				fmt.Fprintf(output, "%d\t%d\t%s\n", partition.Partition, partition.FirstBatchHeight, humanize.IBytes(partition.FreedBytes))
			}
		})
	})
}
