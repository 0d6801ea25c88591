package api

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// minCachedLegIndex is the lowest leg index whose receipt adds its batch to the proverCache.
	minCachedLegIndex = 16
	// A proverCache holds at most maxCachedProvers batches, each for cachedProverLifetime.
	maxCachedProvers     = 4
	cachedProverLifetime = 5 * time.Second
)

// proverCache holds the batches of the payrolls that are being proven one leg at a time, so that each leg
// does not read and hash them again. The zero value is empty.
type proverCache struct {
	mutex   sync.Mutex
	provers []*protocol.EntryProver
}

// findProver returns nil unless the batch at height is cached.
func (c *proverCache) findProver(height protocol.BatchHeight) *protocol.EntryProver {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findProverLocked(height)
}

func (c *proverCache) findProverLocked(height protocol.BatchHeight) *protocol.EntryProver {
	for _, prover := range c.provers {
		if prover.Batch.Certificate.Header.Height == height {
			return prover
		}
	}
	return nil
}

// proveEntry is batch.ProveEntry.
func (c *proverCache) proveEntry(batch *protocol.CertifiedBatch, chain protocol.ChainID, leg protocol.LegID) *protocol.EntryProof {
	if prover := c.findProver(batch.Certificate.Header.Height); prover != nil && prover.Batch == batch {
		return prover.ProveEntry(chain, leg)
	}
	if leg.Index < minCachedLegIndex {
		return batch.ProveEntry(chain, leg)
	}
	prover := protocol.NewEntryProver(batch)
	c.addProver(prover)
	return prover.ProveEntry(chain, leg)
}

func (c *proverCache) addProver(prover *protocol.EntryProver) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := prover.Batch.Certificate.Header.Height
	if c.findProverLocked(height) != nil {
		return
	}
	if len(c.provers) == maxCachedProvers {
		c.provers = slices.Delete(c.provers, 0, 1)
	}
	c.provers = append(c.provers, prover)
	time.AfterFunc(cachedProverLifetime, func() { // It must not retain an evicted prover.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.provers = slices.DeleteFunc(c.provers, func(each *protocol.EntryProver) bool { return each.Batch.Certificate.Header.Height == height })
	})
}
