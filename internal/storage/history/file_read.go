package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// footerReadBytes is the first read of a file, which usually contains the whole footer.
	footerReadBytes = 128 << 10
	maxFooterBytes  = 64 << 20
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

// readCopies calls read with the copies of file, possibly at the same time, until one succeeds. A copy that is invalid,
// unreadable, or absent without another removes the file from the index, so that it is rebuilt. Any other error wraps storage.ErrCorrupt too.
func readCopies[T any](ctx context.Context, x *Index, file *indexFile, read func(rangeReader) (*T, error)) (*T, error) {
	if !file.isLocal {
		return readStoredCopies(ctx, x, file, read)
	}
	name := file.formatName()
	value, err := read(func(offset, length int64) ([]byte, error) { return x.readLocalRange(name, offset, length) })
	if err == nil || storage.IsTransient(err) {
		return value, err
	}
	return nil, x.discardFile(file, fmt.Errorf("%s: %w", x.getPath(name), err))
}

func (x *Index) readFooter(file *indexFile, read rangeReader) (*footer, error) {
	tail, err := read(-1, footerReadBytes)
	if err != nil {
		return nil, err
	}
	magic := string(tail[max(0, len(tail)-len(fileMagic)):])
	if len(tail) < trailerBytes || magic != fileMagic && magic != format3Magic {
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
	if err != nil || !x.config.Verifier.Scheme().Verify(key, x.computeFooterDigest(magic, file, encoded), signature) {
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
	loaded, err := readCopies(ctx, x, file, func(read rangeReader) (*footer, error) { return x.readFooter(file, read) })
	if err == nil && !file.isVerified.Load() {
		err = x.checkHistory(ctx, file)
	}
	if err == nil {
		file.isVerified.Store(true)
		x.footers.Add(file, loaded)
	}
	return loaded, err
}

// loadRange returns the verified page or bucket at ref.
func (x *Index) loadRange(ctx context.Context, file *indexFile, ref *pageRef) ([]byte, error) {
	if content, isFetched := x.fetchedRanges.Peek(ref.hash); isFetched {
		x.fetchedRanges.Remove(ref.hash)
		return content, nil
	}
	content, err := readCopies(ctx, x, file, func(read rangeReader) (*[]byte, error) {
		content, err := read(ref.offset, ref.length)
		if err == nil && sha256.Sum256(content) != ref.hash {
			err = fmt.Errorf("%w: the page at offset %d does not match its hash", errInvalidFile, ref.offset)
		}
		return &content, err
	})
	if err != nil {
		return nil, err
	}
	return *content, nil
}

func (x *Index) loadPage(ctx context.Context, file *indexFile, ref *pageRef, timestamps []protocol.Timestamp) (*pageDecoder, error) {
	page, err := x.loadRange(ctx, file, ref)
	if err != nil {
		return nil, err
	}
	decoder, err := newPageDecoder(page, file.getBaseEntry(), timestamps)
	if err != nil {
		return nil, x.discardFile(file, fmt.Errorf("%s: the page at offset %d: %w", file.formatName(), ref.offset, err))
	}
	return decoder, nil
}

// fileCursor reads the runs of a file in order.
type fileCursor struct {
	index *Index
	file  *indexFile
	// pages holds the unread pages. decoder is at the current run, or nil at the end.
	pages      []pageRef
	decoder    *pageDecoder
	origin     protocol.BatchHeight
	timestamps []protocol.Timestamp
}

// openCursor returns a cursor at the first run of chain that can hold a row at or after from, or else
// at a later chain. It reads no page that starts after lastChain.
func (x *Index) openCursor(ctx context.Context, file *indexFile, chain, lastChain protocol.ChainID, from protocol.Timestamp) (*fileCursor, error) {
	loaded, err := x.loadFooter(ctx, file)
	if err != nil {
		return nil, err
	}
	pages := loaded.pages[:min(len(loaded.pages), loaded.findPage(lastChain, math.MaxInt64)+1)]
	return x.openPages(ctx, file, loaded, pages[loaded.findPage(chain, from):], chain)
}

// openPages returns a cursor at the first run of chain, or of a later one, in pages of loaded.
func (x *Index) openPages(ctx context.Context, file *indexFile, loaded *footer, pages []pageRef, chain protocol.ChainID) (_ *fileCursor, err error) {
	cursor := &fileCursor{index: x, file: file, pages: pages, origin: loaded.origin, timestamps: file.decodeTimestamps(loaded.batchTimes)}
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
		if c.decoder, err = c.index.loadPage(ctx, c.file, &c.pages[0], c.timestamps); err != nil {
			return err
		}
		c.pages = c.pages[1:]
	}
	return nil
}

// visitChain calls visit for the remaining rows of chain until it returns false. If it never does, the totals are those of chain.
func (c *fileCursor) visitChain(ctx context.Context, chain protocol.ChainID, visit func(*Entry) bool) (totals chainTotals, err error) {
	for ; err == nil && c.decoder != nil && c.decoder.run.chain == chain; err = c.nextRun(ctx) {
		for c.decoder.nextRow() {
			if visit != nil && !visit(&c.decoder.entry) {
				return totals, nil
			}
		}
		totals = c.decoder.run.chainTotals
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
