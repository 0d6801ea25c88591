package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/config"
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
