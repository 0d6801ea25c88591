package historystore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// snapshotNameFormat holds the height and the timestamp of the pivot. The object is a snapshot file in zstd frames.
	snapshotNameFormat = "%012d-%013d.snapshot.zst"
	// maxSnapshotWindowBytes bounds the memory with which a snapshot is decompressed.
	maxSnapshotWindowBytes = 64 << 20
	// speedProbeBytes is the part of a snapshot whose download compares the stores.
	speedProbeBytes = 1 << 20
	// speedProbeTimeout is the time for speedProbeBytes above which an earlier snapshot of a faster store is preferred.
	speedProbeTimeout = 5 * time.Second
)

// Snapshot names a stored snapshot of one partition. Its fields are unverified.
type Snapshot struct {
	Store *Store
	protocol.KnownBatch
}

func formatSnapshotsDirectory(partition protocol.PartitionID) string {
	return fmt.Sprintf("partition-%d/snapshots", partition)
}

func (s Snapshot) getName() string {
	return path.Join(formatSnapshotsDirectory(s.Partition), fmt.Sprintf(snapshotNameFormat, s.Height, s.Timestamp))
}

// FormatURL returns the address of the snapshot, for messages.
func (s Snapshot) FormatURL() string { return s.Store.FormatURL(s.getName()) }

// ListSnapshots returns the snapshots of partition in ascending order, without those that a recovery has discarded.
func (s *Store) ListSnapshots(ctx context.Context, partition protocol.PartitionID) (snapshots []Snapshot, err error) {
	names, err := s.listNames(ctx, formatSnapshotsDirectory(partition))
	for _, name := range names {
		snapshot := Snapshot{s, protocol.KnownBatch{Partition: partition}}
		if _, parseErr := fmt.Sscanf(name, snapshotNameFormat, &snapshot.Height, &snapshot.Timestamp); parseErr == nil && path.Base(snapshot.getName()) == name {
			snapshots = append(snapshots, snapshot)
		}
	}
	return slices.DeleteFunc(snapshots, func(snapshot Snapshot) bool { return s.verifier.IsBatchDiscarded(snapshot.KnownBatch) }), err
}

// SelectSnapshot returns the index of the fastest copy of the last of snapshots, which are in the order of their heights. If no copy delivers
// speedProbeBytes within speedProbeTimeout, it prefers the latest snapshot of a store that does, and that has reached the height of the last.
func SelectSnapshot(ctx context.Context, snapshots []Snapshot) int {
	last := len(snapshots) - 1
	first := slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Height == snapshots[last].Height })
	findTimelyCopy := func(copies []Snapshot) int {
		ctx, cancel := context.WithTimeout(ctx, speedProbeTimeout)
		defer cancel()
		return FindFastestCopy(ctx, copies)
	}
	isLatestSlow := false
	for index, snapshot := range slices.Backward(snapshots[:first]) {
		if slices.ContainsFunc(snapshots[index+1:], func(later Snapshot) bool { return later.Store == snapshot.Store }) {
			continue
		}
		if !isLatestSlow {
			if offset := findTimelyCopy(snapshots[first:]); offset >= 0 {
				return first + offset
			}
			isLatestSlow = true
		}
		if isCurrent, _ := snapshot.Store.HasSegmentAfter(ctx, snapshot.Partition, snapshots[last].Height-1); isCurrent && findTimelyCopy(snapshots[index:index+1]) == 0 {
			return index
		}
	}
	if first < last {
		if offset := FindFastestCopy(ctx, snapshots[first:]); offset >= 0 {
			return first + offset
		}
	}
	return last
}

// FindFastestCopy returns the index of the first of copies to deliver speedProbeBytes or all of its content, or -1 if all fail.
func FindFastestCopy(ctx context.Context, copies []Snapshot) int {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan int, len(copies))
	for index, snapshot := range copies {
		probes.Go(func() {
			object, err := snapshot.Store.startDownload(ctx, snapshot.Store.getKey(snapshot.getName()))
			if err == nil {
				defer object.Close()
				_, err = io.Copy(io.Discard, io.LimitReader(object, speedProbeBytes))
			}
			if err != nil {
				index = -1
			}
			results <- index
		})
	}
	for range copies {
		if index := <-results; index >= 0 {
			return index
		}
	}
	return -1
}

// WriteContent stores what write produces. If write fails, no object is created.
func (s Snapshot) WriteContent(ctx context.Context, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	encoder, err := zstd.NewWriter(writer, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		writer.CloseWithError(errors.Join(write(encoder), encoder.Close()))
	}()
	err = s.Store.uploadObject(ctx, s.Store.getKey(s.getName()), reader, -1)
	reader.CloseWithError(err)
	<-done
	return s.Store.wrapError("write", s.getName(), err)
}

// ErrDownloadFailed reports a snapshot that exists and may be valid, but that its store has not delivered.
var ErrDownloadFailed = errors.New("the download failed")

// failureRecorder remembers a failed read, whose error a decoder may replace.
type failureRecorder struct {
	io.Reader
	hasFailed bool
}

func (r *failureRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.hasFailed = r.hasFailed || err != nil && !errors.Is(err, io.EOF)
	return count, err
}

// ReadContent passes the snapshot file to read, which must verify it.
func (s Snapshot) ReadContent(ctx context.Context, read func(io.Reader) error) error {
	object, err := s.Store.startDownload(ctx, s.Store.getKey(s.getName()))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDownloadFailed, err)
	}
	if err != nil {
		return s.Store.wrapError("read", s.getName(), err)
	}
	defer object.Close()
	source := &failureRecorder{Reader: object}
	decoder, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxSnapshotWindowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if err = read(decoder); err != nil && source.hasFailed {
		err = fmt.Errorf("%w: %w", ErrDownloadFailed, err)
	}
	return s.Store.wrapError("read", s.getName(), err)
}
