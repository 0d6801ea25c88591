package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// copyBufferBytes is the size of the range requests that copy a part between stores.
const copyBufferBytes = 256 << 10

// adoptStoredParts fails only if no store answers.
func (x *Index) adoptStoredParts(ctx context.Context) error {
	stored := map[string]*indexFile{}
	var failures []error
	for _, store := range x.config.Stores {
		names, err := store.ListIndexParts(ctx, x.config.Partition)
		if err != nil {
			failures = append(failures, err)
		}
		for _, name := range names {
			if file := parseFileName(name); file != nil && file.isPart {
				if stored[name] == nil {
					stored[name] = file
				}
				stored[name].stores = append(stored[name].stores, store)
			}
		}
	}
	if len(failures) > 0 && len(failures) == len(x.config.Stores) {
		return errors.Join(failures...)
	}
	for _, file := range x.listFiles() {
		if copied := stored[file.formatName()]; copied != nil && file.isLocal && !x.config.IsCache {
			x.replaceFile(file, &indexFile{span: file.span, isPart: true, isLocal: true, stores: copied.stores})
		}
	}
	x.adoptFiles(slices.Collect(maps.Values(stored)))
	x.isListed.Store(true)
	return nil
}

// UploadParts writes each part to the stores that lack it, and skips a store after its first failure.
// It may run beside Advance, in one goroutine.
func (x *Index) UploadParts(ctx context.Context) (failures error) {
	for _, store := range x.config.Stores {
		failures = errors.Join(failures, x.fillStore(ctx, store))
	}
	return failures
}

func (x *Index) fillStore(ctx context.Context, store PartStore) (copyErr error) {
	for _, file := range x.listFiles() {
		if !x.isListed.Load() || !file.isPart || slices.Contains(file.stores, store) || file.Last > x.config.GetStoredHeight() {
			continue
		}
		if file.isLocal {
			if err := x.uploadPart(ctx, store, file); err != nil {
				return errors.Join(copyErr, err)
			}
		} else if copyErr != nil {
			continue // The source may be the store that fails, so the local parts are still uploaded.
		} else if err := x.copyPart(ctx, store, file); errors.Is(err, errFileRemoved) {
			continue
		} else if copyErr = err; copyErr != nil {
			continue
		}
		stores := append(slices.Clone(file.stores), store)
		isLocal := file.isLocal && (!x.config.IsCache || len(stores) < len(x.config.Stores))
		uploaded := &indexFile{span: file.span, isPart: true, isLocal: isLocal, stores: stores}
		uploaded.isVerified.Store(file.isVerified.Load())
		x.replaceFile(file, uploaded)
	}
	return copyErr
}

// copyPart gives target a part of the other stores, unless it has one with a valid footer.
func (x *Index) copyPart(ctx context.Context, target PartStore, file *indexFile) error {
	if x.checkStoredFooter(ctx, target, file) == nil {
		return nil
	}
	if _, err := x.loadFooter(ctx, file); err != nil {
		return err
	}
	var failures error
	readers := make([]partReader, len(file.stores))
	for index, source := range file.stores {
		readers[index].read = x.newStoreReader(ctx, source, file)
		err := target.WriteIndexPart(ctx, x.config.Partition, file.formatName(), bufio.NewReaderSize(&readers[index], copyBufferBytes), -1)
		if err == nil {
			return x.checkStoredFooter(ctx, target, file)
		}
		failures = errors.Join(failures, err)
	}
	for index, source := range file.stores {
		reader := &readers[index]
		repeatRead := func() error {
			_, err := reader.read(reader.offset, copyBufferBytes)
			return err
		}
		if x.isPartUnreadable(ctx, source, file, reader.err, repeatRead) {
			return x.discardStoredPart(source, file, reader.err)
		}
	}
	return failures
}

// partReader reads one copy of a part from its start.
type partReader struct {
	read   rangeReader
	offset int64
	// err is the failure of the read at offset.
	err error
}

func (r *partReader) Read(buffer []byte) (int, error) {
	content, err := r.read(r.offset, int64(min(len(buffer), copyBufferBytes)))
	if err != nil {
		r.err = err
		return 0, fmt.Errorf("offset %d: %w", r.offset, err)
	}
	if len(content) == 0 {
		return 0, io.EOF
	}
	r.offset += int64(len(content))
	return copy(buffer, content), nil
}

func (x *Index) newStoreReader(ctx context.Context, store PartStore, file *indexFile) rangeReader {
	return func(offset, length int64) ([]byte, error) {
		return store.ReadIndexPart(ctx, x.config.Partition, file.formatName(), offset, length)
	}
}

func (x *Index) checkStoredFooter(ctx context.Context, store PartStore, file *indexFile) error {
	_, err := x.readFooter(file, x.newStoreReader(ctx, store, file))
	return err
}

// uploadPart reads back only the footer: a part that is lost later is rebuilt.
func (x *Index) uploadPart(ctx context.Context, store PartStore, file *indexFile) error {
	name := file.formatName()
	content, err := x.config.Files.Open(x.getPath(name))
	if err != nil {
		return err
	}
	defer content.Close()
	info, err := content.Stat()
	if err == nil {
		err = store.WriteIndexPart(ctx, x.config.Partition, name, content, info.Size())
	}
	if err == nil {
		err = x.checkStoredFooter(ctx, store, file)
	}
	return err
}
