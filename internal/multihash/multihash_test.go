package multihash

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func requireStandardDigests(t require.TestingT, messages [][]byte) {
	digests := make([][sha256.Size]byte, len(messages))
	ComputeDigests(digests, messages)
	queue := NewQueue([][sha256.Size]byte{})
	for index, message := range messages {
		require.Equal(t, sha256.Sum256(message), digests[index], "message %d of %d bytes", index, len(message))
		queue.AddMessage(append(queue.StartMessage(), message...))
	}
	require.Equal(t, digests, queue.Finish())
}

func TestEveryPairOfShortLengthsMatchesTheStandardLibrary(t *testing.T) {
	data := newRandomBytes(3*blockBytes + 1)
	for firstBytes := range data {
		for secondStart := range data {
			requireStandardDigests(t, [][]byte{data[:firstBytes], data[secondStart+1:]})
		}
	}
}

func TestMessagesOfUnequalLengthsMatchTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var messages [][]byte
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 3*maxCallBytes), 0, 20).Draw(t, "sizes") {
			messages = append(messages, newRandomBytes(size))
		}
		requireStandardDigests(t, messages)
	})
}

func BenchmarkComputeDigests(b *testing.B) {
	data := newRandomBytes(4 << 20)
	for _, size := range []int{128, 8 << 10} {
		messages := slices.Collect(slices.Chunk(data, size))
		digests := make([][sha256.Size]byte, len(messages))
		for _, groupSize := range []int{1, len(messages)} {
			b.Run(fmt.Sprintf("bytes=%d/interleaved=%t", size, groupSize > 1), func(b *testing.B) {
				b.SetBytes(int64(len(data)))
				for b.Loop() {
					for group := range slices.Chunk(messages, groupSize) {
						ComputeDigests(digests, group)
					}
				}
			})
		}
	}
}
