package promises

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

var (
	seedFlag          = flag.Uint64("promises.seed", 0, "run this seed, on a network drawn from it, instead of the fixed one")
	faultCountFlag    = flag.Int("promises.faults", len(faultKinds), "number of faults; each kind occurs once before any repeats")
	faultDurationFlag = flag.Duration("promises.duration", 2500*time.Millisecond, "longest duration of one fault")
	rateFlag          = flag.Float64("promises.rate", 300, "payments per second")
	broadcastFlag     = flag.Bool("promises.broadcast", false, "make validators send their votes to every member, as distant ones do")
	customersFlag     = flag.Int("promises.customers", 0, "give one merchant this many customers, if that is more than its default, and 1,000 more payments per second")
	extendedFlag      = flag.Bool("promises.extended", false, "add forwarded reads and, after the other faults, a long cut, a hung disk, a clock step and damaged files")
	storesFlag        = flag.Bool("promises.stores", false, "keep history only in two stores and, after the other faults, damage them, wipe the archives and run concurrent maintenance jobs")
	versionFlag       = flag.Uint("promises.version", protocol.Version, "protocol version of genesis")
	previousFlag      = flag.String("promises.previous", "", "absolute path of an older cairn executable, which creates the network, runs the faults first and leaves its data to this build")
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
	refundedChain   client.ChainID = 35
	unopenedChain   client.ChainID = 1 << 40
	// idleChain executes no operation, so its lookups need no history.
	idleChain = unopenedChain - 1
)

var subscriberChains = []client.ChainID{21, 22}

func TestMain(m *testing.M) { harness.Main(m) }

func buildFixedSpec() testnet.Spec {
	spec := harness.DefaultSpec()
	spec.Seed, spec.Archives = fixedSeed, 1
	spec.ProtocolVersion = uint32(*versionFlag)
	spec.Chains, spec.StateBytes, spec.RelayChains = chainCount, 4<<20, []client.ChainID{relayChain, otherRelayChain}
	// Short periods let operations expire, and outcomes be dropped, during the run.
	spec.OperationTTL, spec.OutcomeRetention = 5*time.Second, 15*time.Second
	return spec
}

// The fixed seed of TestPromisesHoldUnderRandomFaults has one node for each validator, which forwards only during a fault.
func TestAnswersHoldAcrossTheNodesOfAValidator(t *testing.T) {
	spec := buildFixedSpec()
	spec.NodesPerValidator, spec.StateBytes = 2, 0
	faults := newFaultScheduler(t, harness.Launch(t, spec))
	clients := startWorkload(t, faults.Network)
	// Only the host of the partition fails, so the validator's other node must forward to other validators.
	partition := faults.client.Network().PartitionOf(largestMerchant.id)
	for _, step := range []struct {
		apply, undo action
		validators  []int
	}{
		{faults.Isolate, faults.Reconnect, []int{0}},
		{faults.Pause, faults.Resume, []int{1}},
		{faults.Kill, faults.Start, []int{2}},
		{faults.Pause, faults.Resume, []int{0, 3}}, // Without a quorum, callers abandon operations that execute later.
	} {
		hosts := slices.DeleteFunc(faults.ListValidatorNodes(step.validators...), func(node localnet.Node) bool {
			entry := netclient.ConvertNode(node.BuildEntry())
			return !entry.HostsPartition(partition)
		})
		faults.applyAction(step.apply, hosts)
		time.Sleep(*faultDurationFlag)
		faults.applyAction(step.undo, hosts)
		faults.WaitUntilReady(hosts)
	}
	clients.stopSubmissions()
	clients.checkWrites()
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	spec := buildFixedSpec()
	if *seedFlag != 0 {
		random := rand.New(rand.NewPCG(*seedFlag, 0))
		spec.Seed, spec.Validators = *seedFlag, []int{4, 4, 5, 7}[random.IntN(4)]
		spec.Partitions, spec.NodesPerValidator = 2+random.IntN(3), 1+random.IntN(2)
		if random.IntN(3) == 0 {
			spec.Archives, spec.Config.History.PruneWithoutArchive = 0, true
		}
	}
	if *storesFlag {
		require.Empty(t, *previousFlag, "-promises.stores excludes -promises.previous, whose build has no history store")
		useHistoryStores(t, &spec)
	}
	largestMerchant.customerCount = max(largestMerchant.customerCount, *customersFlag)
	if *broadcastFlag {
		spec.Config.Tuning.Set("replica.proposals.broadcast_round_trip_per_member", "1ns")
	}
	name := fmt.Sprintf("seed=%d,validators=%dx%d,partitions=%d,archives=%d", spec.Seed, spec.Validators, spec.NodesPerValidator, spec.CountPartitions(), spec.Archives)
	t.Run(name, func(t *testing.T) {
		var faults *faultScheduler
		if *previousFlag != "" {
			faults = launchAndUpgrade(t, spec, *previousFlag)
		} else {
			faults = newFaultScheduler(t, harness.Launch(t, spec))
			faults.restartNodes(faults.limitCaches())
		}
		network := faults.Network
		network.WaitUntilReady(network.ListNodes())
		clients := startWorkload(t, network)
		if *extendedFlag {
			clients.startForwardedReaders()
		}
		faults.injectFaults(*faultCountFlag)
		if *extendedFlag {
			faults.injectExtendedFaults()
		}
		if *storesFlag {
			faults.injectStoreFaults()
		}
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
			clients.checkReceipts()
			clients.checkStatements(&report.Ledger, faults.refundedIDs)
		}
		if *broadcastFlag {
			requireBroadcastVotes(t, network)
		}
		clients.checkEvents()
		clients.checkChannels()
		clients.checkExpiry()
		clients.checkWrites()
		faults.checkLocalRecovery()
		checkBareQuorum(t, network)
	})
}

// requireBroadcastVotes checks that the average vote reached more than two nodes.
func requireBroadcastVotes(t *testing.T, network *harness.Network) {
	distinct, receivedCount := map[string]bool{}, 0
	for _, node := range network.ListValidatorNodes() {
		content, err := os.ReadFile(node.GetPath(network.Spec.Config.Testing.TraceFile))
		require.NoError(t, err)
		for line := range bytes.Lines(content) {
			var record struct{ Vote json.RawMessage }
			if json.Unmarshal(line, &record) == nil && record.Vote != nil {
				distinct[string(record.Vote)], receivedCount = true, receivedCount+1
			}
		}
	}
	require.Greater(t, receivedCount, 2*len(distinct), "votes must have been broadcast")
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
