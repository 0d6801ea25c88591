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
	// maxPackedBytes bounds a chain that Packed holds as bytes. Each block copies its recent channels.
	maxPackedBytes = 8 << 10
	// shapeSizeBytes is the size of the length that starts a result of flatRoots.appendTo.
	shapeSizeBytes = 4
	// spareStateBytes lets the state of a Resident grow by the usual payments between two checkpoints.
	spareStateBytes = 256
	// maxSpareStateBytes is the unused memory above which a Resident is reallocated.
	maxSpareStateBytes = 2 << 10
	// updateChunkBytes is the unit in which an UpdateBuffer grows. It exceeds any packed state.
	updateChunkBytes = 4 * maxPackedBytes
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
