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
	"github.com/corvane-pay/cairn/internal/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const pollInterval = 50 * time.Millisecond

// faultKinds lists the faults. Each begins with every node ready, and ends all that it injected.
var faultKinds = []struct {
	name   string
	inject func(*nemesis)
}{
	{"kill", func(n *nemesis) { n.applyTemporarily(n.Kill, n.Start, n.drawNodes()) }},
	{"pause", func(n *nemesis) { n.applyTemporarily(n.Pause, n.Resume, n.drawNodes()) }},
	{"cut", func(n *nemesis) { n.applyTemporarily(n.Isolate, n.Reconnect, n.drawValidators(n.Spec.Validators/2)) }},
	{"kill all", func(n *nemesis) { n.applyTemporarily(n.Kill, n.Start, n.ListNodes()) }},
	{"wipe", func(n *nemesis) { n.applyAction(n.Wipe, n.drawValidators(n.committee.FaultLimit())) }},
	{"mass wipe", (*nemesis).wipeBeyondFaultLimit},
	{"rollback", (*nemesis).rollBackValidators},
	{"disk full", func(n *nemesis) { n.failWrites(fault.Settings{DiskFull: true}) }},
	{"failed writes", func(n *nemesis) { n.failWrites(n.drawWriteFault()) }},
	{"failed saves of a relay", func(n *nemesis) {
		n.failWrites(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(relayChain)}, AppliedFraction: 0.5})
	}},
	{"held delivery", (*nemesis).holdDelivery},
	{"corrupt snapshots", (*nemesis).corruptSnapshots},
}

type action func(context.Context, []localnet.Node) error

// nemesis injects a seeded sequence of faults that stays within the documented fault model.
type nemesis struct {
	*harness.Network
	t         *testing.T
	random    *rand.Rand
	client    *client.Client
	committee *protocol.EpochRecord
}

func newNemesis(t *testing.T, network *harness.Network) *nemesis {
	return &nemesis{network, t, rand.New(rand.NewPCG(network.Spec.Seed, 1)), network.NewClient(), &network.Directory.Genesis.Committee}
}

func (n *nemesis) injectFaults(count int) {
	var order []int
	for range count {
		if len(order) == 0 {
			order = n.random.Perm(len(faultKinds))
		}
		n.injectFault(order[0])
		order = order[1:]
		// The first four kinds lose no data, so they may interrupt any recovery.
		if n.random.IntN(3) == 0 {
			time.Sleep(n.drawDuration() / 4)
			n.injectFault(n.random.IntN(4))
		}
		n.WaitUntilReady(n.ListNodes())
		time.Sleep(n.drawDuration() / 3)
	}
}

func (n *nemesis) injectFault(index int) {
	n.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), faultKinds[index].name)
	faultKinds[index].inject(n)
}

func (n *nemesis) drawDuration() time.Duration {
	return time.Duration(n.random.Int64N(int64(*faultDurationFlag)))
}

// drawValidators returns the nodes of 1 to limit validators.
func (n *nemesis) drawValidators(limit int) []localnet.Node {
	return n.selectValidators(1 + n.random.IntN(limit))
}

func (n *nemesis) selectValidators(count int) []localnet.Node {
	indexes := n.random.Perm(n.Spec.Validators)[:count]
	n.t.Logf("  validators %v", indexes)
	return n.ListValidatorNodes(indexes...)
}

// drawNodes returns up to half of the processes, archives included.
func (n *nemesis) drawNodes() (nodes []localnet.Node) {
	all := n.ListNodes()
	for _, index := range n.random.Perm(len(all))[:1+n.random.IntN(len(all)/2)] {
		nodes = append(nodes, all[index])
	}
	n.t.Logf("  nodes %v", nodes)
	return nodes
}

func (n *nemesis) drawWriteFault() fault.Settings {
	choices := []fault.Settings{
		{FailWrites: fault.Rule{Probability: 0.1}, AppliedFraction: 0.5},
		{FileSystem: fault.FileSystemSettings{WriteError: 0.1}},
		{FileSystem: fault.FileSystemSettings{ShortWrite: 0.1}},
		{FileSystem: fault.FileSystemSettings{SyncError: 0.1}},
	}
	return choices[n.random.IntN(len(choices))]
}

func (n *nemesis) applyAction(apply action, nodes []localnet.Node) {
	n.t.Helper()
	require.NoError(n.t, apply(n.NewContext(), nodes))
}

func (n *nemesis) applyTemporarily(apply, undo action, nodes []localnet.Node) {
	n.applyAction(apply, nodes)
	time.Sleep(n.drawDuration())
	n.applyAction(undo, nodes)
}

func (n *nemesis) setFaults(nodes []localnet.Node, settings fault.Settings) {
	n.t.Helper()
	require.NoError(n.t, n.UpdateFaults(n.NewContext(), nodes, func(current *fault.Settings) { *current = settings }))
}

// wipeBeyondFaultLimit wipes as many validators as F3 allows without the durability margin.
func (n *nemesis) wipeBeyondFaultLimit() {
	n.applyAction(n.Wipe, n.selectValidators(n.committee.Quorum()-1))
}

func (n *nemesis) rollBackValidators() {
	n.applyTemporarily(n.BackUp, n.RollBack, n.drawValidators(n.committee.FaultLimit()))
}

func (n *nemesis) readRelay(node localnet.Node) error {
	_, err := n.client.GetChain(n.NewContext(), relayChain, client.ReadOptions{Validator: &node.Key})
	return err
}

func (n *nemesis) waitForRelayError(nodes []localnet.Node, expected error) {
	for _, node := range nodes {
		require.Eventually(n.t, func() bool { return errors.Is(n.readRelay(node), expected) }, harness.Timeout, pollInterval,
			"%s must answer a read of chain %d with %v", node, relayChain, expected)
	}
}

// failWrites checks P3: a chain stays stopped after the cause has ended, until a restart.
func (n *nemesis) failWrites(settings fault.Settings) {
	nodes := n.drawValidators(n.committee.FaultLimit() + 1)
	n.setFaults(nodes, settings)
	// Once f+1 validators have stopped any chain, the others may have nothing more to write.
	var stopped localnet.Node
	attempt := 0
	require.Eventually(n.t, func() bool {
		stopped, attempt = nodes[attempt%len(nodes)], attempt+1
		return errors.Is(n.readRelay(stopped), client.ErrStopped)
	}, harness.Timeout, pollInterval, "a failed write must stop chain %d", relayChain)
	n.setFaults(nodes, fault.Settings{})
	time.Sleep(n.drawDuration())
	require.ErrorIs(n.t, n.readRelay(stopped), client.ErrStopped)
	for _, node := range nodes {
		require.True(n.t, node.IsRunning(), "%s must stay up after a failed write", node)
	}
	n.applyAction(n.Kill, nodes)
	n.applyAction(n.Start, nodes)
}

// holdDelivery checks P4, and restores validators from checkpoints with unfinished messages (F1).
func (n *nemesis) holdDelivery() {
	n.setFaults(n.ListValidatorNodes(), fault.Settings{HoldDelivery: true})
	require.Eventually(n.t, func() bool {
		checkpoint, err := n.client.CheckpointChain(n.NewContext(), publisherChain)
		return err == nil && checkpoint.UnfinishedMessages > 0
	}, harness.Timeout, pollInterval, "chain %d must checkpoint with pending messages", publisherChain)
	time.Sleep(n.drawDuration())
	for _, index := range n.random.Perm(n.Spec.Validators) {
		n.applyAction(n.Wipe, n.ListValidatorNodes(index))
		n.WaitUntilReady(n.ListNodes())
	}
	n.setFaults(n.ListValidatorNodes(), fault.Settings{})
}

// corruptSnapshots checks P2: a joiner refuses a chain until a copy verifies.
func (n *nemesis) corruptSnapshots() {
	n.setFaults(n.ListNodes(), fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: new(relayChain)}})
	joiner := n.selectValidators(1)
	n.applyAction(n.Wipe, joiner)
	n.waitForRelayError(joiner, client.ErrChainRefused)
	time.Sleep(n.drawDuration())
	n.setFaults(n.ListNodes(), fault.Settings{})
}
