package mempool

import (
	"hash/maphash"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// shareID identifies the operations that count against one chain's share of the pool and of the signature checks.
type shareID uint64

// shareSeed is random, so that an owner cannot choose a hold ID whose share is one that it floods.
var shareSeed = maphash.MakeSeed()

// computeShareID gives the controller of a chain, and the resolver of each of its holds, a share
// of their own. The owner could otherwise keep a freeze or a capture behind its own operations.
func computeShareID(operation *protocol.Operation) shareID {
	type authority struct {
		chain protocol.ChainID
		hold  protocol.OperationID
	}
	switch {
	case operation.Kind.IsSignedByController():
		return shareID(maphash.Comparable(shareSeed, authority{chain: operation.Chain}))
	case operation.Kind.IsSignedByResolver():
		return shareID(maphash.Comparable(shareSeed, authority{operation.Chain, operation.Hold.ID}))
	}
	return shareID(operation.Chain)
}

// chooseShare is computeShareID for a new entry. An owner can create hundreds of holds, so each has a share of only one
// operation, and all together a fraction of the pool. Further captures and voids count against their chain's share.
func (p *Pool) chooseShare(operation *protocol.Operation) shareID {
	share := computeShareID(operation)
	if operation.Kind.IsSignedByResolver() && (p.shares[share].count > 0 || p.holdShareCount >= p.config.MaxOperations/restrictedShareDivisor) {
		return shareID(operation.Chain)
	}
	return share
}

func (e *entry) hasHoldShare() bool {
	return e.Operation.Kind.IsSignedByResolver() && e.share != shareID(e.Operation.Chain)
}
