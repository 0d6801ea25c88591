// Package batchlog is the write side of one partition's log. It keeps certified batches
// consecutive, and it is the one place that persists, then sends.
//
// A certified batch is first queued, which advances NextHeight, and then durable. A Log
// is confined to the partition's loop. The package may import consensus, protocol and storage.
package batchlog

import (
	"errors"
	"fmt"
	"maps"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// MaxBufferedBatches bounds the certified batches that wait in memory for an earlier one.
const MaxBufferedBatches = 16

// MaxAheadBatches may wait ahead of the log instead if their bodies take at most maxAheadBytes.
const MaxAheadBatches, maxAheadBytes = 128, 16 << 20

// ErrRetiredEpoch reports a batch whose committee, which can sign anything, no longer certifies that height.
var ErrRetiredEpoch = errors.New("batch is of another epoch than its parent names")

// Config connects a Log to its partition.
type Config struct {
	Storage *storage.Log
	// Offload runs work outside the loop, and then done on it. After done, the driver
	// must check Err, and call Flush and RunCallback.
	Offload func(work, done func())
	Send    func([]consensus.Message)
	// OnDurable is the callback of each certified batch. DurableHeight includes that batch.
	OnDurable func()
	// RecordProgress runs outside the loop, between the write and the callback of a batch with RecordsProgress.
	RecordProgress func(consensus.ProgressRecord) error
}

// Log orders the writes to a storage.Log.
type Log struct {
	config Config
	// firstHeight and nextHeight bound the log, including queued writes.
	firstHeight, nextHeight, durableHeight protocol.BatchHeight
	tip                                    *protocol.Certificate
	pendingResets                          int
	// ahead holds the certified batches with bodies from nextHeight.
	ahead map[protocol.BatchHeight]consensus.Certified

	// isProgressPinned reports a call of PinProgress.
	isProgressPinned bool

	state durableState
	writeQueue
}

// Batch is a certified batch for Append.
type Batch struct {
	Certificate        *protocol.Certificate
	HeaderHash         protocol.Hash
	EncodedCertificate []byte
	// Body has been checked against the header. It is nil if the log already has it.
	Body []byte
	// RecordsProgress selects the batch for Config.RecordProgress.
	RecordsProgress bool
	// UncheckedRecords becomes the Unchecked field of that record.
	UncheckedRecords []consensus.ProgressRecord
}

// Open returns a Log that continues config.Storage, whose latest voting state entry is
// recoveredState, or nil. The caller must then call RecoverTip.
func Open(config Config, recoveredState []byte) (*Log, error) {
	first, last := config.Storage.Bounds()
	l := &Log{config: config, firstHeight: first, nextHeight: last + 1, durableHeight: last, ahead: map[protocol.BatchHeight]consensus.Certified{}}
	if recoveredState != nil {
		state, err := codec.Decode[durableState](recoveredState)
		if err != nil {
			return nil, fmt.Errorf("voting state: %w", err)
		}
		l.state = *state
	}
	return l, nil
}

// RecoverTip takes the certificate of the last batch from known, whose elements may be nil.
func (l *Log) RecoverTip(known []*protocol.Certificate) {
	for _, certificate := range known {
		if certificate != nil && certificate.Header.Height == l.durableHeight {
			l.tip = certificate
		}
	}
}

// FirstHeight returns the lowest batch that is neither pruned nor about to be.
func (l *Log) FirstHeight() protocol.BatchHeight { return l.firstHeight }

// NextHeight returns the height that Append expects.
func (l *Log) NextHeight() protocol.BatchHeight { return l.nextHeight }

// DurableHeight returns the highest batch whose callback has run. It is not valid while IsResetting.
func (l *Log) DurableHeight() protocol.BatchHeight { return l.durableHeight }

// Tip returns the certificate before NextHeight. It may be nil after a Reset.
func (l *Log) Tip() *protocol.Certificate { return l.tip }

// Floor returns the certificate that the log must reach again after a Reset, or nil.
func (l *Log) Floor() *protocol.Certificate { return l.state.floor }

// RetainPivot makes a restored pivot the floor if no batch of the log holds its certificate. The
// floor is written with the voting state, whose position can then be proven without the store.
func (l *Log) RetainPivot(pivot *protocol.Certificate) {
	if floor := l.state.floor; floor != nil && floor.Header.Height < pivot.Header.Height && pivot.Header.ReplayFrom > pivot.Header.Height {
		l.state.floor = pivot
	}
}

// VotingState returns the machine's latest state, or nil.
func (l *Log) VotingState() []byte { return l.state.machineState }

// IsResetting reports that a Reset is not durable yet.
func (l *Log) IsResetting() bool { return l.pendingResets > 0 }

// RecordPruning notes that the batches below height are being deleted.
func (l *Log) RecordPruning(height protocol.BatchHeight) { l.firstHeight = max(l.firstHeight, height) }

// BufferBatch keeps certified, which has a body, for TakeBuffered.
func (l *Log) BufferBatch(certified consensus.Certified) {
	height := certified.Certificate.Header.Height
	l.ahead[height] = certified
	batchCount, bodyBytes := protocol.BatchHeight(MaxAheadBatches), 0
	for _, buffered := range l.ahead {
		bodyBytes += len(buffered.Body)
	}
	if bodyBytes > maxAheadBytes {
		batchCount = MaxBufferedBatches
	}
	maps.DeleteFunc(l.ahead, func(other protocol.BatchHeight, _ consensus.Certified) bool {
		return other < l.nextHeight || other+batchCount <= height
	})
}

// TakeBuffered returns the buffered batch at NextHeight, if its body matches its header.
func (l *Log) TakeBuffered() (batch Batch, found bool) {
	certified, found := l.ahead[l.nextHeight]
	delete(l.ahead, l.nextHeight)
	if !found || !certified.Logged && protocol.ComputeBodyHash(certified.Body) != certified.Certificate.Header.BodyHash {
		return batch, false
	}
	batch = Batch{Certificate: certified.Certificate, HeaderHash: certified.HeaderHash, EncodedCertificate: codec.Encode(certified.Certificate)}
	if !certified.Logged {
		batch.Body = certified.Body
	}
	return batch, true
}

// Append queues the batch at NextHeight of a log that must lead to or from pivot. Its
// error is ErrRetiredEpoch, or wraps consensus.ErrConflictingCertificates.
func (l *Log) Append(batch Batch, pivot *protocol.Header) error {
	header := &batch.Certificate.Header
	if l.tip != nil && header.Epoch != l.tip.Header.NextEpoch() && header.Height > pivot.Height {
		return ErrRetiredEpoch
	}
	if l.tip != nil && header.Parent != l.tip.Header.ComputeHash() || header.Height == pivot.Height && *header != *pivot {
		return fmt.Errorf("%w: batch %d does not extend the log", consensus.ErrConflictingCertificates, header.Height)
	}
	if batch.Body != nil {
		l.appendEntry(storage.Entry{Kind: storage.EntryBody, Height: header.Height, HeaderHash: batch.HeaderHash, Data: batch.Body})
	}
	l.appendEntry(storage.Entry{Kind: storage.EntryCertificate, Height: header.Height, HeaderHash: batch.HeaderHash, Data: batch.EncodedCertificate})
	if floor := l.state.floor; floor != nil && floor.Header.Height <= header.Height {
		l.state.floor = nil
	}
	if batch.RecordsProgress && !l.isProgressPinned {
		write := l.getOpenWrite()
		write.progress = consensus.NewProgressRecord(batch.Certificate, batch.HeaderHash)
		write.progress.Unchecked = batch.UncheckedRecords
	}
	l.tip, l.nextHeight = batch.Certificate, header.Height+1
	l.RunWhenDurable(func() {
		l.durableHeight = header.Height
		l.config.OnDurable()
	})
	return nil
}

// PinProgress passes record to Config.RecordProgress after the queued writes. No later batch replaces it.
func (l *Log) PinProgress(record consensus.ProgressRecord) {
	l.getOpenWrite().progress, l.isProgressPinned = record, true
}

// Reset makes floor durable and then discards the log, so that it can be filled from the ReplayFrom of pivot.
func (l *Log) Reset(pivot, floor *protocol.Certificate, latestEpoch protocol.Epoch) {
	first := pivot.Header.ReplayFrom
	l.state.floor = floor
	l.appendState()
	write := l.getOpenWrite()
	write.resetHeight, write.resetEpoch = first, latestEpoch
	l.pendingResets++
	write.callbacks = append(write.callbacks, func() {
		l.durableHeight = first - 1
		l.pendingResets--
	})
	l.firstHeight, l.nextHeight, l.tip = first, first, nil
	if first > pivot.Header.Height {
		l.tip = pivot
	}
}
