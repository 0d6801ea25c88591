package history

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// partBytes is the size from which a chain's entries move to a value of their own, so
// that a lookup does not read a merchant's whole window. See journal/reads-outside-the-loop.md.
const partBytes = 32 << 10

// chainSummary is the value of one chain in one window.
type chainSummary struct {
	// balanceChange is the sum over all entries, modulo 2^64.
	balanceChange protocol.Amount
	// partEnds holds the timestamp of the last entry of each part.
	partEnds []protocol.Timestamp
	// lastEntries holds the encoded entries that follow the parts.
	lastEntries []byte
}

func (s *chainSummary) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendInt64(buffer, int64(s.balanceChange)), len(s.partEnds))
	for _, end := range s.partEnds {
		buffer = codec.AppendInt64(buffer, end)
	}
	return append(buffer, s.lastEntries...)
}

func (s *chainSummary) Decode(reader *codec.Reader) {
	s.balanceChange = protocol.Amount(reader.ReadInt64())
	s.partEnds = codec.ReadListFunc(reader, math.MaxInt32, func(end *protocol.Timestamp) { *end = protocol.Timestamp(reader.ReadInt64()) })
	s.lastEntries = reader.ReadRaw(reader.Remaining())
}

// chainBuilder collects the entries of one chain in the open window.
type chainBuilder struct {
	chainSummary
	parts [][]byte
}

// addEntry returns the encoded size of entry.
func (b *chainBuilder) addEntry(entry *Entry) int {
	const typicalEntryBytes = 64
	previousBytes := len(b.lastEntries)
	b.balanceChange += entry.ComputeBalanceChange()
	b.lastEntries = entry.AppendTo(slices.Grow(b.lastEntries, typicalEntryBytes))
	entryBytes := len(b.lastEntries) - previousBytes
	if len(b.lastEntries) >= partBytes {
		b.parts, b.partEnds, b.lastEntries = append(b.parts, b.lastEntries), append(b.partEnds, entry.Timestamp), nil
	}
	return entryBytes
}
