package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const mixedChainCount = 12

// submitMixedInputs adds inputs that take chains through every size of every map. It also
// uses two IDs that genesis does not open, and loses some messages and acks.
func (n *channelNetwork) submitMixedInputs(random *rand.Rand) {
	drawChain := func() protocol.ChainID { return protocol.ChainID(random.IntN(mixedChainCount + 2)) }
	drawSize := func(limit int) int { return 1 + random.IntN(limit)>>random.IntN(8) }
	for range random.IntN(12) {
		operation := protocol.Operation{Chain: drawChain()}
		switch kind := random.IntN(40); {
		case kind == 0:
			operation.Kind, operation.Owner, operation.ChainKind = protocol.OperationOpenChain, ownerKey, protocol.ChainAccount
		case kind == 1:
			operation.Kind, operation.Target = protocol.OperationSubscribe, drawChain()
		case kind == 2:
			operation.Kind, operation.Value = protocol.OperationPublish, make([]byte, drawSize(100))
		case kind == 3:
			operation.Kind, operation.Key = protocol.OperationDeleteRecord, []byte{byte(random.IntN(4))}
		case kind < 6:
			operation.Kind, operation.Key = protocol.OperationSetRecord, []byte{byte(random.IntN(4))}
			operation.Value = bytes.Repeat([]byte{byte(kind)}, drawSize(20_000))
		case kind < 9:
			n.next.Checkpoints = append(n.next.Checkpoints, drawChain())
			continue
		case kind < 18:
			id := protocol.ChainID(random.IntN(mixedChainCount / 2))
			n.submitCredits(id, random.IntN(100<<id), drawSize(400))
			continue
		default:
			operation.Kind = protocol.OperationTransfer
			for range drawSize(12) {
				leg := protocol.Leg{Recipient: drawChain(), Amount: protocol.Amount(drawSize(50_000)), Reference: make([]byte, random.IntN(40))}
				if random.IntN(5) == 0 {
					leg.HasVia, leg.Via = true, drawChain()
				}
				operation.Legs = append(operation.Legs, leg)
			}
		}
		for range 1 + random.IntN(40)/39*50 {
			n.submitOperation(operation)
		}
	}
	if random.IntN(8) == 0 {
		n.next.Acks = nil
	}
}

// certifyAmongCompetitors is certifyBatch with abandoned executions before and after that of the certified batch.
func (n *testNetwork) certifyAmongCompetitors(leader *testNode, elapsed time.Duration) {
	n.executeCompetitor()
	execution, batch := n.buildBatch(leader, elapsed)
	if leader != n.subject {
		execution = n.subject.executeBatch(batch)
	}
	n.executeCompetitor()
	n.subject.loop.runTasks(100)
	n.commitBatch(execution, batch)
}

// executeCompetitor makes the subject build, execute and then reject a batch with other blocks for the same chains.
func (n *testNetwork) executeCompetitor() {
	input := n.next
	n.next.Operations, n.next.Messages = input.Operations[len(input.Operations)/2:], input.Messages[:len(input.Messages)/2]
	_, batch := n.buildBatch(n.subject, time.Millisecond)
	n.next = input
	n.subject.executeBatch(batch)
	if blocks := batch.Body.Blocks; len(blocks) > 0 {
		blocks[len(blocks)-1].StateHash[0]++
		_, err := n.subject.Execute(&batch.Certificate.Header, batch.Body, batch.Summary)
		require.ErrorIs(n.t, err, ErrInvalidBatch)
	}
}

// The executor of commit 444d282 produced the digests.
func TestVersion1BatchesEqualThoseOfTheReleasedExecutor(t *testing.T) {
	requireBatchDigests(t, protocol.Version1,
		"6ac7910922322ee90820a9ad6f974f5a",
		"8be4116164ea299af43243ce24c6a20e",
		"bc44cd5ffd20e7557f1ec1264a29dbc1",
		"b290674398a8816b79cd9d062c870c80",
	)
}

// The executor of commit f5c4ce1 produced the digests.
func TestVersion2BatchesEqualThoseOfTheReleasedExecutor(t *testing.T) {
	requireBatchDigests(t, protocol.Version2, "4e09986bebbd515a67ef1bac2e2954de", "9a92e931dfecfac649f8e42f8d34e408")
}

// requireBatchDigests executes one seeded history for each of expectedDigests.
func requireBatchDigests(t *testing.T, version uint32, expectedDigests ...string) {
	t.Parallel()
	for seed, expected := range expectedDigests {
		n, random, digest := newChannelNetwork(t, mixedChainCount, []int{1 << 30, 40_000}[seed%2]), rand.New(rand.NewPCG(uint64(seed), 0)), sha256.New()
		n.genesis.Committee.ProtocolVersion = version
		var err error
		n.verifier, err = protocol.NewVerifier(n.genesis, nil, nil)
		require.NoError(t, err)
		n.verifier.Network().ID = protocol.Hash{1}
		n.reference.restartNode(1)
		n.subject.restartNode(1)
		readers := startViewChecker(t, n.testNetwork, mixedChainCount)
		for range 400 {
			n.submitMixedInputs(random)
			n.certifyAmongCompetitors([]*testNode{n.reference, n.subject}[random.IntN(2)], time.Duration(random.IntN(3000))*time.Millisecond)
			readers.recordCommit()
			header := &n.batches[len(n.batches)-1].Certificate.Header
			digest.Write(codec.AppendUvarint(header.ManifestRoot.AppendTo(bytes.Clone(header.BodyHash[:])), header.ReplayFrom))
		}
		readers.stopAndVerify()
		require.Equal(t, expected, fmt.Sprintf("%x", digest.Sum(nil)[:16]), "seed %d", seed)
	}
}
