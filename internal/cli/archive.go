package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

const replayProgressInterval = 2 * time.Second

func newArchiveCommand() *cobra.Command {
	return newCommandGroup("archive", "Initialize a history store, check an archive, or rebuild a network from its store",
		newArchiveInitStoreCommand(), newArchiveVerifyCommand(), newArchiveRecoverCommand())
}

func newArchiveInitStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init-store URL",
		Short: "Make a directory a history store",
		Long: "Make an existing directory a history store. Archives write to no other directory, so that a mount point whose file system\n" +
			"is missing never counts as a copy. Run it once, while that file system is mounted, and never from a start script.",
		Example: "  cairn archive init-store file:///mnt/history",
		Args:    cobra.ExactArgs(1),
	}
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		address := arguments[0]
		if err := historystore.InitializeDirectory(command.Context(), address); err != nil {
			return err
		}
		return printResult(command, map[string]any{"url": address}, func(output io.Writer) {
			fmt.Fprintf(output, "%s is a history store.\n", address)
		})
	}
	return command
}

// newProgressPrinter returns a function that prints, at intervals, how many items are done and how long the rest takes.
func newProgressPrinter(command *cobra.Command, items string) func(doneCount, totalCount uint64) {
	sometimes, startTime := &rate.Sometimes{Interval: replayProgressInterval}, time.Now()
	return func(doneCount, totalCount uint64) {
		if elapsed := time.Since(startTime); doneCount > 0 && elapsed >= replayProgressInterval {
			remaining := time.Duration(float64(elapsed) * float64(totalCount-doneCount) / float64(doneCount))
			sometimes.Do(func() {
				printProgress(command, "%d of %d %s, about %s left", doneCount, totalCount, items, remaining.Round(time.Second))
			})
		}
	}
}

// verifiedPeriods is the content of the file of "archive verify --progress-file".
type verifiedPeriods struct {
	Network protocol.Hash               `json:"network"`
	Periods []offline.ReplayedPartition `json:"periods"`
}

// useProgressFile makes options skip the periods in the file at path, and add the others to it.
func useProgressFile(path string, network protocol.Hash, options *offline.VerifyOptions) error {
	verified := verifiedPeriods{Network: network}
	content, err := os.ReadFile(path)
	if len(content) > 0 {
		err = json.Unmarshal(content, &verified)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--progress-file: %w", err)
	}
	if verified.Network != network {
		return fmt.Errorf("--progress-file %s belongs to network %s, expected %s", path, verified.Network, network)
	}
	options.Verified = verified.Periods
	options.OnPeriod = func(period offline.ReplayedPartition) error {
		verified.Periods = append(verified.Periods, period)
		content, err := json.Marshal(verified)
		if err != nil {
			return err
		}
		return config.WriteFile(path, content, config.PublicFileMode)
	}
	return nil
}

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Re-execute an archive's history, or a period of it",
		Long: "Re-execute the batches of an archive and of its history stores, and check every certificate, state hash and owner\n" +
			"signature. Partitions, and the periods between stored snapshots, run in parallel. The archive may be running.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	scratchParent := flags.String("scratch-directory", os.TempDir(), "`directory` with space for temporary copies of the state")
	fromText := flags.String("from", "", "start at the last snapshot before this day or `time` (default: genesis)")
	toText := flags.String("to", "", "last day of the period, or the `time` just after it (default: the last stored batch)")
	progressPath := flags.String("progress-file", "", "record the verified periods in this `file`, and skip those that it lists")
	return withNodeFiles(command, func(command *cobra.Command, node *offline.Node, _ []string) error {
		from, fromErr := parseTime("--from", *fromText, 0)
		to, toErr := parseTime("--to", *toText, 24*time.Hour)
		options, err := offline.VerifyOptions{From: from, To: to, OnProgress: newProgressPrinter(command, "batches")}, errors.Join(fromErr, toErr)
		if err == nil && *progressPath != "" {
			err = useProgressFile(*progressPath, node.Verifier.Network().ID, &options)
		}
		if err == nil {
			options.ScratchPath, err = os.MkdirTemp(*scratchParent, "cairn-verify-")
		}
		if err != nil {
			return err
		}
		replayed, err := node.VerifyArchive(command.Context(), options)
		if err := errors.Join(err, os.RemoveAll(options.ScratchPath)); err != nil {
			return err
		}
		return printResult(command, map[string]any{"partitions": replayed}, func(output io.Writer) {
			fmt.Fprintln(output, "PARTITION\tVERIFIED BATCHES\tBLOCKS\tOPERATIONS\tUP TO\tHEADER HASH")
			for _, partition := range replayed {
				fmt.Fprintf(output, "%d\t%s\t%d\t%d\t%s\t%s\n", partition.Partition, protocol.NewBatchRanges(partition.StartHeight+1, partition.BatchHeight),
					partition.BlockCount, partition.OperationCount, partition.Time.Format(time.RFC3339), partition.HeaderHash)
			}
		})
	})
}

func newArchiveRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Find the latest state that the history stores can rebuild after every disk is lost",
		Long: "Verify the history stores from their latest snapshots, and print the latest batches at which all partitions agree.\n" +
			"Payments that were confirmed later are lost. With --apply, move all later objects aside, so that new archives start there.",
		Args: cobra.NoArgs,
	}
	beforeText := command.Flags().String("before", "", "recover only the batches before this `time`")
	shouldApply := command.Flags().Bool("apply", false, "make the stores end at those batches; every node must be stopped")
	return withNodeFiles(command, func(command *cobra.Command, node *offline.Node, _ []string) error {
		before, err := parseTime("--before", *beforeText, 0)
		if err == nil && *shouldApply {
			err = node.CheckNetworkStopped(command.Context())
		}
		if err != nil {
			return err
		}
		var result struct {
			*offline.Recovery
			DiscardedDirectory string `json:"discarded_directory,omitempty"`
			RecoveryID         string `json:"recovery_id,omitempty"`
		}
		if result.Recovery, err = node.PlanRecovery(command.Context(), before); err == nil && *shouldApply {
			result.DiscardedDirectory, err = result.Apply(command.Context())
			result.RecoveryID = computeRecoveryID(result.ListLastBatches())
		}
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) {
			printRecovery(output, result.Recovery, result.DiscardedDirectory, result.RecoveryID)
		})
	})
}

func printRecovery(output io.Writer, recovery *offline.Recovery, discardedDirectory, recoveryID string) {
	fmt.Fprintln(output, "PARTITION\tSNAPSHOT\tLAST BATCH\tTIME\tDISCARDED BATCHES\tNEWEST RECOVERABLE OPERATION")
	for _, partition := range recovery.Partitions {
		newest := "none since the snapshot"
		if operation := partition.LastOperation; operation != nil {
			newest = fmt.Sprintf("%s of chain %d at %s", operation.ID, operation.Chain, formatTimestamp(operation.Time.UnixMilli()))
		}
		fmt.Fprintf(output, "%d\t%d\t%d\t%s\t%d\t%s\n",
			partition.Partition, partition.SnapshotHeight, partition.BatchHeight, formatTimestamp(partition.Time.UnixMilli()), partition.DiscardedBatchCount, newest)
	}
	fmt.Fprintf(output, "\nEvery payment that was sent before %s is kept. Later ones are kept up to the last batch of the sender's partition.\n",
		formatTimestamp(recovery.CompleteBefore.UnixMilli()))
	fmt.Fprintf(output, "Every payment that was sent at or after %s is lost. The committee is that of epoch %d.\n", formatTimestamp(recovery.Time.UnixMilli()), recovery.Epoch)
	if discardedDirectory == "" {
		fmt.Fprintln(output, "Nothing was changed. To continue from this state, repeat the command with --apply.")
	} else {
		fmt.Fprintf(output, "The later objects are now in %s of each store. Start the nodes on empty disks, and run \"cairn resume propose --recovery-id %s\".\n",
			discardedDirectory, recoveryID)
	}
}
