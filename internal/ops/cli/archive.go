package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/ops/offline"
)

const replayProgressInterval = 2 * time.Second

func newArchiveCommand() *cobra.Command {
	verify := &cobra.Command{
		Use:   "verify",
		Short: "Re-execute all of an archive's history from genesis",
		Long: "Re-execute every batch of an archive from the genesis accounts, and check every certificate,\n" +
			"state hash and owner signature. The archive may be running.",
		Args: cobra.NoArgs,
	}
	scratchParent := verify.Flags().String("scratch-directory", os.TempDir(), "`directory` with space for a temporary copy of the state")
	withNodeFiles(verify, func(command *cobra.Command, node *offline.Node, _ []string) error {
		scratchPath, err := os.MkdirTemp(*scratchParent, "cairn-verify-")
		if err != nil {
			return err
		}
		progress := rate.Sometimes{Interval: replayProgressInterval}
		replayed, err := node.VerifyArchive(command.Context(), scratchPath, func(partition offline.ReplayedPartition) {
			progress.Do(func() {
				printProgress(command, "partition %d: batch %d of %d", partition.Partition, partition.BatchHeight, partition.LastBatchHeight)
			})
		})
		if err := errors.Join(err, os.RemoveAll(scratchPath)); err != nil {
			return err
		}
		return printResult(command, map[string]any{"partitions": replayed}, func(output io.Writer) {
			fmt.Fprintln(output, "PARTITION\tVERIFIED BATCHES\tBLOCKS\tOPERATIONS\tUP TO\tHEADER HASH")
			for _, partition := range replayed {
				fmt.Fprintf(output, "%d\t%d\t%d\t%d\t%s\t%s\n",
					partition.Partition, partition.BatchHeight, partition.BlockCount, partition.OperationCount, partition.Time.Format(time.RFC3339), partition.HeaderHash)
			}
		})
	})
	return newCommandGroup("archive", "Check an archive", verify)
}
