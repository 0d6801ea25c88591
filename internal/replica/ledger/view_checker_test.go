package ledger

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chainReading is what a reader found in one chain after one batch.
type chainReading struct {
	id     protocol.ChainID
	height protocol.BatchHeight
	digest protocol.Hash
}

// viewChecker compares the subject's views with those of the reference. It reads some during
// executions and commits, and others after the last commit.
type viewChecker struct {
	network    *testNetwork
	chainCount protocol.ChainID
	expected   map[chainReading]bool
	retained   []ChainView

	stopReaders context.CancelFunc
	readers     sync.WaitGroup
	concurrent  [2]map[chainReading]bool // one for each reader
}

func startViewChecker(t *testing.T, network *testNetwork, chainCount protocol.ChainID) *viewChecker {
	ctx, cancel := context.WithCancel(t.Context())
	c := &viewChecker{network: network, chainCount: chainCount, expected: map[chainReading]bool{}, stopReaders: cancel}
	c.recordCommit()
	for index := range c.concurrent {
		c.concurrent[index] = map[chainReading]bool{}
		c.readers.Go(func() {
			for id := protocol.ChainID(0); ctx.Err() == nil; id = (id + 1) % chainCount {
				view, _ := network.subject.PeekChain(id)
				c.concurrent[index][c.readView(view)] = true
			}
		})
	}
	return c
}

func (c *viewChecker) readView(view ChainView) chainReading {
	version, digest := view.Chain, sha256.New()
	addValues := func(values ...any) { digest.Write(fmt.Appendln(nil, values...)) }
	addValues(version.BlockHash(), version.ComputeStateHash(), version.CountEntries(chain.MapOutbox))
	addValues(version.FindOutcome(version.State().HighestExecutedID))
	for peer := range c.chainCount {
		addValues(version.ReadChannel(peer))
	}
	return chainReading{version.ID(), view.Certificate.Header.Height, protocol.Hash(digest.Sum(nil))}
}

func (c *viewChecker) recordCommit() {
	for id := range c.chainCount {
		expected, _ := c.network.reference.PeekChain(id)
		actual, _ := c.network.subject.PeekChain(id)
		c.expected[c.readView(expected)], c.retained = true, append(c.retained, actual)
	}
}

func (c *viewChecker) stopAndVerify() {
	c.stopReaders()
	c.readers.Wait()
	requireExpected := func(reading chainReading) {
		require.True(c.network.t, c.expected[reading], "view of chain %d after batch %d differs from that of the reference", reading.id, reading.height)
	}
	for _, view := range c.retained {
		requireExpected(c.readView(view))
	}
	for _, readings := range c.concurrent {
		for reading := range readings {
			requireExpected(reading)
		}
	}
}
