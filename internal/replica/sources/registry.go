package sources

import (
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Registry collects the headers that a validator's nodes have found certified, and answers their
// queries. A node then exchanges three messages per batch, however many partitions there are.
// Votes wait for the answers, so a Registry runs outside the loop. It is safe for concurrent use.
type Registry struct {
	verifier *protocol.Verifier
	self     protocol.PublicKey
	send     func(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)

	mutex sync.Mutex
	// awaited holds, by partition, the headers of its latest query that are not known to be certified.
	awaited [][]protocol.Hash
}

// NewRegistry returns a Registry that answers through send.
func NewRegistry(verifier *protocol.Verifier, self protocol.PublicKey, send func(protocol.PublicKey, protocol.PartitionID, []byte)) *Registry {
	return &Registry{verifier: verifier, self: self, send: send, awaited: make([][]protocol.Hash, verifier.Network().PartitionCount)}
}

// HandleMessage reports whether it has processed payload. The caller passes any other to its event loop.
func (r *Registry) HandleMessage(from protocol.PublicKey, payload []byte) bool {
	if from != r.self || len(payload) == 0 {
		return false
	}
	kind := messageKind(payload[0])
	if kind != kindCertifiedNotice && kind != kindCertifiedQuery {
		return false
	}
	received, err := codec.Decode[hashList](payload[1:])
	if err != nil || int(received.partition) >= len(r.awaited) {
		return false
	}
	for _, answer := range r.collectAnswers(kind, received) {
		r.send(r.self, answer.partition, answer.AppendTo([]byte{byte(kindCertifiedAnswer)}))
	}
	return true
}

// collectAnswers answers a query at once, even with nothing, and again for each late notice.
func (r *Registry) collectAnswers(kind messageKind, received *hashList) (answers []hashList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if kind == kindCertifiedQuery {
		r.awaited[received.partition] = received.hashes
		return []hashList{r.takeCertified(received.partition)}
	}
	for _, hash := range received.hashes {
		r.verifier.MarkCertified(hash)
		for partition, awaited := range r.awaited {
			if slices.Contains(awaited, hash) {
				answers = append(answers, r.takeCertified(protocol.PartitionID(partition)))
			}
		}
	}
	return answers
}

func (r *Registry) takeCertified(partition protocol.PartitionID) hashList {
	answer, awaited := hashList{partition: partition}, r.awaited[partition]
	r.awaited[partition] = nil
	for _, hash := range awaited {
		if r.verifier.IsCertified(hash) {
			answer.hashes = append(answer.hashes, hash)
		} else {
			r.awaited[partition] = append(r.awaited[partition], hash)
		}
	}
	return answer
}
