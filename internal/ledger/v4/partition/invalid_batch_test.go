package partition_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// The chains of the proposal that newRichProposal returns, beside the relay.
const (
	payingChain, receivingChain, parkedChain, subscribingChain, congestedChain protocol.ChainID = 2, 3, 4, 5, 6
	unopenedChain                                                              protocol.ChainID = 9
)

// newRichProposal returns a valid batch with every kind of content, and an operation that has executed.
func newRichProposal(t *testing.T) (*testNetwork, certifiedBatch, *protocol.Operation) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 6, relayCount: 1})
	n.subscribeToRelay(subscribingChain)
	skipParked := func(_ protocol.PartitionID, input *partition.Input) {
		input.Skip = func(chain protocol.ChainID) bool { return chain == parkedChain || chain == congestedChain }
	}
	executed := n.submitTransfer(payingChain, slices.Concat(newLegs(2, parkedChain, 1), newLegs(v4.CongestionThreshold-2, congestedChain, 1))...)
	n.submitTransfer(payingChain, newLegs(2, congestedChain, 1)...)
	for range 3 {
		n.runRound(skipParked)
	}
	n.submitTransfer(payingChain, slices.Concat(newLegs(2, receivingChain, 1), newLegs(1, parkedChain, 1),
		newLegs(1, unopenedChain, 1), routeThroughRelay(newLegs(1, receivingChain, 1)...))...)
	n.runRound(skipParked)

	n.submitTransfer(payingChain, newLegs(1, receivingChain, 1)...)
	n.submitTransfer(payingChain, protocol.Leg{Recipient: receivingChain, Amount: 2 * initialBalance})
	input := n.newInput(0, 0)
	skipChain(congestedChain)(0, input)
	input.Checkpoints = []protocol.ChainID{payingChain}
	return n, n.buildBatch(n.nodes[0][0], input), executed
}

func getBlock(body *v4.Body, chain protocol.ChainID) *v4.Block {
	index, _ := body.FindBlock(chain)
	return &body.Blocks[index]
}

func TestVoterRejectsABodyThatBreaksARule(t *testing.T) {
	n, valid, executed := newRichProposal(t)
	getPayment := func(body *v4.Body) *protocol.Operation { return &getBlock(body, payingChain).Operations[0].Operation }
	for name, alterBody := range map[string]func(*v4.Body){
		"":                    func(*v4.Body) {},
		"repeated ack":        func(b *v4.Body) { b.Acks[0].Height = n.nodes[0][0].State().Peers[0].Height },
		"ack beyond the sent": func(b *v4.Body) { b.Acks[0].Length += 1000 },
		"range after a gap":   func(b *v4.Body) { b.Incoming[0].Start++ },
		"range too long":      func(b *v4.Body) { b.Incoming[0].Count++ },
		"range too short":     func(b *v4.Body) { b.Incoming[0].Count-- },
		"dropped arrival": func(b *v4.Body) {
			getBlock(b, receivingChain).Consumed = getBlock(b, receivingChain).Consumed[1:]
		},
		"repeated arrival": func(b *v4.Body) {
			block := getBlock(b, receivingChain)
			block.Consumed = append(block.Consumed, block.Consumed[1])
		},
		"consumed and parked": func(b *v4.Body) { b.Parked = []v4.Message{getBlock(b, receivingChain).Consumed[1].Message} },
		"reordered arrivals":  func(b *v4.Body) { slices.Reverse(getBlock(b, receivingChain).Consumed) },
		"arrival passes one that this batch parks": func(b *v4.Body) {
			block := getBlock(b, receivingChain)
			b.Parked, block.Consumed = []v4.Message{block.Consumed[0].Message}, block.Consumed[1:]
		},
		"arrival passes the inbox": func(b *v4.Body) {
			getBlock(b, parkedChain).Consumed = slices.Delete(getBlock(b, parkedChain).Consumed, 1, 2)
		},
		"second of a queue":      func(b *v4.Body) { getBlock(b, parkedChain).Consumed = getBlock(b, parkedChain).Consumed[1:] },
		"altered parked message": func(b *v4.Body) { getBlock(b, parkedChain).Consumed[0].Amount++ },
		"refund by an open chain": func(b *v4.Body) {
			getBlock(b, receivingChain).Consumed[0].Action = v4.ActionRefund
		},
		"open chain as unopened": func(b *v4.Body) { getBlock(b, receivingChain).Height = 0 },
		"row without an opening": func(b *v4.Body) { getBlock(b, unopenedChain).Height = 1 },
		"omitted subscriber":     func(b *v4.Body) { getBlock(b, relay).Consumed[0].Subscribers = nil },
		"wrong height":           func(b *v4.Body) { getBlock(b, payingChain).Height++ },
		"wrong parent":           func(b *v4.Body) { getBlock(b, payingChain).Previous[0]++ },
		"wrong previous batch":   func(b *v4.Body) { getBlock(b, payingChain).PreviousBatch++ },
		"overdraft":              func(b *v4.Body) { getBlock(b, payingChain).Operations[1].Result = protocol.ResultApplied },
		"false decline":          func(b *v4.Body) { getBlock(b, payingChain).Operations[0].Result = protocol.ResultInsufficientFunds },
		"ID of an earlier batch": func(b *v4.Body) { getPayment(b).ID = executed.ID },
		"ID of the same block":   func(b *v4.Body) { getBlock(b, payingChain).Operations[1].Operation.ID = getPayment(b).ID },
		"expired ID":             func(b *v4.Body) { getPayment(b).ID = n.newID(n.now.Add(-n.network.OperationTTL) - 1) },
		"future ID":              func(b *v4.Body) { getPayment(b).ID = n.newID(n.now.Add(n.network.OperationTTL) + 1) },
		"amount 0":               func(b *v4.Body) { getPayment(b).Legs[0].Amount = 0 },
		"congested recipient":    func(b *v4.Body) { getPayment(b).Legs[0].Recipient = congestedChain },
		"congested recipient behind a relay": func(b *v4.Body) {
			getPayment(b).Legs = routeThroughRelay(newLegs(1, congestedChain, 1)...)
		},
	} {
		body := &valid.decodeProposal(t, n, new(v4.Batch)).Batch.Body
		alterBody(body)
		if err := n.nodes[0][0].DeriveBatch(&valid.header, n.epoch, body); name == "" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, partition.ErrInvalidBatch, name)
		}
	}
}

func TestVoterRejectsAWrongDerivedField(t *testing.T) {
	n, valid, _ := newRichProposal(t)
	voter := n.nodes[0][0]
	for name, alterProposal := range map[string]func(*protocol.Header, *v4.Body){
		"":                      func(*protocol.Header, *v4.Body) {},
		"state hash of a block": func(_ *protocol.Header, b *v4.Body) { getBlock(b, receivingChain).StateHash[0]++ },
		"congested subscriber":  func(_ *protocol.Header, b *v4.Body) { getBlock(b, relay).HasCongestedSubscriber = true },
		"outgoing range":        func(_ *protocol.Header, b *v4.Body) { b.Outgoing[0].Start++ },
		"record":                func(_ *protocol.Header, b *v4.Body) { getBlock(b, payingChain).Unfinished.Count-- },
		"flag that hides earlier messages": func(_ *protocol.Header, b *v4.Body) {
			getBlock(b, payingChain).Checkpoint, getBlock(b, payingChain).Unfinished = v4.CheckpointFlag, v4.UnfinishedRef{}
		},
		"height":          func(h *protocol.Header, _ *v4.Body) { h.Height++ },
		"earlier time":    func(h *protocol.Header, _ *v4.Body) { h.Timestamp = voter.Header().Timestamp - 1 },
		"epoch":           func(h *protocol.Header, _ *v4.Body) { h.Epoch++ },
		"version":         func(h *protocol.Header, _ *v4.Body) { h.ProtocolVersion-- },
		"generation":      func(h *protocol.Header, _ *v4.Body) { h.Generation = protocol.Generation(h.Timestamp + 1) },
		"streams root":    func(h *protocol.Header, _ *v4.Body) { h.MessagesRoot[0]++ },
		"manifest root":   func(h *protocol.Header, _ *v4.Body) { h.ManifestRoot.Count++ },
		"replay height":   func(h *protocol.Header, _ *v4.Body) { h.ReplayFrom++ },
		"payments root":   func(h *protocol.Header, _ *v4.Body) { h.PaymentsRoot[0]++ },
		"state hash":      func(h *protocol.Header, _ *v4.Body) { h.StateHash[0]++ },
		"congestion hash": func(h *protocol.Header, _ *v4.Body) { h.CongestionHash = v4.Hash{} },
		"epoch switch":    func(h *protocol.Header, _ *v4.Body) { h.SwitchesEpoch = true },
	} {
		header, batch := valid.header, valid.decodeProposal(t, n, new(v4.Batch)).Batch
		alterProposal(&header, &batch.Body)
		batch.Encode(nil)
		header.BodyHash, header.BlocksRoot = batch.BodyHash, batch.BlocksRoot
		if err := voter.Execute(&voter.execution, partition.Proposal{Header: &header, Batch: batch, Epoch: n.epoch}); name == "" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, partition.ErrInvalidBatch, name)
			require.Error(t, voter.Commit(&voter.execution, &header, voter.store), name)
		}
	}
}

func TestCommitRefusesAnExecutionOfAnotherBatch(t *testing.T) {
	n, valid, _ := newRichProposal(t)
	r := n.nodes[0][0]
	var sibling partition.Execution
	require.NoError(t, r.Execute(&sibling, valid.decodeProposal(t, n, new(v4.Batch))))
	other := n.buildBatch(r, &partition.Input{Epoch: n.epoch})
	require.Error(t, r.Commit(&sibling, &other.header, r.store))
	require.NoError(t, r.Commit(&r.execution, &other.header, r.store))
	require.Error(t, r.Commit(&sibling, &valid.header, r.store))
}

func TestRestorerRejectsAnAlteredRecordOrTail(t *testing.T) {
	n, _, _ := newRichProposal(t)
	source := n.nodes[0][0]
	n.copyReplica(source, restoreOptions{})
	record := source.AppendSavepointRecord(nil)
	for index := range record {
		altered := slices.Clone(record)
		altered[index] ^= 1
		_, err := partition.NewRestorer(source.config, source.Header(), altered)
		require.ErrorIs(t, err, partition.ErrInvalidSnapshot, "byte %d", index)
	}

	restorer, err := partition.NewRestorer(source.config, source.Header(), record)
	require.NoError(t, err)
	_, err = restorer.Finish()
	require.Error(t, err)
	require.ErrorIs(t, restorer.ReplayBatch(n.logs[0][restorer.NextHeight()+1].decodeProposal(t, n, new(v4.Batch))), partition.ErrInvalidBatch)
}
