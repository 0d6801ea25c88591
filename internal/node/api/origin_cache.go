package api

import (
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxCachedOrigins bounds the payrolls in an originCache.
const maxCachedOrigins = 4

type originKey struct {
	sender protocol.ChainID
	id     protocol.OperationID
}

// cachedOrigin is what the sender's block shows of all legs of a payroll. It is immutable.
type cachedOrigin struct {
	evidence *receipt.Evidence
	height   protocol.BatchHeight
	epoch    protocol.Epoch
}

// originCache holds, for cachedProverLifetime, the sender's block of each payroll that is being proven one leg
// at a time, so that each leg does not download, scan and hash it again. The zero value is empty.
type originCache struct {
	mutex   sync.Mutex
	origins map[originKey]*cachedOrigin
}

// findOrigin returns nil unless key is cached.
func (c *originCache) findOrigin(key originKey) *cachedOrigin {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.origins[key]
}

// offerOrigin caches proof, the block that executed the operation of key, unless the cache is full.
func (c *originCache) offerOrigin(key originKey, proof *protocol.BlockProof) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.origins[key] != nil || len(c.origins) == maxCachedOrigins {
		return
	}
	if c.origins == nil {
		c.origins = map[originKey]*cachedOrigin{}
	}
	origin := &cachedOrigin{receipt.NewEvidence(key.sender, key.id), proof.Certificate.Header.Height, proof.Certificate.Header.Epoch}
	origin.evidence.AddBlock(proof)
	c.origins[key] = origin
	time.AfterFunc(cachedProverLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.origins, key)
	})
}
