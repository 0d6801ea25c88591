package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The directory of "statement --all" holds ID.csv for each chain, and these files. A chain's line is added
// to the progress file once its statement is durable. The summary replaces that file when all are.
const (
	exportPeriodFile   = "period.txt"
	exportProgressFile = "summary.partial"
	exportSummaryFile  = "summary.csv"
	exportSummaryHead  = "chain,rows,opening_balance,closing_balance\n"
	// exportHistoryFile has one resume token per partition, for a batch that follows the period.
	exportHistoryFile = "history.txt"
	// exportReplacedFile is the summary of an export without exportHistoryFile, while that export is repeated.
	exportReplacedFile = "summary.replaced"
	// exportConcurrency is the number of statements in progress, which each failure divides by exportConcurrencyDivisor.
	exportConcurrency        = 16
	exportConcurrencyDivisor = 4
	// exportRetryDelay follows each such failure, so that one brief refusal does not use up every attempt.
	exportRetryDelay      = 2 * time.Second
	periodEndPollInterval = 100 * time.Millisecond
)

var summaryLinePattern = regexp.MustCompile(`^\d+,\d+(,\d+(\.\d+)?){2}\n$`)

type exportReport struct {
	ChainCount int `json:"chains"`
	// ResumedCount is the number of statements that an earlier run had written.
	ResumedCount int    `json:"resumed"`
	Summary      string `json:"summary"`
}

// prepareExport creates directory, or checks that it holds an export of the same period. It returns the summary lines so far.
func prepareExport(directory, period string) (map[client.ChainID]string, error) {
	if err := os.MkdirAll(directory, config.DirectoryMode); err != nil {
		return nil, err
	}
	switch stored, err := os.ReadFile(filepath.Join(directory, exportPeriodFile)); {
	case errors.Is(err, fs.ErrNotExist):
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			return nil, errors.Join(err, fmt.Errorf("%s is not empty and holds no export; choose another directory", directory))
		}
		return map[client.ChainID]string{}, config.WriteFile(filepath.Join(directory, exportPeriodFile), []byte(period), config.PublicFileMode)
	case err != nil:
		return nil, err
	case string(stored) != period:
		return nil, fmt.Errorf("%s holds the statements of %s, expected %s", directory, bytes.TrimSpace(stored), strings.TrimSpace(period))
	}
	lines := map[client.ChainID]string{}
	for _, name := range []string{exportSummaryFile, exportProgressFile} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			text, _, _ := strings.Cut(line, ",")
			if id, err := parseChainID(text); err == nil && summaryLinePattern.MatchString(line) {
				if _, err := os.Stat(filepath.Join(directory, text+".csv")); err == nil {
					lines[id] = line
				}
			}
		}
	}
	return lines, nil
}

// bindExportHistory returns an error unless the statements in lines are from the network's present history,
// which a disaster recovery can change. If directory records no verifiable history, it clears lines and records one.
// The client must have seen the end of the period.
func bindExportHistory(ctx context.Context, network *connection, directory string, lines map[client.ChainID]string) error {
	path := filepath.Join(directory, exportHistoryFile)
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if tokens := strings.Fields(string(stored)); len(lines) > 0 && len(tokens) == network.Genesis().PartitionCount {
		if err := checkExportHistory(ctx, network, directory, tokens); !errors.Is(err, client.ErrInvalidProof) || network.directory.TrustedEpoch == nil {
			return err
		}
		printProgress(network.command, "The history of %s cannot be verified from the trusted epoch, so every statement is written again.", directory)
	}
	var content []byte
	for partition := range client.PartitionID(network.Genesis().PartitionCount) {
		certificate, err := network.GetCertificate(ctx, partition, client.ReadOptions{})
		if err != nil {
			return err
		}
		cursor := apiconv.NewCursor(uint64(certificate.Header.Height), certificate.Header.ComputeHash().String())
		content = fmt.Appendln(content, apiconv.NewPartitionScope(network.Network().ID, partition).FormatToken(cursor))
	}
	clear(lines)
	for _, name := range []string{exportProgressFile, exportSummaryFile} {
		if err := os.Rename(filepath.Join(directory, name), filepath.Join(directory, exportReplacedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return config.WriteFile(path, content, config.PublicFileMode)
}

func checkExportHistory(ctx context.Context, network *connection, directory string, tokens []string) error {
	for index, token := range tokens {
		partition := client.PartitionID(index)
		cursor, err := apiconv.NewPartitionScope(network.Network().ID, partition).ResolveCursor(0, token)
		if err == nil {
			options := client.StreamOptions{ResumeToken: token, Last: client.BatchHeight(cursor.Height + 1)}
			err = network.StreamBatches(ctx, partition, options, func(*client.CertifiedBatch) error { return nil })
		}
		if errors.Is(err, client.ErrInvalidRequest) {
			return fmt.Errorf("%s holds statements of a history that partition %d no longer has; choose another directory (%w)", directory, partition, err)
		}
		if err != nil {
			return fmt.Errorf("compare the history of partition %d with that of %s: %w", partition, directory, err)
		}
	}
	return nil
}

// newLineAppender returns a function that writes one line to output. After a failure, which may
// leave part of a line, it writes nothing more: a bufio.Writer keeps its first error.
func newLineAppender(output io.Writer) func(line string) error {
	writer := bufio.NewWriter(output)
	return func(line string) error {
		_, _ = writer.WriteString(line) // Flush returns the error.
		return writer.Flush()
	}
}

func formatSummary(lines map[client.ChainID]string) []byte {
	content := []byte(exportSummaryHead)
	for _, id := range slices.Sorted(maps.Keys(lines)) {
		content = append(content, lines[id]...)
	}
	return content
}

// waitForPeriodEnd returns once the client has seen a batch of partition at or after time to.
// Its reads are monotonic, so the later ones include every batch of the period, on any node.
func waitForPeriodEnd(ctx context.Context, network *connection, partition client.PartitionID, to time.Time) error {
	for deadline := time.Now().Add(readTimeout); ; {
		position, err := network.GetPosition(ctx, partition, client.ReadOptions{})
		timestampMs := position.GetTimestampMs()
		if err != nil || timestampMs >= to.UnixMilli() {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the period has not ended: it extends to %s, and partition %d is at %s", formatTimestamp(to.UnixMilli()), partition, formatTimestamp(timestampMs))
		}
		if err := async.Sleep(ctx, periodEndPollInterval); err != nil {
			return err
		}
	}
}

// listAllChains returns at least the chains that existed before time to.
func listAllChains(ctx context.Context, network *connection, to time.Time) (ids []client.ChainID, err error) {
	for partition := 0; err == nil && partition < network.Genesis().PartitionCount; partition++ {
		if err := waitForPeriodEnd(ctx, network, client.PartitionID(partition), to); err != nil {
			return nil, err
		}
		err = network.ListChains(ctx, client.PartitionID(partition), client.ReadOptions{}, func(page *cairnv1.ListChainsResponse) error {
			for _, chain := range page.Chains {
				if id := client.ChainID(chain.Id); id != protocol.AdminChain {
					ids = append(ids, id)
				}
			}
			return nil
		})
	}
	slices.Sort(ids)
	return ids, err
}

func runExport(ctx context.Context, network *connection, options client.StatementOptions, directory string) error {
	if options.To.IsZero() {
		return errors.New("--all needs --to, so that every statement has the same end")
	}
	report, err := exportStatements(ctx, network, options, directory)
	if err != nil {
		return err
	}
	return printResult(network.command, report, func(output io.Writer) {
		fmt.Fprintf(output, "statements\t%d\nfrom an earlier run\t%d\nsummary\t%s\n", report.ChainCount, report.ResumedCount, report.Summary)
	})
}

// exportStatements writes the statement of every chain that directory lacks.
func exportStatements(ctx context.Context, network *connection, options client.StatementOptions, directory string) (*exportReport, error) {
	from, to := options.From, options.To
	if to.After(time.Now()) {
		return nil, fmt.Errorf("the period has not ended: it extends to %s", formatTimestamp(to.UnixMilli()))
	}
	period := fmt.Sprintf("network %s from %s to %s\n", network.Genesis().Network().ID, formatTimestamp(max(0, from.UnixMilli())), formatTimestamp(to.UnixMilli()))
	if options.IncludeEvents {
		period = strings.TrimSpace(period) + " with events\n"
	}
	lines, err := prepareExport(directory, period)
	if err != nil {
		return nil, err
	}
	ids, err := listAllChains(ctx, network, to)
	if err != nil {
		return nil, err
	}
	if err := bindExportHistory(ctx, network, directory, lines); err != nil {
		return nil, err
	}
	report := &exportReport{ChainCount: len(ids), ResumedCount: len(lines), Summary: filepath.Join(directory, exportSummaryFile)}
	ids = slices.DeleteFunc(ids, func(id client.ChainID) bool { return lines[id] != "" })
	progressPath := filepath.Join(directory, exportProgressFile)
	if err := config.WriteFile(progressPath, formatSummary(lines), config.PublicFileMode); err != nil {
		return nil, err
	}
	progress, err := os.OpenFile(progressPath, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	appendLine := newLineAppender(progress)
	showProgress, scale := newProgressPrinter(network.command, "statements"), network.Genesis().Scale
	err = exportChains(ctx, ids, func(ctx context.Context, id client.ChainID) error {
		written, err := writeAtomically(filepath.Join(directory, fmt.Sprintf("%d.csv", id)), config.PublicFileMode, func(output io.Writer) (*statementReport, error) {
			return writeStatement(ctx, network, id, options, output)
		})
		if err != nil {
			return fmt.Errorf("chain %d: %w; repeat the command to resume", id, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lines[id] = fmt.Sprintf("%d,%d,%s,%s\n", id, written.RowCount, formatDecimal(uint64(written.OpeningBalance), scale), formatDecimal(uint64(written.ClosingBalance), scale))
		showProgress(uint64(len(lines)-report.ResumedCount), uint64(len(ids)))
		return appendLine(lines[id])
	})
	if err := errors.Join(err, ctx.Err(), progress.Close()); err != nil {
		return nil, err
	}
	if err := config.WriteFile(report.Summary, formatSummary(lines), config.PublicFileMode); err != nil {
		return nil, err
	}
	return report, errors.Join(os.Remove(progressPath), os.RemoveAll(filepath.Join(directory, exportReplacedFile)))
}

// exportChains calls exportChain until it has succeeded for each of ids. Concurrent streams can time out on a slow link,
// so after a node's retryable failure it continues with fewer, down to one.
func exportChains(ctx context.Context, ids []client.ChainID, exportChain func(context.Context, client.ChainID) error) error {
	isExported := make([]bool, len(ids))
	for concurrency := exportConcurrency; ; concurrency /= exportConcurrencyDivisor {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(concurrency)
		for index := 0; index < len(ids) && groupContext.Err() == nil; index++ {
			if !isExported[index] {
				group.Go(func() error {
					err := exportChain(groupContext, ids[index])
					isExported[index] = err == nil
					return err
				})
			}
		}
		err := group.Wait()
		if failure, _ := errors.AsType[*cairnv1.Error](err); !failure.GetRetryable() || concurrency < exportConcurrencyDivisor || async.Sleep(ctx, exportRetryDelay) != nil {
			return err
		}
	}
}
