package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
)

// snapshotEngine has cursors that, like those of Pebble, see no later write.
type snapshotEngine struct{ *MemoryEngine }

func (e snapshotEngine) UseCursor(use func(Cursor)) error {
	return e.CloneAfterCrash(1).UseCursor(use)
}

// bufferedModel compares a bufferedEngine with an engine that has no buffer.
type bufferedModel struct {
	buffered         *bufferedEngine
	stored, expected *MemoryEngine
	// recoverable holds the entries at the last Sync and after each later write.
	recoverable [][]string
}

var bufferedKeys = []string{"a", "b", "c", "d"}

func requireEntries(t *rapid.T, engine Engine) []string {
	entries, err := listEntries(engine, "")
	require.NoError(t, err)
	return entries
}

func (m *bufferedModel) applyMutations(t *rapid.T, write func([]Mutation) error, mutations []Mutation) {
	require.NoError(t, write(mutations))
	require.NoError(t, m.expected.Write(mutations))
	m.recoverable = append(m.recoverable, requireEntries(t, m.expected))
	for _, mutation := range mutations { // A caller may reuse its memory.
		clear(mutation.Key)
		clear(mutation.Value)
	}
}

func drawMutation(t *rapid.T) Mutation {
	return newMutation(rapid.SampledFrom(bufferedKeys).Draw(t, "key"), rapid.StringMatching("[x-z]{0,4}").Draw(t, "value"))
}

func (m *bufferedModel) Write(t *rapid.T) {
	mutations := rapid.SliceOfN(rapid.Custom(drawMutation), 0, 4).Draw(t, "mutations")
	for index := range mutations {
		if rapid.Bool().Draw(t, "is deletion") {
			mutations[index].Value = nil
		}
	}
	m.applyMutations(t, m.buffered.Write, mutations)
}

func (m *bufferedModel) Ingest(t *rapid.T) {
	m.applyMutations(t, m.buffered.Ingest, []Mutation{drawMutation(t)})
}

func (m *bufferedModel) DeleteRanges(t *rapid.T) {
	ranges := []KeyRange{computePrefixRange(drawMutation(t).Key), computePrefixRange(drawMutation(t).Key)}
	require.NoError(t, m.buffered.DeleteRanges(ranges))
	require.NoError(t, m.expected.Write([]Mutation{{Key: ranges[0].Start}, {Key: ranges[1].Start}}))
	m.recoverable = append(m.recoverable, requireEntries(t, m.expected))
}

func (m *bufferedModel) Sync(t *rapid.T) {
	require.NoError(t, m.buffered.Sync())
	m.recoverable = m.recoverable[len(m.recoverable)-1:]
}

func (m *bufferedModel) Scan(t *rapid.T) {
	require.Equal(t, requireEntries(t, m.expected), requireEntries(t, m.buffered))
}

func (m *bufferedModel) ReadCursorAcrossSync(t *rapid.T) {
	require.NoError(t, m.buffered.UseCursor(func(cursor Cursor) {
		m.requireValues(t, cursor)
		m.Sync(t)
		m.requireValues(t, cursor)
	}))
}

func (m *bufferedModel) requireValues(t *rapid.T, read Cursor) {
	for _, key := range bufferedKeys {
		expected, expectedErr := m.expected.Get([]byte(key))
		actual, err := read([]byte(key))
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, expected, actual)
	}
}

func (m *bufferedModel) Check(t *rapid.T) {
	m.requireValues(t, m.buffered.Get)
	require.Contains(t, m.recoverable, requireEntries(t, m.stored.CloneAfterCrash(rapid.Float64Range(0, 1).Draw(t, "kept fraction"))))
}

func TestBufferedEngineReadsEveryWriteAndRecoversAPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &bufferedModel{stored: NewMemoryEngine(nil), expected: NewMemoryEngine(nil), recoverable: [][]string{nil}}
		model.buffered = newBufferedEngine(snapshotEngine{model.stored}, rapid.SampledFrom([]int{10, 1000}).Draw(t, "limit bytes"))
		t.Repeat(rapid.StateMachineActions(model))
	})
}

func TestBufferedEngineWritesAtItsLimit(t *testing.T) {
	stored := NewMemoryEngine(nil)
	buffered := newBufferedEngine(stored, 4)
	require.NoError(t, buffered.Write([]Mutation{newMutation("a", "1")}))
	require.Empty(t, stored.values)
	require.NoError(t, buffered.Write([]Mutation{newMutation("b", "2")}))
	require.Len(t, stored.values, 2)
}

func TestBufferedEngineFailsWithTheEngineBelow(t *testing.T) {
	faults := fault.NewInjector(1)
	stored := NewMemoryEngine(faults)
	buffered := newBufferedEngine(stored, maxBufferedBytes)
	require.NoError(t, buffered.Write([]Mutation{newMutation("key", "pending")}))
	faults.Set(fault.Settings{DiskFull: true})
	require.ErrorIs(t, stored.Sync(), syscall.ENOSPC)
	requireEveryCallFails(t, buffered, syscall.ENOSPC)
}
