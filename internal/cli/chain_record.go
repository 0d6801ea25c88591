package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
)

func newChainRecordCommand() *cobra.Command {
	return newCommandGroup("record", "Read and write a chain's key-value records",
		newOwnerCommand("set ID KEY VALUE", "Write a record", func(id client.ChainID, arguments []string) (*client.Operation, error) {
			return client.NewSetRecord(id, []byte(arguments[1]), []byte(arguments[2])), nil
		}),
		newOwnerCommand("delete ID KEY", "Delete a record", func(id client.ChainID, arguments []string) (*client.Operation, error) {
			return client.NewDeleteRecord(id, []byte(arguments[1])), nil
		}),
		newRecordGetCommand(),
		newRecordListCommand(),
	)
}

func newRecordGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get ID KEY", Short: "Print a record's value unchanged, or in base64 with --json", Args: cobra.ExactArgs(2)}
	return withChainRead(command, func(ctx context.Context, read chainRead, arguments []string) error {
		record, err := read.GetRecord(ctx, read.id, []byte(arguments[1]), read.options)
		if err != nil {
			return err
		}
		warnIfStale(command, record.Position)
		// The table writer would expand the value's tabs.
		printErr := printResult(command, apiconv.MessageJSON{Message: record}, func(io.Writer) { _, err = command.OutOrStdout().Write(record.Value) })
		return errors.Join(err, printErr)
	})
}

func newRecordListCommand() *cobra.Command {
	type recordSummary struct {
		Key        []byte `json:"key"`
		ValueBytes int    `json:"value_bytes"`
	}
	command := &cobra.Command{Use: "list ID", Short: "List the keys of a chain's records, in base64 with --json", Args: cobra.ExactArgs(1)}
	return withChainRead(command, func(ctx context.Context, read chainRead, _ []string) error {
		records := []recordSummary{}
		for token, hasMore := []byte(nil), true; hasMore; hasMore = len(token) > 0 {
			page, err := read.ListRecords(ctx, read.id, token, read.options)
			if err != nil {
				return err
			}
			warnIfStale(command, page.Position)
			for _, record := range page.Records {
				records = append(records, recordSummary{record.Key, len(record.Value)})
			}
			token = page.NextPageToken
		}
		return printResult(command, map[string]any{"records": records}, func(output io.Writer) {
			fmt.Fprintln(output, "KEY\tVALUE BYTES")
			for _, record := range records {
				fmt.Fprintf(output, "%q\t%d\n", record.Key, record.ValueBytes)
			}
		})
	})
}
