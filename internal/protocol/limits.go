package protocol

import "time"

// Limits on a network.
const (
	MaxMembers        = 256
	MaxGovernanceKeys = 64
	MaxPartitions     = 256
	MaxNameBytes      = 64
)

// Limits on an operation and on a chain.
const (
	MaxLegs             = 10_000
	MaxReferenceBytes   = 256
	MaxRecordKeyBytes   = 256
	MaxRecordValueBytes = 64 << 10
	MaxEventBytes       = 1 << 10
	MaxOperationBytes   = 2 << 20
	MaxSubscribers      = 64
	// MaxHoldLegs bounds the legs of one hold, which the payer's state stores.
	MaxHoldLegs = 16
	// MaxHoldLifetime bounds the time from the timestamp of a hold's ID to its deadline.
	MaxHoldLifetime = 366 * 24 * time.Hour
	// MaxHoldBytes bounds Quota.HoldBytes, because a chain's open holds are hashed, saved and sent as a whole.
	MaxHoldBytes           = 1 << 20
	MaxIdempotencyKeyBytes = 255
	MaxIdempotencyLifetime = 24 * time.Hour
)

// Limits on a batch and its proofs.
const (
	MaxBodyBytes     = 16 << 20
	MaxEvidenceBytes = 8 << 20
	// MaxListItems bounds each list in a body.
	MaxListItems      = 1 << 18
	MaxExcludedChains = 1 << 14
	// MaxBundleItems bounds the messages and acks of one bundle.
	MaxBundleItems = 256
	// MaxEvidenceDeliveries bounds the deliveries that accompany a proposal.
	MaxEvidenceDeliveries = 1024
)

// Limits on a block. The largest transfer fits in one.
const (
	MaxBlockBytes      = 6 << 20
	MaxBlockConsumed   = 1 << 15
	MaxBlockOperations = 1 << 14
	MaxBlockOutgoing   = 1 << 16
)
