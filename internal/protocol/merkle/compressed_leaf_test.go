package merkle

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var compressedLayout = Layout{KeySize: 8, PageBytes: 8 << 10, LeafForm: CompressedLeaves}

func encodeKey(key uint64) []byte { return binary.BigEndian.AppendUint64(nil, key) }

func TestCompressedMapMatchesModel(t *testing.T) {
	keys := rapid.OneOf(rapid.Uint64Max(300), rapid.Uint64())
	rapid.Check(t, func(t *rapid.T) {
		layout, store, expected := compressedLayout, memoryStore{}, map[uint64][]byte{}
		layout.PageBytes = rapid.SampledFrom([]uint32{48, 1000}).Draw(t, "page bytes")
		m := OpenMap(layout, Ref{}, store)
		for range 4 {
			var batch Batch
			for key, valueSize := range rapid.MapOfN(keys, rapid.SampledFrom([]int{2, 2, -1, 0, 200}), 0, 60).Draw(t, "edits") {
				batch.Delete(encodeKey(key))
				if valueSize < 0 {
					delete(expected, key)
				} else {
					expected[key] = bytes.Repeat([]byte{byte(key)}, valueSize)
					batch.Set(encodeKey(key), expected[key])
				}
			}
			updated, err := m.Apply(&batch)
			require.NoError(t, err)
			var entries []Entry
			for _, key := range slices.Sorted(maps.Keys(expected)) {
				entries = append(entries, Entry{encodeKey(key), expected[key]})
			}
			root, pages := buildPages(t, layout, entries)
			require.Equal(t, root, updated.Root(), "the root must not depend on history")
			m = OpenMap(layout, root, pages)
			for _, key := range slices.AppendSeq(rapid.SliceOfN(keys, 5, 5).Draw(t, "lookups"), maps.Keys(expected)) {
				value, found, err := m.Get(encodeKey(key))
				require.NoError(t, err)
				require.Equal(t, expected[key] != nil, found)
				require.Equal(t, string(expected[key]), string(value))
			}
		}
	})
}

func TestMalformedCompressedLeafIsInvalidDespiteItsHash(t *testing.T) {
	verifyLeaf := func(runs []byte) error {
		page := append([]byte{tagCompressedLeafPage}, runs...)
		_, err := VerifyPage(compressedLayout, Ref{Hash: ComputeHash(page), Count: 2, Bytes: 20}, page)
		return err
	}
	require.NoError(t, verifyLeaf([]byte{1, 1, 4, 0, 7, 1, 7}))
	for name, runs := range map[string][]byte{
		"no run":          nil,
		"empty run":       {1, 1, 4, 0, 7, 1, 7, 0, 0, 0},
		"equal key":       {0, 1, 4, 0, 7, 0, 7},
		"overflowing key": slices.Concat([]byte{0, 1, 13, 1, 7}, binary.AppendUvarint(nil, ^uint64(0)), []byte{7}),
		"other last key":  {2, 1, 4, 0, 7, 1, 7},
		"truncated value": {1, 1, 3, 0, 7, 1},
		"truncated run":   {1, 1, 5, 0, 7, 1, 7},
		"other count":     {0, 1, 2, 0, 7},
	} {
		require.ErrorIs(t, verifyLeaf(runs), ErrInvalidPage, name)
	}
}

func buildCompressedLeaf(t require.TestingT) ([]Entry, Page) {
	entries := make([]Entry, 600)
	for index := range entries {
		entries[index] = Entry{encodeKey(uint64(100*index + index*index%97)), []byte{0, byte(index)}}
	}
	root, pages := buildPages(t, compressedLayout, entries)
	return entries, Page{root, pages[root]}
}

func TestCompressedLeafOfNearbyKeysIsAThirdOfItsEntries(t *testing.T) {
	expected, page := buildCompressedLeaf(t)
	require.Less(t, uint64(len(page.Data)), page.Ref.Bytes/3)
	entries, err := MapProof{Pages: [][]byte{page.Data}}.Verify(compressedLayout, page.Ref, nil, nil)
	require.NoError(t, err)
	require.Equal(t, expected, entries)
}

func BenchmarkSearchCompressedLeaf(b *testing.B) {
	entries, page := buildCompressedLeaf(b)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if _, found, _ := searchCompressedLeaf(page.Data, entries[index%len(entries)].Key); !found {
			b.Fatal("the key is missing")
		}
	}
}
