package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	pollInterval = 50 * time.Millisecond
	// The load is validatorPaymentsPerCore divided among the validators, up to maxPaymentRate.
	validatorPaymentsPerCore = 400
	maxPaymentRate           = 500
	// settlementPaymentCount is the number of new payments that prove progress.
	settlementPaymentCount = 100
)

const (
	relayChain      client.ChainID = 3
	otherRelayChain client.ChainID = 17
	// The load leaves out the chains from firstQuietChain to firstQuietChain+quietChainCount-1.
	firstQuietChain client.ChainID = 100
	quietChainCount client.ChainID = 20
)

var (
	coreCount = runtime.GOMAXPROCS(0)
	freeCores = semaphore.NewWeighted(int64(coreCount))
)

func TestMain(m *testing.M) { harness.Main(m) }

// reserveCores makes t parallel, and blocks until there is one core for each of its
// processes or no other test runs.
func reserveCores(t *testing.T, processCount int) {
	t.Parallel()
	count := int64(min(processCount, coreCount))
	require.NoError(t, freeCores.Acquire(t.Context(), count))
	t.Cleanup(func() { freeCores.Release(count) })
}

// newSpec returns four validators and an archive, so that the logs are pruned and the
// audit still replays from genesis.
func newSpec() testnet.Spec {
	spec := harness.DefaultSpec()
	spec.Seed, spec.Archives, spec.Chains, spec.StateBytes = rand.Uint64(), 1, 1000, 4<<20
	spec.RelayChains = []client.ChainID{relayChain, otherRelayChain}
	return spec
}

// runOnEachVersion runs test with spec in protocol versions 3 and 4, which execute, deliver and restore with different code.
// It is for the main test of each of the failures F1 to F3, which stored networks of version 3 must still survive.
func runOnEachVersion(t *testing.T, spec testnet.Spec, test func(*testing.T, testnet.Spec)) {
	t.Parallel()
	for _, version := range []uint32{protocol.Version3, protocol.Version4} {
		versionSpec := spec
		versionSpec.ProtocolVersion = version
		t.Run(fmt.Sprint("version-", version), func(t *testing.T) { test(t, versionSpec) })
	}
}

// scenario is a running network with a verifying client and a load generator.
type scenario struct {
	*harness.Network
	t           *testing.T
	client      *client.Client
	historyPath string
	// load and history are nil while the load is stopped.
	load    *loadgen.Run
	history *loadhistory.Writer
	// allowsExpiry accepts expired payments, for an outage that may outlast their time to live.
	allowsExpiry bool
	accountMix   loadgen.AccountMix
}

// startScenario returns once the network of spec settles payments under load.
func startScenario(t *testing.T, spec testnet.Spec) *scenario {
	t.Helper()
	s := startIdleScenario(t, spec)
	s.startLoad()
	s.waitForSettlement()
	return s
}

func startIdleScenario(t *testing.T, spec testnet.Spec) *scenario {
	t.Helper()
	reserveCores(t, spec.CountNodes())
	t.Logf("seed %d", spec.Seed)
	network := harness.Launch(t, spec)
	return &scenario{Network: network, t: t, client: network.NewClient(), historyPath: filepath.Join(network.Path, "history.jsonl")}
}

func (s *scenario) startLoad() {
	s.t.Helper()
	target, err := loadgen.OpenTarget(s.NewContext(), s.Path, loadgen.TargetOptions{ClientCount: 2})
	require.NoError(s.t, err)
	s.t.Cleanup(target.Close)
	accounts, err := target.ListAccounts(s.NewContext())
	require.NoError(s.t, err)
	profile := loadgen.DefaultProfile()
	profile.Seed, profile.Duration = s.Spec.Seed, time.Hour
	profile.AccountMix = s.accountMix
	profile.Rate = float64(min(validatorPaymentsPerCore*coreCount/s.Spec.Validators, maxPaymentRate))
	workload, err := loadgen.NewSynthetic(profile, append(accounts[:firstQuietChain], accounts[firstQuietChain+quietChainCount:]...))
	require.NoError(s.t, err)
	s.history, err = loadhistory.OpenWriter(s.historyPath)
	require.NoError(s.t, err)
	load := loadgen.Start(s.t.Context(), target, workload, loadgen.Options{
		Wait: client.WaitCredited, History: s.history, Timeout: 3 * harness.Timeout,
		ReadInterval: loadgen.DefaultReadInterval * time.Duration(1+s.Spec.Validators/coreCount),
	})
	s.t.Cleanup(func() { load.Wait() })
	s.load = load
}

// stopLoad waits for the pending payments, and requires that every payment was credited.
func (s *scenario) stopLoad() {
	s.t.Helper()
	if s.load == nil {
		return
	}
	s.load.Stop()
	report := s.load.Wait()
	require.NoError(s.t, s.history.Close())
	s.load, s.history = nil, nil
	s.t.Logf("load: %+v, %+v", report.Counts, report.Latency)
	for failure := range report.Failures {
		require.True(s.t, s.allowsExpiry && strings.HasPrefix(failure, string(client.StatusExpired)), "failed payments: %v", report.Failures)
	}
}

// waitForSettlement returns when payments that were submitted after the call are credited.
func (s *scenario) waitForSettlement() {
	s.t.Helper()
	start := s.load.GetProgress()
	s.waitUntil("new payments are credited", func(c *assert.CollectT) {
		require.GreaterOrEqual(c, s.load.GetProgress().Credited, start.Submitted-start.Failed+settlementPaymentCount)
	})
}

// requireSettlementWithout stops others until payments have settled. If that leaves a bare
// quorum, it proves that every remaining validator votes.
func (s *scenario) requireSettlementWithout(others []localnet.Node) {
	s.t.Helper()
	s.applyAction(s.Kill, others)
	s.waitForSettlement()
	s.applyAction(s.Start, others)
	s.WaitUntilReady(others)
}

// finishWithAudit stops the load and audits every node but absentNodes.
func (s *scenario) finishWithAudit(absentNodes ...localnet.Node) {
	s.t.Helper()
	s.stopLoad()
	s.WaitUntilDrained(excludeNodes(s.ListNodes(), absentNodes))
	report := s.RequireCleanAudit(audit.Options{HistoryFiles: []string{s.historyPath}})
	s.t.Logf("audit: %+v", report.Counts)
	require.Len(s.t, report.UncheckedNodes, len(absentNodes))
	require.Empty(s.t, report.Ledger.InFlight)
	require.Positive(s.t, report.Counts.ClientPayments)
	require.Positive(s.t, report.Counts.ClientReads)
	require.Positive(s.t, report.Counts.Votes)
	if s.Spec.Archives > 0 {
		require.True(s.t, report.FromGenesis, "the archive must hold every batch")
	}
}

// waitUntil polls check until its assertions hold.
func (s *scenario) waitUntil(description string, check func(*assert.CollectT)) {
	s.t.Helper()
	require.EventuallyWithT(s.t, check, harness.Timeout, pollInterval, "wait until %s", description)
}

// applyAction calls a method of localnet.Network, such as Kill, on nodes.
func (s *scenario) applyAction(action func(context.Context, []localnet.Node) error, nodes []localnet.Node) {
	s.t.Helper()
	require.NoError(s.t, action(s.NewContext(), nodes))
}

func (s *scenario) restartNodes(nodes []localnet.Node) {
	s.t.Helper()
	s.applyAction(s.Kill, nodes)
	s.applyAction(s.Start, nodes)
}

func (s *scenario) setFaults(nodes []localnet.Node, settings fault.Settings) {
	s.t.Helper()
	require.NoError(s.t, s.UpdateFaults(s.NewContext(), nodes, func(current *fault.Settings) { *current = settings }))
}

// restoreEveryValidator wipes the validators one after another.
func (s *scenario) restoreEveryValidator() {
	s.t.Helper()
	for index := range s.Spec.Validators {
		s.applyAction(s.Wipe, s.ListValidatorNodes(index))
		s.WaitUntilReady(s.ListValidatorNodes(index))
	}
}

// submitOperation signs operation and requires that it is applied.
func (s *scenario) submitOperation(operation *client.Operation, wait client.Wait) client.Result {
	s.t.Helper()
	result, err := s.client.Submit(s.NewContext(), s.SignAsOwner(operation), client.SubmitOptions{Wait: wait})
	require.NoError(s.t, err)
	expected := client.StatusSent
	if wait == client.WaitCredited {
		expected = client.StatusCredited
	}
	require.Equal(s.t, expected, result.Status)
	return result
}

// listQuietChains returns the chains of partition that the load leaves out.
func (s *scenario) listQuietChains(partition client.PartitionID) (chains []client.ChainID) {
	for chain := firstQuietChain; chain < firstQuietChain+quietChainCount; chain++ {
		if s.client.Network().PartitionOf(chain) == partition {
			chains = append(chains, chain)
		}
	}
	return chains
}

// requireBalanceChange compares the balance of chain with its genesis balance.
func (s *scenario) requireBalanceChange(chain client.ChainID, expected int64) {
	s.t.Helper()
	response, err := s.client.GetChain(s.NewContext(), chain, client.ReadOptions{})
	require.NoError(s.t, err)
	require.Equal(s.t, expected, int64(response.Chain.Balance)-int64(s.Spec.InitialBalance), "balance change of chain %d", chain)
}
