// Package demo runs Cairn's hardest ordinary case on local processes: every
// validator is restored from checkpoints while thousands of payments are
// undelivered and the batches that sent them are pruned (F1). It may import the
// other tools and client.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The size of the scenario.
const (
	ValidatorCount = 4
	// The merchant sends HeldPaymentCount payments to chains 1 to RecipientCount.
	HeldPaymentCount = 4000
	RecipientCount   = 900

	merchant           protocol.ChainID = 0
	chainCount                          = 8000
	stateBytes                          = 64 << 20
	initialBalance                      = 1_000_000_000
	warmUpPaymentCount                  = 10_000
	pollInterval                        = 50 * time.Millisecond
)

// Restore is the measurement of one validator's rejoin.
type Restore struct {
	Validator             string  `json:"validator"`
	Seconds               float64 `json:"seconds"`
	DownloadedBytes       uint64  `json:"downloaded_bytes"`
	RebuiltOutboxMessages uint64  `json:"rebuilt_outbox_messages"`
}

// Result holds the measurements of a run in which every check passed.
type Result struct {
	Seed               uint64    `json:"seed,string"`
	PaymentsPerSecond  float64   `json:"payments_per_second"`
	UnfinishedBlocks   uint64    `json:"unfinished_blocks"`
	UnfinishedMessages uint64    `json:"unfinished_messages"`
	Restores           []Restore `json:"restores"`
	DeliveredPayments  int       `json:"delivered_payments"`
	DeliverySeconds    float64   `json:"delivery_seconds"`
}

type scenario struct {
	network   *localnet.Network
	directory *netdir.Directory
	client    *client.Client
	keyring   *netdir.Keyring
	random    *rand.Rand
	progress  io.Writer
	result    Result

	// heldPayments holds each undelivered payment by operation ID.
	// lastSendingBatch is the latest batch that sent one.
	heldPayments     map[protocol.OperationID]client.Leg
	lastSendingBatch protocol.BatchHeight
}

// Options selects the network of a run. The zero value uses the defaults of localnet.Options and testnet.Spec.
type Options struct {
	FirstPort       int
	ProtocolVersion uint32
}

// Run starts a network in the empty directory at path, runs the scenario and
// stops the network. It describes each step on progress.
func Run(ctx context.Context, path string, options Options, progress io.Writer) (result Result, err error) {
	spec := testnet.DefaultSpec()
	spec.ProtocolVersion = options.ProtocolVersion
	spec.Seed, spec.Validators, spec.Chains, spec.InitialBalance, spec.StateBytes = rand.Uint64(), ValidatorCount, chainCount, initialBalance, stateBytes
	spec.SavepointInterval, spec.Archives = time.Second, 1
	s := &scenario{random: rand.New(rand.NewPCG(spec.Seed, 0)), progress: progress, result: Result{Seed: spec.Seed}}

	s.printStep("Starting %d validators and an archive with %d chains", ValidatorCount, chainCount)
	if s.network, err = localnet.Launch(ctx, path, localnet.Options{Spec: spec, FirstPort: options.FirstPort}); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, s.network.Close()) }()
	if s.directory, err = netdir.Open(path); err != nil {
		return result, err
	}
	if s.keyring, err = netdir.OpenKeyring(path); err != nil {
		return result, err
	}
	if s.client, err = netclient.Connect(ctx, s.directory); err != nil {
		return result, err
	}
	defer s.client.Close()
	for _, step := range []func(context.Context) error{
		s.settlePayments, s.holdMerchantPayments, s.checkpointAndPrune, s.restoreEveryValidator, s.deliverHeldPayments, s.auditNetwork,
	} {
		if err := step(ctx); err != nil {
			return result, fmt.Errorf("seed %d: %w", spec.Seed, err)
		}
	}
	return s.result, nil
}

func (s *scenario) auditNetwork(ctx context.Context) error {
	s.printStep("Auditing every validator against the archive's history")
	report, err := audit.Run(ctx, s.directory, audit.Options{})
	if err != nil {
		return err
	}
	return report.Err()
}

func (s *scenario) printStep(format string, arguments ...any) {
	fmt.Fprintln(s.progress, fmt.Sprintf(format, arguments...))
}

// waitUntil polls condition until it holds.
func waitUntil(ctx context.Context, description string, condition func() bool) error {
	if err := async.PollUntil(ctx, pollInterval, func() (bool, error) { return condition(), nil }); err != nil {
		return fmt.Errorf("wait until %s: %w", description, err)
	}
	return nil
}
