package v4

import "time"

// These limits are rules of the protocol, beside those of package protocol.
const (
	// CongestionThreshold is the number of parked messages at which their recipient is congested.
	CongestionThreshold = 10_000
	// MaxCongestedChains bounds each list of a Congestion, which then has the lowest IDs.
	MaxCongestedChains = 1 << 14
	// MaxStreamBytes is the unacknowledged size from which a stream accepts no message of an operation.
	MaxStreamBytes = 64 << 20
	// MaxBatchMessages bounds the messages that one batch sends. The largest input fits.
	MaxBatchMessages = 1 << 18
	// MaxBatchDataBytes bounds the Data of those messages.
	MaxBatchDataBytes = 16 << 20
	// UnfinishedChunkMessages is the number of messages in one leaf of an unfinished record.
	UnfinishedChunkMessages = 256
	// OutcomeBucketInterval is the unit of time in which outcomes expire.
	OutcomeBucketInterval = 10 * time.Second
	// ShortDigestBytes of an operation's digest tell a retry from a conflict. The chain's owner
	// chooses both operations, so the size must withstand a birthday search.
	ShortDigestBytes = 24
	// WeakDigestBytes is that size in protocol versions 1 and 2.
	WeakDigestBytes = 8
	// KeyBudget bounds the idempotency keys of a partition at the start of a batch that adds one.
	KeyBudget = 1 << 22
	// ReservedKeys of KeyBudget are only for chains with fewer than MinKeyShare, so that a few chains cannot use all of it.
	ReservedKeys = KeyBudget / 4
	MinKeyShare  = 16
	// MaxBatchKeyRemovals bounds the expired idempotency keys that one batch removes.
	MaxBatchKeyRemovals = 1 << 14
	// ConvertedSegmentOutcomes bounds a segment with outcomes from before version 4.
	ConvertedSegmentOutcomes = 4096

	// maxPeaks bounds the peaks of a frontier: one for each bit of its length.
	maxPeaks = 64
)
