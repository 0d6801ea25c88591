package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newDropCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drop",
		Short: "Delete a partition that a stopped node no longer hosts",
		Long: "Delete the log and the state of a partition that a stopped node no longer hosts. It refuses unless a quorum\n" +
			"of voters has applied the last stored batch, and history.archive_quorum archives hold every stored batch.",
		Args: cobra.NoArgs,
	}
	partition := command.Flags().Uint16("partition", 0, "`number` of the partition")
	requireFlags(command, "partition")
	return withArchiveOverride(command, func(command *cobra.Command, node *offline.Node) error {
		if err := node.DropPartition(command.Context(), protocol.PartitionID(*partition)); err != nil {
			return err
		}
		return printResult(command, map[string]any{"partition": *partition}, func(output io.Writer) {
			fmt.Fprintf(output, "Deleted partition %d from %s\n", *partition, node.Config.DataDirectory)
		})
	})
}
