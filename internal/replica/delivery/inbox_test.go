package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// An older delivery must displace newer ones, which may all be waiting for its messages.
func TestFullInboxEvictsUsedEntriesAndThenNewerOnes(t *testing.T) {
	encoded := make([]byte, maxInboxBytes/3)
	newEntry := func(height protocol.BatchHeight) *inboxEntry {
		entry := &inboxEntry{envelope: &envelope{encodedDelivery: encoded}, hash: protocol.Hash{byte(height)}}
		entry.delivery.Certificate.Header.Height = height
		return entry
	}
	for name, test := range map[string]struct {
		addedHeight, usedHeight protocol.BatchHeight
		expectedHeights         []protocol.BatchHeight
	}{
		"newest is refused":      {40, 0, []protocol.BatchHeight{10, 20, 30}},
		"oldest evicts newest":   {5, 0, []protocol.BatchHeight{10, 20}},
		"newest evicts used one": {40, 20, []protocol.BatchHeight{10, 30}},
		"oldest evicts used one": {5, 20, []protocol.BatchHeight{10, 30}},
	} {
		full := inbox{known: map[protocol.Hash]*inboxEntry{}}
		for _, height := range []protocol.BatchHeight{10, 20, 30} {
			entry := newEntry(height)
			if height == test.usedHeight {
				entry.usedAt, full.mayHaveUsed = time.Unix(1, 0), true
			}
			full.entries, full.known[entry.hash], full.bytes = append(full.entries, entry), entry, full.bytes+len(encoded)
		}

		require.Equal(t, len(test.expectedHeights) < 3, full.reserveBytes(newEntry(test.addedHeight)), name)

		var heights []protocol.BatchHeight
		for _, entry := range full.entries {
			heights = append(heights, entry.delivery.Certificate.Header.Height)
		}
		require.Equal(t, test.expectedHeights, heights, name)
		require.Equal(t, len(heights)*len(encoded), full.bytes, name)
		require.Len(t, full.known, len(heights), "%s: the retry of an evicted delivery must not count as a duplicate", name)
	}
}
