package multihash

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
	pairDigests := make([][sha256.Size]byte, len(messages))
	hashInPairs(pairDigests, messages)
	require.Equal(t, digests, pairDigests)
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

func TestManyMessagesMatchTheStandardLibrary(t *testing.T) {
	data := newRandomBytes(2 * maxCallBytes)
	rapid.Check(t, func(t *rapid.T) {
		maxBytes := rapid.SampledFrom([]int{0, blockBytes, 4 * blockBytes, 40 * blockBytes, len(data)}).Draw(t, "maxBytes")
		var messages [][]byte
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, maxBytes), minUsedLanes, 100).Draw(t, "sizes") {
			messages = append(messages, data[len(data)-size:])
		}
		requireStandardDigests(t, messages)
	})
}

func TestEveryLengthMatchesTheStandardLibraryInEveryLane(t *testing.T) {
	data := newRandomBytes(maxCallBytes + 3*blockBytes)
	for _, firstSize := range []int{0, 2 * blockBytes, exactClasses*blockBytes - blockBytes, maxCallBytes - blockBytes} {
		for size := firstSize; size < firstSize+2*blockBytes; size++ {
			var messages [][]byte
			for lane := range vectorLanes {
				messages = append(messages, data[lane:][:size])
			}
			requireStandardDigests(t, messages)
		}
	}
	requireStandardDigests(t, make([][]byte, vectorLanes))
}

// The pages on both sides of the messages are inaccessible, so a read outside a message would fault.
func TestNoByteOutsideAMessageIsRead(t *testing.T) {
	pageBytes := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*pageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	page := memory[pageBytes : 2*pageBytes]
	require.NoError(t, unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE))
	copy(page, newRandomBytes(pageBytes))
	var messages [][]byte
	for size := range 3 * blockBytes {
		messages = append(messages, page[:size], page[pageBytes-size:])
	}
	requireStandardDigests(t, messages)
}

func BenchmarkComputeDigests(b *testing.B) {
	data := newRandomBytes(256 << 10)
	hashSingly := func(digests [][sha256.Size]byte, messages [][]byte) {
		for index, message := range messages {
			digests[index] = sha256.Sum256(message)
		}
	}
	hashInQueue := func(digests [][sha256.Size]byte, messages [][]byte) {
		queue := NewQueue(digests[:0])
		for _, message := range messages {
			queue.AddMessage(append(queue.StartMessage(), message...))
		}
		queue.Finish()
	}
	for _, size := range []int{50, 110, 154, 8 << 10} {
		messages := slices.Collect(slices.Chunk(data, size))
		digests := make([][sha256.Size]byte, len(messages))
		runMethod := func(name string, computeDigests func([][sha256.Size]byte, [][]byte)) {
			b.Run(fmt.Sprintf("bytes=%d/%s", size, name), func(b *testing.B) {
				b.SetBytes(int64(len(data)))
				for b.Loop() {
					computeDigests(digests, messages)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/message")
			})
		}
		runMethod("singly", hashSingly)
		runMethod("pairs", hashInPairs)
		runMethod("default", ComputeDigests)
		runMethod("queue", hashInQueue)
	}
}
