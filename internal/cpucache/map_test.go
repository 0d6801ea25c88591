package cpucache_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cpucache"
)

func TestMapAgreesWithAGoMap(t *testing.T) {
	for _, keyCount := range []int{3, 300, 5000} {
		random, expected := rand.New(rand.NewPCG(1, uint64(keyCount))), map[int]int{}
		var actual cpucache.Map[int, int]
		for step := range 100_000 {
			key := random.IntN(keyCount)
			actual.Prefetch(key)
			switch {
			case step%40_000 == 39_999:
				actual.Clear()
				clear(expected)
			case random.IntN(5) < 2:
				actual.Delete(key)
				delete(expected, key)
			default:
				actual.Set(key, step)
				expected[key] = step
			}
			key = random.IntN(keyCount)
			value, found := actual.Get(key)
			expectedValue, isExpected := expected[key]
			require.True(t, value == expectedValue && found == isExpected && actual.Len() == len(expected), "step %d, key %d of %d", step, key, keyCount)
		}
	}
}
