package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/table"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// defaultOpenConcurrency keeps batches small. 4,096 opens chains 1.5 times as fast, but doubles
	// the p99 of payments, so it suits only a network without them.
	defaultOpenConcurrency = 1024
	// maxConcurrentReads bounds the pending calls that check existing chains.
	maxConcurrentReads = 8
	// openProgressRows is the number of rows between two progress lines.
	openProgressRows = 20_000
)

type openReport struct {
	Opened      int64 `json:"opened"`
	AlreadyOpen int64 `json:"already_open"`
	// Remaining counts the rows that are not known to be open.
	Remaining int64 `json:"remaining"`
}

func readChainRows(network *connection, path string) (rows []chainRow, err error) {
	keyring, err := netdir.OpenKeyring(network.directory.Path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := network.applyTimeout(network.command.Context())
	defer cancel()
	lines, detector := map[client.ChainID]int{}, network.newPrivateKeyDetector(ctx, keyring)
	err = readTable(network.command, path, chainColumns, func(row *table.Row) error {
		parsed, err := parseChainRow(row, lines)
		if err != nil {
			return err
		}
		if err := detector.checkPublicKey(parsed.owner); err != nil {
			return fmt.Errorf("owner: %w", err)
		}
		rows = append(rows, parsed)
		return nil
	})
	if err == nil && len(rows) == 0 {
		err = fmt.Errorf("%s has no chains", path)
	}
	return rows, err
}

// openChainsFromFile opens nothing unless the whole file is valid, and agrees with the
// chains that are already open. It stops at the first failure, and running it again
// completes the work. The timeout applies to each call, so that it does not limit the
// size of the file.
func openChainsFromFile(network *connection, path string, registrar client.Signer, concurrency int) error {
	rows, err := readChainRows(network, path)
	if err != nil {
		return err
	}
	ctx, opener := network.command.Context(), &chainOpener{network: network, registrar: registrar}
	unopened, err := opener.findUnopenedRows(ctx, rows)
	if err == nil {
		err = opener.openRows(ctx, unopened, concurrency)
	}
	report := openReport{Opened: opener.openedCount.Load(), AlreadyOpen: opener.alreadyOpenCount.Load()}
	if report.Remaining = int64(len(rows)) - report.Opened - report.AlreadyOpen; report.Remaining > 0 {
		err = fmt.Errorf("%s: %w; running the command again is safe", path, cmp.Or(err, ctx.Err()))
	}
	return errors.Join(err, printResult(network.command, report, func(output io.Writer) {
		fmt.Fprintf(output, "opened\t%d\nalready open\t%d\nremaining\t%d\n", report.Opened, report.AlreadyOpen, report.Remaining)
	}))
}

// chainOpener opens chains, or proves that they are open with the expected owner and kind.
type chainOpener struct {
	network                       *connection
	registrar                     client.Signer
	openedCount, alreadyOpenCount atomic.Int64
}

// findUnopenedRows checks the chains that a node reports as open, so that a repeated
// command adds no declined operation to each of them. It returns the other rows, in order.
func (o *chainOpener) findUnopenedRows(ctx context.Context, rows []chainRow) ([]chainRow, error) {
	partitions := make([][]chainRow, o.network.Network().PartitionCount)
	for _, row := range rows {
		partition := o.network.Network().PartitionOf(row.id)
		partitions[partition] = append(partitions[partition], row)
	}
	var chunks [][]chainRow
	for _, partitionRows := range partitions {
		chunks = slices.AppendSeq(chunks, slices.Chunk(partitionRows, cairnv1.MaxReadItems))
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for index, chunk := range chunks {
		reads.Go(func() error {
			open, unopened, err := o.splitOpenRows(ctx, chunk)
			chunks[index] = unopened
			if err != nil || len(open) == 0 {
				return err
			}
			return o.checkOpenRows(ctx, open)
		})
	}
	err := reads.Wait()
	unopened := slices.Concat(chunks...)
	slices.SortFunc(unopened, func(a, b chainRow) int { return cmp.Compare(a.line, b.line) })
	return unopened, err
}

// splitOpenRows separates rows, which are of one partition, by a node's unproven answer.
func (o *chainOpener) splitOpenRows(ctx context.Context, rows []chainRow) (open, unopened []chainRow, err error) {
	queries := make([]*cairnv1.ChannelQuery, len(rows))
	for index, row := range rows {
		queries[index] = &cairnv1.ChannelQuery{Chain: uint64(row.id)}
	}
	ctx, cancel := o.network.applyTimeout(ctx)
	defer cancel()
	response, err := o.network.GetChannels(ctx, o.network.Network().PartitionOf(rows[0].id), queries, client.ReadOptions{})
	states := response.GetStates()
	for index, row := range rows {
		if index < len(states) && states[index].Error == nil && states[index].Kind != cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER {
			open = append(open, row)
		} else {
			unopened = append(unopened, row)
		}
	}
	return open, unopened, err
}

// checkOpenRows proves that the chains of rows, which are of one partition, have their owner and kind.
func (o *chainOpener) checkOpenRows(ctx context.Context, rows []chainRow) error {
	ids := make([]client.ChainID, len(rows))
	for index, row := range rows {
		ids[index] = row.id
	}
	ctx, cancel := o.network.applyTimeout(ctx)
	defer cancel()
	chains, err := o.network.GetChains(ctx, o.network.Network().PartitionOf(ids[0]), ids, client.ReadOptions{})
	for index, existing := range chains {
		row, kind := rows[index], apiconv.FormatEnum(existing.GetKind(), "CHAIN_KIND_")
		if existing.GetOwner() != row.owner.String() || kind != row.kind.String() {
			return fmt.Errorf("line %d: chain %d is already open with kind %s and owner %s", row.line, row.id, kind, existing.GetOwner())
		}
		o.alreadyOpenCount.Add(1)
	}
	return err
}

func (o *chainOpener) openRows(ctx context.Context, rows []chainRow, concurrency int) error {
	opens, ctx := errgroup.WithContext(ctx)
	opens.SetLimit(concurrency)
	for index := 0; index < len(rows) && ctx.Err() == nil; index++ {
		if index > 0 && index%openProgressRows == 0 {
			printProgress(o.network.command, "Submitted %d of %d chains.", index, len(rows))
		}
		opens.Go(func() error { return o.openRow(ctx, rows[index]) })
	}
	return opens.Wait()
}

func (o *chainOpener) openRow(ctx context.Context, row chainRow) error {
	operation := client.NewOpenChain(row.id, row.owner, row.kind)
	o.network.SignOperation(operation, o.registrar)
	submitCtx, cancel := o.network.applyTimeout(ctx)
	defer cancel()
	result, err := o.network.Submit(submitCtx, operation, client.SubmitOptions{})
	if err != nil {
		return fmt.Errorf("line %d: %w", row.line, err)
	}
	if result.Status != client.StatusSent {
		return o.checkOpenRows(ctx, []chainRow{row})
	}
	o.openedCount.Add(1)
	return nil
}
