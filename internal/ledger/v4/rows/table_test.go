package rows

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/hugepage"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func drawChain(random *rand.Rand) protocol.ChainID {
	if random.IntN(50) == 0 {
		return protocol.ChainID(math.MaxUint64 - random.Uint64N(3))
	}
	return protocol.ChainID(random.Uint64() >> random.IntN(65))
}

func drawSortedChains(random *rand.Rand, drawCount int, draw func(*rand.Rand) protocol.ChainID) []protocol.ChainID {
	chains := make([]protocol.ChainID, drawCount)
	for index := range chains {
		chains[index] = draw(random)
	}
	slices.Sort(chains)
	return slices.Compact(chains)
}

// loadTable adds the rows of chains from 4 goroutines. Each row's height is its slot.
func loadTable(t testing.TB, chains []protocol.ChainID) *Table {
	const workerCount, chunkRows = 4, 700
	loader := NewLoader(len(chains))
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			var rows []v4.Row
			for first := worker * chunkRows; first < len(chains); first += workerCount * chunkRows {
				rows = rows[:0]
				for slot := first; slot < min(first+chunkRows, len(chains)); slot++ {
					rows = append(rows, v4.Row{Chain: chains[slot], Height: protocol.BlockHeight(slot)})
				}
				loader.AddRows(Slot(first), rows)
			}
		})
	}
	group.Wait()
	table, err := loader.Finish()
	require.NoError(t, err)
	return table
}

func TestTableMatchesTheModel(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		loaded := drawSortedChains(random, int(seed%3)*1500, drawChain)
		table := NewTable()
		if seed > 0 {
			table = loadTable(t, loaded)
		}
		expected := map[protocol.ChainID]*v4.Row{}
		for slot, chain := range loaded {
			expected[chain] = table.GetRow(Slot(slot))
		}
		for range 5000 {
			chain := drawChain(random)
			slot, found := table.Find(chain)
			require.Equal(t, expected[chain] != nil, found, "seed %d", seed)
			require.Equal(t, []Slot{slot}, table.FindSlots(nil, []protocol.ChainID{chain}))
			if !found {
				require.Equal(t, NoSlot, slot)
				require.Equal(t, Slot(len(expected)), table.Insert(chain))
				row := table.GetRow(Slot(len(expected)))
				require.Equal(t, v4.Row{Chain: chain}, *row)
				row.Height = protocol.BlockHeight(len(expected))
				expected[chain] = row
			}
		}
		require.Equal(t, len(expected), table.Len())
		chains := slices.Sorted(maps.Keys(expected))
		slots := table.FindSlots(nil, chains)
		for index, chain := range chains {
			require.Same(t, expected[chain], table.GetRow(slots[index]))
			require.Equal(t, v4.Row{Chain: chain, Height: protocol.BlockHeight(slots[index])}, *expected[chain])
		}
		require.Equal(t, slots, slices.Collect(table.IterateFrom(0)))
		for index, chain := range chains {
			for slot := range table.IterateFrom(chain) {
				require.Equal(t, slots[index], slot)
				break
			}
		}
		first := drawChain(random)
		index, _ := slices.BinarySearch(chains, first)
		require.True(t, slices.Equal(slots[index:], slices.Collect(table.IterateFrom(first))), "seed %d", seed)
		require.Panics(t, func() { table.Insert(chains[0]) })
	}
}

func TestLoaderRefusesToFinishWithoutEveryRow(t *testing.T) {
	loader := NewLoader(2)
	loader.AddRows(1, []v4.Row{{Chain: 7}})
	require.Equal(t, Slot(1), loader.ReplaceRow(&v4.Row{Chain: 7, Height: 3}))
	_, err := loader.Finish()
	require.ErrorContains(t, err, "1 rows are loaded, expected 2")
	loader.AddRows(0, []v4.Row{{Chain: 5}})
	table, err := loader.Finish()
	require.NoError(t, err)
	require.Equal(t, v4.Row{Chain: 7, Height: 3}, *table.GetRow(1))
}

func runAtBothScales(b *testing.B, benchmark func(b *testing.B, chains []protocol.ChainID)) {
	require.NoError(b, hugepage.AdviseHeap(4<<30))
	random := rand.New(rand.NewPCG(1, 0))
	b.Run("chains=42k", func(b *testing.B) {
		benchmark(b, drawSortedChains(random, 46_000, func(r *rand.Rand) protocol.ChainID { return protocol.ChainID(r.IntN(250_000)) }))
	})
	b.Run("chains=8M", func(b *testing.B) {
		benchmark(b, drawSortedChains(random, 8_000_000, func(r *rand.Rand) protocol.ChainID { return protocol.ChainID(r.Uint64()) }))
	})
}

func shuffleChains(chains []protocol.ChainID) {
	rand.New(rand.NewPCG(2, 0)).Shuffle(len(chains), func(a, b int) { chains[a], chains[b] = chains[b], chains[a] })
}

// BenchmarkLookup finds and modifies the rows of batches of 500 uniformly drawn chains.
func BenchmarkLookup(b *testing.B) {
	runAtBothScales(b, func(b *testing.B, chains []protocol.ChainID) {
		table := loadTable(b, chains)
		goMap := make(map[protocol.ChainID]Slot, len(chains))
		for slot, chain := range chains {
			goMap[chain] = Slot(slot)
		}
		shuffleChains(chains)
		batches := slices.Collect(slices.Chunk(chains, 500))
		runMethod := func(name string, findSlots func([]Slot, []protocol.ChainID) []Slot) {
			b.Run(name, func(b *testing.B) {
				var slots []Slot
				for index := 0; b.Loop(); index++ {
					slots = findSlots(slots[:0], batches[index%len(batches)])
					for _, slot := range slots {
						row := *table.GetRow(slot)
						row.Balance++
						*table.GetRow(slot) = row
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(500*b.N), "ns/row")
			})
		}
		runMethod("FindSlots", table.FindSlots)
		runMethod("map", func(slots []Slot, batch []protocol.ChainID) []Slot {
			for _, chain := range batch {
				slots = append(slots, goMap[chain])
			}
			return slots
		})
	})
}

func BenchmarkInsert(b *testing.B) {
	runAtBothScales(b, func(b *testing.B, chains []protocol.ChainID) {
		shuffleChains(chains)
		var longest time.Duration
		for b.Loop() {
			table := NewTable()
			for batch := range slices.Chunk(chains, 100) {
				start := time.Now()
				for _, chain := range batch {
					table.Insert(chain)
				}
				longest = max(longest, time.Since(start))
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(chains)), "ns/row")
		b.ReportMetric(float64(longest.Microseconds()), "max-us/100rows")
	})
}

// BenchmarkLoad fills the table of one node of a national network.
func BenchmarkLoad(b *testing.B) {
	const rowCount, pieceRows = 8 << 20, 4096
	piece := make([]v4.Row, pieceRows)
	for b.Loop() {
		loader := NewLoader(rowCount)
		for first := 0; first < rowCount; first += pieceRows {
			for index := range piece {
				piece[index].Chain = protocol.ChainID(first + index)
			}
			loader.AddRows(Slot(first), piece)
		}
		_, err := loader.Finish()
		require.NoError(b, err)
	}
}
