package chain

const (
	// messageShareDivisor limits consumption to a quarter of a block that has
	// operations. The rest holds the largest operation with its messages.
	messageShareDivisor = 4
	// maxRecentOutcomes bounds Chain.recentOutcomes. It affects state hashes.
	maxRecentOutcomes = 32
	// coldPerRecentChannel and recentChannelSpread define computeRecentChannelLimit.
	// They affect state hashes, as do the next two.
	coldPerRecentChannel, recentChannelSpread = 8, 64
	// maxMovedChannels bounds the work of one checkpoint.
	maxMovedChannels = 16 << 10
	// coldPageBytes is the page size of MapColdChannels.
	coldPageBytes = 8 << 10
	// maxPackedBytes bounds a chain that Packed holds as bytes, which each block copies.
	maxPackedBytes = 8 << 10
	// shapeSizeBytes is the size of the length that starts a result of packRoots.
	shapeSizeBytes = 4
	// typicalShapeBytes and typicalPackedPages are buffer sizes that usually suffice for packRoots.
	typicalShapeBytes, typicalPackedPages = 1024, 16
	// maxPrefetchedChannels bounds the lookups of one Prefetch. The pages of more would not stay in the CPU cache.
	maxPrefetchedChannels = 2048
	// maxLinearKeys is the most keys that a keyIndex searches without a map.
	maxLinearKeys = 16
	// blockOverheadBytes bounds the encoded size of a block without its messages
	// and operations.
	blockOverheadBytes = 128
	// typicalStateBytes is a buffer size that usually holds a state hash preimage
	// and a checkpoint block.
	typicalStateBytes = 512
)
