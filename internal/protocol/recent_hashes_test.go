package protocol

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentHashesKeepsOneToTwoGenerations(t *testing.T) {
	newHash := func(number int) (hash Hash) {
		binary.BigEndian.PutUint64(hash[:], uint64(number))
		return hash
	}
	var set recentHashes
	for number := range 4 * verifiedCacheEntries {
		require.False(t, set.containsHash(newHash(number)))
		set.addHash(newHash(number))
		require.True(t, set.containsHash(newHash(max(number+1-verifiedCacheEntries, 0))))
		require.False(t, set.containsHash(newHash(number-2*verifiedCacheEntries)))
	}
}
