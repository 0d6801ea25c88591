package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// crashFunction returns the engine that a restart finds if keptPercent of the unsynced data reached the disk.
type crashFunction func(keptPercent int) Engine

func openCrashablePebble(t *rapid.T) (Engine, crashFunction) {
	files := vfs.NewCrashableMem()
	return openTestEngine(t, files), func(keptPercent int) Engine { return openTestEngine(t, cloneAfterCrash(files, keptPercent, 0)) }
}

func TestEveryEngineKeepsAPrefixOfWritesAndIngestionsAfterACrash(t *testing.T) {
	for name, openEngine := range map[string]func(*rapid.T) (Engine, crashFunction){
		"memory": func(*rapid.T) (Engine, crashFunction) {
			engine := NewMemoryEngine(nil)
			return engine, func(keptPercent int) Engine { return engine.CloneAfterCrash(float64(keptPercent) / 100) }
		},
		"pebble": openCrashablePebble,
		"buffered": func(t *rapid.T) (Engine, crashFunction) {
			engine, crashEngine := openCrashablePebble(t)
			return newBufferedEngine(engine, 10), crashEngine
		},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			engine, crashEngine := openEngine(t)
			defer func() { require.NoError(t, engine.Close()) }()
			var written []string
			syncedCount := 0
			for index, call := range rapid.SliceOfN(rapid.SampledFrom([]string{"write", "ingest", "sync"}), 1, 8).Draw(t, "calls") {
				if call == "sync" {
					require.NoError(t, engine.Sync())
					syncedCount = len(written)
					continue
				}
				write := engine.Write
				if call == "ingest" {
					write = engine.Ingest
				}
				require.NoError(t, write([]Mutation{newMutation(fmt.Sprint(index), call)}))
				written = append(written, fmt.Sprintf("%d=%s", index, call))
			}

			recovered := crashEngine(rapid.IntRange(0, 100).Draw(t, "keptPercent"))
			defer func() { require.NoError(t, recovered.Close()) }()

			entries, err := listEntries(recovered, "")
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(entries), syncedCount)
			require.ElementsMatch(t, written[:len(entries)], entries)
		}))
	}
}
