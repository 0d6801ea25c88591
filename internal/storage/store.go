package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Store is a node's checkpoint store.
type Store struct {
	// PageCache holds pages of cold channels. It may be nil, and must be set before OpenPartition.
	PageCache *PageCache
	// IsLowOnSpace is the method of the enclosing Directory. It must be set before OpenPartition.
	IsLowOnSpace func() bool
	// writeBufferBytes bounds the writes that each partition holds until its Sync. With 0 it holds none.
	writeBufferBytes int

	engine Engine
	// pebble is the engine below any buffer, if that is Pebble. Otherwise the store has no extents.
	pebble *pebbleEngine
	// declareExtents precedes the creation of each extent.
	declareExtents func() error
	// prepareSavepoints returns the directory of a partition's savepoint files.
	prepareSavepoints func(protocol.PartitionID) (Files, error)
	// partitions maps the ID of each open partition to its *PartitionStore.
	partitions *sync.Map
	damage     *extentDamage
	faults     *fault.Injector
}

// NewStore returns a Store on engine. faults may be nil.
func NewStore(engine Engine, faults *fault.Injector) *Store {
	s := &Store{engine: engine, faults: faults, partitions: new(sync.Map), declareExtents: func() error { return nil }}
	s.damage, s.IsLowOnSpace = new(extentDamage), func() bool { return false }
	s.prepareSavepoints = newMemorySavepoints(vfs.NewMem())
	if e, isMemory := engine.(*MemoryEngine); isMemory {
		s.prepareSavepoints = newMemorySavepoints(e.files)
	}
	if e, isPebble := engine.(*pebbleEngine); isPebble {
		s.pebble, s.writeBufferBytes = e, maxBufferedBytes
	}
	return s
}

// Err returns the error that made the store unusable, if any.
func (s *Store) Err() error { return s.engine.Err() }

// SaveEpochChange durably stores a verified committee change.
func (s *Store) SaveEpochChange(change *protocol.EpochChange) error {
	epoch := change.Certificate.Header.Epoch + 1
	key := binary.BigEndian.AppendUint64([]byte{byte(spaceEpochChange)}, uint64(epoch))
	err := s.engine.Write([]Mutation{{key, codec.Encode(change)}})
	if err == nil {
		err = s.engine.Sync()
	}
	if err != nil {
		return fmt.Errorf("save epoch %d: %w", epoch, err)
	}
	return nil
}

// LoadEpochChanges adds to verifier the stored changes that follow its latest epoch, and that no resume statement discards.
func (s *Store) LoadEpochChanges(verifier *protocol.Verifier) error {
	return scanValues(s.engine, []byte{byte(spaceEpochChange)}, func(_ []byte, change *protocol.EpochChange) error {
		if header := &change.Certificate.Header; header.Epoch != verifier.LatestEpoch().Epoch || verifier.IsBatchDiscarded(protocol.NewKnownBatch(header)) {
			return nil
		}
		return verifier.AddEpochChange(change)
	})
}

// DeleteDiscardedEpochChanges durably deletes the stored changes whose batch a resume statement of verifier discards.
func (s *Store) DeleteDiscardedEpochChanges(verifier *protocol.Verifier) error {
	var deletions []Mutation
	err := scanValues(s.engine, []byte{byte(spaceEpochChange)}, func(key []byte, change *protocol.EpochChange) error {
		if verifier.CheckBatchRetained(&change.Certificate.Header) != nil {
			deletions = append(deletions, Mutation{Key: slices.Clone(key)})
		}
		return nil
	})
	if err != nil || len(deletions) == 0 {
		return err
	}
	if err := s.engine.Write(deletions); err != nil {
		return err
	}
	return s.engine.Sync()
}

func scanValues[T any, P codec.DecoderPointer[T]](engine Engine, prefix []byte, visit func(key []byte, value *T) error) error {
	return engine.Scan(prefix, func(key, encoded []byte) error {
		value, err := decodeValue[T, P](key, slices.Clone(encoded))
		if err != nil {
			return err
		}
		return visit(key, value)
	})
}

func decodeValue[T any, P codec.DecoderPointer[T]](key, encoded []byte) (*T, error) {
	value, err := codec.Decode[T, P](encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: store key %x: %w", ErrCorrupt, key, err)
	}
	return value, nil
}

// applyWrite runs write under an injected outcome.
func applyWrite(outcome fault.WriteOutcome, write func() error) error {
	if outcome == fault.WriteLost {
		return ErrInjected
	}
	if err := write(); err != nil || outcome == fault.WriteSucceeds {
		return err
	}
	return ErrInjected
}
