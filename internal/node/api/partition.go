package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// partition is a hosted replica and what the server derives from its batches.
type partition struct {
	id        protocol.PartitionID
	validator string
	replica   *replica.Replica
	credits   *creditTracker
	watches   *watchIndex
	network   *protocol.Network
	verifier  *protocol.Verifier
	// loadEarlierVerifier, if set, returns the committees before the trust root.
	loadEarlierVerifier func() (*protocol.Verifier, error)
	// isDraining is Config.IsDraining, or nil.
	isDraining func() bool
	// index is nil on a node without a history index.
	index    atomic.Pointer[history.Index]
	consumed fingerprintRing
	floor    heightFloor
	provers  proverCache

	mutex      sync.Mutex
	recent     [recentBatchCount]*engine.Batch
	timestamps [recentTimestampCount]batchTimestamp
	appliedAt  time.Time
	// nextBatch is closed and replaced when a batch is applied.
	nextBatch chan struct{}
	// interruption is canceled and replaced whenever monitorServing finds that the replica does not serve.
	interruption context.Context
	interrupt    context.CancelCauseFunc
}

// heightFloor is the highest batch height in any answer of this process, which no later one may precede (P5). Only a proof
// from another node raises it above the replica's height. After a restart, the signing fence covers it.
type heightFloor struct{ acknowledged atomic.Uint64 }

func (f *heightFloor) raiseTo(height uint64) {
	for current := f.acknowledged.Load(); current < height && !f.acknowledged.CompareAndSwap(current, height); {
		current = f.acknowledged.Load()
	}
}

type batchTimestamp struct {
	height    protocol.BatchHeight
	timestamp protocol.Timestamp
}

func newPartition(id protocol.PartitionID, validator string, hosted *replica.Replica, verifier *protocol.Verifier) *partition {
	interruption, interrupt := context.WithCancelCause(context.Background())
	return &partition{
		id: id, validator: validator, replica: hosted, network: verifier.Network(), verifier: verifier, credits: newCreditTracker(),
		watches: newWatchIndex(), appliedAt: time.Now(), nextBatch: make(chan struct{}), interruption: interruption, interrupt: interrupt,
	}
}

// handleBatch runs on the replica's loop.
func (p *partition) handleBatch(batch *engine.Batch) {
	p.consumed.addBatch(batch)
	if p.credits.addBatch(batch) {
		p.replica.OffloadWork(p.credits.indexNextBatch)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	header := &batch.Certificate.Header
	p.recent[header.Height%recentBatchCount] = batch
	p.timestamps[header.Height%recentTimestampCount] = batchTimestamp{header.Height, header.Timestamp}
	p.appliedAt = time.Now()
	p.watches.addBatch(batch)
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

// findRecentBatch returns nil unless the batch is in memory.
func (p *partition) findRecentBatch(height protocol.BatchHeight) *engine.Batch {
	if prover := p.provers.findProver(height); prover != nil {
		return prover.source
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if batch := p.recent[height%recentBatchCount]; batch != nil && batch.Certificate.Header.Height == height {
		return batch
	}
	return nil
}

// readBatch returns a batch that has been applied.
func (p *partition) readBatch(height protocol.BatchHeight) (*engine.Batch, error) {
	if batch := p.findRecentBatch(height); batch != nil {
		return batch, nil
	}
	batch, err := p.replica.ReadBatch(height)
	return batch, p.convertLogError(height, err)
}

// readDecodedBatch is readBatch for a caller that needs the blocks.
func (p *partition) readDecodedBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	batch, err := p.readBatch(height)
	if err != nil {
		return nil, err
	}
	return engine.UnwrapBatch(batch)
}

// readChainBlocks returns, in height order, the blocks of chain id in a batch that has been applied.
func (p *partition) readChainBlocks(height protocol.BatchHeight, id protocol.ChainID) ([]*protocol.BlockProof, error) {
	if prover := p.provers.findProver(height); prover != nil {
		return prover.proveChainBlocks(id), nil
	}
	if batch := p.findRecentBatch(height); batch != nil {
		decoded, err := engine.UnwrapBatch(batch)
		if err != nil {
			return nil, err
		}
		return decoded.ProveChainBlocks(id), nil
	}
	var proofs []*protocol.BlockProof
	err := p.replica.VisitBatch(height, func(certificate *protocol.Certificate, body []byte) error {
		index, err := formats.NewBlockIndex(p.network, certificate, body)
		if err == nil {
			proofs = index.ProveChainBlocks(id)
		}
		return err
	})
	return proofs, p.convertLogError(height, err)
}

func (p *partition) convertLogError(height protocol.BatchHeight, err error) error {
	if !errors.Is(err, storage.ErrPruned) && !errors.Is(err, storage.ErrReleased) {
		return err
	}
	first, verb := uint64(p.replica.Status().FirstLogHeight), "starts"
	if errors.Is(err, storage.ErrReleased) {
		readable := p.replica.ListReadableRanges()
		if index := slices.IndexFunc(readable, func(held protocol.BatchRange) bool { return held.First > height }); index >= 0 {
			first, verb = uint64(readable[index].First), "continues"
		}
	}
	failure := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED,
		"batch %d of partition %d is pruned: the log of %s %s at batch %d", height, p.id, p.validator, verb, first)
	failure.FirstAvailableBatchHeight = first
	return failure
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
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot := &p.timestamps[height%recentTimestampCount]; slot.height < height {
		*slot = batchTimestamp{height, batch.Certificate.Header.Timestamp}
	}
	return batch.Certificate.Header.Timestamp, nil
}

// checkCertificate must precede each use of votes in a response. A validator
// authenticates the batches that it fetches by parent hashes, so a faulty peer can
// have altered their votes. The error sends the request to another node.
func (p *partition) checkCertificate(certificate *protocol.Certificate) error {
	err := p.verifier.VerifyOldCertificate(certificate)
	if errors.Is(err, protocol.ErrUnknownEpoch) && p.isInEarlierTail(&certificate.Header) {
		var earlier *protocol.Verifier
		if earlier, err = p.loadEarlierVerifier(); err == nil {
			err = earlier.VerifyOldCertificate(certificate)
		}
	}
	if err != nil {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"%s has no valid certificate of batch %d of partition %d: %v", p.validator, certificate.Header.Height, p.id, err)
	}
	return nil
}

// isInEarlierTail reports whether header precedes the trust root, and is in the replay tail or in a stored range that reaches it.
// Parent hashes link such a batch to the applied one, so earlier committees vouch only for its votes.
func (p *partition) isInEarlierTail(header *protocol.Header) bool {
	if p.loadEarlierVerifier == nil || !p.verifier.IsBeforeTrustRoot(header.Epoch) {
		return false
	}
	status := p.replica.Status()
	stored := status.IntactRanges.Union(status.UnverifiedRanges)
	return status.Applied != nil && stored.FindFirstAbsent(header.Height) >= min(status.Applied.Header.ReplayFrom, status.Applied.Header.Height)
}
