package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func newChainCommand() *cobra.Command {
	return newCommandGroup("chain", "Read, open and change chains",
		newChainShowCommand(),
		newChainBalanceCommand(),
		newChainOutboxCommand(),
		newChainWatchCommand(),
		newChainCheckpointCommand(),
		newChainOpenCommand(),
		newChainChangeOwnerCommand(),
		newFreezeCommand("freeze", "Decline a chain's operations while its credits still arrive", client.NewFreeze),
		newFreezeCommand("unfreeze", "End a freeze", client.NewUnfreeze),
		newChainRecoverCommand(),
		newChainCancelRecoveryCommand(),
		newChainCloseCommand(),
		newChainRecordCommand(),
		newChainPublishCommand(),
		newChainQuotaCommand(),
		newChainSubscribersCommand(),
		newChainControlsCommand(),
		newSubscriptionCommand("subscribe", "Subscribe a chain to a publisher's events", client.NewSubscribe),
		newSubscriptionCommand("unsubscribe", "End a chain's subscription to a publisher", client.NewUnsubscribe),
	)
}

// chainRead is a read of the chain that a command's first argument names.
type chainRead struct {
	*connection
	id      protocol.ChainID
	options client.ReadOptions
}

// withChainRead is withConnection for a command that reads one chain.
func withChainRead(command *cobra.Command, run func(ctx context.Context, read chainRead, arguments []string) error) *cobra.Command {
	validator := command.Flags().String("validator", "", "ask only the validator with this `index` or name")
	minBatchHeight := addDecimalFlag(command, "min-batch-height", "the least batch `height` of the chain's partition to accept")
	allowStale := command.Flags().Bool("allow-stale", false, "if no node is current, accept the state of one that is cut off or behind, and print its age")
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		key, err := network.findValidatorKey(*validator)
		if err != nil {
			return err
		}
		options := client.ReadOptions{Validator: key, MinBatchHeight: client.BatchHeight(*minBatchHeight), AllowStale: *allowStale}
		err = run(ctx, chainRead{network, id, options}, arguments)
		if errors.Is(err, client.ErrNotReady) && !*allowStale {
			return fmt.Errorf("%w; --allow-stale accepts an older state", err)
		}
		return err
	})
}

// warnIfStale prints the age of a state that only --allow-stale has made acceptable.
func warnIfStale(command *cobra.Command, position *cairnv1.Position) {
	if position.Stale {
		printProgress(command, "Warning: %s is not current. This state is %v old.", position.Validator, time.Duration(position.AgeMs)*time.Millisecond)
	}
}

type chainReport struct {
	Chain            client.ChainID   `json:"chain"`
	Kind             string           `json:"kind"`
	Owner            string           `json:"owner"`
	Balance          client.Amount    `json:"balance"`
	Held             client.Amount    `json:"held"`
	Available        client.Amount    `json:"available"`
	Status           string           `json:"status"`
	RecoveredOwner   string           `json:"recovered_owner,omitempty"`
	RecoveryTime     string           `json:"recovery_time,omitempty"`
	Height           uint64           `json:"height"`
	BlockHash        string           `json:"block_hash"`
	StateHash        string           `json:"state_hash"`
	CheckpointHeight uint64           `json:"checkpoint_height"`
	OutboxMessages   uint64           `json:"outbox_messages"`
	Subscribers      []client.ChainID `json:"subscribers,omitempty"`
	Partition        uint32           `json:"partition"`
	BatchHeight      uint64           `json:"batch_height"`
	Validator        string           `json:"validator"`
	Stale            bool             `json:"stale"`
	AgeMs            int64            `json:"age_ms"`
}

func newChainShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Show a chain's certified state", Args: cobra.ExactArgs(1)}
	minHeight := addDecimalFlag(command, "min-height", "the least block `height` to accept")
	return withChainRead(command, func(ctx context.Context, read chainRead, _ []string) error {
		read.options.MinHeight = client.BlockHeight(*minHeight)
		response, err := read.GetChain(ctx, read.id, read.options)
		if err != nil {
			return err
		}
		state, position := response.Chain, response.Position
		report := chainReport{
			Chain: read.id, Kind: apiconv.FormatEnum(state.Kind, "CHAIN_KIND_"), Balance: client.Amount(state.Balance),
			Height: state.Height, BlockHash: state.BlockHash, StateHash: state.StateHash, CheckpointHeight: state.CheckpointHeight,
			OutboxMessages: state.OutboxMessages,
			Partition:      position.Partition, BatchHeight: position.BatchHeight, Validator: position.Validator,
			Stale: position.Stale, AgeMs: position.AgeMs,
			Held: client.Amount(state.Held), Available: client.Amount(state.Balance - state.Held),
			Status: apiconv.FormatEnum(cmp.Or(state.Status, cairnv1.ChainStatus_CHAIN_STATUS_ACTIVE), "CHAIN_STATUS_"),
		}
		if state.RecoveryTimeMs != 0 {
			report.RecoveredOwner, report.RecoveryTime = protocol.PublicKeyPrefix+state.RecoveredOwner, formatTimestamp(state.RecoveryTimeMs)
		}
		if state.Owner != "" {
			report.Owner = protocol.PublicKeyPrefix + state.Owner
		}
		warnIfStale(command, position)
		for _, subscriber := range state.Subscribers {
			report.Subscribers = append(report.Subscribers, client.ChainID(subscriber))
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "chain\t%d (%s)\nowner\t%s\n", report.Chain, report.Kind, report.Owner)
			fmt.Fprintf(output, "balance\t%d (%s)\n", report.Balance, formatAmount(read.Genesis(), state.Balance))
			if state.Held > 0 {
				fmt.Fprintf(output, "held\t%d (%s)\n", report.Held, formatAmount(read.Genesis(), state.Held))
				fmt.Fprintf(output, "available\t%d (%s)\n", report.Available, formatAmount(read.Genesis(), uint64(report.Available)))
			}
			fmt.Fprintf(output, "status\t%s\n", report.Status)
			if report.RecoveryTime != "" {
				fmt.Fprintf(output, "recovery\t%s becomes the owner at %s\n", report.RecoveredOwner, report.RecoveryTime)
			}
			fmt.Fprintf(output, "height\t%d\nstate hash\t%s\n", report.Height, report.StateHash)
			fmt.Fprintf(output, "checkpoint height\t%d\noutbox messages\t%d\n", report.CheckpointHeight, report.OutboxMessages)
			fmt.Fprintf(output, "subscribers\t%v\n", report.Subscribers)
			fmt.Fprintf(output, "read from\t%s at batch %d of partition %d\n", report.Validator, report.BatchHeight, report.Partition)
		})
	})
}

func newChainOutboxCommand() *cobra.Command {
	command := &cobra.Command{Use: "outbox ID", Short: "List a chain's unacknowledged messages", Args: cobra.ExactArgs(1)}
	return withChainRead(command, func(ctx context.Context, read chainRead, _ []string) error {
		outbox, err := read.ListOutbox(ctx, read.id, nil, read.options)
		if err != nil {
			return err
		}
		warnIfStale(command, outbox.Position)
		for outbox.HasMore && len(outbox.Entries) > 0 {
			page, err := read.ListOutbox(ctx, read.id, outbox.Entries[len(outbox.Entries)-1].Message, read.options)
			if err != nil {
				return err
			}
			outbox.Entries, outbox.HasMore = append(outbox.Entries, page.Entries...), page.HasMore
		}
		return printResult(command, apiconv.MessageJSON{Message: outbox}, func(output io.Writer) {
			fmt.Fprintln(output, "RECIPIENT\tSEQUENCE\tKIND\tAMOUNT\tBLOCK\tAGE\tOPERATION")
			for _, entry := range outbox.Entries {
				message := entry.Message
				fmt.Fprintf(output, "%d\t%d\t%s\t%d\t%d\t%v\t%s\n", message.Recipient, message.Sequence, apiconv.FormatEnum(message.Kind, "MESSAGE_KIND_"),
					message.Amount, entry.BlockHeight, time.Since(time.UnixMilli(entry.TimestampMs)).Round(time.Millisecond), message.OperationId)
			}
		})
	})
}
