package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type balanceReport struct {
	Chain       client.ChainID `json:"chain"`
	Balance     client.Amount  `json:"balance"`
	Held        client.Amount  `json:"held"`
	Available   client.Amount  `json:"available"`
	Status      string         `json:"status"`
	Height      uint64         `json:"height"`
	Partition   uint32         `json:"partition"`
	BatchHeight uint64         `json:"batch_height"`
	Stale       bool           `json:"stale"`
}

func newChainBalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "balance ID...", Short: "Show the balances of any number of chains", Args: cobra.MinimumNArgs(1),
		Example: "  cairn chain balance 7 8 9\n  xargs cairn chain balance < merchants.txt",
	}
	return withChainRead(command, func(ctx context.Context, read chainRead, arguments []string) (err error) {
		ids := make([]client.ChainID, len(arguments))
		for index, argument := range arguments {
			if ids[index], err = parseChainID(argument); err != nil {
				return err
			}
			if read.options.MinBatchHeight > 0 && read.Network().PartitionOf(ids[index]) != read.Network().PartitionOf(read.id) {
				return fmt.Errorf("--min-batch-height applies to one partition, but chains %d and %d are in different ones", read.id, ids[index])
			}
		}
		balances, err := read.GetBalances(ctx, ids, read.options)
		if err != nil {
			return err
		}
		var result struct {
			Balances []balanceReport `json:"balances"`
		}
		isWarned := map[*cairnv1.Position]bool{}
		for index, balance := range balances {
			position := balance.Position
			if !isWarned[position] {
				isWarned[position] = true
				warnIfStale(command, position)
			}
			result.Balances = append(result.Balances, balanceReport{
				Chain: ids[index], Balance: balance.Amount, Held: balance.Held, Available: balance.Amount - balance.Held, Height: uint64(balance.Height),
				Partition: position.Partition, BatchHeight: position.BatchHeight, Stale: position.Stale,
				Status: apiconv.FormatEnum(cmp.Or(balance.Status, cairnv1.ChainStatus_CHAIN_STATUS_ACTIVE), "CHAIN_STATUS_"),
			})
		}
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintln(output, "CHAIN\tBALANCE\tAVAILABLE\tHEIGHT\tSTATUS")
			for _, report := range result.Balances {
				fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%s\n", report.Chain, formatAmount(read.Genesis(), uint64(report.Balance)),
					formatAmount(read.Genesis(), uint64(report.Available)), report.Height, report.Status)
			}
		})
	})
}
