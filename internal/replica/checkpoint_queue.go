package replica

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkpointQueue holds the chains that peers have named in requests. The peers
// are served round-robin, so the requests of one cannot delay those of another.
type checkpointQueue struct {
	// peers has no entry without chains.
	peers []*peerCheckpoints
}

type peerCheckpoints struct {
	key      protocol.PublicKey
	chains   []protocol.ChainID
	isQueued map[protocol.ChainID]bool
}

func (q *checkpointQueue) isEmpty() bool { return len(q.peers) == 0 }

// addChain ignores a repeated request, and those of a peer with maxCheckpointRequests queued chains.
func (q *checkpointQueue) addChain(from protocol.PublicKey, id protocol.ChainID) {
	index := slices.IndexFunc(q.peers, func(queued *peerCheckpoints) bool { return queued.key == from })
	if index < 0 {
		index, q.peers = len(q.peers), append(q.peers, &peerCheckpoints{key: from, isQueued: map[protocol.ChainID]bool{}})
	}
	if queued := q.peers[index]; !queued.isQueued[id] && len(queued.chains) < maxCheckpointRequests {
		queued.chains, queued.isQueued[id] = append(queued.chains, id), true
	}
}

// takeChains removes and returns up to maxCount chains.
func (q *checkpointQueue) takeChains(maxCount int) (ids []protocol.ChainID) {
	for len(ids) < maxCount && !q.isEmpty() {
		next := q.peers[0]
		ids = append(ids, next.chains[0])
		delete(next.isQueued, next.chains[0])
		q.peers, next.chains = q.peers[1:], next.chains[1:]
		if len(next.chains) > 0 {
			q.peers = append(q.peers, next)
		}
	}
	return ids
}
