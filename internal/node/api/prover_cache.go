package api

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// minCachedLegIndex is the lowest leg index that marks a payroll, whose lookup is cached.
	minCachedLegIndex = 16
	// A proverCache holds at most maxCachedProvers batches, each for cachedProverLifetime.
	maxCachedProvers     = 4
	cachedProverLifetime = 5 * time.Second
)

// batchProver proves many entries or blocks of one batch. It builds each hash tree at its first use.
type batchProver struct {
	source         *engine.Batch
	batch          *protocol.CertifiedBatch
	getEntryProver func() *protocol.EntryProver
	getBlockTree   func() merkle.ListTree
}

func newBatchProver(source *engine.Batch, batch *protocol.CertifiedBatch) *batchProver {
	return &batchProver{
		source:         source,
		batch:          batch,
		getEntryProver: sync.OnceValue(func() *protocol.EntryProver { return protocol.NewEntryProver(batch) }),
		getBlockTree:   sync.OnceValue(func() merkle.ListTree { return merkle.NewListTree(batch.Summary.BlockHashes) }),
	}
}

// proveChainBlocks is batch.ProveChainBlocks in logarithmic time.
func (p *batchProver) proveChainBlocks(id protocol.ChainID) (proofs []*protocol.BlockProof) {
	offset := 0
	for _, blocks := range [][]protocol.Block{p.batch.Body.Blocks, p.batch.Body.Checkpoints} {
		if index, found := protocol.FindChainBlock(blocks, id); found {
			path := p.getBlockTree().ProveRange(offset+index, offset+index+1)
			proofs = append(proofs, &protocol.BlockProof{Certificate: p.batch.Certificate, Block: &blocks[index], Path: path})
		}
		offset += len(blocks)
	}
	return proofs
}

// proverCache holds the batches of the payrolls that are being looked up, so that each leg
// and each recipient does not read and hash them again. The zero value is empty.
type proverCache struct {
	mutex   sync.Mutex
	provers []*batchProver
	// loadMutex is held while offerBatch reads a batch.
	loadMutex sync.Mutex
}

// findProver returns nil unless the batch at height is cached.
func (c *proverCache) findProver(height protocol.BatchHeight) *batchProver {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findProverLocked(height)
}

func (c *proverCache) findProverLocked(height protocol.BatchHeight) *batchProver {
	for _, prover := range c.provers {
		if prover.batch.Certificate.Header.Height == height {
			return prover
		}
	}
	return nil
}

// proveEntry is protocol.CertifiedBatch.ProveEntry.
func (c *proverCache) proveEntry(batch *engine.Batch, chain protocol.ChainID, leg protocol.LegID) (*protocol.EntryProof, error) {
	prover := c.findProver(batch.Certificate.Header.Height)
	if prover == nil || prover.source != batch {
		decoded, err := engine.UnwrapBatch(batch)
		if err != nil {
			return nil, err
		}
		if leg.Index < minCachedLegIndex {
			return decoded.ProveEntry(chain, leg), nil
		}
		prover = newBatchProver(batch, decoded)
		c.addProver(prover)
	}
	return prover.getEntryProver().ProveEntry(chain, leg), nil
}

// offerBatch caches what readBatch returns for height, unless the cache is full or is loading a batch. Decoding
// a batch costs more than extracting one block, so searches that alternate between many batches must not evict.
func (c *proverCache) offerBatch(height protocol.BatchHeight, readBatch func(protocol.BatchHeight) (*engine.Batch, error)) {
	if !c.loadMutex.TryLock() {
		return
	}
	defer c.loadMutex.Unlock()
	c.mutex.Lock()
	isNeeded := len(c.provers) < maxCachedProvers && c.findProverLocked(height) == nil
	c.mutex.Unlock()
	if !isNeeded {
		return
	}
	batch, err := readBatch(height)
	if err != nil {
		return // Each search then reads its own block.
	}
	if decoded, err := engine.UnwrapBatch(batch); err == nil {
		c.addProver(newBatchProver(batch, decoded))
	}
}

func (c *proverCache) addProver(prover *batchProver) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := prover.batch.Certificate.Header.Height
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
		c.provers = slices.DeleteFunc(c.provers, func(each *batchProver) bool { return each.batch.Certificate.Header.Height == height })
	})
}

// hasPayrollLeg reports whether block sends or consumes a message of a leg from minCachedLegIndex on.
func hasPayrollLeg(block *protocol.Block) bool {
	isPayrollLeg := func(message protocol.Message) bool { return message.Leg >= minCachedLegIndex }
	return slices.ContainsFunc(block.Consumed, isPayrollLeg) || slices.ContainsFunc(block.Outgoing, isPayrollLeg)
}

// readSearchedBatch is readDecodedBatch for a search that scans the log. It caches a batch with a payroll, which the searches for its other recipients pass too.
func (p *partition) readSearchedBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	if batch := p.findRecentBatch(height); batch != nil {
		return engine.UnwrapBatch(batch)
	}
	batch, err := p.readBatch(height)
	if err != nil {
		return nil, err
	}
	decoded, err := engine.UnwrapBatch(batch)
	for index := 0; err == nil && index < len(decoded.Body.Blocks); index++ {
		if hasPayrollLeg(&decoded.Body.Blocks[index]) {
			p.provers.offerBatch(height, func(protocol.BatchHeight) (*engine.Batch, error) { return batch, nil })
			break
		}
	}
	return decoded, err
}
