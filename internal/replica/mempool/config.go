package mempool

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// MaxResultWaiters bounds the submissions that wait for one operation. Without
	// a quorum nothing expires, and every retry of a client adds one.
	MaxResultWaiters = 64
	// MaxForwardedPeerOperations bounds the peers' operations that a node checks and forwards unless it
	// proposes next. Otherwise one peer could use every member's share of the leader's mempool.
	MaxForwardedPeerOperations = 128
	// VerifiedWindowBatches is the number of full batches whose operations a node checks and forwards ahead.
	VerifiedWindowBatches = 2

	// freeSpaceFactor bounds what one source holds, as a multiple of the pool's free space.
	// Alone it gets two thirds, which is more than a correct peer's clients can submit.
	freeSpaceFactor = 2
	// restrictedShareDivisor limits three kinds of operations to this fraction of the pool: those of chains that
	// cannot get a quorum, which stay until they expire, those of restricted peers, and those in the shares of holds.
	restrictedShareDivisor = 8
	// forwarderRestriction is how long a peer is restricted after it has forwarded an invalid signature.
	forwarderRestriction = time.Minute
	// maxCensoredOperations bounds the overdue operations that one sweep shows to every member.
	maxCensoredOperations = 4
	// maxCommitteeChanges bounds the committee changes of one Check. Each that has approvals can need dozens of signature checks.
	maxCommitteeChanges = 32

	// A chain's share of each queue: its pending operations, their size, and its messages without an ack.
	// What exceeds the share uses only the capacity that other chains leave idle.
	chainShareOperations = 16
	chainShareBytes      = 256 << 10
	chainShareMessages   = protocol.MaxBundleItems
	// reservedShareDivisor gives the fraction of the pool that what exceeds the shares leaves free.
	reservedShareDivisor = 8
)

// Config connects a Pool to its partition.
type Config struct {
	Verifier *protocol.Verifier
	Self     protocol.PublicKey
	// MaxOperations and MaxBytes bound the pool.
	MaxOperations, MaxBytes int
	// SweepInterval is the period at which the caller runs Sweep.
	SweepInterval time.Duration

	Now func() time.Time
	// IsChainBlocked reports that too few validators run a chain for a quorum.
	IsChainBlocked func(protocol.ChainID) bool
	// IsChainConfirmedBlocked implies IsChainBlocked, and does not depend on the word of faulty leaders.
	IsChainConfirmedBlocked func(protocol.ChainID) bool
	// CheckResources, if set, returns an error while the node is short of disk or memory.
	CheckResources func() error
	// Forward sends operations, whose signatures this node has checked with their keys, to AddForwarded of another member's Pool.
	Forward func(to protocol.PublicKey, requests []engine.Request)
}

// Result is the answer to a submitted operation.
type Result struct {
	// Outcome is certified and durable, if Err is nil.
	Outcome engine.Outcome
	// Repeated reports that the operation had executed before it was submitted.
	Repeated bool
	// MayConflict reports that only a weak digest matched, so Outcome
	// may be that of another operation with the same ID. Its block tells.
	MayConflict bool
	Err         error
}
