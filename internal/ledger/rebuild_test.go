package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// proposedInputs is the next batch as a proposal with only inputs describes it.
type proposedInputs struct {
	batch   *protocol.CertifiedBatch
	encoded []byte
	proven  []protocol.Bundle
}

func (n *testNetwork) proposeInputs(elapsed time.Duration) proposedInputs {
	_, batch := n.buildBatch(n.reference, elapsed)
	header := &batch.Certificate.Header
	header.BlocksRoot, header.MessagesRoot = batch.Summary.BlocksRoot, batch.Summary.MessagesRoot
	proven := []protocol.Bundle{{Messages: n.next.Messages}, {Acks: n.next.Acks}}
	return proposedInputs{batch, batch.Body.EncodeInputs(proven), proven}
}

func (node *testNode) rebuildBatch(proposed proposedInputs) (*Execution, error) {
	body, err := protocol.DecodeInputs(node.network.verifier.Network(), 0, proposed.encoded, proposed.proven)
	if err != nil {
		return nil, err
	}
	return node.Rebuild(&proposed.batch.Certificate.Header, body)
}

func TestRebuildEqualsExecuteUnlessAChainIsUnavailable(t *testing.T) {
	failureCount := 0
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		n := newTestNetwork(t, propertyChainCount, DefaultOptions())
		for range 60 {
			n.submitRandomOperations(random)
			delivered := slices.Clone(n.next.Messages)
			proposed := n.proposeInputs(time.Duration(random.IntN(4000)) * time.Millisecond)
			rebuilt, err := n.subject.rebuildBatch(proposed)
			executed := n.subject.executeBatch(proposed.batch)
			if err == nil {
				require.Equal(t, executed.Body, rebuilt.Body)
				require.Equal(t, executed.Summary, rebuilt.Summary)
				require.Equal(t, executed.Authorizations, rebuilt.Authorizations)
				require.Equal(t, n.subject.ListExcluded(executed), n.subject.ListExcluded(rebuilt))
				executed = rebuilt
			} else {
				require.NotEmpty(t, n.subject.ListExcluded(executed), "rebuild error: %v", err)
				failureCount++
			}
			n.commitBatch(executed, proposed.batch)
			if random.IntN(3) == 0 { // Duplicates make the next batch repeat acks.
				n.next.Messages = append(n.next.Messages, delivered...)
			}
			n.subject.loop.runTasks(random.IntN(8))
			n.injectRandomFault(random, false)
		}
	})
	require.Positive(t, failureCount)
}

func TestAlteredInputsRebuildNoOtherBody(t *testing.T) {
	n := newTestNetwork(t, propertyChainCount, DefaultOptions())
	for range 2 {
		n.submitPayment(0, 1)
		n.submitPayment(2, 3)
		n.certifyBatch(n.reference, time.Millisecond, 0)
	}
	n.submitPayment(1, 4)
	n.next.Checkpoints = []protocol.ChainID{0, 3}
	proposed := n.proposeInputs(time.Millisecond)
	for bit := range 8 * len(proposed.encoded) {
		altered := proposed
		altered.encoded = slices.Clone(proposed.encoded)
		altered.encoded[bit/8] ^= 1 << (bit % 8)
		_, err := n.subject.rebuildBatch(altered)
		require.Error(t, err, "bit %d", bit)
	}
	require.Empty(t, n.subject.ListUnavailable())
	_, err := n.subject.rebuildBatch(proposed)
	require.NoError(t, err)
}

func TestRebuildRefusesWhatDecodeBodyRefuses(t *testing.T) {
	n := newTestNetwork(t, propertyChainCount, DefaultOptions())
	n.submitPayment(0, 1)
	n.certifyBatch(n.reference, time.Millisecond, 0)
	proposed, network := n.proposeInputs(time.Millisecond), n.verifier.Network()
	full, header := proposed.batch.Body, &proposed.batch.Certificate.Header
	inputs, err := protocol.DecodeInputs(network, 0, proposed.encoded, proposed.proven)
	require.NoError(t, err)

	// The leader repeats an ack that the block also causes, and its header commits to both.
	inputs.EmittedAcks = slices.Clone(full.EmittedAcks)
	full.EmittedAcks = slices.Repeat(full.EmittedAcks, 2)
	summary := full.Summarize(network)
	header.BodyHash, header.MessagesRoot = summary.BodyHash, summary.MessagesRoot
	_, err = n.subject.Rebuild(header, inputs)
	require.ErrorContains(t, err, "out of order")

	full.Blocks[0].Consumed = slices.Repeat(full.Blocks[0].Consumed, 2)
	_, err = protocol.DecodeInputs(network, 0, full.EncodeInputs(proposed.proven), proposed.proven)
	require.ErrorContains(t, err, "the evidence proves 1 items")
}

func TestRebuildStopsAtTheBodySizeLimit(t *testing.T) {
	const publisherCount, eventCount = 8, 80
	n := newTestNetwork(t, publisherCount+protocol.MaxSubscribers, DefaultOptions())
	for publisher := range protocol.ChainID(publisherCount) {
		n.submitOperation(protocol.Operation{Chain: publisher, Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen})
		for subscriber := range protocol.ChainID(protocol.MaxSubscribers) {
			n.submitOperation(protocol.Operation{Chain: publisherCount + subscriber, Kind: protocol.OperationSubscribe, Target: publisher})
		}
	}
	n.certifyBatches(2)
	inputs := &protocol.Body{Blocks: make([]protocol.Block, publisherCount)}
	for publisher := range protocol.ChainID(publisherCount) {
		for range eventCount {
			n.submitOperation(protocol.Operation{Chain: publisher, Kind: protocol.OperationPublish, Value: bytes.Repeat([]byte{1}, protocol.MaxEventBytes)})
		}
	}
	for _, request := range n.next.Operations {
		block := &inputs.Blocks[request.Operation.Chain]
		block.Chain = request.Operation.Chain
		block.Operations = append(block.Operations, protocol.ExecutedOperation{Operation: *request.Operation})
	}
	_, err := n.subject.Rebuild(&protocol.Header{Height: n.subject.NextHeight(), Timestamp: n.next.Timestamp}, inputs)
	require.ErrorIs(t, err, errBodyTooLarge)
}
