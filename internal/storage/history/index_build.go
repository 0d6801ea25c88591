package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const temporaryName = "temporary"

// Source supplies the batches that an Index may add.
type Source struct {
	Readable  protocol.BatchRanges
	ReadBatch func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
}

// builderState is written only by the caller of Advance.
type builderState struct {
	// tail collects the batches after the last file. It is nil until the stores have been listed.
	tail *window
	// sharedTail is tail for Readers.
	sharedTail atomic.Pointer[window]
	// isListed tells UploadParts that each file's stores are known.
	isListed atomic.Bool
}

// window collects the entries of consecutive batches by chain.
type window struct {
	// mutex lets Readers use the window while it grows. Its writer reads without it.
	mutex sync.RWMutex
	span
	entries   map[protocol.ChainID][]byte
	byteCount int
}

func newWindow(first protocol.BatchHeight) *window {
	return &window{span: span{BatchRange: protocol.BatchRange{First: first, Last: first - 1}}, entries: map[protocol.ChainID][]byte{}}
}

func (x *Index) setTail(tail *window) {
	x.tail = tail
	x.sharedTail.Store(tail)
}

// readTail returns the span of the open window and its encoded entries of chain, if it has the batch at height.
func (x *Index) readTail(chain protocol.ChainID, height protocol.BatchHeight) (covered span, entries []byte, found bool) {
	if x == nil || x.sharedTail.Load() == nil {
		return span{}, nil, false
	}
	tail := x.sharedTail.Load()
	tail.mutex.RLock()
	defer tail.mutex.RUnlock()
	return tail.span, tail.entries[chain], tail.First <= height && height <= tail.Last
}

func (w *window) isFull(options *Options) bool {
	return w.byteCount >= options.WindowBytes || int(w.Last+1-w.First) >= options.WindowBatches
}

// addBatches adds the batches up to last until the window is full.
func (w *window) addBatches(ctx context.Context, source *Source, last protocol.BatchHeight, options *Options) error {
	for w.Last < last && !w.isFull(options) && ctx.Err() == nil {
		batch, err := source.ReadBatch(w.Last + 1)
		if err != nil {
			return err
		}
		w.addBatch(batch)
	}
	return ctx.Err()
}

func (w *window) addBatch(batch *protocol.CertifiedBatch) {
	const typicalEntryBytes = 64
	w.mutex.Lock()
	defer w.mutex.Unlock()
	header := &batch.Certificate.Header
	if w.Last, w.lastTimestamp = w.Last+1, header.Timestamp; w.Last == w.First {
		w.firstTimestamp = header.Timestamp
	}
	var entry Entry
	for index := range batch.Body.Blocks {
		block := &batch.Body.Blocks[index]
		encoded := w.entries[block.Chain]
		previousBytes := len(encoded)
		visitBlockEntries(header, block, &entry, func(entry *Entry) bool {
			encoded = entry.AppendTo(slices.Grow(encoded, typicalEntryBytes))
			return true
		})
		if len(encoded) > previousBytes {
			w.entries[block.Chain], w.byteCount = encoded, w.byteCount+len(encoded)-previousBytes
		}
	}
}

// Advance does one step of work, and reports whether more may be due before source grows. In order of
// priority it merges windows, indexes new batches, and indexes a gap. It may be called again after an error.
func (x *Index) Advance(ctx context.Context, source Source) (hasAdvanced bool, err error) {
	if x.tail == nil {
		return true, x.startTail(ctx)
	}
	for _, step := range []func(context.Context, *Source) (bool, error){x.mergeDueWindows, x.extendTail, x.fillGap} {
		if hasAdvanced, err = step(ctx, &source); errors.Is(err, errFileRemoved) {
			return true, nil
		} else if hasAdvanced || err != nil {
			return hasAdvanced, err
		}
	}
	return false, nil
}

// startTail adopts the parts of the stores, and continues after the last valid file.
func (x *Index) startTail(ctx context.Context) error {
	if err := x.adoptStoredParts(ctx); err != nil {
		return err
	}
	for files := x.listFiles(); len(files) > 0; files = x.listFiles() {
		last := files[len(files)-1]
		if _, err := x.loadFooter(ctx, last); err == nil {
			x.setTail(newWindow(last.Last + 1))
			return nil
		} else if !errors.Is(err, errFileRemoved) {
			return err
		}
	}
	x.setTail(newWindow(1))
	return nil
}

func (x *Index) extendTail(ctx context.Context, source *Source) (bool, error) {
	ahead := source.Readable.Subtract(protocol.NewBatchRanges(1, x.tail.Last))
	switch {
	case x.tail.isFull(&x.config.Options):
	case len(ahead) == 0:
		return false, nil
	case ahead[0].First == x.tail.Last+1:
		return true, x.tail.addBatches(ctx, source, ahead[0].Last, &x.config.Options)
	case x.tail.Last < x.tail.First:
		x.setTail(newWindow(ahead[0].First))
		return true, nil
	}
	err := x.saveWindow(x.tail)
	if err == nil {
		x.setTail(newWindow(x.tail.Last + 1))
	}
	return true, err
}

// fillGap adds one window to the first gap of the index that is readable as a whole.
func (x *Index) fillGap(ctx context.Context, source *Source) (bool, error) {
	next := protocol.BatchHeight(1)
	for _, file := range append(slices.Clip(x.listFiles()), &indexFile{span: x.tail.span}) {
		if next < file.First && source.Readable.FindFirstAbsent(next) >= file.First {
			filled := newWindow(next)
			if err := filled.addBatches(ctx, source, file.First-1, &x.config.Options); err != nil {
				return false, err
			}
			return true, x.saveWindow(filled)
		}
		next = file.Last + 1
	}
	return false, nil
}

func (x *Index) saveWindow(w *window) error {
	return x.writeFile(&indexFile{span: w.span}, 0, func(writer *fileWriter) error {
		var entry Entry
		for _, chain := range slices.Sorted(maps.Keys(w.entries)) {
			for reader := codec.NewReader(w.entries[chain]); reader.Remaining() > 0; writer.addRow(chain, &entry) {
				entry.Decode(reader)
			}
			writer.finishChain(chain, 0)
		}
		return nil
	})
}

// writeFile creates file with the chains that addChains writes, and adds it to the index.
func (x *Index) writeFile(file *indexFile, origin protocol.BatchHeight, addChains func(*fileWriter) error) error {
	output, err := x.config.Files.Create(x.getPath(temporaryName), vfs.WriteCategoryUnspecified)
	if err == nil {
		writer := newFileWriter(file, output, origin)
		if err = addChains(writer); err == nil {
			err = errors.Join(writer.finishFile(x), output.Sync())
		}
		err = errors.Join(err, output.Close())
	}
	if err == nil {
		err = x.config.Files.Rename(x.getPath(temporaryName), x.getPath(file.formatName()))
	}
	if err != nil {
		return fmt.Errorf("write %s of the history index of partition %d: %w", file.formatName(), x.config.Partition, err)
	}
	file.isLocal = true
	file.isVerified.Store(true)
	x.adoptFiles([]*indexFile{file})
	return nil
}

// mergeDueWindows merges the consecutive windows that fill a part, or fewer if a part directly follows them.
func (x *Index) mergeDueWindows(ctx context.Context, _ *Source) (bool, error) {
	files, start := x.listFiles(), 0
	for index, file := range files {
		if file.isPart {
			start = index + 1
			continue
		}
		if index > start && files[index-1].Last+1 != file.First {
			start = index
		}
		var previous *indexFile
		if start > 0 && files[start-1].isPart && files[start-1].Last+1 == files[start].First {
			previous = files[start-1]
		}
		isFull, err := x.fillsPart(ctx, previous, index+1-start)
		if err != nil {
			return false, err
		}
		if precedesPart := index+1 < len(files) && files[index+1].isPart && files[index+1].First == file.Last+1; isFull || precedesPart {
			return true, x.mergeWindows(ctx, previous, files[start:index+1])
		}
	}
	return false, nil
}

// fillsPart reports whether windowCount windows fill the part that follows previous, which may be nil.
// A part repeats the totals of every chain, so more chains get more windows to share that cost.
func (x *Index) fillsPart(ctx context.Context, previous *indexFile, windowCount int) (bool, error) {
	const entryBytesPerChain, maxGrowth = 512, 4
	if windowCount < x.config.PartWindows || previous == nil {
		return windowCount >= x.config.PartWindows, nil
	}
	loaded, err := x.loadFooter(ctx, previous)
	if err != nil {
		return false, err
	}
	return windowCount >= maxGrowth*x.config.PartWindows || uint64(windowCount*x.config.WindowBytes/entryBytesPerChain) >= loaded.chainCount, nil
}

// mergeWindows continues the cumulative totals of the part previous, which may be nil.
func (x *Index) mergeWindows(ctx context.Context, previous *indexFile, windows []*indexFile) (err error) {
	part := &indexFile{span: windows[0].span, isPart: true}
	part.Last, part.lastTimestamp = windows[len(windows)-1].Last, windows[len(windows)-1].lastTimestamp
	cursors := make([]*fileCursor, len(windows)+1)
	for index, file := range windows {
		if cursors[index+1], err = x.openCursor(ctx, file, 0, math.MaxUint64, 0); err != nil {
			return err
		}
	}
	cursors[0] = &fileCursor{origin: part.First}
	if previous != nil {
		if cursors[0], err = x.openCursor(ctx, previous, 0, math.MaxUint64, 0); err != nil {
			return err
		}
	}
	return x.writeFile(part, cursors[0].origin, func(writer *fileWriter) error {
		for ctx.Err() == nil {
			chain, hasChain := protocol.ChainID(math.MaxUint64), false
			for _, cursor := range cursors {
				if cursor.decoder != nil {
					chain, hasChain = min(chain, cursor.decoder.run.chain), true
				}
			}
			if !hasChain {
				break
			}
			earlier, err := cursors[0].visitChain(ctx, chain, nil)
			for index := 1; err == nil && index < len(cursors); index++ {
				_, err = cursors[index].visitChain(ctx, chain, func(entry *Entry) bool {
					writer.addRow(chain, entry)
					return true
				})
			}
			if err != nil {
				return err
			}
			writer.finishChain(chain, earlier.cumulative)
		}
		return ctx.Err()
	})
}
