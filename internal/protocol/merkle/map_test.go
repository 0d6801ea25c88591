package merkle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

var (
	smallLayout    = Layout{KeySize: 9, PageBytes: 48}
	errMissingPage = errors.New("missing page")
)

// memoryStore is a PageSource that holds exactly the pages put into it.
type memoryStore map[Ref][]byte

func (s memoryStore) ReadPage(ref Ref) ([]byte, error) {
	if data, found := s[ref]; found {
		return data, nil
	}
	return nil, errMissingPage
}

// addPage requires that page is valid and new, and that its children are stored.
func (s memoryStore) addPage(t require.TestingT, layout Layout, page Page) {
	children, err := VerifyPage(layout, page.Ref, page.Data)
	require.NoError(t, err)
	for _, child := range children {
		require.NotNil(t, s[child], "children must precede their parent")
	}
	require.Nil(t, s[page.Ref])
	s[page.Ref] = page.Data
}

func buildPages(t require.TestingT, layout Layout, entries []Entry) (Ref, memoryStore) {
	store := memoryStore{}
	builder := NewBuilder(layout, func(page Page) error {
		store.addPage(t, layout, page)
		return nil
	})
	for _, entry := range entries {
		require.NoError(t, builder.Add(entry.Key, entry.Value))
	}
	root, err := builder.Finish()
	require.NoError(t, err)
	return root, store
}

func makeKey(index int) []byte { return binary.BigEndian.AppendUint64([]byte{7}, uint64(index)) }

func makeEntries(entryCount int) []Entry {
	entries := make([]Entry, entryCount)
	for i := range entries {
		entries[i] = Entry{Key: makeKey(3 * i), Value: []byte{byte(i)}}
	}
	return entries
}

// keyGenerator draws keys that often collide or share long prefixes.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	key := bytes.Repeat([]byte{0x77}, int(smallLayout.KeySize))
	key[8] = rapid.Byte().Draw(t, "last byte")
	key[rapid.SampledFrom([]int{8, 8, 8, 7, 7, 3, 0}).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
	return key
})

var boundGenerator = rapid.OneOf(keyGenerator, keyGenerator, keyGenerator, rapid.Just[[]byte](nil))

// mapModel compares a Map with a Go map, and the pages that Diff maintains in
// store with those of a map built from scratch.
type mapModel struct {
	current, saved Map
	expected       map[string][]byte
	store          memoryStore
	storesRoot     bool
}

func (m *mapModel) listEntries(first, last []byte) (entries []Entry) {
	for _, key := range slices.Sorted(maps.Keys(m.expected)) {
		if key >= string(first) && (last == nil || key <= string(last)) {
			entries = append(entries, Entry{[]byte(key), m.expected[key]})
		}
	}
	return entries
}

// drawBatch applies its edits to m.expected.
func (m *mapModel) drawBatch(t *rapid.T, maxEditCount int) *Batch {
	var batch Batch
	existing := m.listEntries(nil, nil)
	for range rapid.IntRange(0, maxEditCount).Draw(t, "edit count") {
		key := keyGenerator.Draw(t, "key")
		if len(existing) > 0 && rapid.Bool().Draw(t, "existing key") {
			key = rapid.SampledFrom(existing).Draw(t, "entry").Key
		}
		if valueSize := rapid.SampledFrom([]int{1, -1, 0, 5, 20, 200}).Draw(t, "value size"); valueSize < 0 {
			batch.Delete(key)
			delete(m.expected, string(key))
		} else {
			m.expected[string(key)] = bytes.Repeat([]byte{1}, valueSize)
			batch.Set(key, m.expected[string(key)])
		}
	}
	return &batch
}

func (m *mapModel) ApplyBatch(t *rapid.T) {
	var err error
	m.current, err = m.current.Apply(m.drawBatch(t, 40))
	require.NoError(t, err)
}

// ApplyWithArena overwrites the arena once it has copied the result.
func (m *mapModel) ApplyWithArena(t *rapid.T) {
	root, arena := m.current.Embed(), new(Arena)
	for range rapid.IntRange(1, 20).Draw(t, "update count") {
		require.NoError(t, root.Apply(smallLayout, m.store, m.drawBatch(t, 2), arena))
	}
	shape, leaves := root.Flatten(nil, nil)
	root.Unflatten(shape, slices.Concat(leaves...), nil)
	*arena = Arena{}
	m.current = root.Open(smallLayout, m.store)
}

func (m *mapModel) RetainPath(t *rapid.T) {
	key := keyGenerator.Draw(t, "retained key")
	value, _, err := m.current.GetAndRetain(key)
	require.NoError(t, err)
	require.Equal(t, string(m.expected[string(key)]), string(value))
	root := m.current.Embed()
	_, _, err = root.Open(smallLayout, nil).Get(key)
	require.NoError(t, err, "the path must need no source")
}

func (m *mapModel) DeleteRange(t *rapid.T) {
	first, last := boundGenerator.Draw(t, "first"), boundGenerator.Draw(t, "last")
	for _, entry := range m.listEntries(first, last) {
		delete(m.expected, string(entry.Key))
	}
	var err error
	m.current, err = m.current.DeleteRange(first, last)
	require.NoError(t, err)
}

func (m *mapModel) ProveRange(t *rapid.T) {
	first, last := boundGenerator.Draw(t, "first"), boundGenerator.Draw(t, "last")
	proof, err := m.current.ProveRange(first, last)
	require.NoError(t, err)
	entries, err := proof.Verify(smallLayout, m.current.Root(), first, last)
	require.NoError(t, err)
	require.Equal(t, m.listEntries(first, last), entries)
}

func (m *mapModel) SavePages(t *rapid.T) {
	computeDiff := DiffBelowRoots
	if m.storesRoot {
		computeDiff = Diff
	}
	added, removed, err := computeDiff(m.saved, m.current)
	require.NoError(t, err)
	for _, page := range added {
		m.store.addPage(t, smallLayout, page)
	}
	for _, ref := range removed {
		require.NotNil(t, m.store[ref])
		delete(m.store, ref)
	}
	m.saved = m.current
	root, expectedStore := buildPages(t, smallLayout, m.listEntries(nil, nil))
	require.Equal(t, root, m.current.Root(), "the root must not depend on history")
	if !m.storesRoot {
		delete(expectedStore, root)
	}
	require.Equal(t, expectedStore, m.store)
}

func (m *mapModel) ReleasePages(*rapid.T) { m.current = m.current.Release(m.saved) }

func (m *mapModel) ReopenMap(t *rapid.T) {
	m.SavePages(t)
	if m.storesRoot {
		m.current = OpenMap(smallLayout, m.saved.Root(), m.store)
	} else {
		page, err := m.saved.ReadRootPage()
		require.NoError(t, err)
		m.current, err = OpenMapFromRootPage(smallLayout, page, m.store)
		require.NoError(t, err)
	}
	m.saved = m.current
}

func (m *mapModel) Check(t *rapid.T) {
	require.EqualValues(t, len(m.expected), m.current.Count())
	for _, entry := range append(m.listEntries(nil, nil), Entry{Key: keyGenerator.Draw(t, "lookup key")}) {
		value, found, err := m.current.Get(entry.Key)
		expected, isExpected := m.expected[string(entry.Key)]
		if err != nil || found != isExpected || !bytes.Equal(expected, value) {
			t.Fatalf("Get(%x) = %x, %t, %v; expected %x, %t", entry.Key, value, found, err, expected, isExpected)
		}
	}
}

func TestMapMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := &mapModel{expected: map[string][]byte{}, store: memoryStore{}, storesRoot: rapid.Bool().Draw(t, "stores root")}
		model.current = OpenMap(smallLayout, Ref{}, model.store)
		t.Repeat(rapid.StateMachineActions(model))
		model.SavePages(t)
	})
}

func TestRootIsIndependentOfInsertionOrder(t *testing.T) {
	entries := makeEntries(3000)
	expected, _ := buildPages(t, smallLayout, entries)
	order := rand.New(rand.NewPCG(1, 2)).Perm(len(entries))
	m := OpenMap(smallLayout, Ref{}, nil)
	var err error
	for _, i := range order {
		m, err = m.Set(entries[i].Key, entries[i].Value)
		require.NoError(t, err)
	}
	require.Equal(t, expected, m.Root())
	full := m
	for _, i := range order {
		m, err = m.Delete(entries[i].Key)
		require.NoError(t, err)
	}
	require.Zero(t, m.Root())
	require.Less(t, full.Release(full).ResidentBytes(), full.ResidentBytes()/50)
}

func TestUnreadablePageFailsEveryOperation(t *testing.T) {
	root, store := buildPages(t, smallLayout, makeEntries(40))
	for ref, data := range store {
		for expectedErr, replacement := range map[error][]byte{errMissingPage: nil, ErrInvalidPage: data[:len(data)-1]} {
			damaged := maps.Clone(store)
			damaged[ref] = replacement
			if replacement == nil {
				delete(damaged, ref)
			}
			m := OpenMap(smallLayout, root, damaged)
			require.ErrorIs(t, m.Iterate(nil, func(_, _ []byte) bool { return true }), expectedErr)
			_, _, err := Diff(Map{}, m)
			require.ErrorIs(t, err, expectedErr)
			var batch Batch
			var getErr, deleteErr error
			for _, entry := range makeEntries(40) {
				batch.Set(entry.Key, nil)
				_, found, err := m.Get(entry.Key)
				require.Equal(t, err == nil, found)
				getErr = errors.Join(getErr, err)
				_, err = m.DeleteRange(entry.Key, entry.Key)
				deleteErr = errors.Join(deleteErr, err)
			}
			_, err = m.Apply(&batch)
			require.ErrorIs(t, err, expectedErr)
			require.ErrorIs(t, getErr, expectedErr)
			require.ErrorIs(t, deleteErr, expectedErr)
		}
	}
}

func TestVerifyPageChecksEveryRefField(t *testing.T) {
	_, store := buildPages(t, smallLayout, makeEntries(10))
	for ref, data := range store {
		for _, altered := range []Ref{
			{Hash{1}, ref.Bytes, ref.Count, ref.Locator},
			{ref.Hash, ref.Bytes + 1, ref.Count, ref.Locator},
			{ref.Hash, ref.Bytes, ref.Count + 1, ref.Locator},
			{ref.Hash, ref.Bytes, ref.Count, ref.Locator + 1},
		} {
			_, err := VerifyPage(smallLayout, altered, data)
			require.ErrorIs(t, err, ErrInvalidPage)
		}
	}
}

func TestInvalidKeysAreRejected(t *testing.T) {
	m, shortKey := OpenMap(smallLayout, Ref{}, nil), []byte{1}
	_, _, getErr := m.Get(shortKey)
	_, setErr := m.Set(shortKey, nil)
	_, deleteErr := m.DeleteRange(nil, shortKey)
	_, proveErr := m.ProveRange(shortKey, nil)
	for _, err := range []error{getErr, setErr, deleteErr, proveErr, m.Iterate(shortKey, nil)} {
		require.ErrorContains(t, err, "key has 1 bytes, expected 9")
	}
	builder := NewBuilder(smallLayout, nil)
	require.NoError(t, builder.Add(makeKey(1), nil))
	require.ErrorContains(t, builder.Add(makeKey(1), nil), "not greater")
}

func TestProofOfNarrowerOrWiderRangeIsRejected(t *testing.T) {
	root, store := buildPages(t, smallLayout, makeEntries(100))
	proof, err := OpenMap(smallLayout, root, store).ProveRange(makeKey(50), makeKey(150))
	require.NoError(t, err)
	for _, bounds := range [][2]int{{50, 200}, {0, 150}, {50, 100}, {100, 150}} {
		_, err := proof.Verify(smallLayout, root, makeKey(bounds[0]), makeKey(bounds[1]))
		require.ErrorIs(t, err, ErrInvalidProof)
	}
}

func TestHashedVersionIsExportedDuringUpdates(t *testing.T) {
	var exporters sync.WaitGroup
	defer exporters.Wait()
	m := OpenMap(smallLayout, Ref{}, nil)
	for _, entry := range makeEntries(200) {
		next, err := m.Set(entry.Key, entry.Value)
		require.NoError(t, err)
		root := next.Root()
		exporters.Go(func() {
			if added, _, err := Diff(Map{}, next); err != nil || added[len(added)-1].Ref != root {
				t.Errorf("export of root %v failed: %v", root, err)
			}
		})
		m = next
	}
}

func FuzzMapProof(f *testing.F) {
	entries := makeEntries(100)
	first, last := entries[20].Key, entries[30].Key
	root, store := buildPages(f, smallLayout, entries)
	valid, err := OpenMap(smallLayout, root, store).ProveRange(first, last)
	require.NoError(f, err)
	f.Add(codec.Encode(valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		proof, err := codec.Decode[MapProof](data)
		if err != nil {
			return
		}
		if proven, err := proof.Verify(smallLayout, root, first, last); err == nil {
			require.Equal(t, entries[20:31], proven)
			require.Equal(t, valid, *proof)
		}
	})
}

// FuzzVerifyPage computes the hash itself, so that inputs reach the decoder.
func FuzzVerifyPage(f *testing.F) {
	_, store := buildPages(f, smallLayout, makeEntries(10))
	for ref, data := range store {
		f.Add(data, ref.Bytes, ref.Count, ref.Locator)
	}
	f.Fuzz(func(t *testing.T, data []byte, entryBytes, entryCount uint64, locator uint16) {
		page := Page{Ref{ComputeHash(data), entryBytes, entryCount, locator}, data}
		m, err := OpenMapFromRootPage(smallLayout, page, memoryStore{})
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidPage)
			return
		}
		encoded, err := m.ReadRootPage()
		require.NoError(t, err)
		require.Equal(t, page, encoded)
		if _, err := m.Set(makeKey(4), make([]byte, 60)); err != nil {
			require.ErrorIs(t, err, errMissingPage)
		}
	})
}
