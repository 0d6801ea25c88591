package codec_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

func TestDecodeUvarintMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		data := make([]byte, random.IntN(14))
		continuedCount := random.IntN(12)
		for index := range data {
			data[index] = byte(random.IntN(1 << random.IntN(9)))
			if index < continuedCount {
				data[index] |= 0x80
			}
		}
		expectedValue, expectedSize := binary.Uvarint(data)
		if value, size := codec.DecodeUvarint(data); value != expectedValue || max(size, 0) != max(expectedSize, 0) {
			require.Failf(t, "wrong result", "%x gives %d and size %d, expected %d and %d", data, value, size, expectedValue, expectedSize)
		}
	}
}

func BenchmarkDecodeUvarint(b *testing.B) {
	const valueCount = 100_000
	random := rand.New(rand.NewPCG(1, 0))
	var encoded []byte
	for range valueCount {
		encoded = codec.AppendUvarint(encoded, random.Uint64()>>(32*random.IntN(2)))
	}
	for name, decode := range map[string]func([]byte) (uint64, int){"bytes": binary.Uvarint, "words": codec.DecodeUvarint} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for data := encoded; len(data) > 0; {
					_, size := decode(data)
					data = data[size:]
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*valueCount), "ns/value")
		})
	}
}
