package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

const (
	genesisTime protocol.Timestamp = 1_800_000_000_000

	// Genesis opens the chains below openChainCount. Chain 0 is a relay.
	openChainCount = 8
	chainCount     = openChainCount + 2
	initialBalance = 1000

	pollInterval = 100 * time.Millisecond
	// livenessTimeout is the virtual time in which a healed network must drain.
	livenessTimeout = 5 * time.Minute
	// maxEventsPerPoll ends a run whose virtual time has stopped advancing.
	maxEventsPerPoll = 500_000
)

// Report describes a run.
type Report struct {
	// Counters counts the faults that were injected and the rare paths that ran.
	Counters map[string]int
	// TraceChecksum covers every message sent. Two runs of a seed have the same.
	TraceChecksum uint32
}

type simulation struct {
	scenario  scenario
	random    *rand.Rand
	scheduler *eventloop.Scheduler
	logger    *slog.Logger
	checker   *checker
	counters  map[string]int

	genesis  *protocol.Genesis
	network  *protocol.Network
	accounts []genesis.Account
	nodes    []*node
	// nodesByKey holds the first node of each validator and archive.
	nodesByKey map[protocol.PublicKey]*node
	archives   []protocol.PublicKey
	// epochs holds each committee that an honest node has learned.
	epochs []*protocol.EpochRecord
	// proposedEpoch is the committee change in progress, if any.
	proposedEpoch *protocol.EpochRecord

	conditions networkConditions
	cutLinks   map[link]int
	operations []*protocol.Operation
	// isInjectingFaults is set if the faults of the scenario are drawn until isHealed.
	isInjectingFaults, isHealed bool
	// hasLostBatches reports a disaster beyond the fault model.
	hasLostBatches bool
	shadows        map[protocol.PartitionID]*shadowPartition
	// interceptSend, if set, sees every message first. It reports whether it takes over the delivery.
	interceptSend func(message envelope) bool
}

// Run simulates the scenario that seed determines on a network of protocolVersion, and returns the first
// violation of a guarantee. If trace is not nil, it receives the nodes' logs.
func Run(seed uint64, protocolVersion uint32, trace io.Writer) (Report, error) {
	return newSimulation(seed, drawScenario(seed, protocolVersion), trace).runScenario()
}

func newSimulation(seed uint64, chosen scenario, trace io.Writer) *simulation {
	s := &simulation{
		scenario: chosen, random: rand.New(rand.NewPCG(seed, 2)), scheduler: eventloop.NewScheduler(seed, genesisTime.Time()),
		logger: slog.New(slog.DiscardHandler), counters: map[string]int{},
		nodesByKey: map[protocol.PublicKey]*node{}, cutLinks: map[link]int{}, shadows: map[protocol.PartitionID]*shadowPartition{},
	}
	s.checker = newChecker(s)
	if trace != nil {
		s.logger = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: s.replaceLogAttribute}))
	}
	return s
}

// replaceLogAttribute logs virtual time, and node names in place of keys.
func (s *simulation) replaceLogAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, s.getElapsed())
	}
	if key, isKey := attribute.Value.Any().(protocol.PublicKey); isKey && s.nodesByKey[key] != nil {
		return slog.String(attribute.Key, s.nodesByKey[key].Name)
	}
	return attribute
}

func (s *simulation) getElapsed() time.Duration {
	return s.scheduler.Now().Sub(genesisTime.Time()).Truncate(time.Millisecond)
}

func (s *simulation) runScenario() (report Report, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic at %s: %v\n%s", s.getElapsed(), cause, debug.Stack())
		}
		report = Report{Counters: s.counters, TraceChecksum: s.checker.traceChecksum}
	}()
	if err := s.createNetwork(); err != nil {
		return Report{}, err
	}
	s.waitUntil("launch", s.areNodesReady)
	candidates := slices.DeleteFunc(s.random.Perm(s.scenario.validatorCount), func(index int) bool {
		return s.scenario.excludesHalf(protocol.GetMemberHalf(protocol.MemberIndex(index)))
	})
	for _, index := range candidates[:s.scenario.byzantineCount] {
		s.makeByzantine(s.nodes[index])
	}
	s.drawDeliveryAdversary()
	s.drawPivotAdversary()
	s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
	s.repeatUntilHealed(maxReadGap, s.readRandomChain)
	if s.scenario.usesAccountRules {
		s.startRulesWorkload()
	}
	if s.scenario.switchesVersion {
		s.repeatUntilHealed(4*maxOperationGap, s.exerciseVersions)
	}
	if len(s.scenario.faults) > 0 {
		s.isInjectingFaults = true
		s.repeatUntilHealed(s.scenario.maxFaultGap, s.injectRandomFault)
	}
	loadEnd := s.getElapsed() + s.scenario.loadDuration
	s.waitUntil("end of the load", func() bool { return s.getElapsed() >= loadEnd })
	s.healNetwork()
	s.requireRecovery()
	return Report{}, s.checker.violation
}

func (s *simulation) createNetwork() error {
	s.genesis = &protocol.Genesis{
		Name: "simulation", Currency: "XTS", Parameters: newParameters(s.scenario.partitionCount),
		Timestamp: genesisTime, LaunchDeadline: genesisTime.Add(time.Minute),
		Committee: protocol.EpochRecord{
			GovernanceKeys: []protocol.PublicKey{governanceSigner.PublicKey()}, GovernanceThreshold: 1,
			RegistrarKey: registrarSigner.PublicKey(), ProtocolVersion: s.scenario.protocolVersion, LeaderTerm: s.scenario.leaderTerm,
		},
	}
	if s.scenario.usesAccountRules {
		s.genesis.Committee.ControllerKey, s.genesis.Committee.RecoveryDelay = controllerSigner.PublicKey(), recoveryDelay
	}
	if s.scenario.parameters != nil {
		s.genesis.Parameters = *s.scenario.parameters
	}
	if s.scenario.startsAtVersion2 {
		s.genesis.Committee.ProtocolVersion = protocol.Version2
	} else if s.scenario.switchesVersion {
		s.genesis.Committee.ProtocolVersion, s.genesis.Committee.LeaderTerm = protocol.Version1, 0
	}
	for range s.scenario.validatorCount {
		s.genesis.Committee.Members = append(s.genesis.Committee.Members, s.addValidator())
	}
	if s.scenario.hasArchive {
		s.archives = append(s.archives, s.addNode("archive", true).Key)
	}
	for id := range protocol.ChainID(openChainCount) {
		s.accounts = append(s.accounts, genesis.Account{
			ID: id, Owner: ownerSigner.PublicKey(), Kind: protocol.ChainAccount, Balance: initialBalance, RecordBytes: 300 * uint64(id%3),
		})
	}
	s.accounts[0].Kind = protocol.ChainRelay
	if s.scenario.canCongest {
		s.accounts[congestingChain].Balance = congestingBalance
	}
	if err := versions.CommitAccounts(s.genesis, genesis.IterateSlice(s.accounts)); err != nil {
		return fmt.Errorf("create genesis: %w", err)
	}
	s.network, s.epochs = s.genesis.Network(), []*protocol.EpochRecord{&s.genesis.Committee}
	for _, n := range s.nodes {
		s.startNode(n)
	}
	return nil
}

func (s *simulation) addValidator() protocol.Member {
	n := s.addNode(fmt.Sprintf("v%d", len(s.nodes)), false)
	return protocol.Member{Name: n.Name, Key: n.Key}
}

// waitUntil advances time until condition holds or a violation is found. It is a
// violation if livenessTimeout passes first.
func (s *simulation) waitUntil(goal string, condition func() bool) {
	for deadline := s.getElapsed() + livenessTimeout; s.checker.violation == nil && !condition(); {
		eventCount := 0
		if s.scheduler.RunUntil(pollInterval, func() bool { eventCount++; return eventCount > maxEventsPerPoll }) {
			s.checker.reportViolation("livelock: %d events within %s%s", eventCount, pollInterval, s.describeNodes())
		}
		if s.getElapsed() > deadline {
			s.checker.reportViolation("liveness: no %s within %s%s", goal, livenessTimeout, s.describeNodes())
		}
		for _, n := range s.nodes {
			n.isRecovering = n.isRecovering && !n.process.satisfies(isReady)
		}
		s.checker.checkStreams()
		s.advanceCommitteeChange()
		s.startDrainIfDue()
	}
}

func (s *simulation) repeatUntilHealed(maxGap time.Duration, action func()) {
	s.scheduler.Schedule(s.drawDuration(maxGap), func() {
		if !s.isHealed {
			action()
			s.repeatUntilHealed(maxGap, action)
		}
	})
}

func (s *simulation) recordEvent(name string, attributes ...any) {
	s.counters[name]++
	s.logger.Info("simulator: "+name, attributes...)
}

func (s *simulation) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + s.random.Int64N(int64(limit)))
}

// listNodes returns the nodes that are not retired and satisfy condition.
func (s *simulation) listNodes(condition func(*node) bool) (nodes []*node) {
	for _, n := range s.nodes {
		if !n.isRetired && condition(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// drawNode returns a random element of listNodes, or nil if there is none.
func (s *simulation) drawNode(condition func(*node) bool) *node {
	if nodes := s.listNodes(condition); len(nodes) > 0 {
		return drawElement(s.random, nodes...)
	}
	return nil
}

func (n *node) isHonest() bool           { return n.adversary == nil }
func (n *node) isRunning() bool          { return n.process != nil }
func (n *node) isHonestAndRunning() bool { return n.isHonest() && n.isRunning() }
func (n *node) isFaulty() bool           { return !n.isHonest() || n.isRecovering || n.isCorrupt }
