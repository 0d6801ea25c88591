package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
)

type checkpointReport struct {
	Chain              client.ChainID `json:"chain"`
	Height             uint64         `json:"height"`
	BatchHeight        uint64         `json:"batch_height"`
	UnfinishedBlocks   uint64         `json:"unfinished_blocks"`
	UnfinishedMessages uint64         `json:"unfinished_messages"`
	SnapshotBytes      uint64         `json:"snapshot_bytes"`
}

func newChainCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint (ID | --all)",
		Short: "Checkpoint a chain now, instead of at its next scheduled time",
		Args:  cobra.MaximumNArgs(1),
	}
	all := command.Flags().Bool("all", false, "checkpoint every chain that has changed")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		if *all == (len(arguments) == 1) {
			return errors.New("give either a chain ID or --all")
		}
		if *all {
			return checkpointAllChains(ctx, network)
		}
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		checkpoint, err := network.CheckpointChain(ctx, id)
		if err != nil {
			return err
		}
		report := checkpointReport{
			id, checkpoint.Height, checkpoint.BatchHeight, checkpoint.UnfinishedBlocks, checkpoint.UnfinishedMessages, checkpoint.SnapshotBytes,
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "height\t%d\nunfinished blocks\t%d\nunfinished messages\t%d\nsnapshot bytes\t%d\n",
				report.Height, report.UnfinishedBlocks, report.UnfinishedMessages, report.SnapshotBytes)
		})
	})
}

func checkpointAllChains(ctx context.Context, network *connection) error {
	heights := make([]uint64, network.Network().PartitionCount)
	requests, ctx := errgroup.WithContext(ctx)
	for partition := range heights {
		requests.Go(func() error {
			response, err := network.CheckpointPartition(ctx, client.PartitionID(partition))
			if err != nil {
				return fmt.Errorf("partition %d: %w", partition, err)
			}
			heights[partition] = response.BatchHeight
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	return printResult(network.command, map[string]any{"batch_heights": heights}, func(output io.Writer) {
		fmt.Fprintf(output, "Checkpoints cover every chain of %d partitions.\n", len(heights))
	})
}
