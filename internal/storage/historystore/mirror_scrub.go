package historystore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// firstPassRateFactor multiplies the rate of the first pass, until which old objects count as no copy.
	firstPassRateFactor = 16
	// bucketRateDivisor divides the rate of the later passes over an S3 bucket, whose service charges
	// for each byte and verifies its own checksums. runListings finds its lost objects sooner.
	bucketRateDivisor = 16
	// listingScrubBytes is what the listing of one group counts towards that rate.
	listingScrubBytes = 8 * minScrubBytes
	// minScrubBytes is the least that an object counts towards the rate, which so bounds requests too.
	minScrubBytes = 64 << 10
	// maxReadAttempts is the number of failed reads after which an object of a reachable store counts as damaged.
	maxReadAttempts = 3
)

// errUnreadable accompanies ErrDamaged. A store with its own checksums reports bit rot as a failed read.
var errUnreadable = errors.New("the store lists it but cannot read it")

func (s *Store) isBucket() bool { return strings.HasPrefix(s.location, "s3://") }

// GetRescrubRate returns the rate of each scrub of s after the first, given the configured bytesPerSecond.
func (s *Store) GetRescrubRate(bytesPerSecond int) int {
	if s.isBucket() {
		return (bytesPerSecond + bucketRateDivisor - 1) / bucketRateDivisor
	}
	return bytesPerSecond
}

// waitForRate waits for the time that byteCount takes. A bytesPerSecond of 0 sets no limit.
func (m *mirror) waitForRate(byteCount, bytesPerSecond int) {
	if bytesPerSecond > 0 {
		async.Sleep(m.ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
	}
}

// runListings leaves to the repairs the confirmed batches that a bucket no longer lists. It reads no object.
func (m *mirror) runListings() {
	for m.store.isBucket() && async.Sleep(m.ctx, m.config.ScrubInterval) == nil {
		for height := m.getUploadedHeight(); height > 0 && m.ctx.Err() == nil; height = findGroup(height).First - 1 {
			if batches := m.listConfirmedRanges().Intersect(protocol.BatchRanges{findGroup(height)}); len(batches) > 0 {
				if m.relistGroup(batches) != nil {
					m.markUnlisted(findGroup(height))
					_ = m.checkAccess(outageProbeTimeout)
				}
				m.waitForRate(listingScrubBytes, m.store.GetRescrubRate(m.config.ScrubBytesPerSecond))
			}
		}
	}
}

// runScrubs verifies the whole store again and again, from the latest batch to the first.
func (m *mirror) runScrubs() {
	for rate := firstPassRateFactor * m.config.ScrubBytesPerSecond; m.ctx.Err() == nil; rate = m.store.GetRescrubRate(m.config.ScrubBytesPerSecond) {
		remaining := protocol.BatchRange{First: 1, Last: m.getUploadedHeight()}
		for m.ctx.Err() == nil {
			_, err := m.store.saveResumeStatements(m.ctx, 0)
			if err == nil {
				_, err = m.saveEpochChanges(0)
			}
			var scrubErr error
			remaining.Last, scrubErr = m.scrubRange(remaining, rate)
			m.recordResult(taskScrub, errors.Join(err, scrubErr))
			if scrubErr == nil {
				break
			}
			async.Sleep(m.ctx, retryDelay)
		}
		async.Sleep(m.ctx, m.config.ScrubInterval)
	}
}

// runRepairs scrubs, without waiting for a pass, what a reader failed to read and what has regained a source.
func (m *mirror) runRepairs() {
	for async.Sleep(m.ctx, retryDelay) == nil {
		var pending protocol.BatchRanges
		sources := m.listSourceRanges()
		m.updateState(func() {
			pending, m.suspect = m.suspect.Union(m.lost.Intersect(sources)), nil
			for heights, cause := range m.damaged {
				if errors.Is(cause, errUnreadable) { // The failure may have been temporary.
					pending = pending.Union(protocol.NewBatchRanges(heights.First, min(heights.Last, m.uploadedHeight)))
				}
			}
		})
		var failure error
		for _, heights := range slices.Backward(pending) {
			if last, err := m.scrubRange(heights, firstPassRateFactor*m.config.ScrubBytesPerSecond); err != nil {
				m.markSuspect(protocol.BatchRange{First: heights.First, Last: last})
				failure = err
			}
		}
		m.recordResult(taskRepair, failure)
	}
}

// listSourceRanges returns the batches that the log or another store should have.
func (m *mirror) listSourceRanges() protocol.BatchRanges {
	sources := m.listLoggedRanges()
	for _, other := range m.mirrors {
		if other != m {
			sources = sources.Union(other.listStoredRanges())
		}
	}
	return sources
}

// scrubRange verifies the objects that hold heights, from the last, and replaces those that are damaged or missing.
// A bytesPerSecond of 0 sets no limit. After a failure of the store, it returns the last height that it has not covered.
func (m *mirror) scrubRange(heights protocol.BatchRange, bytesPerSecond int) (protocol.BatchHeight, error) {
	var child *protocol.Header
	for height := heights.Last; height >= heights.First; {
		group := findGroup(height)
		listed, err := m.listGroupSegments(height)
		if err != nil {
			return height, err
		}
		m.updateState(func() {
			maps.DeleteFunc(m.damaged, func(stored protocol.BatchRange, _ error) bool {
				return containsHeight(group, stored.First) && !slices.Contains(listed, stored)
			})
		})
		for height >= max(group.First, heights.First) {
			segment, err := m.findValidSegment(listed, height, child)
			if err != nil {
				return height, err
			}
			if segment == nil {
				gap := findGap(listed, height, m.getUploadedHeight())
				if err := m.repairGap(gap); err != nil {
					return height, err
				}
				height, child = gap.First-1, nil
				continue
			}
			height, child = segment.Heights.First-1, new(*segment.GetHeader(segment.Heights.First))
			m.waitForRate(max(segment.ObjectBytes, minScrubBytes), bytesPerSecond)
		}
		if err := m.ctx.Err(); err != nil {
			return height, err
		}
	}
	return heights.First - 1, nil
}

// findValidSegment verifies every listed segment that holds height, and returns a valid one or nil.
func (m *mirror) findValidSegment(listed []protocol.BatchRange, height protocol.BatchHeight, child *protocol.Header) (valid *Segment, _ error) {
	for _, stored := range listed {
		if !containsHeight(stored, height) {
			continue
		}
		segment, err := m.verifyStoredSegment(stored, child)
		if errors.Is(err, ErrDamaged) && m.replaceSegment(stored) {
			segment, err = m.verifyStoredSegment(stored, child)
		}
		if errors.Is(err, protocol.ErrDiscardedBatch) || err == nil && !containsHeight(segment.Heights, height) {
			continue
		}
		if err == nil {
			valid = segment
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, errConflict) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if valid != nil {
		m.markConfirmed(valid.Heights) // An invalid segment that overlaps it has removed the mark.
	}
	return valid, nil
}

// findGap returns the heights around height, up to limit, that are in no listed segment without height.
func findGap(listed []protocol.BatchRange, height, limit protocol.BatchHeight) protocol.BatchRange {
	gap := findGroup(height)
	gap.Last = min(gap.Last, max(limit, height))
	for _, stored := range listed {
		if stored.Last < height {
			gap.First = max(gap.First, stored.Last+1)
		} else if stored.First > height {
			gap.Last = min(gap.Last, stored.First-1)
		}
	}
	return gap
}

// verifyStoredSegment reads a segment from the store and records the result. child may be nil.
func (m *mirror) verifyStoredSegment(heights protocol.BatchRange, child *protocol.Header) (*Segment, error) {
	object, err := m.readListedSegment(heights)
	var segment *Segment
	if err == nil {
		segment, err = m.store.verifySegment(object, m.config.Partition, heights, true)
	}
	if err == nil {
		err = m.checkHashChain(segment, child)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errConflict) {
		m.markDamaged(heights, err)
	} else if err == nil {
		m.markConfirmed(segment.Heights)
	}
	return segment, err
}

// readListedSegment distinguishes a failure of one object, which wraps ErrDamaged, from a failure of the store.
func (m *mirror) readListedSegment(heights protocol.BatchRange) ([]byte, error) {
	name := FormatSegmentName(m.config.Partition, heights)
	for attempt := 1; ; attempt++ {
		object, err := m.store.readObject(m.ctx, name)
		if err == nil || errors.Is(err, fs.ErrNotExist) || m.checkAccess(requestTimeout) != nil {
			return object, err
		}
		if conflict := m.findConflict(heights); conflict != nil {
			return nil, conflict
		}
		if attempt == maxReadAttempts || m.isDamaged(heights) {
			return nil, fmt.Errorf("%w: %w", m.store.newDamageError(name, errors.Unwrap(err)), errUnreadable)
		}
		async.Sleep(m.ctx, retryDelay)
	}
}

// checkHashChain compares segment with the log or, beyond that, with the header of a later batch, which may be nil.
func (m *mirror) checkHashChain(segment *Segment, child *protocol.Header) error {
	_, last := m.config.Log.Bounds()
	height := min(segment.Heights.Last, last)
	var expected protocol.Hash
	if logged, err := m.config.Log.ReadHeader(height); err == nil {
		expected = logged.ComputeHash()
	} else if logged, err := m.config.Log.ReadHeader(height + 1); err == nil {
		expected = logged.Parent
	} else if child != nil {
		height, expected = child.Height-1, child.Parent
	} else {
		return m.findConflict(segment.Heights) // Without a hash to compare with, the earlier result stands.
	}
	if containsHeight(segment.Heights, height) && segment.GetHeader(height).ComputeHash() != expected {
		return fmt.Errorf("object %s %w at batch %d", m.store.FormatURL(FormatSegmentName(m.config.Partition, segment.Heights)), errConflict, height)
	}
	return nil
}

// replaceSegment overwrites a damaged object if other copies have all of its batches, and reports whether it did.
func (m *mirror) replaceSegment(heights protocol.BatchRange) bool {
	if m.listSourceRanges().FindFirstAbsent(heights.First) <= heights.Last || m.checkRewrite(heights) != nil {
		return false
	}
	builder := &segmentBuilder{first: heights.First}
	err := m.extendSegment(builder, heights.Last)
	if err == nil && builder.getHeights() != heights {
		err = errors.New("its name spans several segments")
	}
	if err == nil {
		err = m.uploadSegment(heights, builder.batches)
	}
	return m.reportRepair(heights, err)
}

// repairGap uploads the batches of gap that another copy has. It overwrites no invalid object.
func (m *mirror) repairGap(gap protocol.BatchRange) error {
	m.markLost(gap)
	for _, run := range m.listSourceRanges().Intersect(protocol.BatchRanges{gap}) {
		for run.First <= run.Last {
			builder := &segmentBuilder{first: run.First}
			readErr := m.extendSegment(builder, run.Last)
			heights := builder.getHeights()
			if len(builder.batches) > 0 && !m.isDamaged(heights) {
				if err := m.uploadSegment(heights, builder.batches); !m.reportRepair(heights, err) && !errors.Is(err, ErrDamaged) && !errors.Is(err, errConflict) {
					// If only this object fails, its batches stay lost, and runRepairs retries them.
					if m.checkAccess(requestTimeout) != nil {
						return err
					}
					break
				}
			}
			run.First = heights.Last + 1
			if readErr != nil {
				break // The failed read has changed listSourceRanges, so runRepairs continues behind it.
			}
		}
	}
	return nil
}

func (m *mirror) isDamaged(heights protocol.BatchRange) (isDamaged bool) {
	m.updateState(func() { isDamaged = m.damaged[heights] != nil })
	return isDamaged
}

func (m *mirror) reportRepair(heights protocol.BatchRange, err error) (isRepaired bool) {
	address := m.store.FormatURL(FormatSegmentName(m.config.Partition, heights))
	if err == nil {
		m.config.Logger.Info("wrote an object of the history store from another copy", "object", address)
	} else if m.ctx.Err() == nil {
		m.config.Logger.Warn("cannot repair an object of the history store", "object", address, "error", err)
	}
	return err == nil
}
