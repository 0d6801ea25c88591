package storage

import (
	"bytes"
	"maps"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func readValueSizes(t *testing.T, engine Engine) map[string]int {
	sizes := map[string]int{}
	require.NoError(t, engine.Scan(nil, func(key, value []byte) error {
		sizes[string(key)] = len(value)
		return nil
	}))
	return sizes
}

// A large savepoint becomes several tables, of which a crash must keep all or none.
func TestIngestedWritesAndDeletionsAreAtomicAtEveryCrashPoint(t *testing.T) {
	var mutex sync.Mutex
	var crashes []vfs.FS
	files, isRecording := vfs.NewCrashableMem(), false
	stored := openTestEngine(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording && call.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, cloneAfterCrash(files, 50*(len(crashes)%3), uint64(len(crashes))))
		}
		return nil
	})))
	buffered := newBufferedEngine(stored, maxBufferedBytes)
	require.NoError(t, buffered.Write([]Mutation{newMutation("a deleted", "1"), newMutation("b replaced", "1"), newMutation("c kept", "1")}))
	require.NoError(t, buffered.Sync())
	before := readValueSizes(t, stored)
	after := map[string]int{"b replaced": 2, "c kept": 1, "d large": minIngestBytes}

	require.NoError(t, buffered.Write([]Mutation{{[]byte("d large"), bytes.Repeat([]byte{1}, minIngestBytes/2)}, newMutation("b replaced", "22")}))
	require.NoError(t, buffered.Write([]Mutation{{Key: []byte("a deleted")}, {[]byte("d large"), bytes.Repeat([]byte{2}, minIngestBytes)}}))
	mutex.Lock()
	isRecording = true
	mutex.Unlock()
	require.NoError(t, buffered.Sync())
	require.EqualValues(t, 3, stored.(*pebbleEngine).tableCount.Load())
	mutex.Lock()
	isRecording, crashes = false, append(crashes, cloneAfterCrash(files, 0, 0))
	mutex.Unlock()
	require.NoError(t, stored.Close())

	for index, crashed := range crashes {
		recovered := openTestEngine(t, crashed)
		actual := readValueSizes(t, recovered)
		require.True(t, maps.Equal(actual, after) || maps.Equal(actual, before) && index < len(crashes)-1, "crash point %d left %v", index, actual)
		require.NoError(t, recovered.Close())
	}
}
