package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestBuffersFitASmallMemoryLimit(t *testing.T) {
	const partitionCount = 6
	for _, limit := range []config.ByteSize{128 << 20, 256 << 20, 1 << 30, 4 << 30} {
		configuration := config.DefaultNode()
		configuration.MemoryLimit = limit
		tuning, err := ResolveTuning(configuration, partitionCount)
		require.NoError(t, err)
		require.LessOrEqual(t, tuning.Runtime.GoMemoryBytes+executableBytes, int64(limit))
		require.Less(t, tuning.Storage.BlockCacheBytes+partitionCount*tuning.Storage.WriteBufferBytes, int(limit)/2)
	}
}

func TestMemoryOutsideTheGoHeapFitsTheMemoryLimit(t *testing.T) {
	if !storage.IsBlockCacheOutsideGoHeap {
		t.Skip("the block cache is in the Go heap without cgo")
	}
	for _, limit := range []config.ByteSize{128 << 20, 256 << 20, 1 << 30} {
		configuration := config.DefaultNode()
		configuration.MemoryLimit = limit
		tuning, err := ResolveTuning(configuration, 4)
		require.NoError(t, err)
		require.LessOrEqual(t, tuning.Runtime.GoMemoryBytes+int64(tuning.Storage.BlockCacheBytes)+executableBytes, int64(limit))
		require.LessOrEqual(t, tuning.Runtime.MaxLiveHeapBytes+uint64(tuning.Storage.BlockCacheBytes), uint64(limit)*liveHeapPercent/100)
	}
}

func TestChainCachesAndBuffersFitTheGoHeap(t *testing.T) {
	const partitionCount = 8
	for _, limit := range []config.ByteSize{128 << 20, 256 << 20, 1 << 30} {
		configuration := config.DefaultNode()
		configuration.MemoryLimit = limit
		tuning, err := ResolveTuning(configuration, partitionCount)
		require.NoError(t, err)
		liveBytes := int64(baseHeapBytes + partitionCount*(partitionHeapBytes+tuning.Replica.Ledger.CacheBytes))
		if !storage.IsBlockCacheOutsideGoHeap {
			liveBytes += int64(tuning.Storage.BlockCacheBytes)
		}
		require.Less(t, liveBytes, tuning.Runtime.GoMemoryBytes)
	}
}
