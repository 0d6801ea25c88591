package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const watchRetryReportInterval = 10 * time.Second

func newChainWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch (ID | --partition P)",
		Short: "Print the payments and events of a chain or a partition as they are certified",
		Long: "Print the payments and events of a chain or a partition as they are certified.\n" +
			"Each line starts with a cursor: the batch height, the chain or partition, the network, and a hash of the history.\n" +
			"After the last line of a batch, pass it to --cursor to resume.\n" +
			"With --json, the output is one JSON document per batch, and resume_token is the cursor.",
		Args: cobra.MaximumNArgs(1),
	}
	partition := command.Flags().Uint16("partition", 0, "watch every chain of this partition")
	cursor := command.Flags().String("cursor", "", "start after this `cursor` or batch height; 0 is genesis (default: the current height)")
	follow := command.Flags().Bool("follow", true, "wait for new blocks instead of stopping at the current height")
	return withConnection(command, 0, func(ctx context.Context, network *connection, arguments []string) (err error) {
		watchesChain := len(arguments) == 1
		if command.Flags().Changed("partition") == watchesChain {
			return errors.New("give either a chain ID or --partition")
		}
		var id client.ChainID
		watched := client.PartitionID(*partition)
		if watchesChain {
			if id, err = parseChainID(arguments[0]); err != nil {
				return err
			}
			watched = network.Network().PartitionOf(id)
		}
		var reportedAt time.Time
		options := client.StreamOptions{ResumeToken: *cursor, Follow: *follow, OnRetry: func(cause error) {
			if time.Since(reportedAt) >= watchRetryReportInterval {
				reportedAt = time.Now()
				printProgress(command, "No node can continue the watch now, so it waits: %v", cause)
			}
		}}
		if height, err := strconv.ParseUint(*cursor, 10, 64); err == nil {
			options.After, options.ResumeToken = client.BatchHeight(height), ""
		} else if *cursor == "" && command.Flags().Changed("cursor") {
			return errors.New("--cursor is empty, expected a cursor or a batch height")
		}
		if !command.Flags().Changed("cursor") {
			if options.After, err = network.GetBatchHeight(ctx, watched, client.ReadOptions{}); err != nil {
				return err
			}
			printProgress(command, "Watching from cursor %d.", options.After)
		}
		if watchesChain {
			err = network.WatchChain(ctx, id, options, func(update client.ChainUpdate) error {
				return printBlocks(command, uint64(update.Cursor), update.ResumeToken, update.Timestamp, update.Blocks)
			})
		} else {
			err = network.StreamBatches(ctx, watched, options, func(certified *client.CertifiedBatch) error {
				batch := client.DescribeBatch(certified)
				return printBlocks(command, batch.Height, client.FormatResumeToken(certified), time.UnixMilli(batch.TimestampMs), batch.Blocks)
			})
		}
		if *follow && ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt or --timeout is the normal end of a watch.
		}
		return err
	})
}

func printBlocks(command *cobra.Command, height uint64, token string, timestamp time.Time, blocks []*cairnv1.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	update := &cairnv1.WatchChainResponse{BatchHeight: height, ResumeToken: token, TimestampMs: timestamp.UnixMilli(), Blocks: blocks}
	return printResult(command, apiconv.MessageJSON{Message: update}, func(output io.Writer) {
		for _, block := range blocks {
			prefix := fmt.Sprintf("%s %s chain %d", token, formatTimestamp(update.TimestampMs), block.Chain)
			for _, message := range block.Consumed {
				fmt.Fprintf(output, "%s received from %d: %s\n", prefix, message.Sender, formatMessage(message))
			}
			for _, executed := range block.Operations {
				fmt.Fprintf(output, "%s executed %s %s: %s%s\n", prefix, apiconv.FormatEnum(executed.Operation.Kind, "OPERATION_KIND_"),
					executed.Operation.Id, cmp.Or(executed.DeclineReason, "applied"), formatAccountFields(executed))
			}
			for _, message := range block.Outgoing {
				fmt.Fprintf(output, "%s sent to %d: %s\n", prefix, message.Recipient, formatMessage(message))
			}
		}
	})
}

func formatMessage(message *cairnv1.Message) string {
	return fmt.Sprintf("%s amount=%d payer=%d id=%s data=%q",
		apiconv.FormatEnum(message.Kind, "MESSAGE_KIND_"), message.Amount, message.Payer, message.OperationId, message.Data)
}

// formatAccountFields returns what the account rules add to an operation, with a space before each field.
func formatAccountFields(executed *cairnv1.ExecutedOperation) (text string) {
	addField := func(isPresent bool, format string, values ...any) {
		if isPresent {
			text += " " + fmt.Sprintf(format, values...)
		}
	}
	operation := executed.Operation
	addField(operation.Hold != "", "hold=%s", operation.Hold)
	addField(operation.DeadlineMs != 0, "amount=%d deadline=%s", protocol.SumLegs(apiconv.ParseLegs(operation.Legs)), formatTimestamp(operation.DeadlineMs))
	addField(executed.RecoveryTimeMs != 0, "owner=%s%s from=%s", protocol.PublicKeyPrefix, operation.Owner, formatTimestamp(executed.RecoveryTimeMs))
	addField(len(operation.IdempotencyKey) > 0, "idempotency_key=%q", operation.IdempotencyKey)
	addField(executed.FirstId != "", "first_id=%s", executed.FirstId)
	return text
}
