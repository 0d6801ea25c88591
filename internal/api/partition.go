package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/history"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// partition is a hosted replica and what the server derives from its batches.
type partition struct {
	id        protocol.PartitionID
	validator string
	replica   *replica.Replica
	credits   *creditTracker
	network   *protocol.Network
	verifier  *protocol.Verifier
	// index is nil on a node without a history index.
	index atomic.Pointer[history.Index]

	mutex      sync.Mutex
	recent     [recentBatchCount]*protocol.CertifiedBatch
	timestamps [recentTimestampCount]batchTimestamp
	appliedAt  time.Time
	// nextBatch is closed and replaced when a batch is applied.
	nextBatch chan struct{}
}

type batchTimestamp struct {
	height    protocol.BatchHeight
	timestamp protocol.Timestamp
}

func newPartition(id protocol.PartitionID, validator string, hosted *replica.Replica, verifier *protocol.Verifier) *partition {
	return &partition{
		id: id, validator: validator, replica: hosted, network: verifier.Network(), verifier: verifier, credits: newCreditTracker(),
		appliedAt: time.Now(), nextBatch: make(chan struct{}),
	}
}

// checkServing refuses work, without occupying its loop, for a replica that is restoring or stopped.
func (p *partition) checkServing() error {
	status := p.replica.Status()
	if status.Serving {
		return nil
	}
	reason := cairnv1.ErrorReason_ERROR_REASON_NOT_READY
	if status.Phase == replica.PhaseStopped {
		reason = cairnv1.ErrorReason_ERROR_REASON_STOPPED
	}
	return cairnv1.NewError(reason, "partition %d is %s", p.id, explainPhase(status))
}

// handleBatch runs on the replica's loop.
func (p *partition) handleBatch(batch *protocol.CertifiedBatch) {
	p.credits.addBatch(batch)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	header := &batch.Certificate.Header
	p.recent[header.Height%recentBatchCount] = batch
	p.timestamps[header.Height%recentTimestampCount] = batchTimestamp{header.Height, header.Timestamp}
	p.appliedAt = time.Now()
	close(p.nextBatch)
	p.nextBatch = make(chan struct{})
}

// watchNextBatch returns a channel that is closed when the next batch is applied.
func (p *partition) watchNextBatch() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.nextBatch
}

// measureIdleTime returns the time since the latest batch was applied.
func (p *partition) measureIdleTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.appliedAt)
}

// readBatch returns a batch that has been applied.
func (p *partition) readBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	p.mutex.Lock()
	batch := p.recent[height%recentBatchCount]
	p.mutex.Unlock()
	if batch != nil && batch.Certificate.Header.Height == height {
		return batch, nil
	}
	batch, err := p.replica.ReadBatch(height)
	if errors.Is(err, storage.ErrPruned) {
		first := uint64(p.replica.Status().FirstLogHeight)
		failure := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED,
			"batch %d of partition %d is pruned: the log of %s starts at batch %d", height, p.id, p.validator, first)
		failure.FirstAvailableBatchHeight = first
		return nil, failure
	}
	return batch, err
}

// readTimestamp returns the timestamp of an applied batch above genesis.
func (p *partition) readTimestamp(height protocol.BatchHeight) (protocol.Timestamp, error) {
	p.mutex.Lock()
	cached := p.timestamps[height%recentTimestampCount]
	p.mutex.Unlock()
	if cached.height == height {
		return cached.timestamp, nil
	}
	batch, err := p.readBatch(height)
	if err != nil {
		return 0, err
	}
	return batch.Certificate.Header.Timestamp, nil
}

// errBelowMinimum makes readState try again after the next batch.
var errBelowMinimum = errors.New("below the requested minimum height")

// readState runs read on the replica's loop once the partition has reached the
// minimum height of options, and returns its result and the position that it saw.
func readState[T any](ctx context.Context, p *partition, options *cairnv1.ReadOptions,
	read func(*replica.View) (T, error),
) (T, *cairnv1.Position, error) {
	type answer struct {
		value       T
		certificate *protocol.Certificate
		err         error
	}
	var zero T
	answers := make(chan answer, 1)
	minimum := protocol.BatchHeight(options.GetMinBatchHeight())
	for deadline := time.Now().Add(minHeightTimeout); ; {
		nextBatch := p.watchNextBatch()
		p.replica.Read(func(view *replica.View, err error) {
			if err != nil {
				answers <- answer{err: err}
			} else if height := view.Certificate().Header.Height; height < minimum {
				answers <- answer{err: fmt.Errorf("partition %d is at batch %d, %w %d", p.id, height, errBelowMinimum, minimum)}
			} else {
				value, err := read(view)
				answers <- answer{value, view.Certificate(), err}
			}
		})
		var result answer
		select {
		case result = <-answers:
		case <-ctx.Done():
			return zero, nil, ctx.Err()
		}
		if result.err == nil {
			return result.value, p.describePosition(result.certificate, options.GetIncludeProof()), nil
		}
		if !errors.Is(result.err, errBelowMinimum) {
			return zero, nil, result.err
		}
		select {
		case <-nextBatch:
		case <-time.After(time.Until(deadline)):
			return zero, nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "%v", result.err)
		}
	}
}

// readPosition returns the latest position, which is at least at batch height minimum.
func (p *partition) readPosition(ctx context.Context, minimum uint64) (*cairnv1.Position, error) {
	_, position, err := readState(ctx, p, &cairnv1.ReadOptions{MinBatchHeight: minimum},
		func(*replica.View) (struct{}, error) { return struct{}{}, nil })
	return position, err
}

func (p *partition) describePosition(certificate *protocol.Certificate, includeCertificate bool) *cairnv1.Position {
	position := &cairnv1.Position{
		Partition:   uint32(p.id),
		BatchHeight: uint64(certificate.Header.Height),
		TimestampMs: int64(certificate.Header.Timestamp),
		Validator:   p.validator,
	}
	if includeCertificate {
		position.Certificate = codec.Encode(certificate)
	}
	return position
}
