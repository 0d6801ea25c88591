package node

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/corvane-pay/cairn/internal/hugepage"
	"github.com/corvane-pay/cairn/internal/node/resources"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
)

// The shares of memory_limit, in percent.
const (
	// goMemoryPercent leaves room for the executable and for memory that the Go runtime does not manage.
	goMemoryPercent   = 85
	liveHeapPercent   = 75
	chainCachePercent = 30
	pageCachePercent  = 25
	keyCachePercent   = 2
	// stalledEventPercent is for the events that wait for stopped subscribers, at stalledEventBytes each.
	stalledEventPercent = 10
	// These two only lower the store's defaults.
	blockCachePercent  = 16
	writeBufferPercent = 25
	// minGoMemoryPercent applies if executableBytes would leave less.
	minGoMemoryPercent = 65
)

// stalledEventBytes estimates the live heap of one waiting event: its outbox entry with a long reference, and its index entries.
const stalledEventBytes = 512

// executableBytes is the resident part of the binary, with some margin.
const executableBytes = 44 << 20

// Under a small limit, chain caches get spareHeapCachePercent of the Go heap that the buffers of the node and of each
// partition leave, and at least minChainCachePercent of the limit. The rest is for a restore's plan and for garbage.
const (
	baseHeapBytes, partitionHeapBytes           = 44 << 20, 3 << 19
	spareHeapCachePercent, minChainCachePercent = 60, 5
)

// chunkMemoryDivisor bounds a snapshot chunk, of which a restore holds several with the tables that it builds from them.
const chunkMemoryDivisor = 128

// cAllocatorPercent is the resident memory of the C allocator, with what it retains, in percent of the block cache.
const cAllocatorPercent = 200

// cBlockCachePercent replaces blockCachePercent with the C allocator, so that what it retains leaves the Go heap enough of a small limit.
const cBlockCachePercent = 12

// What the C allocator retains does not all scale with the cache, so it also gets a part of the limit above cMarginStartBytes.
const cMarginStartBytes, cMarginDivisor, maxCMarginBytes = 128 << 20, 8, 32 << 20

// fixedMemoryBytes is the part of memory_limit of which the page cache, which never shrinks, gets no share.
const fixedMemoryBytes = 500 << 20

// minFreeDiskDivisor caps MinFreeDiskBytes at a fraction of a small disk.
const minFreeDiskDivisor = 20

// oneCoreVoteTreeMembers is the committee size from which messages take most of the time of a leader with one core.
const oneCoreVoteTreeMembers = 25

// maxSpareThreads are for short tasks, such as votes and reads.
const maxSpareThreads = 2

// countThreads returns the default of RuntimeOptions.Threads. Each partition can build a batch beside the compute slots. If those occupy
// every thread, Go stops polling the network, and votes wait for 10 ms. One core gains nothing from more threads. See journal/capacity.md.
func countThreads(coreCount, partitionCount int) int {
	return coreCount + min(coreCount, maxSpareThreads) + min(partitionCount, 2*(coreCount-1))
}

// maxCores is read before a node sets GOMAXPROCS. The runtime rounds a container's quota up, and to at least 2.
var (
	maxCores  = min(float64(runtime.GOMAXPROCS(0)), resources.OpenContainer().ReadCPUQuota())
	coreCount = int(math.Ceil(maxCores))
)

// fitMemoryLimit lowers memory_limit to the limit of the container, above which the kernel would kill the node.
func fitMemoryLimit(configured config.ByteSize, containerBytes int64) (config.ByteSize, error) {
	limit := config.ByteSize(containerBytes)
	if limit < config.MinMemoryLimit {
		return 0, fmt.Errorf("the container's memory limit is %s, expected at least %s", limit, config.MinMemoryLimit)
	}
	return min(configured, limit), nil
}

// Tuning holds the options of every part of a node. ListKeys names those that an operator can set.
type Tuning struct {
	Runtime      RuntimeOptions
	Storage      storage.Options
	Peer         peer.Options
	Replica      replica.Options
	HistoryIndex history.Options
}

// RuntimeOptions holds the limits of the process as a whole.
type RuntimeOptions struct {
	// SiblingTimeout bounds the wait, at start, for the other nodes of the validator.
	SiblingTimeout time.Duration
	// GCPercent and GoMemoryBytes replace GOGC and GOMEMLIMIT. The page cache counts
	// towards GoMemoryBytes and MaxLiveHeapBytes as it fills.
	GCPercent     int
	GoMemoryBytes int64
	// HugePageBytes is the part of the heap for which the node asks for transparent
	// huge pages. Set it to 0 if page faults stall in the kernel's memory compaction.
	HugePageBytes int64
	// keyCacheBytes bounds the decompressed owner keys.
	keyCacheBytes int64
	// The node admits no operations above MaxLiveHeapBytes or below MinFreeDiskBytes.
	MaxLiveHeapBytes uint64
	MinFreeDiskBytes uint64
	// Threads replaces GOMAXPROCS. With more threads than cores, the kernel runs a short
	// task at once, where Go would queue it behind long ones. See docs/internals/architecture.md#concurrency.
	Threads int
	// TimeSlice is how long the kernel runs one thread while another waits for its core.
	// Zero selects the kernel's default, about 3 ms. See docs/internals/architecture.md#concurrency.
	TimeSlice time.Duration
	// ComputeSlots bounds the cores that execute and check the batches of other leaders at once.
	ComputeSlots int
	// StoreScrubInterval is the pause between two scrubs of the store, which read StoreScrubBytesPerSecond.
	StoreScrubInterval       time.Duration
	StoreScrubBytesPerSecond int
}

// ResolveTuning returns the defaults for a node with the given configuration and
// number of hosted partitions, with the configuration's overrides applied.
func ResolveTuning(configuration config.Node, partitionCount int) (Tuning, error) {
	percentBytes := int64(configuration.MemoryLimit) / 100
	goMemoryBytes := min(goMemoryPercent*percentBytes, max(int64(configuration.MemoryLimit)-executableBytes, minGoMemoryPercent*percentBytes))
	tuning := Tuning{
		Runtime: RuntimeOptions{
			SiblingTimeout:   500 * time.Millisecond,
			GCPercent:        200,
			GoMemoryBytes:    goMemoryBytes,
			HugePageBytes:    goMemoryBytes,
			MaxLiveHeapBytes: uint64(liveHeapPercent * percentBytes),
			keyCacheBytes:    keyCachePercent * percentBytes,
			MinFreeDiskBytes: 1 << 30,
			Threads:          countThreads(coreCount, partitionCount),
			TimeSlice:        500 * time.Microsecond,
			ComputeSlots:     coreCount - coreCount/4,

			StoreScrubInterval:       time.Hour,
			StoreScrubBytesPerSecond: 4 << 20,
		},
		Storage:      storage.DefaultOptions(),
		Peer:         peer.DefaultOptions(),
		Replica:      replica.DefaultOptions(),
		HistoryIndex: history.DefaultOptions(),
	}
	if coreCount == 1 {
		tuning.Replica.Proposals.VoteTreeMinMembers = oneCoreVoteTreeMembers
	}
	cachePercent := int64(blockCachePercent)
	if storage.IsBlockCacheOutsideGoHeap {
		cachePercent = cBlockCachePercent
	}
	tuning.Storage.BlockCacheBytes = min(tuning.Storage.BlockCacheBytes, int(cachePercent*(percentBytes-executableBytes/100)))
	tuning.Storage.WriteBufferBytes = min(tuning.Storage.WriteBufferBytes, int(writeBufferPercent*percentBytes)/partitionCount)
	tuning.Replica.StateSync.ChunkBytes = min(tuning.Replica.StateSync.ChunkBytes, int(configuration.MemoryLimit/chunkMemoryDivisor))
	tuning.Replica.Delivery.MaxStalledEvents = uint64(stalledEventPercent*percentBytes) / stalledEventBytes / uint64(partitionCount)
	tuning.Storage.PageCacheBytes = int(pageCachePercent * max(percentBytes-fixedMemoryBytes/100, 0))
	if storage.IsBlockCacheOutsideGoHeap {
		tuning.Runtime.GoMemoryBytes -= int64(tuning.Storage.BlockCacheBytes) * cAllocatorPercent / 100
		tuning.Runtime.GoMemoryBytes -= min(max(int64(configuration.MemoryLimit)-cMarginStartBytes, 0)/cMarginDivisor, maxCMarginBytes)
		tuning.Runtime.HugePageBytes = tuning.Runtime.GoMemoryBytes
		tuning.Runtime.MaxLiveHeapBytes -= uint64(tuning.Storage.BlockCacheBytes)
	}
	spareHeapBytes := tuning.Runtime.GoMemoryBytes - baseHeapBytes - int64(partitionCount)*partitionHeapBytes
	if !storage.IsBlockCacheOutsideGoHeap {
		spareHeapBytes -= int64(tuning.Storage.BlockCacheBytes)
	}
	chainCacheBytes := min(chainCachePercent*percentBytes, max(spareHeapBytes/100*spareHeapCachePercent, minChainCachePercent*percentBytes))
	tuning.Replica.Ledger.CacheBytes = int(chainCacheBytes) / partitionCount
	if err := configuration.Testing.InternalOptions.ApplyToFields(&tuning); err != nil {
		return Tuning{}, fmt.Errorf("testing.internal_options: %w", err)
	}
	if err := cmp.Or(configuration.Tuning.ApplyToKeys(tuning.ListKeys(), removedTuningKeys), tuning.validate()); err != nil {
		return Tuning{}, fmt.Errorf("tuning: %w", err)
	}
	return tuning, nil
}

func (o *RuntimeOptions) configureGoRuntime() {
	_ = hugepage.AdviseHeap(o.HugePageBytes) // A kernel without huge pages is only slower.
	_ = requestTimeSlice(o.TimeSlice)        // So is one that refuses this.
	runtime.GOMAXPROCS(o.Threads)
	protocol.SetKeyCacheBytes(o.keyCacheBytes)
	debug.SetGCPercent(o.GCPercent)
	o.setGoMemoryLimit(0)
}

// setGoMemoryLimit gives the Go runtime what the page cache leaves of GoMemoryBytes, and at least half.
func (o *RuntimeOptions) setGoMemoryLimit(pageCacheBytes uint64) {
	debug.SetMemoryLimit(max(o.GoMemoryBytes-int64(pageCacheBytes), o.GoMemoryBytes/2))
}
