// Package bench measures a network's rejoin time and capacity under generated load.
// It may import loadgen, localnet, deploy, client and the packages below them.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/breakdown"
	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// connectTimeout bounds the wait for the streams of the load's clients.
const connectTimeout = 10 * time.Second

// DefaultLatencyLimit is the settlement p99 that no 10 s window of a valid run exceeds.
const DefaultLatencyLimit = 500 * time.Millisecond

// pollInterval is the period at which the progress of the local generator is read.
const pollInterval = 25 * time.Millisecond

// Config describes the network and the load of a benchmark.
type Config struct {
	// Path is the directory of a running network.
	Path string
	// Local controls the network's processes. It is nil if they run on other machines.
	Local *localnet.Network
	// Profile is the traffic mix. Each benchmark sets the duration.
	Profile     loadgen.Profile
	ClientCount int
	// WorkerAddresses, if not empty, are the load workers that submit the payments instead of this process.
	WorkerAddresses []string
	LatencyLimit    time.Duration
	// Timeout bounds each rejoin, each replay and each wait for the network to be idle.
	Timeout time.Duration
	// Age, if positive, is the duration of load whose state the network is given before the measurement.
	Age time.Duration
	// Readers applies to the loads that are measured.
	Readers ReaderOptions
	// HistoryPath, if set, is the file that receives the history of all load.
	HistoryPath string
	// Progress receives one line per step.
	Progress io.Writer
}

// Session runs one benchmark on a network.
type Session struct {
	config    Config
	directory *netdir.Directory
	// controller is nil if only the operator can stop and start the nodes.
	controller nodeController
	client     *client.Client
	target     *loadgen.Target
	accounts   []loadgen.Account
	history    *loadhistory.Writer

	monitor   *monitor
	diagnosis *diagnosis
	collector *breakdown.Collector
	// balances is nil until the measurement begins.
	balances  *balanceModel
	credits   creditSampler
	forgeries forger
	readers   readerState
	records   *recordSampler
	// tasks observe the network, and loadTasks the current load. stopTasks ends taskContext, in which both make their calls.
	tasks, loadTasks sync.WaitGroup
	taskContext      context.Context
	stopTasks        context.CancelFunc

	// runCount is the number of loads that the session has started.
	runCount uint64
	// observedUntil is the time after which a restart of a remote node is a new wipe.
	observedUntil time.Time
}

// Open connects to the network of config. The caller must close the Session.
func Open(ctx context.Context, config Config) (*Session, error) {
	s := &Session{config: config, observedUntil: time.Now(), stopTasks: func() {}}
	if err := s.openResources(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Session) openResources(ctx context.Context) (err error) {
	if s.directory, err = netdir.Open(s.config.Path); err != nil {
		return err
	}
	if s.config.Local != nil {
		s.controller = localController{s.config.Local}
	} else if controller, err := deploy.OpenController(s.config.Path); err == nil {
		s.controller = controller
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.client, err = netclient.Connect(ctx, s.directory); err != nil {
		return err
	}
	if s.target, err = loadgen.OpenTarget(ctx, s.config.Path, loadgen.TargetOptions{ClientCount: s.config.ClientCount}); err != nil {
		return err
	}
	if s.accounts, err = s.target.ListAccounts(ctx); err != nil {
		return err
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_ = s.target.OpenStreams(connectContext) // The load opens any remaining stream, and its latency then shows that.
	partitionCount := s.directory.Genesis.PartitionCount
	s.collector = breakdown.NewCollector(&s.directory.Genesis.Parameters, slices.Concat(s.listValidators()...))
	s.monitor = newMonitor(slices.Concat(s.listValidators()...), partitionCount, baseLagLimit+s.config.LatencyLimit, s.fetchStatus)
	s.diagnosis = newDiagnosis(s.monitor, s.controller, &s.directory.Genesis.Parameters)
	s.credits.fetchPayment, s.credits.getClockLead = s.fetchProvenPayment, s.monitor.getClockLead
	s.credits.lookups.SetLimit(maxPendingReceipts)
	s.forgeries.target = s.target
	s.records = newRecordSampler(s.client, s.directory)
	if s.config.HistoryPath != "" {
		s.history, err = loadhistory.OpenWriter(s.config.HistoryPath)
	}
	return err
}

// Close closes the connections and completes the history file.
func (s *Session) Close() error {
	s.stopTasks()
	s.tasks.Wait()
	if s.client != nil {
		s.client.Close()
	}
	if s.target != nil {
		s.target.Close()
	}
	if s.history != nil {
		return s.history.Close()
	}
	return nil
}

// NetworkSize describes the measured network.
type NetworkSize struct {
	Validators int `json:"validators"`
	Nodes      int `json:"nodes"`
	Partitions int `json:"partitions"`
	Chains     int `json:"chains"`
}

// DescribeNetwork returns the size of the session's network.
func (s *Session) DescribeNetwork() NetworkSize {
	return NetworkSize{len(s.listValidators()), len(s.directory.Nodes), s.directory.Genesis.PartitionCount, max(len(s.accounts), int(s.directory.Genesis.ChainCount))}
}

// listValidators returns the nodes of each validator, in the order of the nodes file.
func (s *Session) listValidators() [][]netdir.Node {
	var validators [][]netdir.Node
	indexes := map[client.PublicKey]int{}
	for _, node := range s.directory.Nodes {
		if index, found := indexes[node.Key]; found {
			validators[index] = append(validators[index], node)
		} else if !node.Archive {
			indexes[node.Key] = len(validators)
			validators = append(validators, []netdir.Node{node})
		}
	}
	return validators
}

func (s *Session) printStep(format string, arguments ...any) {
	fmt.Fprintln(s.config.Progress, fmt.Sprintf(format, arguments...))
}

// checkLatency returns an error if a window of report exceeds the latency limit.
func (s *Session) checkLatency(report *loadgen.Report) error {
	if report.WorstWindowP99 > s.config.LatencyLimit.Seconds()*1000 {
		return fmt.Errorf("the worst window's p99 is %.0f ms, expected at most %s", report.WorstWindowP99, s.config.LatencyLimit)
	}
	return nil
}
