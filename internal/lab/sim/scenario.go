package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// scenario holds the parameters of one run.
type scenario struct {
	validatorCount, partitionCount, byzantineCount int
	hasArchive                                     bool
	options                                        replica.Options
	leaderTerm                                     time.Duration
	// protocolVersion is that of every epoch, except that of genesis with switchesVersion.
	protocolVersion uint32
	// canCongest gives one chain the money for injectCongestion.
	canCongest bool
	// usesAccountRules adds a controller, and a workload of controls, holds and idempotency keys. It needs protocol version 4 from genesis.
	usesAccountRules bool
	// splitsValidators gives each validator one node for each partition. It excludes Byzantine members and committee changes.
	splitsValidators bool
	// parameters, if not nil, replaces newParameters.
	parameters *protocol.Parameters
	// switchesVersion starts the network at protocol version 1, or at 2 with startsAtVersion2.
	switchesVersion, startsAtVersion2 bool
	// upgradeTime, unless it is 0, is when a network of protocol version 3 starts its drain and conversion.
	upgradeTime time.Duration
	// losesProgressRecords makes a wipe or a rollback affect the progress records too, as that of a whole machine does.
	losesProgressRecords bool
	// misleadsPeers adds misroutesOperations and claimsPruned to the random behaviors of the Byzantine members.
	misleadsPeers bool
	// forgesBatches adds that behavior to every Byzantine member.
	forgesBatches bool
	// onlyForgesSignatures replaces the random behaviors of the Byzantine members with that one.
	onlyForgesSignatures bool
	// forgesWithoutSplit clears SplitsChecks in a batch with a forged owner signature, instead of setting it.
	forgesWithoutSplit bool
	// falseVoucherTime, unless it is 0, replaces the random behaviors of the Byzantine members with vouchesFalsely from that time on.
	falseVoucherTime time.Duration
	// byzantineHalf, if not nil, contains every Byzantine member and checks every owner signature.
	byzantineHalf *protocol.Half

	maxNetworkDelay, maxDiskDelay time.Duration
	// refusalProbability is the chance that a message to a node that is down is
	// reported to its sender.
	refusalProbability float64

	// The nodes below distantCount measure a long round trip, and so send their votes to every member.
	distantCount int

	// loadDuration is how long operations and faults are drawn.
	loadDuration time.Duration
	maxFaultGap  time.Duration
	faults       []faultKind
}

func (s *scenario) excludesHalf(half protocol.Half) bool {
	return s.byzantineHalf != nil && *s.byzantineHalf != half
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawScenario enables a random subset of the faults. Runs with few kinds of
// fault reach states that a mix of all of them would interrupt.
func drawScenario(seed uint64, protocolVersion uint32) scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	drawn := scenario{
		protocolVersion: protocolVersion,
		validatorCount:  drawElement(random, 4, 4, 4, 4, 5, 7), partitionCount: drawElement(random, 1, 2, 2),
		hasArchive: random.IntN(4) == 0, loadDuration: 12 * time.Second,
	}
	drawn.options, drawn.leaderTerm = drawOptions(random)
	drawn.maxNetworkDelay = drawElement(random, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond)
	drawn.maxDiskDelay = drawElement(random, time.Millisecond, 5*time.Millisecond, 25*time.Millisecond)
	drawn.refusalProbability = drawElement(random, 0, 0.3, 1)
	drawn.maxFaultGap = drawElement(random, 600*time.Millisecond, 2*time.Second, 4*time.Second)
	if random.IntN(3) == 0 {
		drawn.byzantineCount = 1 + random.IntN((drawn.validatorCount-1)/3)
	}
	for _, kind := range faultKinds {
		if random.IntN(5) < 2 {
			drawn.faults = append(drawn.faults, kind)
		}
	}
	drawn.distantCount = drawElement(random, 0, 0, drawn.validatorCount-1, math.MaxInt)
	drawn.options.Ledger.RepairStepBatches = drawElement(random, 2, 8, drawn.options.Ledger.RepairStepBatches)
	if protocolVersion == protocol.Version4 && random.IntN(16) == 0 {
		drawn.canCongest, drawn.options.MaxBatchMessages = true, replica.DefaultOptions().MaxBatchMessages
		drawn.faults = append(drawn.faults, faultKind{faultCongestion, (*simulation).injectCongestion})
	}
	return drawn
}

// newParameters shortens every interval, so that a run spans many of each.
func newParameters(partitionCount int) protocol.Parameters {
	return protocol.Parameters{
		PartitionCount: partitionCount, OperationTTL: 5 * time.Second, OutcomeRetention: 7 * time.Second,
		CheckpointInterval: 1500 * time.Millisecond, SavepointInterval: 500 * time.Millisecond,
		MaxClockSkew: time.Second, EpochGrace: 4 * time.Second,
	}
}

func drawOptions(random *rand.Rand) (options replica.Options, leaderTerm time.Duration) {
	options = replica.DefaultOptions()
	options.BatchInterval = 100 * time.Millisecond
	options.CensorshipTimeout = 1500 * time.Millisecond
	options.MaxBatchMessages = drawElement(random, 16, options.MaxBatchMessages)
	options.FetchBytes = drawElement(random, 4<<10, options.FetchBytes)
	leaderTerm = drawElement(random, time.Second, 3*time.Second, 10*time.Second)
	options.Consensus.LongFenceGrace = 2 * time.Second
	options.Ledger.CacheBytes = drawElement(random, 0, options.Ledger.CacheBytes)
	options.StateSync.ChunkBytes = drawElement(random, 2<<10, 256<<10)
	options.StateSync.MinLatePivotBytes = 1
	options.StateSync.SetLeaseDuration(2 * time.Second)
	options.Proposals.SplitMinOperations, options.Proposals.SplitSpareVoters = drawElement(random, 0, 1, 1), 0
	options.Proposals.ListMinOperations, options.Proposals.ListMaxDurationPerOperation = 1, time.Minute
	options.Proposals.SendTimePerKilobyte = drawElement(random, 0, time.Hour, 10*time.Millisecond)
	options.Proposals.ForcesTree = options.Proposals.SendTimePerKilobyte == time.Hour
	// Most scenarios draft every batch, and the others only the larger ones.
	options.Proposals.DraftMinItems, options.Proposals.AheadMinOperations = 1, 1
	if options.FetchBytes < 1<<20 && leaderTerm == time.Second {
		options.Proposals.DraftMinItems = 8
	}
	return options, leaderTerm
}
