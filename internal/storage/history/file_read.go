package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// footerReadBytes is the first read of a file, which usually contains the whole footer.
	footerReadBytes = 128 << 10
	maxFooterBytes  = 64 << 20
	// firstReadTimeout limits the first attempt on each store, so that a read reaches the next store before its client gives up.
	firstReadTimeout = time.Second
)

var (
	errInvalidFile = errors.New("invalid index file")
	// errFileRemoved reports a file that is no longer part of the index. Its batches are elsewhere, at least in the log.
	errFileRemoved = errors.New("the index file was removed")
)

// rangeReader returns up to length bytes of one copy of a file. An offset of -1 selects its end.
type rangeReader func(offset, length int64) ([]byte, error)

func (x *Index) readLocalRange(name string, offset, length int64) (content []byte, err error) {
	file, err := x.config.Files.Open(x.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if offset < 0 {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		offset = max(0, info.Size()-length)
	}
	content = make([]byte, length)
	count, err := file.ReadAt(content, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}

// readCopies calls read with each copy of file until one succeeds. A copy that is absent or invalid
// removes the file from the index, so that it is rebuilt. Any other error wraps storage.ErrCorrupt too.
func (x *Index) readCopies(ctx context.Context, file *indexFile, read func(rangeReader) error) error {
	name := file.formatName()
	if file.isLocal {
		err := read(func(offset, length int64) ([]byte, error) { return x.readLocalRange(name, offset, length) })
		if err == nil || storage.IsTransient(err) {
			return err
		}
		return x.discardFile(file, fmt.Errorf("%s: %w", x.getPath(name), err))
	}
	if len(x.config.Stores) > 1 {
		if err := x.readStoredCopies(ctx, file, firstReadTimeout, read); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return x.readStoredCopies(ctx, file, math.MaxInt64, read)
}

// readStoredCopies starts at the store that answered last, and gives each request timeout.
// It also tries the stores that are not known to have file, which may have been unreachable at the start.
func (x *Index) readStoredCopies(ctx context.Context, file *indexFile, timeout time.Duration, read func(rangeReader) error) error {
	var failures error
	name, preferredIndex := file.formatName(), int(x.preferredIndex.Load())
	for step := range x.config.Stores {
		index := (preferredIndex + step) % len(x.config.Stores)
		store := x.config.Stores[index]
		err := read(func(offset, length int64) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return store.ReadIndexPart(ctx, x.config.Partition, name, offset, length)
		})
		if err == nil {
			x.preferredIndex.Store(int64(index))
			return nil
		}
		if slices.Contains(file.stores, store) && (errors.Is(err, errInvalidFile) || errors.Is(err, fs.ErrNotExist)) {
			return x.discardFile(file, fmt.Errorf("%s: %w", store.FormatIndexPartURL(x.config.Partition, name), err))
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("%w or unreachable: %w", storage.ErrCorrupt, failures)
}

func (x *Index) readFooter(file *indexFile, read rangeReader) (*footer, error) {
	tail, err := read(-1, footerReadBytes)
	if err != nil {
		return nil, err
	}
	if len(tail) < trailerBytes || !bytes.HasSuffix(tail, []byte(fileMagic)) {
		return nil, fmt.Errorf("%w: it does not end with %q", errInvalidFile, fileMagic)
	}
	trailer := tail[len(tail)-trailerBytes:]
	key := protocol.PublicKey(trailer)
	signature := protocol.Signature(trailer[len(key):])
	tailBytes := min(int(binary.BigEndian.Uint32(trailer[len(key)+len(signature):])), maxFooterBytes) + trailerBytes
	if tailBytes > len(tail) {
		if tail, err = read(-1, int64(tailBytes)); err != nil {
			return nil, err
		}
	}
	encoded := tail[max(0, len(tail)-tailBytes):max(0, len(tail)-trailerBytes)]
	if key != x.config.Signer.PublicKey() && !x.config.IsArchive(key) {
		return nil, fmt.Errorf("%w: its writer %s is not a known archive", errInvalidFile, key)
	}
	decoded, err := codec.Decode[footer](encoded)
	if err != nil || !x.config.Verifier.Scheme().Verify(key, x.computeFooterDigest(file, encoded), signature) {
		return nil, fmt.Errorf("%w: its footer does not match its signature or its name", errInvalidFile)
	}
	return decoded, nil
}

// checkHistory removes file from the index unless its signed name describes the archive's own batch. The timestamp
// identifies the history, because every batch after a recovery is later than every batch that it has discarded.
func (x *Index) checkHistory(ctx context.Context, file *indexFile) error {
	if file.isLocal || x.config.ReadHeader == nil {
		return nil // The archive has built a local file from its own log.
	}
	header, err := x.config.ReadHeader(ctx, file.Last)
	if errors.Is(err, storage.ErrNotFound) || err == nil && header.Timestamp != file.lastTimestamp {
		address := file.stores[0].FormatIndexPartURL(x.config.Partition, file.formatName())
		return x.discardFile(file, fmt.Errorf("%s: %w: its last batch is not in the archive's history", address, errInvalidFile))
	}
	return err
}

func (x *Index) loadFooter(ctx context.Context, file *indexFile) (*footer, error) {
	loaded, isCached := x.footers.Get(file)
	if isCached {
		return loaded, nil
	}
	err := x.readCopies(ctx, file, func(read rangeReader) (err error) {
		loaded, err = x.readFooter(file, read)
		return err
	})
	if err == nil && !file.isVerified.Load() {
		err = x.checkHistory(ctx, file)
	}
	if err == nil {
		file.isVerified.Store(true)
		x.footers.Add(file, loaded)
	}
	return loaded, err
}

func (x *Index) loadPage(ctx context.Context, file *indexFile, ref *pageRef) (decoder *pageDecoder, err error) {
	err = x.readCopies(ctx, file, func(read rangeReader) error {
		page, err := read(ref.offset, ref.length)
		if err == nil && sha256.Sum256(page) != ref.hash {
			err = fmt.Errorf("%w: the page at offset %d does not match its hash", errInvalidFile, ref.offset)
		}
		if err == nil {
			decoder, err = newPageDecoder(page, file.getBaseEntry())
		}
		return err
	})
	return decoder, err
}

// fileCursor reads the runs of a file in order.
type fileCursor struct {
	index *Index
	file  *indexFile
	// pages holds the unread pages. decoder is at the current run, or nil at the end.
	pages   []pageRef
	decoder *pageDecoder
	origin  protocol.BatchHeight
}

// openCursor returns a cursor at the first run of chain that can hold a row at or after from, or else
// at a later chain. It reads no page that starts after lastChain.
func (x *Index) openCursor(ctx context.Context, file *indexFile, chain, lastChain protocol.ChainID, from protocol.Timestamp) (*fileCursor, error) {
	loaded, err := x.loadFooter(ctx, file)
	if err != nil {
		return nil, err
	}
	pages := loaded.pages[:min(len(loaded.pages), loaded.findPage(lastChain, math.MaxInt64)+1)]
	cursor := &fileCursor{index: x, file: file, pages: pages[loaded.findPage(chain, from):], origin: loaded.origin}
	for err = cursor.nextRun(ctx); err == nil && cursor.decoder != nil && cursor.decoder.run.chain < chain; {
		err = cursor.nextRun(ctx)
	}
	return cursor, err
}

func (c *fileCursor) nextRun(ctx context.Context) (err error) {
	for c.decoder == nil || !c.decoder.nextRun() {
		c.decoder = nil
		if len(c.pages) == 0 {
			return nil
		}
		if c.decoder, err = c.index.loadPage(ctx, c.file, &c.pages[0]); err != nil {
			return err
		}
		c.pages = c.pages[1:]
	}
	return nil
}

// visitChain calls visit for the remaining rows of chain until it returns false. If it never does, the totals are those of chain.
func (c *fileCursor) visitChain(ctx context.Context, chain protocol.ChainID, visit func(*Entry) bool) (totals chainTotals, err error) {
	for ; err == nil && c.decoder != nil && c.decoder.run.chain == chain; err = c.nextRun(ctx) {
		for totals = c.decoder.run.chainTotals; visit != nil && c.decoder.nextRow(); {
			if !visit(&c.decoder.entry) {
				return totals, nil
			}
		}
	}
	return totals, err
}

// readTotals returns the totals of chain in file, and the file's origin.
func (x *Index) readTotals(ctx context.Context, file *indexFile, chain protocol.ChainID) (chainTotals, protocol.BatchHeight, error) {
	cursor, err := x.openCursor(ctx, file, chain, chain, math.MaxInt64)
	if err != nil {
		return chainTotals{}, 0, err
	}
	totals, err := cursor.visitChain(ctx, chain, nil)
	return totals, cursor.origin, err
}
