package loadgen

import (
	"sync"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// keyCache holds the senders' keys, because expanding one costs as much as signing. The zero value is empty.
// It is safe for concurrent use.
type keyCache [64]struct {
	mutex sync.Mutex
	keys  map[client.ChainID]protocol.ExpandedKey
}

func (c *keyCache) findKey(sender client.ChainID) (key protocol.ExpandedKey, found bool) {
	shard := &c[uint64(sender)%uint64(len(c))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	key, found = shard.keys[sender]
	return key, found
}

func (c *keyCache) addKey(sender client.ChainID, key protocol.ExpandedKey) {
	shard := &c[uint64(sender)%uint64(len(c))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.keys == nil {
		shard.keys = map[client.ChainID]protocol.ExpandedKey{}
	}
	shard.keys[sender] = key
}
