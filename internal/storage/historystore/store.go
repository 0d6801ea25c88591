package historystore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// requestTimeout bounds the time for which a listing or a transfer may make no progress.
	requestTimeout = 30 * time.Second
	// groupBatchCount is the number of heights whose segments share a directory. No segment spans
	// two groups, so one short listing finds the segment of a height.
	groupBatchCount = 10_000
	// groupsPerDirectory keeps the listings short that find the last segment.
	groupsPerDirectory = 1000
	segmentNameFormat  = "%012d-%012d.segment"
)

// Store is the objects of one network at one URL. It is safe for concurrent use.
type Store struct {
	bucket bucket
	// address is the configured URL, and location the same without its query.
	address, location string
	verifier          *protocol.Verifier
	// uploadTimeouts holds the time.Duration for the retry of each upload that has stalled.
	uploadTimeouts *sync.Map
	// readBackFailedAt is the time at which a segment that was just written could not be read. The next successful read clears it.
	readBackFailedAt *atomic.Pointer[time.Time]
	// limiter is nil except in the results of LimitRequests.
	limiter *requestLimiter
}

// OpenStores returns the stores at addresses for the network of verifier. It does no I/O.
func OpenStores(addresses []string, verifier *protocol.Verifier) (stores []*Store, err error) {
	for _, address := range addresses {
		store := &Store{address: address, verifier: verifier, uploadTimeouts: &sync.Map{}, readBackFailedAt: &atomic.Pointer[time.Time]{}}
		if store.bucket, store.location, err = openBucket(address); err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

// getKey returns the name in the bucket. Networks can share one.
func (s *Store) getKey(name string) string { return path.Join(s.verifier.Network().ID.String(), name) }

// FormatURL returns the address of the object name, for messages.
func (s *Store) FormatURL(name string) string {
	return strings.TrimSuffix(s.location, "/") + "/" + s.getKey(name)
}

func (s *Store) newDamageError(name string, cause error) error {
	return fmt.Errorf("object %s %w: %v", s.FormatURL(name), ErrDamaged, cause) //nolint:errorlint // cause must not select a caller's reaction.
}

// newMissingError names the object that would hold heights. It is the name of the lost object if that is a single one.
func (s *Store) newMissingError(partition protocol.PartitionID, heights protocol.BatchRange) error {
	return fmt.Errorf("object %s %w: no segment holds batches %s", s.FormatURL(FormatSegmentName(partition, heights)), ErrNotStored, protocol.BatchRanges{heights})
}

func (s *Store) wrapError(action, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", action, s.FormatURL(name), requestError{err, s.address})
}

// requestError is the failure of a request to the store at address.
type requestError struct {
	error
	address string
}

func (e requestError) Unwrap() error { return e.error }

func (e requestError) Is(target error) bool {
	other, isRequest := target.(requestError)
	return isRequest && other.address == e.address
}

// HasFailedRequest reports whether err, which may join the errors of several stores, has a failed
// request to s. An object that was read and cannot be verified is no such failure.
func (s *Store) HasFailedRequest(err error) bool {
	return errors.Is(err, requestError{address: s.address})
}

// listNames has no time limit while names arrive: a bucket returns 1,000 for each request, and index/ grows without bound.
func (s *Store) listNames(ctx context.Context, directory string) ([]string, error) {
	names, err := runLimited(ctx, s.limiter, false, func(ctx context.Context) ([]string, error) {
		timer := startIdleTimer(ctx, requestTimeout)
		defer timer.endTransfer()
		names, err := s.bucket.listNames(timer.ctx, s.getKey(directory))
		return names, timer.explainError(err)
	})
	return names, s.wrapError("list", directory, err)
}

// CheckAccess returns an error unless the store answers a listing within timeout.
func (s *Store) CheckAccess(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := s.listNames(ctx, "epochs")
	return err
}

func (s *Store) readObject(ctx context.Context, name string) ([]byte, error) {
	content, err := runLimited(ctx, s.limiter, path.Ext(name) == path.Ext(segmentNameFormat), func(ctx context.Context) ([]byte, error) {
		reader, err := s.startDownload(ctx, s.getKey(name))
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		return io.ReadAll(io.LimitReader(reader, maxSegmentBytes))
	})
	if err == nil {
		s.readBackFailedAt.Store(nil)
	}
	return content, s.wrapError("read", name, err)
}

func (s *Store) writeObject(ctx context.Context, name string, content []byte) error {
	return s.wrapError("write", name, s.uploadObject(ctx, s.getKey(name), bytes.NewReader(content), int64(len(content))))
}

// findGroup returns the heights that share a directory with height.
func findGroup(height protocol.BatchHeight) protocol.BatchRange {
	first := height - height%groupBatchCount
	return protocol.BatchRange{First: max(first, 1), Last: first + groupBatchCount - 1}
}

func containsHeight(heights protocol.BatchRange, height protocol.BatchHeight) bool {
	return heights.First <= height && height <= heights.Last
}

func formatSegmentsDirectory(partition protocol.PartitionID) string {
	return fmt.Sprintf("partition-%d/segments", partition)
}

func formatGroupDirectory(partition protocol.PartitionID, height protocol.BatchHeight) string {
	group := height / groupBatchCount
	return fmt.Sprintf("%s/%05d/%03d", formatSegmentsDirectory(partition), group/groupsPerDirectory, group%groupsPerDirectory)
}

// FormatSegmentName returns the name of the object with the batches of heights.
func FormatSegmentName(partition protocol.PartitionID, heights protocol.BatchRange) string {
	return path.Join(formatGroupDirectory(partition, heights.First), fmt.Sprintf(segmentNameFormat, heights.First, heights.Last))
}

// listDirectorySegments ignores the objects whose names are not those of segments.
func (s *Store) listDirectorySegments(ctx context.Context, partition protocol.PartitionID, directory string) (listed []protocol.BatchRange, err error) {
	names, err := s.listNames(ctx, directory)
	for _, name := range names {
		var heights protocol.BatchRange
		_, parseErr := fmt.Sscanf(name, segmentNameFormat, &heights.First, &heights.Last)
		isValid := parseErr == nil && heights.First > 0 && heights.First <= heights.Last && heights.Last <= findGroup(heights.First).Last
		if isValid && FormatSegmentName(partition, heights) == path.Join(directory, name) {
			listed = append(listed, heights)
		}
	}
	return listed, err
}

// listGroupSegments returns, in ascending order, the segments in the group of height. They may overlap.
func (s *Store) listGroupSegments(ctx context.Context, partition protocol.PartitionID, height protocol.BatchHeight) ([]protocol.BatchRange, error) {
	return s.listDirectorySegments(ctx, partition, formatGroupDirectory(partition, height))
}

// visitSegmentsBackward calls visit for each listed segment, from the last, until it returns false.
func (s *Store) visitSegmentsBackward(ctx context.Context, partition protocol.PartitionID, visit func(protocol.BatchRange) bool) error {
	return s.visitSegmentsBackwardFrom(ctx, partition, 0, visit)
}

// visitSegmentsBackwardFrom is visitSegmentsBackward without the segments that start after height, unless that is 0.
func (s *Store) visitSegmentsBackwardFrom(ctx context.Context, partition protocol.PartitionID, height protocol.BatchHeight, visit func(protocol.BatchRange) bool) error {
	root := formatSegmentsDirectory(partition)
	parents, err := s.listNames(ctx, root)
	for _, parent := range slices.Backward(filterNumbers(parents)) {
		groups, err := s.listNames(ctx, path.Join(root, parent))
		if err != nil {
			return err
		}
		for _, group := range slices.Backward(filterNumbers(groups)) {
			directory := path.Join(root, parent, group)
			if height > 0 && directory > formatGroupDirectory(partition, height) {
				continue
			}
			listed, err := s.listDirectorySegments(ctx, partition, directory)
			if err != nil {
				return err
			}
			for _, heights := range slices.Backward(listed) {
				if (height == 0 || heights.First <= height) && !visit(heights) {
					return nil
				}
			}
		}
	}
	return err
}

// HasSegmentAfter reports whether s lists a segment of partition with a batch after height. It reads no object.
func (s *Store) HasSegmentAfter(ctx context.Context, partition protocol.PartitionID, height protocol.BatchHeight) (found bool, _ error) {
	err := s.reopenAfterSlowSegment().visitSegmentsBackward(ctx, partition, func(heights protocol.BatchRange) bool {
		found = heights.Last > height
		return !found && heights.Last >= findGroup(height).First // Segments of one group can overlap.
	})
	return found, err
}

func filterNumbers(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return strings.Trim(name, "0123456789") != "" })
}

// FindLastSegment returns the last valid segment of partition in any of stores, or nil. Of stores that hold
// different histories it takes the one that ends later in time, which a recovery has started. The error
// names the stores and later objects that could not be read, and can accompany a segment.
func FindLastSegment(ctx context.Context, stores []*Store, partition protocol.PartitionID) (last *Segment, failures error) {
	for _, store := range stores {
		var readErrs error
		err := store.visitSegmentsBackward(ctx, partition, func(heights protocol.BatchRange) bool {
			segment, err := store.readSegment(ctx, partition, heights, true)
			switch {
			case err == nil:
				if last == nil || segment.endsAfter(last) {
					last = segment
				}
				return false
			case errors.Is(err, protocol.ErrDiscardedBatch):
				return true
			case last != nil && heights.Last <= last.Heights.Last:
				return false
			}
			readErrs = errors.Join(readErrs, err)
			return errors.Is(err, ErrDamaged)
		})
		if store.reopenAfterSlowSegment() == store || store.limiter.group.storeCount == 1 { // Otherwise findSlowLastSegment gives the result.
			failures = errors.Join(failures, readErrs, err)
		}
	}
	for _, store := range stores {
		if store.limiter == nil || store.limiter.group.storeCount == 1 {
			continue // No limit has applied to its segments.
		}
		segment, err := findSlowLastSegment(ctx, stores, store, partition)
		if segment != nil && (last == nil || segment.endsAfter(last)) {
			last = segment
		}
		failures = errors.Join(failures, err)
	}
	return last, failures
}

func (s *Segment) endsAfter(other *Segment) bool {
	own, others := s.GetHeader(s.Heights.Last), other.GetHeader(other.Heights.Last)
	return cmp.Or(cmp.Compare(own.Timestamp, others.Timestamp), cmp.Compare(own.Height, others.Height)) > 0
}

// readSegment returns a verified segment. The votes of its last batch authenticate all headers
// and bodies, so checksAllVotes is needed only where the other certificates must be valid too.
// The segment lacks the batches that a recovery has discarded: see removeDiscardedBatches.
func (s *Store) readSegment(ctx context.Context, partition protocol.PartitionID, heights protocol.BatchRange, checksAllVotes bool) (*Segment, error) {
	object, err := s.readObject(ctx, FormatSegmentName(partition, heights))
	if err != nil {
		return nil, err
	}
	return s.verifySegment(object, partition, heights, checksAllVotes)
}

func (s *Store) verifySegment(object []byte, partition protocol.PartitionID, heights protocol.BatchRange, checksAllVotes bool) (*Segment, error) {
	name := FormatSegmentName(partition, heights)
	segment, err := decodeSegment(object, partition, heights)
	if err != nil {
		return nil, s.newDamageError(name, err)
	}
	if err := s.removeDiscardedBatches(segment); err != nil {
		return nil, fmt.Errorf("object %s %w", s.FormatURL(name), err)
	}
	segment.URL = s.FormatURL(name)
	certificates := segment.Certificates
	if !checksAllVotes {
		certificates = certificates[len(certificates)-1:]
	}
	for _, certificate := range certificates {
		if err := s.verifier.VerifyOldCertificate(certificate); errors.Is(err, protocol.ErrUnknownEpoch) {
			// The object may be valid, so it must not be replaced.
			return nil, fmt.Errorf("restore the committee change %s, and keep the segment that needs it: verify %s: %w",
				s.FormatURL(formatEpochName(s.verifier.LatestEpoch().Epoch+1)), s.FormatURL(name), err)
		} else if err != nil {
			return nil, s.newDamageError(name, err)
		}
	}
	return segment, nil
}
