package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/offline"
)

// snapshotGCPercent suits a small live heap and much garbage.
const snapshotGCPercent = 400

func newSnapshotCommand() *cobra.Command {
	group := newCommandGroup("snapshot", "Move certified state between nodes as a file",
		withNodeFiles(&cobra.Command{
			Use: "export FILE", Short: "Write the latest savepoints of a stopped node to a file", Args: cobra.ExactArgs(1),
			PreRunE: func(_ *cobra.Command, paths []string) error { return checkOutputPath(paths[0], snapshotKind) },
		}, exportSnapshot),
		newSnapshotReadCommand("verify FILE", "Check a snapshot file against a node's trust root",
			func(command *cobra.Command, node *offline.Node, file *os.File) ([]offline.SnapshotPartition, error) {
				return node.VerifySnapshot(command.Context(), file)
			}),
		newSnapshotReadCommand("import FILE", "Verify a snapshot file and store it in an empty data directory",
			func(command *cobra.Command, node *offline.Node, file *os.File) ([]offline.SnapshotPartition, error) {
				return node.ImportSnapshot(command.Context(), file)
			}))
	group.PersistentPreRun = func(*cobra.Command, []string) { debug.SetGCPercent(snapshotGCPercent) }
	return group
}

func exportSnapshot(command *cobra.Command, node *offline.Node, arguments []string) error {
	partitions, err := writeAtomically(arguments[0], config.PrivateFileMode, func(output io.Writer) ([]offline.SnapshotPartition, error) {
		return node.ExportSnapshot(command.Context(), output)
	})
	if err != nil {
		return err
	}
	return printSnapshot(command, partitions)
}

func newSnapshotReadCommand(
	usage, summary string, readFile func(*cobra.Command, *offline.Node, *os.File) ([]offline.SnapshotPartition, error),
) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	return withNodeFiles(command, func(command *cobra.Command, node *offline.Node, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		partitions, err := readFile(command, node, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		return printSnapshot(command, partitions)
	})
}

func printSnapshot(command *cobra.Command, partitions []offline.SnapshotPartition) error {
	return printResult(command, map[string]any{"partitions": partitions}, func(output io.Writer) {
		fmt.Fprintln(output, "PARTITION\tEPOCH\tBATCH\tTIME\tCHAINS\tUNFINISHED MESSAGES")
		for _, partition := range partitions {
			fmt.Fprintf(output, "%d\t%d\t%d\t%s\t%d\t%d\n",
				partition.Partition, partition.Epoch, partition.BatchHeight, partition.Time.Format(time.RFC3339), partition.ChainCount, partition.UnfinishedMessages)
		}
	})
}
