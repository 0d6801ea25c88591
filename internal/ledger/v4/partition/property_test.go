package partition_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account/accounttest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// randomDriver runs a network with random operations, leaders, delays, stopped chains and restores.
type randomDriver struct {
	*testNetwork
	random    *rand.Rand
	submitted []*protocol.Operation
	// rules, unless it is nil, adds controls, holds and keyed payments.
	rules *accounttest.Generator
}

// A random network has chains up to openChainCount at genesis, and operations that name a few more.
const openChainCount, namedChainCount = 12, 16

func newRandomDriver(t require.TestingT, seed uint64) *randomDriver {
	random := rand.New(rand.NewPCG(seed, 0))
	options := networkOptions{
		partitionCount: 1 + random.IntN(4), nodeCount: 3, chainCount: openChainCount, relayCount: 2, retention: 61 * time.Second,
	}
	return &randomDriver{testNetwork: newTestNetwork(t, options), random: random}
}

func (d *randomDriver) drawChain() protocol.ChainID {
	return protocol.ChainID(1 + d.random.IntN(namedChainCount))
}

func (d *randomDriver) drawOperation() protocol.Operation {
	operation := protocol.Operation{Chain: d.drawChain(), ID: d.newID(d.now + protocol.Timestamp(d.random.IntN(100_000)-50_000))}
	switch choice := d.random.IntN(20); {
	case choice < 10:
		operation.Kind = protocol.OperationTransfer
		for range 1 + d.random.IntN(3)*d.random.IntN(4) {
			leg := protocol.Leg{Recipient: d.drawChain(), Amount: protocol.Amount(1 + d.random.IntN(300_000))}
			if d.random.IntN(3) == 0 {
				leg.HasVia, leg.Via = true, protocol.ChainID(1+d.random.IntN(3))
				leg.Reference = []byte("order")
			}
			operation.Legs = append(operation.Legs, leg)
		}
	case choice < 14:
		operation.Kind = []protocol.OperationKind{
			protocol.OperationSubscribe, protocol.OperationSubscribe, protocol.OperationUnsubscribe,
		}[d.random.IntN(3)]
		operation.Target = min(d.drawChain(), d.drawChain(), d.drawChain())
	case choice < 17:
		operation.Chain, operation.Target = protocol.ChainID(1+d.random.IntN(3)), d.drawChain()
		operation.Kind = []protocol.OperationKind{
			protocol.OperationApproveSubscriber, protocol.OperationApproveSubscriber, protocol.OperationRemoveSubscriber, protocol.OperationPublish,
		}[d.random.IntN(4)]
	case choice < 19:
		operation.Kind = protocol.OperationSetRecord + protocol.OperationKind(d.random.IntN(2))
		operation.Key = []byte{byte(d.random.IntN(3))}
	default:
		operation.Kind, operation.Owner = protocol.OperationOpenChain, ownerKey
		operation.ChainKind = protocol.ChainAccount
	}
	return operation
}

// submitOperations also repeats earlier operations, executed or not.
func (d *randomDriver) submitOperations() {
	for range d.random.IntN(6) {
		if len(d.submitted) > 0 && d.random.IntN(4) == 0 {
			d.submitOperation(*d.submitted[d.random.IntN(len(d.submitted))])
		} else {
			d.submitted = append(d.submitted, d.submitOperation(d.drawOperation()))
		}
	}
}

func (d *randomDriver) enableAccountRules() {
	d.rules = &accounttest.Generator{
		Random: d.random, DrawChain: func() protocol.ChainID { return min(d.drawChain(), d.drawChain()) },
		RecoverableChains: []protocol.ChainID{3, 4}, ClosableChains: []protocol.ChainID{2, 4, 5},
		Owners: []protocol.PublicKey{ownerKey, recoveredKey}, Resolvers: []protocol.PublicKey{ownerKey, resolverKey},
		MaxAmount: initialBalance / 4, MaxLifetime: 20 * time.Second,
	}
}

// submitRuledOperations signs some operations with a key that has no authority, or that has it only later.
func (d *randomDriver) submitRuledOperations() {
	for count := d.random.IntN(8); d.rules != nil && count > 0; count-- {
		switch operation := d.rules.DrawOperation(d.newID(d.now)); {
		case operation.Kind.IsSignedByResolver():
			d.submitted = append(d.submitted, d.submitSigned(operation, d.rules.DrawResolver(&operation)))
		case d.random.IntN(4) == 0:
			d.submitted = append(d.submitted, d.submitSigned(operation, recoveredKey))
		default:
			d.submitted = append(d.submitted, d.submitOperation(operation))
		}
	}
}

// drawInput withholds some of what waits for partition id.
func (d *randomDriver) drawInput(id protocol.PartitionID) *partition.Input {
	input := d.newInput(id, d.random.IntN(len(d.nodes)))
	for source, messages := range input.Arrivals {
		input.Arrivals[source] = messages[:min(len(messages), d.random.IntN(12))]
	}
	if d.random.IntN(3) > 0 {
		input.Acks = nil
	}
	skipped := d.random.Uint32() & d.random.Uint32()
	input.Skip = func(chain protocol.ChainID) bool { return skipped>>(chain%32)&1 != 0 }
	input.Checkpoints = []protocol.ChainID{d.drawChain()}
	input.Limits = partition.Limits{Bytes: 2000 * d.random.IntN(3), InboxMessages: d.random.IntN(3), Checkpoints: d.random.IntN(3)}
	if d.random.IntN(2) == 0 {
		for range d.logs {
			input.StreamRoom = append(input.StreamRoom, d.random.IntN(4))
		}
	}
	return input
}

// injectFault stops, repairs or restores something on a node other than 0.
func (d *randomDriver) injectFault() {
	node, chain := 1+d.random.IntN(len(d.nodes)-1), d.drawChain()
	r, id := d.getReplica(node, chain), d.network.PartitionOf(chain)
	switch d.random.IntN(12) {
	case 0:
		r.DisableChain(chain, errInjected)
	case 1:
		for _, unavailable := range r.ListUnavailable() {
			d.repairChain(r, unavailable)
		}
		require.False(d.t, r.Streams().HasGap())
	case 2:
		d.nodes[node][id] = d.copyReplica(d.nodes[0][id], restoreOptions{})
		require.Empty(d.t, d.nodes[node][id].ListUnavailable())
		require.Empty(d.t, d.nodes[node][id].Streams().ListGaps())
	case 3:
		d.nodes[node][id] = d.copyReplica(d.nodes[0][id], restoreOptions{refused: []protocol.ChainID{chain}})
	case 4:
		d.nodes[0][id] = d.copyReplica(d.nodes[0][id], restoreOptions{})
	}
}

func (d *randomDriver) runStep() {
	d.now += protocol.Timestamp(d.random.IntN(3) * d.random.IntN(3000))
	d.submitOperations()
	d.submitRuledOperations()
	d.injectFault()
	id := protocol.PartitionID(d.random.IntN(len(d.logs)))
	// A proposal that loses must leave no trace.
	d.buildBatch(d.nodes[d.random.IntN(len(d.nodes))][id], d.drawInput(id))
	d.certifyBatch(id, d.random.IntN(len(d.nodes)), d.drawInput(id))
}

func (d *randomDriver) checkOperationStatuses() {
	for _, operation := range d.submitted {
		for node := range d.nodes {
			r := d.getReplica(node, operation.Chain)
			status, record, err := r.FindOperation(operation.Chain, operation.ID)
			if slices.Contains(r.ListUnavailable(), operation.Chain) {
				require.ErrorIs(d.t, err, partition.ErrChainUnavailable)
			} else if require.NoError(d.t, err); status != partition.OperationUnknown {
				require.Equal(d.t, d.model.hasExecuted(operation), status == partition.OperationExecuted)
				require.Equal(d.t, status == partition.OperationExecuted, record.MatchesDigest(operation.ComputeDigest(d.network.ID)))
			}
		}
	}
}

// Every node computes the same headers whatever it has stopped, refused or restored (P2), and the model
// sees each message exactly once and in the order of its sender (P1).
func TestRandomHistoriesMatchTheModel(t *testing.T) { checkRandomHistories(t, func(*randomDriver) {}) }

func TestRandomHistoriesWithAccountRulesMatchTheModel(t *testing.T) {
	checkRandomHistories(t, (*randomDriver).enableAccountRules)
}

func checkRandomHistories(t *testing.T, configure func(*randomDriver)) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := newRandomDriver(t, rapid.Uint64().Draw(t, "seed"))
		configure(d)
		for range rapid.IntRange(20, 250).Draw(t, "stepCount") {
			d.runStep()
		}
		d.checkOperationStatuses()
		d.now = d.now.Add(2 * d.network.OperationTTL) // An operation of an unopened chain stays pending until it expires.
		d.settlePayments()
		d.checkOperationStatuses()
	})
}
