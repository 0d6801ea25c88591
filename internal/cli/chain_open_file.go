package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/table"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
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
// first failure, and running it again completes the work. The timeout applies to each
// row, so that it does not limit the size of the file.
func openChainsFromFile(network *connection, path string, registrar client.Signer) error {
	rows, err := readChainRows(network.command, path)
	if err != nil {
		return err
	}
	ctx := network.command.Context()
	isOpen, err := findOpenChains(ctx, network, rows)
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
			switch isNew, err := openChainRow(ctx, network, rows[index], isOpen[rows[index].id], registrar); {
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

// findOpenChains returns the chains of rows that a node reports as open, so that a
// repeated command adds no declined operation to each of them.
func findOpenChains(ctx context.Context, network *connection, rows []chainRow) (map[client.ChainID]bool, error) {
	queries := map[client.PartitionID][]*cairnv1.ChannelQuery{}
	for _, row := range rows {
		partition := network.Network().PartitionOf(row.id)
		queries[partition] = append(queries[partition], &cairnv1.ChannelQuery{Chain: uint64(row.id)})
	}
	isOpen := map[client.ChainID]bool{}
	for partition := range queries {
		for chunk := range slices.Chunk(queries[partition], cairnv1.MaxChannelQueries) {
			callCtx, cancel := network.applyTimeout(ctx)
			response, err := network.GetChannels(callCtx, partition, chunk, client.ReadOptions{})
			if cancel(); err != nil {
				return nil, err
			}
			for index, state := range response.States[:min(len(response.States), len(chunk))] {
				isOpen[client.ChainID(chunk[index].Chain)] = state.Error == nil && state.Kind != cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER
			}
		}
	}
	return isOpen, nil
}

// openChainRow opens a chain, or proves that it is open with the row's owner and kind.
func openChainRow(ctx context.Context, network *connection, row chainRow, isOpen bool, registrar client.Signer) (isNew bool, err error) {
	ctx, cancel := network.applyTimeout(ctx)
	defer cancel()
	if !isOpen {
		operation := client.NewOpenChain(row.id, row.owner, row.kind)
		network.SignOperation(operation, registrar)
		result, err := network.Submit(ctx, operation, client.SubmitOptions{})
		if err != nil || result.Status == client.StatusSent {
			return true, err
		}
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
