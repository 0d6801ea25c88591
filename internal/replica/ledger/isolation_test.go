package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// hashContent covers what version keeps in memory, without trusting its cached hashes.
func hashContent(t require.TestingT, version *chain.Chain) protocol.Hash {
	content := version.EncodeState()
	require.NoError(t, version.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
		content = entry.AppendTo(content)
		return true
	}))
	for peer := protocol.ChainID(0); peer < firstRemoteSender+4000; peer += 1 + min(peer/(mixedChainCount+2), 1)*40 {
		channel, err := version.ReadChannel(peer)
		require.NoError(t, err)
		content = append(content, byte(channel.Sent), byte(channel.Received))
	}
	return merkle.ComputeHash(content)
}

func TestLaterBatchesAndDiscardedProposalsChangeNoVersionOfAReader(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		n := newChannelNetwork(t, mixedChainCount, rapid.SampledFrom([]int{0, 40_000, 1 << 30}).Draw(t, "cache bytes"))
		hashes := map[*chain.Chain]protocol.Hash{}
		readVersion := func() {
			id := protocol.ChainID(random.IntN(mixedChainCount))
			view, ok := n.reference.PeekChain(id)
			require.True(t, ok)
			expected := hashContent(t, view.Chain)
			view, ok = n.subject.PeekChain(id)
			if random.IntN(2) == 0 {
				require.True(t, ok)
				hashes[view.Chain] = expected
			}
		}
		for range 30 {
			n.submitMixedInputs(random)
			competing := n.next
			competing.Operations = slices.Clone(competing.Operations[:random.IntN(len(competing.Operations)+1)])
			_, batch := n.buildBatch(n.reference, time.Duration(random.IntN(3000))*time.Millisecond)
			execution := n.subject.executeBatch(batch)
			_, err := n.subject.Build(competing)
			require.NoError(t, err)
			readVersion()
			id := protocol.ChainID(random.IntN(mixedChainCount))
			if random.IntN(2) == 0 {
				version, err := n.subject.ReadChain(id)
				require.NoError(t, err)
				hashes[version] = hashContent(t, version)
			}
			n.subject.loop.runTasks(random.IntN(4))
			n.commitBatch(execution, batch)
		}
		for version, expected := range hashes {
			require.Equal(t, expected, hashContent(t, version))
		}
		n.subject.loop.runUntilIdle()
		n.subject.restartNode(1)
		for id := range protocol.ChainID(mixedChainCount) {
			expected, _ := n.reference.PeekChain(id)
			actual, _ := n.subject.PeekChain(id)
			require.Equal(t, hashContent(t, expected.Chain), hashContent(t, actual.Chain))
		}
	})
}
