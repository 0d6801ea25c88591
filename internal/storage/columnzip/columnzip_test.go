package columnzip

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func generateNumbers(count int, drawWidth func(*rand.Rand) int) (content []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		content = binary.AppendUvarint(content, random.Uint64()>>(64-drawWidth(random)))
	}
	return content
}

func newCoders(t testing.TB) (*zstd.Encoder, *zstd.Decoder) {
	encoder, err := zstd.NewWriter(nil, zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<20))
	require.NoError(t, err)
	t.Cleanup(decoder.Close)
	return encoder, decoder
}

func TestRandomNumbersTakeLittleMoreThanTheirBits(t *testing.T) {
	const count = 4000
	encoder, decoder := newCoders(t)
	for _, width := range []int{16, 27, 42, 64} {
		content := generateNumbers(count, func(*rand.Rand) int { return width })
		compressed := AppendCompressed([]byte("prefix"), encoder, content)[len("prefix"):]
		require.Less(t, 8*float64(len(compressed))/count, float64(width)+0.5, "width %d", width)
		restored, err := Decompress(decoder, compressed)
		require.NoError(t, err)
		require.Equal(t, content, restored)
	}
}

// FuzzColumn takes data both as a column and as a compressed one.
func FuzzColumn(f *testing.F) {
	encoder, decoder := newCoders(f)
	numbers := generateNumbers(500, func(random *rand.Rand) int { return 1 + random.IntN(64) })
	split := AppendCompressed(nil, encoder, numbers)
	require.EqualValues(f, splitTag, split[0])
	notMinimal := append(bytes.Clone(numbers), 0x80, 0)
	for _, seed := range [][]byte{nil, numbers, numbers[:len(numbers)-1], notMinimal, split, split[:len(split)-1], {splitTag}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := Decompress(decoder, data); err == nil {
			require.LessOrEqual(t, len(content), 1<<20+2*len(data))
		}
		if len(data) < 1<<20 {
			restored, err := Decompress(decoder, AppendCompressed(nil, encoder, data))
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, restored))
		}
	})
}

func TestSplitIDLosesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, baseTime := [16]byte(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "id")), rapid.Int64().Draw(t, "baseTime")
		number, random := SplitID(id, baseTime)
		require.Equal(t, id, JoinID(number, random, baseTime))
	})
}
