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
	// KeyBudgetBytes bounds the map of a partition's idempotency keys at the start of a batch that adds one.
	KeyBudgetBytes = 320 << 20
	// SharedKeyBytes is that bound for a chain with at least MinKeyShare keys, so that a few chains cannot use the whole budget.
	SharedKeyBytes = 288 << 20
	MinKeyShare    = 16
	// MaxGroupKeys bounds the keys in one entry of that map, and so the time of a lookup.
	MaxGroupKeys = 64
	// BatchKeyRemovalBytes of the values of expired entries end the removals of one batch.
	BatchKeyRemovalBytes = 1 << 20
	// ConvertedSegmentOutcomes bounds a segment with outcomes from before version 4.
	ConvertedSegmentOutcomes = 4096

	// maxPeaks bounds the peaks of a frontier: one for each bit of its length.
	maxPeaks = 64
)
