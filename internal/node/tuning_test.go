package node

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

func resolveAssignment(key, value string) (Tuning, error) {
	configuration := config.DefaultNode()
	configuration.Tuning.Set(key, value)
	return ResolveTuning(configuration, 1)
}

func TestMemoryLimitFitsTheContainer(t *testing.T) {
	for containerBytes, expected := range map[int64]config.ByteSize{1 << 30: 1 << 30, 1 << 40: 4 << 30} {
		limit, err := fitMemoryLimit(4<<30, containerBytes)
		require.NoError(t, err)
		require.Equal(t, expected, limit)
	}
	_, err := fitMemoryLimit(4<<30, 32<<20)
	require.ErrorContains(t, err, "the container's memory limit is 32 MiB")
}

func TestEveryTuningKeyAcceptsItsDefaultAndIsDocumented(t *testing.T) {
	expected, err := ResolveTuning(config.DefaultNode(), 1)
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/reference/configuration.md")
	require.NoError(t, err)
	for _, key := range expected.ListKeys() {
		_, value, _ := strings.Cut(key.String(), " = ")
		actual, err := resolveAssignment(key.Name, strings.Trim(value, `"`))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Contains(t, string(manual), key.Name[strings.LastIndex(key.Name, ".")+1:]+"`")
	}
}

func TestEveryReleasedTuningKeyIsAcceptedOrNamesItsReplacement(t *testing.T) {
	released, err := os.ReadFile("testdata/released_tuning_keys.txt")
	require.NoError(t, err)
	for key := range strings.FieldsSeq(string(released)) {
		_, err := resolveAssignment(key, "invalid")
		require.ErrorContains(t, err, key)
		require.NotContains(t, err.Error(), "unknown key")
	}
}

func TestTuningRanges(t *testing.T) {
	for assignment, expectedError := range map[string]string{
		"replica.consensus.margin_wait=0s":         "",
		"replica.proposals.split_min_operations=0": "",
		"replica.consensus.term=30s":               "committee propose --leader-term",
		"runtime.gc_percent=50":                    "runtime.gc_percent was removed: set memory_limit",
		"peer.dial_timeuot=1s":                     "unknown key peer.dial_timeuot",
		"peer.dial_timeout=0s":                     "peer.dial_timeout is 0s, expected at least 1ms",
		"peer.dial_timeout=500us":                  "peer.dial_timeout is 500µs, expected at least 1ms",
		"peer.dial_timeout=5":                      "missing unit",
		"storage.reserve_bytes=-1":                 "expected at least 0",
		"replica.max_channel_backlog=0":            "replica.max_channel_backlog is 0, expected at least 1",
		"replica.batch_interval=1h":                "replica.batch_interval is 1h0m0s, expected less than the time that voters wait for a proposal",
		"replica.consensus.round_timeout=1h":       "replica.consensus.round_timeout is 1h0m0s, expected less than",
	} {
		key, value, _ := strings.Cut(assignment, "=")
		_, err := resolveAssignment(key, value)
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestTuningAndInternalOptionsSetTheirFields(t *testing.T) {
	configuration := config.DefaultNode()
	configuration.Tuning.Set("peer.dial_timeout", "7s")
	configuration.Testing.InternalOptions.Set("storage.segment_bytes", "4096")
	tuning, err := ResolveTuning(configuration, 1)
	require.NoError(t, err)
	require.Equal(t, 7*time.Second, tuning.Peer.DialTimeout)
	require.Equal(t, 4096, tuning.Storage.SegmentBytes)
}

func TestThreadsCoverTheBuildsOfAllPartitions(t *testing.T) {
	for _, test := range []struct{ coreCount, partitionCount, expected int }{
		{1, 1, 2}, {1, 6, 2}, {2, 2, 6}, {4, 1, 7}, {4, 6, 12}, {4, 24, 12}, {32, 6, 40},
	} {
		require.Equal(t, test.expected, countThreads(test.coreCount, test.partitionCount), "%+v", test)
	}
}
