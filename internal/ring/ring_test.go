package ring

import (
	"math/rand/v2"
	"testing"
)

func TestElementsKeepTheirIndexes(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var buffer, other Buffer[uint64]
		var start, end uint64
		for range 60 {
			count := random.Uint64N(1 << random.IntN(16))
			switch random.IntN(3) {
			case 0:
				start += 2 * count
				end = max(end, start)
				buffer.DropBefore(start)
			case 1:
				other.Reset(end - min(end, 3))
				for end += count; other.End() < end; {
					other.Append(other.End())
				}
				buffer.AppendFrom(&other)
			default:
				values := make([]uint64, count)
				for index := range values {
					values[index] = end
					end++
				}
				buffer.Append(values...)
			}
			if buffer.Start() != start || buffer.End() != end {
				t.Fatalf("seed %d: indexes are [%d, %d), expected [%d, %d)", seed, buffer.Start(), buffer.End(), start, end)
			}
			for index := start; index < end; index++ {
				if value := *buffer.At(index); value != index {
					t.Fatalf("seed %d: element %d is %d", seed, index, value)
				}
			}
		}
	}
}

func TestDroppingReleasesMemory(t *testing.T) {
	var buffer Buffer[byte]
	buffer.Append(make([]byte, 1<<20)...)
	buffer.DropBefore(1<<20 - 10)
	if buffer.Capacity() != retainedCapacity {
		t.Fatalf("capacity is %d, expected %d", buffer.Capacity(), retainedCapacity)
	}
}
