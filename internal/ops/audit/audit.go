// Package audit checks a network against docs/guarantees.md from the outside: through
// the client API, the histories of load generators and the traces of nodes.
//
// If the nodes hold every batch, the audit replays them from genesis, or from a closing that an
// earlier audit saved. Otherwise it starts from the listed state. All three work while the network is under load.
//
// The package has its own model of the ledger, and must not use the node's execution
// code. It may import client and the packages that define file formats.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// maxViolationsPerCheck bounds the listed violations. All are counted.
	maxViolationsPerCheck = 20
	// maxComparedChains bounds the chain states read from all nodes together, beside one full listing.
	maxComparedChains  = 12_000_000
	maxConcurrentCalls = 128
	// A partition with defaultMinChainsForRanges genesis chains is listed in concurrentRanges ranges of IDs.
	concurrentRanges, defaultMinChainsForRanges = 4, 1 << 18
	historyChunkBytes                           = 4 << 20
	// prefetchBatchCount is the number of batches per partition that wait for the replay.
	prefetchBatchCount = 64
	// tailBatchCount replaces it while the chains of a pruning network are listed.
	tailBatchCount = 1 << 14

	// DefaultNodeTimeout is the default of Options.NodeTimeout.
	DefaultNodeTimeout = 3 * time.Second
	callTimeout        = 15 * time.Second
	// cutTimeout bounds the wait for a partition to certify a batch after a given time.
	cutTimeout   = 5 * time.Second
	pollInterval = 50 * time.Millisecond
	// replayWindow is the ledger time that partitions replay between two exchanges of messages.
	replayWindow = time.Second
)

// Options selects the inputs of an audit. The zero value audits the network alone.
type Options struct {
	// HistoryFiles are in the format of package loadhistory.
	HistoryFiles []string
	// CompleteHistory states that HistoryFiles hold every payment since genesis, which
	// makes any other payment a violation.
	CompleteHistory bool
	// TraceFiles are in the format of package trace, one per node.
	TraceFiles []string
	// ClockSkew bounds the difference between the clocks of nodes and load generators.
	ClockSkew time.Duration
	// NodeTimeout is the wait for a node's status, after which the node stays unchecked.
	NodeTimeout time.Duration
	// At, if not zero, is the time of Report.Ledger, and like the end of a statement it
	// excludes batches with that timestamp. It needs history from genesis or from SincePath.
	At time.Time
	// StateOnly starts from the listed state even if the nodes hold every batch.
	StateOnly bool
	// SincePath, if not empty, is the closing from which the replay starts. With At, the audit ends at that time.
	SincePath string
	// SavePath, if not empty, receives the closing at the time of Report.Ledger if the audit passes.
	SavePath string
	// OnProgress, if not nil, receives the name of each stage, and the position of a long replay.
	OnProgress func(text string)

	// saveInterval replaces defaultSaveInterval.
	saveInterval time.Duration
	// minChainsForRanges replaces defaultMinChainsForRanges.
	minChainsForRanges int
}

// Run audits the network of directory. An error means that the audit could not
// finish. Report.Err tells whether it passed.
func Run(ctx context.Context, directory *netdir.Directory, options Options) (*Report, error) {
	connection, err := netclient.Connect(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	var accounts genesis.Accounts
	accountsPath := filepath.Join(directory.Path, netdir.AccountsFile)
	if _, err := os.Stat(accountsPath); !errors.Is(err, os.ErrNotExist) {
		accounts = genesis.IterateFile(accountsPath)
	}
	return auditSource(ctx, connection, accounts, options)
}

// source is the part of client.Client that an audit uses.
type source interface {
	Genesis() *protocol.Genesis
	ListNodes() []client.Node
	ConnectNode(client.Node) service
	StreamBatches(context.Context, protocol.PartitionID, client.StreamOptions, func(*protocol.CertifiedBatch) error) error
}

// auditor holds the state of one audit.
type auditor struct {
	*findings
	source  source
	options Options
	genesis *protocol.Genesis
	// accounts is nil if the genesis accounts are not available.
	accounts     genesis.Accounts
	pastChannels genesis.PastChannels
	partitions   []*partition
	// callSlots limits the listings in progress to maxConcurrentCalls.
	callSlots chan struct{}
	// hasFullModel reports that the replay starts at genesis or at closing, and not at the listed state.
	hasFullModel bool
	// closing is nil unless the replay starts there. The model then has no counters of recipients.
	closing        *closingFile
	encodedClosing []byte
	progress       replayProgress
}

func auditSource(ctx context.Context, network source, accounts genesis.Accounts, options Options) (report *Report, err error) {
	options.saveInterval = cmp.Or(options.saveInterval, defaultSaveInterval)
	options.minChainsForRanges = cmp.Or(options.minChainsForRanges, defaultMinChainsForRanges)
	a := &auditor{
		findings: newFindings(), source: network, options: options, genesis: network.Genesis(), accounts: accounts,
		callSlots: make(chan struct{}, maxConcurrentCalls),
	}
	for id := range a.genesis.PartitionCount {
		a.partitions = append(a.partitions, newPartition(a, protocol.PartitionID(id)))
	}
	if a.closing, err = selectClosing(&options, a.genesis); err != nil {
		return nil, err
	}
	if a.closing != nil {
		a.report.Since, err = a.closing.getTime(), a.loadClosing()
	} else if options.SavePath != "" && accounts == nil {
		err = fmt.Errorf("the first closing needs the opening balances: put %s in the network directory", netdir.AccountsFile)
	}
	if err == nil {
		err = a.runStages(ctx)
	}
	if errors.Is(err, client.ErrPruned) && a.hasFullModel && !a.needsHistory() {
		options.StateOnly = true
		return auditSource(ctx, network, accounts, options)
	}
	if err != nil {
		return nil, err
	}
	if report = a.buildReport(); report.OK && options.SavePath != "" {
		err = a.saveClosing()
	}
	return report, err
}

// needsHistory reports that the listed state cannot replace a replay.
func (a *auditor) needsHistory() bool {
	return !a.options.At.IsZero() || a.options.SincePath != "" || a.options.SavePath != ""
}

// lacksIdleChannels reports that a channel without counters in the model may have been used since genesis.
func (a *auditor) lacksIdleChannels() bool {
	return a.closing != nil && (!a.closing.hasIdleChannels || a.closing.hasPastChannels && a.accounts == nil)
}

// endsInThePast reports that the replay ends at Options.At, where no node's state can be compared with it.
func (a *auditor) endsInThePast() bool { return a.options.SincePath != "" && !a.options.At.IsZero() }

func (a *auditor) runStages(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, p := range a.partitions {
			p.feed.receiver.Wait()
		}
	}()
	for _, stage := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"reading traces", a.readTraces},
		{"reading client histories", a.readHistories},
		{"querying nodes", a.surveyNodes},
		{"listing chains", a.readState},
		{"replaying batches", a.replayBatches},
	} {
		if a.options.OnProgress != nil {
			a.options.OnProgress(stage.name)
		}
		if err := errors.Join(stage.run(ctx), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
