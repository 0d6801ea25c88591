package merkle

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkUpdate models a merchant's channels: each update reads and replaces
// one 11-byte entry, and each batch computes the root.
func BenchmarkUpdate(b *testing.B) {
	for _, size := range []struct{ entryCount, batchSize int }{{300, 1}, {5000, 1}, {60_000, 20}, {250_000, 750}} {
		for _, pageBytes := range []uint32{512, 1024, 2048, 4096} {
			b.Run(fmt.Sprintf("entries=%d/page=%d", size.entryCount, pageBytes), func(b *testing.B) {
				measureUpdates(b, Layout{KeySize: 8, PageBytes: pageBytes}, size.entryCount, size.batchSize)
			})
		}
	}
}

func measureUpdates(b *testing.B, layout Layout, entryCount, batchSize int) {
	random := rand.New(rand.NewPCG(1, 2))
	var batch Batch
	keys := make([][]byte, entryCount)
	for i, peer := range random.Perm(250_000)[:entryCount] {
		keys[i] = binary.BigEndian.AppendUint64(nil, uint64(peer))
		batch.Set(keys[i], []byte{0, 1})
	}
	m, err := OpenMap(layout, Ref{}, nil).Apply(&batch)
	require.NoError(b, err)
	pages, _, err := Diff(Map{}, m)
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		for range batchSize {
			key := keys[random.IntN(entryCount)]
			value, _, err := m.Get(key)
			if err != nil {
				b.Fatal(err)
			}
			batch.Set(key, []byte{0, value[1] + 1})
		}
		if m, err = m.Apply(&batch); err != nil {
			b.Fatal(err)
		}
		m.Root()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/update")
	b.ReportMetric(float64(len(pages)), "pages")
}

func BenchmarkBuilder(b *testing.B) {
	builder := NewBuilder(Layout{KeySize: 8, PageBytes: 32 << 10}, func(Page) error { return nil })
	key, value := make([]byte, 8), make([]byte, 1000)
	b.SetBytes(int64(len(value)))
	for i := uint64(0); b.Loop(); i++ {
		binary.BigEndian.PutUint64(key, i)
		if err := builder.Add(key, value); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkComputeListRoot(b *testing.B) {
	leaves := makeLeaves(1000)
	for b.Loop() {
		ComputeListRoot(leaves)
	}
}

func BenchmarkVerifyPage(b *testing.B) {
	layout := Layout{KeySize: smallLayout.KeySize, PageBytes: 8 << 10}
	root, pages := buildPages(b, layout, makeEntries(500))
	for b.Loop() {
		_, err := VerifyPage(layout, root, pages[root])
		require.NoError(b, err)
	}
}
