package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/table"
)

const (
	maxConcurrentOpens = 1024
	// openProgressRows is the number of rows between two progress lines.
	openProgressRows = 20_000
)

type openReport struct {
	Opened      int64 `json:"opened"`
	AlreadyOpen int64 `json:"already_open"`
	// Remaining counts the rows that are not known to be open.
	Remaining int64 `json:"remaining"`
}

func readChainRows(command *cobra.Command, path string) (rows []chainRow, err error) {
	lines := map[client.ChainID]int{}
	err = readTable(command, path, chainColumns, func(row *table.Row) error {
		parsed, err := parseChainRow(row, lines)
		rows = append(rows, parsed)
		return err
	})
	if err == nil && len(rows) == 0 {
		err = fmt.Errorf("%s has no chains", path)
	}
	return rows, err
}

// openChainsFromFile opens nothing unless the whole file is valid. It stops at the
// first failure, and running it again completes the work.
func openChainsFromFile(ctx context.Context, network *connection, path string, registrar client.Signer) error {
	rows, err := readChainRows(network.command, path)
	if err != nil {
		return err
	}
	var openedCount, alreadyOpenCount atomic.Int64
	opens, ctx := errgroup.WithContext(ctx)
	opens.SetLimit(maxConcurrentOpens)
	for index := 0; index < len(rows) && ctx.Err() == nil; index++ {
		if index > 0 && index%openProgressRows == 0 {
			printProgress(network.command, "Submitted %d of %d chains.", index, len(rows))
		}
		opens.Go(func() error {
			switch isNew, err := openChainRow(ctx, network, rows[index], registrar); {
			case err != nil:
				return fmt.Errorf("%s: line %d: %w", path, rows[index].line, err)
			case isNew:
				openedCount.Add(1)
			default:
				alreadyOpenCount.Add(1)
			}
			return nil
		})
	}
	err = opens.Wait()
	report := openReport{Opened: openedCount.Load(), AlreadyOpen: alreadyOpenCount.Load()}
	if report.Remaining = int64(len(rows)) - report.Opened - report.AlreadyOpen; report.Remaining > 0 {
		err = fmt.Errorf("%w; running the command again is safe", cmp.Or(err, ctx.Err()))
	}
	return errors.Join(err, printResult(network.command, report, func(output io.Writer) {
		fmt.Fprintf(output, "opened\t%d\nalready open\t%d\nremaining\t%d\n", report.Opened, report.AlreadyOpen, report.Remaining)
	}))
}

func openChainRow(ctx context.Context, network *connection, row chainRow, registrar client.Signer) (isNew bool, err error) {
	operation := client.NewOpenChain(row.id, row.owner, row.kind)
	network.SignOperation(operation, registrar)
	result, err := network.Submit(ctx, operation, client.SubmitOptions{})
	if err != nil || result.Status == client.StatusSent {
		return true, err
	}
	existing, err := network.GetChain(ctx, row.id, client.ReadOptions{})
	if err != nil {
		return false, err
	}
	if kind := apiconv.FormatEnum(existing.Chain.Kind, "CHAIN_KIND_"); existing.Chain.Owner != row.owner.String() || kind != row.kind.String() {
		err = fmt.Errorf("chain %d is already open with kind %s and owner %s", row.id, kind, existing.Chain.Owner)
	}
	return false, err
}
