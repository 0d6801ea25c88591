package config

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testStoreOptions struct {
	CacheBytes int64
	Compress   bool
}

type testOptions struct {
	LeaseTTL time.Duration
	Fraction float64
	Store    testStoreOptions
}

func TestTuningOverridesOnlyNamedFields(t *testing.T) {
	tuning, err := ParseTuning([]string{"lease_ttl=20ms", "store.cache_bytes = 4096"})
	require.NoError(t, err)
	options := testOptions{Fraction: 0.5, Store: testStoreOptions{Compress: true}}
	require.NoError(t, tuning.ApplyToFields(&options))
	require.Equal(t, testOptions{20 * time.Millisecond, 0.5, testStoreOptions{4096, true}}, options)
}

func TestFormattedKeysLoad(t *testing.T) {
	listKeys := func(options *testOptions) []TuningKey {
		return []TuningKey{{Name: "lease", Field: &options.LeaseTTL}, {Name: "store.cache_bytes", Field: &options.Store.CacheBytes}}
	}
	expected := testOptions{LeaseTTL: time.Minute, Store: testStoreOptions{CacheBytes: 1 << 30}}
	keys := listKeys(&expected)
	node, err := loadText(t, t.TempDir(), fmt.Sprintf("[tuning]\n%s\n%s", keys[0], keys[1]))
	require.NoError(t, err)
	var actual testOptions
	require.NoError(t, node.Tuning.ApplyToKeys(listKeys(&actual), nil))
	require.Equal(t, expected, actual)
}

func TestInvalidTuningNamesTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"store.cache_size = 1":   "cache_size",
		"lease_ttl = 20":         "missing unit",
		"store.cache_bytes = -1": "expected at least 0",
		"store = 1":              "expected a map",
	} {
		node, err := loadText(t, t.TempDir(), "[tuning]\n"+line)
		require.NoError(t, err)
		require.ErrorContains(t, node.Tuning.ApplyToFields(&testOptions{}), expected)
	}
}
