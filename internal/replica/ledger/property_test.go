package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const propertyChainCount = 5

// submitRandomOperations also uses two IDs that genesis does not open. Records
// alternate between few values, so obsolete pages are often needed again.
func (n *testNetwork) submitRandomOperations(random *rand.Rand) {
	drawChain := func() protocol.ChainID { return protocol.ChainID(random.IntN(propertyChainCount + 2)) }
	for range random.IntN(4) {
		switch kind := random.IntN(20); {
		case kind == 0:
			n.submitOperation(protocol.Operation{Chain: drawChain(), Kind: protocol.OperationOpenChain, Owner: ownerKey, ChainKind: protocol.ChainAccount})
		case kind < 6:
			n.submitOperation(protocol.Operation{
				Chain: drawChain(), Kind: protocol.OperationSetRecord,
				Key: []byte{byte(random.IntN(2))}, Value: bytes.Repeat([]byte{byte(random.IntN(2))}, 17_000),
			})
		case kind < 10:
			n.next.Checkpoints = append(n.next.Checkpoints, drawChain())
		case kind == 10:
			n.next.Messages, n.next.Acks = nil, nil
		default:
			n.submitPayment(drawChain(), drawChain())
		}
	}
}

func (n *testNetwork) injectRandomFault(random *rand.Rand, allowsCorruption bool) {
	id := protocol.ChainID(random.IntN(propertyChainCount + 2))
	switch random.IntN(12) {
	case 0:
		n.subject.restartNode(random.Float64())
	case 1:
		n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 0.7, Chain: &id}, AppliedFraction: 0.5})
	case 2:
		if allowsCorruption {
			keys, err := n.subject.store.ListKeys()
			require.NoError(n.t, err)
			manifestKey := n.subject.store.LocateManifestPage(n.subject.Manifest().Root())
			if key := keys[random.IntN(len(keys))]; key[0] != manifestKey[0] {
				n.subject.corruptKey(key)
			}
		}
	case 3:
		n.certifyBatches(1)
	default:
		n.subject.pruneHistory()
	}
}

// Without corruption, the node must recover from its own store and pruned log.
func TestFaultyNodeConvergesWithReference(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		options, allowsCorruption := DefaultOptions(), rapid.Bool().Draw(t, "allows corruption")
		options.CacheBytes = rapid.SampledFrom([]int{0, 20_000, 1 << 30}).Draw(t, "cache bytes")
		options.MaxBatchBytes = rapid.SampledFrom([]int{500, 1 << 20}).Draw(t, "batch bytes")
		n := newTestNetwork(t, propertyChainCount, options)
		for range rapid.IntRange(20, 120).Draw(t, "batch count") {
			n.isFetchFailing = !allowsCorruption || random.IntN(3) == 0
			n.submitRandomOperations(random)
			leader := []*testNode{n.reference, n.subject}[random.IntN(2)]
			n.certifyBatch(leader, time.Duration(random.IntN(4000))*time.Millisecond, random.IntN(8))
			n.injectRandomFault(random, allowsCorruption)
		}
		n.subject.faults.Set(fault.Settings{})
		n.isFetchFailing = !allowsCorruption
		n.subject.restartNode(random.Float64())
		n.certifyBatches(5)
		if allowsCorruption { // Each comparison makes the node find one more corrupt chain.
			for attempt := 0; attempt < propertyChainCount+2 && n.compareNodes(propertyChainCount*initialBalance) != nil; attempt++ {
				n.certifyBatches(1)
			}
		}
		require.NoError(t, n.compareNodes(propertyChainCount*initialBalance))

		n.isFetchFailing = true
		n.certifyBatches(9)
		n.subject.pruneHistory()
		require.Equal(t, n.subject.NextHeight(), n.subject.RetentionFloor(), "the whole log must be prunable")
		n.subject.restartNode(0)
		require.NoError(t, n.compareNodes(propertyChainCount*initialBalance))
	})
}
