package config

import (
	"strings"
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
	require.NoError(t, tuning.ApplyTo(&options))
	require.Equal(t, testOptions{20 * time.Millisecond, 0.5, testStoreOptions{4096, true}}, options)
}

func TestFormattedTuningLoads(t *testing.T) {
	expected := testOptions{time.Minute, 0.25, testStoreOptions{1 << 30, true}}
	node, err := loadText(t, t.TempDir(), "[tuning]\n"+strings.Join(FormatTuning(expected), "\n"))
	require.NoError(t, err)
	var actual testOptions
	require.NoError(t, node.Tuning.ApplyTo(&actual))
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
		require.ErrorContains(t, node.Tuning.ApplyTo(&testOptions{}), expected)
	}
}
