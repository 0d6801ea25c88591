package merkle

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	plainLayout   = Layout{KeySize: 8, PageBytes: 600}
	patchedLayout = Layout{KeySize: 8, PageBytes: 600, LeafForm: PatchedLeaves, MinValueBytes: 2}
)

const patchedKeyCount = 500

func encodePatchedKey(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)<<47) }

// applyRandomEdits mostly sets a few keys to values of the smallest size. Equal seeds give equal edits.
func applyRandomEdits(t *testing.T, m Map, seed uint64) Map {
	var batch Batch
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1 + random.IntN(64)>>random.IntN(16) {
		key, value := encodePatchedKey(random.IntN(patchedKeyCount)>>random.IntN(2)), []byte{byte(random.Uint32())}
		switch random.IntN(50) {
		case 0, 1:
			batch.Delete(key)
		case 2:
			batch.Set(key, bytes.Repeat(value, 3+random.IntN(700)>>random.IntN(10)))
		default:
			batch.Set(key, bytes.Repeat(value, 2))
		}
	}
	m, err := m.Apply(&batch)
	require.NoError(t, err)
	if random.IntN(100) == 0 {
		m, err = m.DeleteRange(encodePatchedKey(random.IntN(patchedKeyCount)), nil)
		require.NoError(t, err)
	}
	return m
}

func hasPatch(n *node) bool {
	return n != nil && (n.patch != nil || n.branch != nil && slices.ContainsFunc(n.branch.children[:], hasPatch))
}

func requireEqualMaps(t *testing.T, expected, actual Map) {
	require.Equal(t, expected.Root(), actual.Root())
	expectedPages, _, _ := Diff(Map{}, expected)
	actualPages, _, err := Diff(Map{}, actual)
	require.NoError(t, err)
	require.Equal(t, expectedPages, actualPages)
	for index := range patchedKeyCount {
		expectedValue, _, _ := expected.Get(encodePatchedKey(index))
		if value, _, err := actual.Get(encodePatchedKey(index)); err != nil || !bytes.Equal(value, expectedValue) {
			t.Fatalf("key %d has value %x and error %v, expected %x", index, value, err, expectedValue)
		}
	}
}

func TestEveryPatchedVersionEqualsThePlainOne(t *testing.T) {
	const versionCount = 3000
	plain, patched := []Map{OpenMap(plainLayout, Ref{}, nil)}, []Map{OpenMap(patchedLayout, Ref{}, nil)}
	for seed := range uint64(versionCount) {
		parent := seed - seed%8/7 // Some versions have two successors.
		plain, patched = append(plain, applyRandomEdits(t, plain[parent], seed)), append(patched, applyRandomEdits(t, patched[parent], seed))
	}
	patchedCount := 0
	for index, version := range patched {
		if hasPatch(version.root) {
			patchedCount++
		}
		requireEqualMaps(t, plain[index], version)
		root := version.Embed()
		shape, leaves := root.Flatten(nil, nil)
		root.Unflatten(shape, slices.Concat(leaves...), nil)
		requireEqualMaps(t, plain[index], root.Open(patchedLayout, nil))
	}
	require.Greater(t, patchedCount, versionCount/2)
}

func TestBuilderEmitsPatchedLeavesWithTheirPatches(t *testing.T) {
	var entries []Entry
	for index := range 700 { // The last sizes leave a few entries for a second batch.
		entries = append(entries, Entry{encodePatchedKey(index), make([]byte, 20)})
		_, expected := buildPages(t, plainLayout, entries)
		_, actual := buildPages(t, patchedLayout, entries)
		require.Equal(t, expected, actual)
	}
}
