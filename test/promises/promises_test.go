package promises

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/audit"
	"github.com/corvane-pay/cairn/test/harness"
)

var (
	seedFlag          = flag.Uint64("promises.seed", 0, "run this seed, on a network drawn from it, instead of the fixed one")
	faultCountFlag    = flag.Int("promises.faults", len(faultKinds), "number of faults; each kind occurs once before any repeats")
	faultDurationFlag = flag.Duration("promises.duration", 2500*time.Millisecond, "longest duration of one fault")
	rateFlag          = flag.Float64("promises.rate", 300, "payments per second")
)

const (
	fixedSeed  = 1
	chainCount = 500
)

// The chains with a special role.
const (
	relayChain      client.ChainID = 3
	otherRelayChain client.ChainID = 17
	publisherChain  client.ChainID = 20
	unopenedChain   client.ChainID = 1 << 40
)

var subscriberChains = []client.ChainID{21, 22}

func TestMain(m *testing.M) { harness.Main(m) }

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Seed, spec.Archives = fixedSeed, 1
	spec.Chains, spec.StateBytes, spec.RelayChains = chainCount, 4<<20, []client.ChainID{relayChain, otherRelayChain}
	// Short periods let operations expire, and outcomes be dropped, during the run.
	spec.OperationTTL, spec.OutcomeRetention = 5*time.Second, 15*time.Second
	if *seedFlag != 0 {
		random := rand.New(rand.NewPCG(*seedFlag, 0))
		spec.Seed, spec.Validators = *seedFlag, []int{4, 4, 5, 7}[random.IntN(4)]
		spec.Partitions, spec.NodesPerValidator = 2+random.IntN(3), 1+random.IntN(2)
		if random.IntN(3) == 0 {
			spec.Archives, spec.Config.History.PruneWithoutArchive = 0, true
		}
	}
	name := fmt.Sprintf("seed=%d,validators=%dx%d,partitions=%d,archives=%d", spec.Seed, spec.Validators, spec.NodesPerValidator, spec.CountPartitions(), spec.Archives)
	t.Run(name, func(t *testing.T) {
		network := harness.Launch(t, spec)
		clients := startWorkload(t, network)
		newFaultScheduler(t, network).injectFaults(*faultCountFlag)
		network.RequireCleanAudit(audit.Options{StateOnly: true})
		clients.stopSubmissions()

		network.WaitUntilDrained(network.ListNodes())
		report := network.RequireCleanAudit(audit.Options{HistoryFiles: []string{clients.historyPath}, CompleteHistory: true})
		t.Logf("audited %+v", report.Counts)
		require.Empty(t, report.UncheckedNodes)
		require.Empty(t, report.Ledger.InFlight)
		require.Positive(t, report.Counts.ClientReads)
		require.Positive(t, report.Counts.Votes)
		if spec.Archives > 0 {
			require.True(t, report.FromGenesis, "the archive must hold every batch")
		}
		clients.checkEvents()
		checkBareQuorum(t, network)
	})
}

// checkBareQuorum stops f validators, so that a payment needs the vote of each other one.
func checkBareQuorum(t *testing.T, network *harness.Network) {
	stopped := rand.New(rand.NewPCG(network.Spec.Seed, 3)).Perm(network.Spec.Validators)[:network.Directory.Genesis.Committee.FaultLimit()]
	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(stopped...)))
	transfer := network.SignAsOwner(client.NewTransfer(0, client.Leg{Recipient: 1, Amount: 1, HasVia: true, Via: relayChain}))
	result, err := network.NewClient().Submit(network.NewContext(), transfer, client.SubmitOptions{Wait: client.WaitCredited})
	require.NoError(t, err)
	require.Equal(t, client.StatusCredited, result.Status)
}
