package historystore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
)

const (
	// markersDirectory has an object with a random name for each archive and URL that writes to the store.
	markersDirectory = "markers"
	// markerContent is not empty, because the S3 client sends an empty object without Content-Length.
	markerContent = "cairn marker\n"
	// A marker record is a local file with the name of a marker, and the store's URL for operators.
	markerRecordFormat = "marker %s\n"
)

// markedBucket is a bucket that an archive writes to, and that it recognizes by its marker.
//
// The path of a directory leads to another file system while its mount is missing, so a directory without
// the marker fails each write, listing and range read of an absent object.
// An S3 bucket is what its name says, and gets a lost marker again.
type markedBucket struct {
	bucket
	store *Store
	// recordDirectories are the local directories for the marker record, in order of preference.
	recordDirectories []string

	// createMutex is held during the I/O of createMarker, and mutex never during I/O on the store.
	createMutex, mutex sync.Mutex
	// marker and recordPath are empty until the record has been written or read.
	marker, recordPath string
	// freshMarker is chosen once per process, so no copy of the store that is older than the process has it. createMutex guards it.
	freshMarker string
}

// BindIdentity makes s refuse a location other than the one to which it first wrote. It keeps its record in the first
// of recordDirectories that is writable. It does no I/O, and must precede every other use of s.
func (s *Store) BindIdentity(recordDirectories ...string) {
	s.bucket = &markedBucket{bucket: s.bucket, store: s, recordDirectories: recordDirectories}
}

func (b *markedBucket) formatRecordName() string {
	address := b.store.address
	if directory, isDirectory := b.bucket.(directoryBucket); isDirectory {
		address = "file://" + string(directory) // Each spelling of a path has the same record.
	}
	hash := sha256.Sum256([]byte(address + "\n" + b.store.getKey("")))
	return fmt.Sprintf("history-stores/%x", hash[:16])
}

// loadRecord returns empty strings if the archive has not used the store yet.
func (b *markedBucket) loadRecord() (marker, recordPath string, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := 0; b.marker == "" && index < len(b.recordDirectories); index++ {
		recordPath := directoryBucket(b.recordDirectories[index]).getPath(b.formatRecordName())
		content, err := os.ReadFile(recordPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			_, err = fmt.Sscanf(string(content), markerRecordFormat, &marker)
		}
		if err != nil {
			return "", "", fmt.Errorf("read the marker record %s: %w", recordPath, err)
		}
		b.marker, b.recordPath = marker, recordPath
	}
	return b.marker, b.recordPath, nil
}

func (b *markedBucket) getMarkerKey(marker string) string {
	return b.store.getKey(path.Join(markersDirectory, marker))
}

func (b *markedBucket) isDirectory() bool {
	_, isDirectory := b.bucket.(directoryBucket)
	return isDirectory
}

// createMarker returns the marker. On first use it writes the object and then the record, so a crash leaves only an unused object.
func (b *markedBucket) createMarker(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	b.createMutex.Lock()
	defer b.createMutex.Unlock()
	marker, recordPath, err := b.loadRecord()
	if err != nil || marker != "" && b.isDirectory() {
		return marker, err
	}
	if marker == "" {
		if err := b.checkMarker(ctx); err != nil {
			return "", err
		}
		marker = rand.Text()
	}
	if err := b.bucket.putObject(ctx, b.getMarkerKey(marker), strings.NewReader(markerContent), int64(len(markerContent))); err != nil || recordPath != "" {
		return marker, err
	}
	record := fmt.Sprintf(markerRecordFormat+"url %s\n", marker, b.store.FormatURL(""))
	for _, directory := range b.recordDirectories {
		writeErr := directoryBucket(directory).putObject(ctx, b.formatRecordName(), strings.NewReader(record), -1)
		if writeErr == nil {
			return marker, nil
		}
		err = errors.Join(err, writeErr)
	}
	return "", fmt.Errorf("write the marker record: %w", err)
}

// checkMarker returns an error if the bucket is a directory that lacks the recorded marker or,
// before its first use, has not been initialized. The error never wraps fs.ErrNotExist.
func (b *markedBucket) checkMarker(ctx context.Context) error {
	if !b.isDirectory() {
		return nil
	}
	marker, recordPath, err := b.loadRecord()
	if err != nil {
		return err
	}
	if marker == "" {
		return b.checkInitialized(ctx)
	}
	if _, err = b.bucket.readRange(ctx, b.getMarkerKey(marker), 0, 0); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the directory lacks %s, so it is not the store that this archive has used: mount that store; "+
			"if it was replaced, run \"cairn archive init-store\", delete %s and restart the archive", path.Join(markersDirectory, marker), recordPath)
	}
	return err
}

func (b *markedBucket) putObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if b.isDirectory() {
		if _, err := b.createMarker(ctx); err != nil {
			return err
		}
	}
	if err := b.checkMarker(ctx); err != nil {
		return err
	}
	if err := b.bucket.putObject(ctx, name, content, size); err != nil {
		return err
	}
	return b.checkMarker(ctx) // The mount can disappear at any time.
}

func (b *markedBucket) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	content, err := b.bucket.readRange(ctx, name, offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(b.checkMarker(ctx), err)
	}
	return content, err
}

func (b *markedBucket) listNames(ctx context.Context, directory string) ([]string, error) {
	names, err := b.bucket.listNames(ctx, directory)
	if err == nil {
		err = b.checkMarker(ctx)
	}
	if err != nil {
		return nil, err
	}
	return names, nil
}

// createMarker returns the marker of s, which is empty without BindIdentity.
func (s *Store) createMarker(ctx context.Context) (string, error) {
	marked, isMarked := s.bucket.(*markedBucket)
	if !isMarked {
		return "", nil
	}
	marker, err := marked.createMarker(ctx)
	return marker, s.wrapError("write", markersDirectory, err)
}

// hasFreshMarker reports whether s has the fresh marker of source, which must have a bound identity.
func (s *Store) hasFreshMarker(ctx context.Context, source *Store) (bool, error) {
	marked := source.bucket.(*markedBucket)
	marker := rand.Text()
	marked.createMutex.Lock()
	marked.freshMarker = cmp.Or(marked.freshMarker, marker)
	name := path.Join(markersDirectory, marked.freshMarker)
	marked.createMutex.Unlock()
	if err := source.writeObject(ctx, name, []byte(markerContent)); err != nil {
		return false, err
	}
	_, err := s.readObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// countDistinctStores counts URLs that lead to one location once. Each of those shows the marker of
// the other. So do two stores that were each copied from the other, but not a marker that is written now.
func countDistinctStores(ctx context.Context, stores []*Store) (count int, err error) {
	markers, listed := make([]string, len(stores)), make([][]string, len(stores))
	for index, store := range stores {
		if markers[index], err = store.createMarker(ctx); err != nil {
			return 0, err
		}
	}
	for index, store := range stores {
		if listed[index], err = store.listNames(ctx, markersDirectory); err != nil {
			return 0, err
		}
		isAlias := false
		for earlier := range index {
			if isAlias || !slices.Contains(listed[index], markers[earlier]) || !slices.Contains(listed[earlier], markers[index]) {
				continue
			}
			if isAlias, err = store.hasFreshMarker(ctx, stores[earlier]); err != nil {
				return 0, err
			}
		}
		if !isAlias {
			count++
		}
	}
	return count, nil
}
