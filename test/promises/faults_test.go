package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const pollInterval = 50 * time.Millisecond

// faultKind is a fault that begins with every node ready, and ends all that it injected.
type faultKind struct {
	name   string
	inject func(*faultScheduler)
}

var faultKinds = []faultKind{
	{"kill", func(s *faultScheduler) { s.applyTemporarily(s.Kill, s.Start, s.drawNodes()) }},
	{"pause", func(s *faultScheduler) { s.applyTemporarily(s.Pause, s.Resume, s.drawNodes()) }},
	{"cut", func(s *faultScheduler) {
		s.applyTemporarily(s.Isolate, s.Reconnect, s.drawValidators(s.Spec.Validators/2))
	}},
	{"kill all", func(s *faultScheduler) { s.applyTemporarily(s.Kill, s.Start, s.ListNodes()) }},
	{"wipe", func(s *faultScheduler) { s.applyAction(s.Wipe, s.drawValidators(s.committee.FaultLimit())) }},
	{"mass wipe", (*faultScheduler).wipeBeyondFaultLimit},
	{"rollback", (*faultScheduler).rollBackValidators},
	{"disk full", func(s *faultScheduler) { s.failWrites(fault.Settings{DiskFull: true}) }},
	{"failed writes", func(s *faultScheduler) { s.failWrites(s.drawWriteFault()) }},
	{"failed saves of a relay", func(s *faultScheduler) {
		s.failWrites(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(relayChain)}, AppliedFraction: 0.5})
	}},
	{"held delivery", (*faultScheduler).holdDelivery},
	{"corrupt snapshots", (*faultScheduler).corruptSnapshots},
	{"failed saves of a merchant", (*faultScheduler).stopMerchant},
}

type action func(context.Context, []localnet.Node) error

// faultScheduler injects a seeded sequence of faults that stays within the documented fault model.
type faultScheduler struct {
	*harness.Network
	t         *testing.T
	random    *rand.Rand
	client    *client.Client
	committee *protocol.EpochRecord
	// refundedIDs holds, for each merchant, the payments of checkIndirectRefund, which the history lacks.
	refundedIDs map[client.ChainID][]string
	// isPreviousBuild skips the checks of answers that an older build may lack.
	isPreviousBuild bool
	// upgradeTime is when this build replaced an older one, or zero.
	upgradeTime time.Time
	// damagedStoreKey is the key of the validator whose store damageStore has altered, or zero.
	damagedStoreKey protocol.PublicKey
}

func newFaultScheduler(t *testing.T, network *harness.Network) *faultScheduler {
	return &faultScheduler{
		Network: network, t: t, random: rand.New(rand.NewPCG(network.Spec.Seed, 1)),
		client: network.NewClient(), committee: &network.Directory.Genesis.Committee, refundedIDs: map[client.ChainID][]string{},
	}
}

func (s *faultScheduler) injectFaults(count int) {
	var order []int
	for range count {
		if len(order) == 0 {
			order = s.random.Perm(len(faultKinds))
		}
		s.injectFault(faultKinds[order[0]])
		order = order[1:]
		// The first four kinds lose no data, so they may interrupt any recovery.
		if s.random.IntN(3) == 0 {
			time.Sleep(s.drawDuration() / 4)
			s.injectFault(faultKinds[s.random.IntN(4)])
		}
		s.WaitUntilReady(s.ListNodes())
		time.Sleep(s.drawDuration() / 3)
	}
}

func (s *faultScheduler) injectInOrder(kinds []faultKind) {
	for _, kind := range kinds {
		s.injectFault(kind)
		s.WaitUntilReady(s.ListNodes())
	}
}

func (s *faultScheduler) injectFault(kind faultKind) {
	s.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), kind.name)
	kind.inject(s)
}

func (s *faultScheduler) drawDuration() time.Duration {
	return time.Duration(s.random.Int64N(int64(*faultDurationFlag)))
}

// drawValidators returns the nodes of 1 to limit validators.
func (s *faultScheduler) drawValidators(limit int) []localnet.Node {
	return s.selectValidators(1 + s.random.IntN(limit))
}

func (s *faultScheduler) selectValidators(count int) []localnet.Node {
	indexes := s.random.Perm(s.Spec.Validators)[:count]
	s.t.Logf("  validators %v", indexes)
	return s.ListValidatorNodes(indexes...)
}

// drawNodes returns up to half of the processes, archives included.
func (s *faultScheduler) drawNodes() (nodes []localnet.Node) {
	all := s.ListNodes()
	for _, index := range s.random.Perm(len(all))[:1+s.random.IntN(len(all)/2)] {
		nodes = append(nodes, all[index])
	}
	s.t.Logf("  nodes %v", nodes)
	return nodes
}

func (s *faultScheduler) drawWriteFault() fault.Settings {
	choices := []fault.Settings{
		{FailWrites: fault.Rule{Probability: 0.1}, AppliedFraction: 0.5},
		{FileSystem: fault.FileSystemSettings{WriteError: 0.1}},
		{FileSystem: fault.FileSystemSettings{ShortWrite: 0.1}},
		{FileSystem: fault.FileSystemSettings{SyncError: 0.1}},
	}
	return choices[s.random.IntN(len(choices))]
}

func (s *faultScheduler) applyAction(apply action, nodes []localnet.Node) {
	s.t.Helper()
	require.NoError(s.t, apply(s.NewContext(), nodes))
}

func (s *faultScheduler) applyTemporarily(apply, undo action, nodes []localnet.Node) {
	s.applyAction(apply, nodes)
	time.Sleep(s.drawDuration())
	s.applyAction(undo, nodes)
}

func (s *faultScheduler) setFaults(nodes []localnet.Node, settings fault.Settings) {
	s.t.Helper()
	require.NoError(s.t, s.UpdateFaults(s.NewContext(), nodes, func(current *fault.Settings) { *current = settings }))
}

// wipeBeyondFaultLimit wipes as many validators as F3 allows without the durability margin.
func (s *faultScheduler) wipeBeyondFaultLimit() {
	s.applyAction(s.Wipe, s.selectValidators(s.committee.Quorum()-1))
}

func (s *faultScheduler) rollBackValidators() {
	s.applyTemporarily(s.BackUp, s.RollBack, s.drawValidators(s.committee.FaultLimit()))
}

func (s *faultScheduler) readChain(node localnet.Node, id client.ChainID) error {
	_, err := s.client.GetChain(s.NewContext(), id, client.ReadOptions{Validator: &node.Key})
	return err
}

func (s *faultScheduler) waitForChainError(nodes []localnet.Node, id client.ChainID, expected error) {
	for _, node := range nodes {
		require.Eventually(s.t, func() bool { return errors.Is(s.readChain(node, id), expected) }, harness.Timeout, pollInterval,
			"%s must answer a read of chain %d with %v", node, id, expected)
	}
}

// failWrites checks P3: a chain stays stopped after the cause has ended, until a restart.
func (s *faultScheduler) failWrites(settings fault.Settings) {
	nodes := s.drawValidators(s.committee.FaultLimit() + 1)
	s.setFaults(nodes, settings)
	// Once f+1 validators have stopped any chain, the others may have nothing more to write.
	var stopped localnet.Node
	attempt := 0
	require.Eventually(s.t, func() bool {
		stopped, attempt = nodes[attempt%len(nodes)], attempt+1
		return errors.Is(s.readChain(stopped, relayChain), client.ErrStopped)
	}, harness.Timeout, pollInterval, "a failed write must stop chain %d", relayChain)
	s.setFaults(nodes, fault.Settings{})
	time.Sleep(s.drawDuration())
	require.ErrorIs(s.t, s.readChain(stopped, relayChain), client.ErrStopped)
	for _, node := range nodes {
		require.True(s.t, node.IsRunning(), "%s must stay up after a failed write", node)
	}
	s.restartNodes(nodes)
}

func (s *faultScheduler) restartNodes(nodes []localnet.Node) {
	s.applyAction(s.Kill, nodes)
	s.applyAction(s.Start, nodes)
}

// holdDelivery checks P4, and restores validators from checkpoints with unfinished messages (F1).
func (s *faultScheduler) holdDelivery() {
	s.setFaults(s.ListValidatorNodes(), fault.Settings{HoldDelivery: true})
	id := publisherChain
	require.Eventually(s.t, func() bool {
		if s.isPreviousBuild { // Its load has no publisher, and a tenth of the chains only receive.
			id = (id + 1) % chainCount
		}
		checkpoint, err := s.client.CheckpointChain(s.NewContext(), id)
		return err == nil && checkpoint.UnfinishedMessages > 0
	}, harness.Timeout, pollInterval, "a chain must checkpoint with pending messages")
	time.Sleep(s.drawDuration())
	for _, index := range s.random.Perm(s.Spec.Validators) {
		s.applyAction(s.Wipe, s.ListValidatorNodes(index))
		s.WaitUntilReady(s.ListNodes())
	}
	s.setFaults(s.ListValidatorNodes(), fault.Settings{})
}

func getCorruptedChain() client.ChainID {
	if *customersFlag > 0 {
		return largestMerchant.id
	}
	return relayChain
}

// corruptSnapshots checks P2: a joiner refuses a chain until a copy verifies.
func (s *faultScheduler) corruptSnapshots() {
	id := getCorruptedChain()
	s.setFaults(s.ListNodes(), fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: &id}})
	joiner := s.selectValidators(1)
	s.applyAction(s.Wipe, joiner)
	s.waitForChainError(joiner, id, client.ErrChainRefused)
	time.Sleep(s.drawDuration())
	s.setFaults(s.ListNodes(), fault.Settings{})
}
