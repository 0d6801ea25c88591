package history

import (
	"context"
	"errors"
	"maps"
	"slices"
)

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

// UploadParts writes each local part to the stores that lack it. It may run beside Advance, in one goroutine.
func (x *Index) UploadParts(ctx context.Context) error {
	for _, file := range x.listFiles() {
		if !x.isListed.Load() || !file.isPart || !file.isLocal || len(file.stores) == len(x.config.Stores) || file.Last > x.config.GetStoredHeight() {
			continue
		}
		for _, store := range x.config.Stores {
			if slices.Contains(file.stores, store) {
				continue
			}
			if err := x.uploadPart(ctx, store, file); err != nil {
				return err
			}
		}
		uploaded := &indexFile{span: file.span, isPart: true, isLocal: !x.config.IsCache, stores: x.config.Stores}
		uploaded.isVerified.Store(file.isVerified.Load())
		x.replaceFile(file, uploaded)
	}
	return nil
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
		_, err = x.readFooter(file, func(offset, length int64) ([]byte, error) {
			return store.ReadIndexPart(ctx, x.config.Partition, name, offset, length)
		})
	}
	return err
}
