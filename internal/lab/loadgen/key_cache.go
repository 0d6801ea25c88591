package loadgen

import (
	"sync"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// keyCache holds the senders' keys, because expanding one costs as much as signing. The zero value is empty.
// It is safe for concurrent use.
type keyCache struct {
	// Unless sharedKeyCount is 0, senders that are equal modulo it have one key.
	sharedKeyCount uint64
	shards         [64]keyCacheShard
}

type keyCacheShard struct {
	mutex sync.Mutex
	keys  map[uint64]protocol.ExpandedKey
}

func (c *keyCache) locateKey(sender client.ChainID) (shard *keyCacheShard, index uint64) {
	index = uint64(sender)
	if c.sharedKeyCount > 0 {
		index %= c.sharedKeyCount
	}
	return &c.shards[index%uint64(len(c.shards))], index
}

func (c *keyCache) findKey(sender client.ChainID) (key protocol.ExpandedKey, found bool) {
	shard, index := c.locateKey(sender)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	key, found = shard.keys[index]
	return key, found
}

func (c *keyCache) addKey(sender client.ChainID, key protocol.ExpandedKey) {
	shard, index := c.locateKey(sender)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.keys == nil {
		shard.keys = map[uint64]protocol.ExpandedKey{}
	}
	shard.keys[index] = key
}
