package ledger

import (
	"errors"
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// committedState is the partition after its last committed batch, apart from the chains.
type committedState struct {
	partition protocol.PartitionID
	// pivot is the header of the savepoint that the ledger was opened from.
	// Batches up to it are replayed under its manifest.
	pivot       protocol.Header
	height      protocol.BatchHeight
	timestamp   protocol.Timestamp
	manifest    merkle.Map
	certificate *protocol.Certificate
	peekLock    peekLock
}

func (s *committedState) getNextHeight() protocol.BatchHeight { return s.height + 1 }

func (s *committedState) isReplaying() bool { return s.height < s.pivot.Height }

func (s *committedState) findEntry(id protocol.ChainID) (entry protocol.ManifestEntry, found bool, err error) {
	return findManifestEntry(s.manifest, id)
}

func (s *committedState) checkHeight(height protocol.BatchHeight) error {
	if s.isReplaying() {
		return fmt.Errorf("partition %d has not replayed its batches up to %d", s.partition, s.pivot.Height)
	}
	if height != s.getNextHeight() {
		return fmt.Errorf("batch of partition %d has height %d, expected %d", s.partition, height, s.getNextHeight())
	}
	return nil
}

func findManifestEntry(manifest merkle.Map, id protocol.ChainID) (entry protocol.ManifestEntry, found bool, err error) {
	value, found, err := manifest.Get(protocol.EncodeManifestKey(id))
	if found {
		entry, err = decodeManifestEntry(value)
	}
	return entry, found, err
}

// loadManifest reads the whole manifest into memory and returns the chains that
// have unfinished messages.
func (s *committedState) loadManifest(pages merkle.PageSource) (senders []protocol.ChainID, err error) {
	if s.manifest, err = merkle.LoadMap(protocol.ManifestLayout, s.pivot.ManifestRoot, pages); err != nil {
		return nil, err
	}
	var decodeErr error
	err = s.manifest.Iterate(nil, func(key, value []byte) bool {
		var entry protocol.ManifestEntry
		if entry, decodeErr = decodeManifestEntry(value); entry.UnfinishedMessages > 0 {
			senders = append(senders, protocol.DecodeManifestKey(key))
		}
		return decodeErr == nil
	})
	return senders, errors.Join(err, decodeErr)
}

func decodeManifestEntry(value []byte) (entry protocol.ManifestEntry, err error) {
	reader := codec.NewReader(value)
	entry.Decode(reader)
	return entry, reader.Finish()
}

// peekLock lets PeekChain run outside the loop. It guards the ledger's slots,
// manifest and certificate, and current, latest and uncoveredSince of each registered slot.
// The loop is the only writer, so it reads them without the lock. It does not hold the
// lock while it executes a batch. See docs/internals/architecture.md#concurrency.
type peekLock struct {
	mutex sync.RWMutex
	// depth counts the loop's nested calls to beginWrite.
	depth int
}

func (p *peekLock) beginWrite() {
	if p.depth++; p.depth == 1 {
		p.mutex.Lock()
	}
}

func (p *peekLock) endWrite() {
	if p.depth--; p.depth == 0 {
		p.mutex.Unlock()
	}
}
