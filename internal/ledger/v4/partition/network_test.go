package partition_test

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const initialBalance = 1_000_000

const recoveryDelay = 5 * time.Second

var (
	ownerKey, registrarKey, controllerKey = protocoltest.DeriveKey(1), protocoltest.DeriveKey(2), protocoltest.DeriveKey(3)
	resolverKey, recoveredKey             = protocoltest.DeriveKey(4), protocoltest.DeriveKey(5)
)

// testNetwork runs several nodes in step. Node 0 is always correct and complete.
type testNetwork struct {
	t       require.TestingT
	network *protocol.Network
	epoch   *protocol.EpochRecord
	now     protocol.Timestamp
	// nodes holds each node's replica of each partition.
	nodes [][]*replica
	// logs holds each partition's batches by height.
	logs [][]certifiedBatch
	// trees holds the accumulator of each stream by source and destination, as a destination would prove it.
	trees [][]accumulator.Tree
	// pending holds the operations that each partition has not executed.
	pending [][]partition.Request
	model   *model
	idCount uint64
}

type networkOptions struct {
	partitionCount, nodeCount int
	// Chains 1 to chainCount are open, and the first relayCount of them are relays.
	chainCount, relayCount int
	retention              time.Duration
}

func newTestNetwork(t require.TestingT, options networkOptions) *testNetwork {
	n := &testNetwork{
		t: t, now: protocoltest.GenesisTime, network: &protocol.Network{ID: protocol.Hash{1}, Parameters: protocol.DefaultParameters()},
		epoch: &protocol.EpochRecord{ProtocolVersion: protocol.Version4, RegistrarKey: registrarKey},
		nodes: make([][]*replica, options.nodeCount), pending: make([][]partition.Request, options.partitionCount),
	}
	n.network.PartitionCount = options.partitionCount
	n.epoch.ControllerKey, n.epoch.RecoveryDelay = controllerKey, recoveryDelay
	if options.retention != 0 {
		n.network.OutcomeRetention = options.retention
	}
	var all []v4.Snapshot
	for chain := range protocol.ChainID(options.chainCount) {
		state := v4.State{Kind: protocol.ChainAccount, Owner: ownerKey, Balance: initialBalance}
		if int(chain) < options.relayCount {
			state.Kind = protocol.ChainRelay
		}
		all = append(all, v4.Snapshot{Row: v4.Row{Chain: chain + 1, State: state}})
	}
	n.model = newModel(t, n.network, all)
	for id := range protocol.PartitionID(options.partitionCount) {
		n.addPartition(id, slices.DeleteFunc(slices.Clone(all), func(s v4.Snapshot) bool { return n.network.PartitionOf(s.Chain) != id }))
	}
	return n
}

func (n *testNetwork) addPartition(id protocol.PartitionID, snapshots []v4.Snapshot) {
	tree, _, err := partition.IndexSnapshots(snapshots)
	require.NoError(n.t, err)
	roots, record := partition.DescribeGenesis(&n.network.Parameters, id, outcomes.NewLog())
	header := protocol.Header{
		Network: n.network.ID, Partition: id, Timestamp: n.now, ProtocolVersion: protocol.Version4,
		ManifestRoot: tree.Root(), ReplayFrom: 1, MessagesRoot: roots.Streams, StateHash: roots.State,
	}
	n.logs = append(n.logs, []certifiedBatch{{header: header}})
	n.trees = append(n.trees, make([]accumulator.Tree, n.network.PartitionCount))
	store := newMemoryStore()
	for index := range snapshots {
		store.snapshots[snapshots[index].Chain] = codec.Encode(&snapshots[index])
	}
	for node := range n.nodes {
		n.nodes[node] = append(n.nodes[node], n.restoreReplica(&header, record, store.clone(), restoreOptions{}))
	}
}

func (n *testNetwork) getReplica(node int, chain protocol.ChainID) *replica {
	return n.nodes[node][n.network.PartitionOf(chain)]
}

func (n *testNetwork) newID(at protocol.Timestamp) protocol.OperationID {
	n.idCount++
	var entropy [16]byte
	binary.BigEndian.PutUint64(entropy[8:], n.idCount)
	return protocol.ComposeOperationID(at, entropy)
}

// submitOperation gives operation an ID, unless it has one, and offers it to every later batch until it executes.
func (n *testNetwork) submitOperation(operation protocol.Operation) *protocol.Operation {
	key := ownerKey
	switch kind := operation.Kind; {
	case kind == protocol.OperationOpenChain || kind == protocol.OperationSetQuota:
		key = registrarKey
	case kind == protocol.OperationChangeCommittee:
		key = protocol.PublicKey{}
	case kind.IsSignedByController():
		key = controllerKey
	case kind.IsSignedByResolver():
		key = resolverKey
	}
	return n.submitSigned(operation, key)
}

// submitSigned is submitOperation for an operation that key has signed.
func (n *testNetwork) submitSigned(operation protocol.Operation, key protocol.PublicKey) *protocol.Operation {
	if !operation.ID.IsValid() {
		operation.ID = n.newID(n.now)
	}
	request := partition.Request{Operation: &operation, Digest: operation.ComputeDigest(n.network.ID), Key: key}
	id := n.network.PartitionOf(operation.Chain)
	n.pending[id] = append(n.pending[id], request)
	return &operation
}

func (n *testNetwork) submitTransfer(payer protocol.ChainID, legs ...protocol.Leg) *protocol.Operation {
	return n.submitOperation(protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: legs})
}

// newInput offers everything that waits for partition id. Node provider supplies the messages from its own streams.
func (n *testNetwork) newInput(id protocol.PartitionID, provider int) *partition.Input {
	input := &partition.Input{Epoch: n.epoch, Operations: slices.Clone(n.pending[id]), Arrivals: make([][]v4.Message, len(n.logs))}
	own := n.nodes[0][id]
	for peer := range protocol.PartitionID(len(n.logs)) {
		other, state := n.nodes[provider][peer], own.Streams().States()[peer]
		for sequence := protocol.Sequence(state.Consumed.Length + 1); ; sequence++ {
			message, found := other.Streams().GetMessage(id, sequence)
			if !found {
				break
			}
			message.Data = slices.Clone(message.Data)
			input.Arrivals[peer] = append(input.Arrivals[peer], message)
		}
		if height := other.Header().Height; height > own.State().Peers[peer].Height {
			consumed := other.Streams().States()[id].Consumed
			frontier := n.trees[id][peer].GetFrontier(consumed.Length)
			require.True(n.t, consumed.Root == frontier.ComputeRoot())
			input.Acks = append(input.Acks, v4.Ack{
				Partition: peer, Height: height, Length: consumed.Length, Bytes: consumed.Bytes,
				Peaks: frontier.AppendNewPeaks(nil, state.Acked.Length), Congestion: other.Congestion(),
			})
		}
	}
	return input
}

// buildBatch returns the leader's proposal, which nobody has committed.
func (n *testNetwork) buildBatch(leader *replica, input *partition.Input) certifiedBatch {
	parent := leader.Header()
	header := protocol.Header{
		Network: parent.Network, Partition: parent.Partition, Height: parent.Height + 1, Parent: parent.ComputeHash(),
		Timestamp: n.now, Nonce: protocol.Salt{byte(parent.Height)},
	}
	require.NoError(n.t, leader.Build(&leader.execution, &header, input))
	return certifiedBatch{header, leader.execution.Batch.Encoded}
}

// certifyBatch has node leader build the next batch of partition id, and every node execute and commit it.
func (n *testNetwork) certifyBatch(id protocol.PartitionID, leader int, input *partition.Input) *v4.Batch {
	certified := n.buildBatch(n.nodes[leader][id], input)
	for node, replicas := range n.nodes {
		r := replicas[id]
		if node != leader {
			require.NoError(n.t, r.Execute(&r.execution, certified.decodeProposal(n.t, n, &r.batch)), "node %d", node)
		}
		require.NoError(n.t, r.Commit(&r.execution, &certified.header, r.store))
	}
	n.logs[id] = append(n.logs[id], certified)

	batch := certified.decodeProposal(n.t, n, new(v4.Batch)).Batch
	n.recordMessages(batch, n.trees[id])
	n.model.applyBatch(&certified.header, &batch.Body)
	for _, request := range n.nodes[0][id].execution.Authorizations {
		require.Equal(n.t, n.model.signers[protocol.LegID{Payer: request.Operation.Chain, OperationID: request.Operation.ID}], request.Key)
	}
	n.pending[id] = slices.DeleteFunc(n.pending[id], func(request partition.Request) bool {
		operation := request.Operation
		return n.model.hasExecuted(operation) || n.now > operation.ID.Timestamp().Add(n.network.OperationTTL)
	})
	return batch
}

func (n *testNetwork) recordMessages(batch *v4.Batch, trees []accumulator.Tree) {
	for _, message := range batch.AppendOutgoing(nil, &n.network.Parameters) {
		trees[n.network.PartitionOf(message.Recipient)].AppendLeaves([]v4.Hash{merkle.ComputeHash(message.AppendLeafPreimage(nil))})
	}
}

// runRound certifies one batch in each partition, with everything that waits.
func (n *testNetwork) runRound(adjustInput func(protocol.PartitionID, *partition.Input)) {
	n.now += 50
	for id := range protocol.PartitionID(len(n.logs)) {
		input := n.newInput(id, 0)
		if adjustInput != nil {
			adjustInput(id, input)
		}
		n.certifyBatch(id, 0, input)
	}
}

func (n *testNetwork) isSettled() bool {
	for id, r := range n.nodes[0] {
		if len(n.pending[id]) > 0 || r.Inbox().Count() > 0 ||
			slices.ContainsFunc(r.Streams().States(), func(state v4.StreamState) bool { return state.Acked != state.Sent }) {
			return false
		}
	}
	return true
}

// settlePayments runs until nothing is in flight, and compares every available chain of every node with the model.
func (n *testNetwork) settlePayments() {
	for round := 0; !n.isSettled(); round++ {
		require.Less(n.t, round, 5000, "payments have stalled")
		n.runRound(nil)
	}
	n.model.requireSettled()
	for node := range n.nodes {
		for chain, expected := range n.model.chains {
			if r := n.getReplica(node, chain); !slices.Contains(r.ListUnavailable(), chain) {
				row, details, err := r.ReadChain(chain)
				require.NoError(n.t, err)
				require.Equal(n.t, expected.balance, row.Balance, "chain %d on node %d", chain, node)
				require.Equal(n.t, expected.height, row.Height)
				require.ElementsMatch(n.t, expected.subscribers, details.Subscribers)
				require.Len(n.t, expected.records, int(details.Records.Count))
				n.compareRules(&expected.modelRules, details.DescribeState(&row.State, n.now))
			}
		}
	}
}

func (n *testNetwork) compareRules(expected *modelRules, state engine.AccountState) {
	held, _ := expected.measureHolds(n.now)
	require.Equal(n.t, held, state.Held)
	require.Equal(n.t, expected.status, state.Status)
	require.Equal(n.t, expected.getOwner(n.now), state.Owner)
	require.Len(n.t, state.Holds, len(expected.listOpenHolds(n.now)))
}
