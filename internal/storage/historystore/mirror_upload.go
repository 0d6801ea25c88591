package historystore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// nominalCertificateBytes replaces a certificate's size, which can differ between archives.
const nominalCertificateBytes = 2 << 10

// rewriteDelay separates two rewrites of unreadable segments in a store that fails every read.
const rewriteDelay = time.Minute

// segmentBuilder collects the batches of one segment. Its boundaries depend only on headers and
// bodies, so archives that share a store produce the same objects. A segment ends with its group,
// at targetSegmentBytes, or before the first batch of a new checkpoint interval.
type segmentBuilder struct {
	first     protocol.BatchHeight
	batches   []storage.LoggedBatch
	period    int64
	byteCount int
	isSealed  bool
}

func (b *segmentBuilder) getHeights() protocol.BatchRange {
	return protocol.BatchRange{First: b.first, Last: b.first + protocol.BatchHeight(len(b.batches)) - 1}
}

// extendSegment adds the batches up to last until the segment is sealed.
func (m *mirror) extendSegment(builder *segmentBuilder, last protocol.BatchHeight) error {
	for height := builder.getHeights().Last + 1; !builder.isSealed && height <= last; height++ {
		batch, err := m.readSourceBatch(height)
		if err != nil {
			return err
		}
		certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
		if err != nil {
			return fmt.Errorf("certificate %d: %w", height, err)
		}
		period := int64(certificate.Header.Timestamp) / m.store.verifier.Network().CheckpointInterval.Milliseconds()
		if builder.isSealed = len(builder.batches) > 0 && period != builder.period; builder.isSealed {
			break
		}
		builder.batches, builder.period = append(builder.batches, batch), period
		builder.byteCount += len(batch.Body) + nominalCertificateBytes
		builder.isSealed = builder.byteCount >= targetSegmentBytes || height == findGroup(height).Last
	}
	return nil
}

// readSourceBatch reads from the log, or else from any store.
func (m *mirror) readSourceBatch(height protocol.BatchHeight) (storage.LoggedBatch, error) {
	batches, err := m.config.Log.ReadBatches(height, 1, 0)
	if err != nil && !storage.IsTransient(err) {
		batches, err = m.ReadBatches(height, 1, 0)
	}
	if err != nil {
		return storage.LoggedBatch{}, err
	}
	return batches[0], nil
}

// runUploads uploads each segment that the log seals, and starts the scrubs of everything earlier.
func (m *mirror) runUploads() {
	next, err := m.findFirstUpload()
	for ; err != nil; next, err = m.findFirstUpload() {
		m.recordResult(taskUpload, err)
		if async.Sleep(m.ctx, retryDelay) != nil {
			return
		}
	}
	m.updateState(func() { m.uploadedHeight = next - 1 })
	m.tasks.Go(m.runScrubs)
	m.tasks.Go(m.runRepairs)
	m.tasks.Go(m.runRelistings)
	m.tasks.Go(m.runListings)
	builder := &segmentBuilder{first: next}
	var savedEpoch protocol.Epoch
	var savedStatementCount int
	for m.ctx.Err() == nil {
		first := builder.first
		err := m.fillSegment(builder)
		m.updateState(func() { m.isAwaitingBatches = err == nil && !builder.isSealed && builder.first == first })
		if err == nil {
			savedStatementCount, err = m.store.saveResumeStatements(m.ctx, savedStatementCount)
		}
		if err == nil && builder.isSealed {
			// After a disaster, a segment can be verified only with the committee that certified it.
			if savedEpoch, err = m.saveEpochChanges(savedEpoch); err == nil {
				err = m.uploadNextSegment(builder)
			}
		}
		m.recordResult(taskUpload, err)
		if err != nil {
			async.Sleep(m.ctx, retryDelay)
		} else if builder.first == first {
			async.Sleep(m.ctx, pollInterval)
		}
	}
}

// findFirstUpload continues after the store's last segment. An empty store gets the
// latest batches first, so that validators can prune while a scrub uploads the rest.
func (m *mirror) findFirstUpload() (next protocol.BatchHeight, err error) {
	// Another archive may upload every object first, and this one must still recognize the store later.
	if marked, isMarked := m.store.bucket.(*markedBucket); isMarked && marked.isDirectory() {
		if _, err := m.store.createMarker(m.ctx); err != nil {
			return 0, err
		}
	}
	_, last := m.config.Log.Bounds()
	next = findGroup(last).First
	err = m.store.visitSegmentsBackward(m.ctx, m.config.Partition, func(heights protocol.BatchRange) bool {
		if heights.First <= last+1 {
			next = min(heights.Last, last) + 1
		}
		return heights.First > last+1
	})
	return next, err
}

// fillSegment adds the log's new batches to builder. It leaves a gap of the log to the repairs.
func (m *mirror) fillSegment(builder *segmentBuilder) error {
	next := builder.getHeights().Last + 1
	ahead := m.listLoggedRanges().Subtract(protocol.NewBatchRanges(1, next-1))
	switch {
	case len(ahead) == 0 || builder.isSealed:
	case ahead[0].First == next:
		return m.extendSegment(builder, ahead[0].Last)
	case len(builder.batches) > 0:
		builder.isSealed = true
	default:
		gap := protocol.BatchRange{First: next, Last: ahead[0].First - 1}
		m.updateState(func() { m.skipped = m.skipped.Union(protocol.BatchRanges{gap}) })
		m.restartSegment(builder, ahead[0].First)
		m.markSuspect(gap)
	}
	return nil
}

func (m *mirror) restartSegment(builder *segmentBuilder, first protocol.BatchHeight) {
	*builder = segmentBuilder{first: first}
	m.updateState(func() { m.uploadedHeight = first - 1 })
}

// uploadNextSegment stores the sealed builder, unless another archive or an earlier attempt has stored its first batch.
func (m *mirror) uploadNextSegment(builder *segmentBuilder) error {
	heights := builder.getHeights()
	listed, err := m.listGroupSegments(heights.First)
	if err != nil {
		return err
	}
	// The log must be able to confirm the end of a stored segment.
	_, last := m.config.Log.Bounds()
	for _, stored := range listed {
		if !containsHeight(stored, heights.First) || stored.Last > last {
			continue
		}
		segment, err := m.verifyStoredSegment(stored, nil)
		if errors.Is(err, protocol.ErrDiscardedBatch) || err == nil && !containsHeight(segment.Heights, heights.First) {
			continue
		}
		if err == nil {
			m.restartSegment(builder, segment.Heights.Last+1)
			return nil
		}
		if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if err := m.uploadSegment(heights, builder.batches); err != nil {
		return err
	}
	m.restartSegment(builder, heights.Last+1)
	return nil
}

// uploadSegment verifies batches in their stored form, writes them and confirms them by reading the object back.
func (m *mirror) uploadSegment(heights protocol.BatchRange, batches []storage.LoggedBatch) error {
	name := FormatSegmentName(m.config.Partition, heights)
	if err := m.checkRewrite(heights); err != nil {
		return err
	}
	object, err := encodeSegment(m.store.verifier.Network().PartitionCount, heights.First, batches)
	if err != nil {
		return err
	}
	segment, err := m.store.verifySegment(object, m.config.Partition, heights, true)
	if err == nil {
		err = m.checkHashChain(segment, nil)
	}
	if err != nil {
		return fmt.Errorf("refusing to upload invalid batches: %w", err)
	}
	if err := m.store.preserveDiscardedSegment(m.ctx, m.config.Partition, heights); err != nil {
		return err
	}
	if err := m.CheckAppliedCut(m.ctx, m.store, protocol.NewKnownBatch(segment.GetHeader(segment.Heights.Last))); err != nil {
		return err
	}
	if err := m.store.writeObject(m.ctx, name, object); err != nil {
		return err
	}
	stored, err := m.store.readObject(m.ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.store.readBackFailedAt.Store(new(time.Now()))
	}
	if err == nil && !bytes.Equal(stored, object) {
		_, err = m.verifyStoredSegment(heights, nil) // Another archive's copy can have other votes.
	}
	if err == nil {
		m.markConfirmed(heights)
	}
	return err
}

// checkRewrite returns the failure of an unreadable segment while the store cannot read a new object either.
func (m *mirror) checkRewrite(heights protocol.BatchRange) (cause error) {
	m.updateState(func() { cause = m.damaged[heights] })
	if failedAt := m.store.readBackFailedAt.Load(); errors.Is(cause, errUnreadable) && failedAt != nil && time.Since(*failedAt) < rewriteDelay {
		return cause
	}
	return nil
}
