package history

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// cachedFooterCount covers the windows and the latest parts. The footer of a part takes about 5 KB for each of its windows.
const cachedFooterCount = 96

// Options holds the sizes of an Index.
type Options struct {
	// A window ends at either limit. They bound the memory of the open window, and what a restart indexes again.
	WindowBytes, WindowBatches int
	// PartWindows is the least number of windows that are merged into one part.
	PartWindows int
}

// DefaultOptions returns the production sizes, with which a busy partition's part has about 5 million rows.
func DefaultOptions() Options {
	return Options{WindowBytes: 8 << 20, WindowBatches: 1024, PartWindows: 32}
}

// PartStore keeps index parts outside the disk. It is not trusted.
type PartStore interface {
	ListIndexParts(ctx context.Context, partition protocol.PartitionID) ([]string, error)
	// ReadIndexPart returns up to length bytes. An offset of -1 selects the end. The error for an absent part wraps fs.ErrNotExist.
	ReadIndexPart(ctx context.Context, partition protocol.PartitionID, name string, offset, length int64) ([]byte, error)
	WriteIndexPart(ctx context.Context, partition protocol.PartitionID, name string, content io.Reader, size int64) error
	FormatIndexPartURL(partition protocol.PartitionID, name string) string
}

// Config describes the Index of one partition.
type Config struct {
	Options
	Partition protocol.PartitionID
	Verifier  *protocol.Verifier
	// Directory holds the files of this index and no others.
	Files     vfs.FS
	Directory string
	// Signer signs the files, because no certificate covers them. Those of the keys that IsArchive accepts are trusted too.
	Signer    protocol.Signer
	IsArchive func(protocol.PublicKey) bool
	// Stores, which may be empty, get each part once GetStoredHeight has reached its end. A part that
	// got there earlier could outlive its batches in a disaster. IsCache then deletes the local copy.
	Stores          []PartStore
	GetStoredHeight func() protocol.BatchHeight
	IsCache         bool
	// ReadHeader, if set, returns a header of the archive's own history. Above its end, the error wraps storage.ErrNotFound.
	ReadHeader func(context.Context, protocol.BatchHeight) (*protocol.Header, error)
	Logger     *slog.Logger
}

// Index is the history index of one partition. One goroutine may call Advance while any number of Readers use it.
type Index struct {
	config  Config
	footers *lru.Cache[*indexFile, *footer]
	// fetchedRanges holds, by its hash, what a readAhead has fetched and its scan has not taken.
	fetchedRanges *lru.Cache[protocol.Hash, []byte]
	// preferredIndex is the store that answered last, so that an outage of another delays only one read.
	preferredIndex atomic.Int64

	mutex sync.Mutex
	// files is in ascending order, and no two overlap. The slice is replaced, never modified.
	files []*indexFile

	builderState
}

// OpenIndex lists the local files. It verifies each when it is first read.
func OpenIndex(config Config) (*Index, error) {
	footers, err := lru.New[*indexFile, *footer](cachedFooterCount)
	fetchedRanges, rangesErr := lru.New[protocol.Hash, []byte](cachedFooterCount)
	if err := errors.Join(err, rangesErr, config.Files.MkdirAll(config.Directory, 0o700)); err != nil {
		return nil, err
	}
	x := &Index{config: config, footers: footers, fetchedRanges: fetchedRanges}
	names, err := config.Files.List(config.Directory)
	var local []*indexFile
	for _, name := range names {
		if file := parseFileName(name); file != nil {
			file.isLocal, local = true, append(local, file)
		}
	}
	x.adoptFiles(local)
	return x, err
}

func (x *Index) getPath(name string) string { return x.config.Files.PathJoin(x.config.Directory, name) }

func (x *Index) listFiles() []*indexFile {
	if x == nil {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.files
}

// ListIndexedRanges returns the batches that the files cover.
func (x *Index) ListIndexedRanges() protocol.BatchRanges {
	var ranges []protocol.BatchRange
	for _, file := range x.listFiles() {
		ranges = append(ranges, file.BatchRange)
	}
	return protocol.MergeBatchRanges(ranges...)
}

// adoptFiles adds candidates. Of files that overlap it keeps a part before a window, and then a local one. It deletes the other local ones,
// and those with a batch that a recovery has discarded.
func (x *Index) adoptFiles(candidates []*indexFile) {
	getRank := func(file *indexFile) int {
		switch {
		case !file.isPart:
			return 2
		case !file.isLocal:
			return 1
		}
		return 0
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	candidates = slices.Concat(x.files, candidates)
	slices.SortStableFunc(candidates, func(a, b *indexFile) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.First, b.First)) })
	x.files = make([]*indexFile, 0, len(candidates))
	for _, file := range candidates {
		if index := findFile(x.files, file.First); !x.isDiscarded(file) && (index == len(x.files) || x.files[index].First > file.Last) {
			x.files = slices.Insert(x.files, index, file)
		} else {
			x.deleteLocalCopy(file)
		}
	}
}

func (x *Index) isDiscarded(file *indexFile) bool {
	return x.config.Verifier.IsBatchDiscarded(protocol.KnownBatch{Partition: x.config.Partition, Height: file.Last, Timestamp: file.lastTimestamp})
}

// findFile returns the index of the first of files that ends at or after height.
func findFile(files []*indexFile, height protocol.BatchHeight) int {
	index, _ := slices.BinarySearchFunc(files, height, func(file *indexFile, height protocol.BatchHeight) int { return cmp.Compare(file.Last, height) })
	return index
}

// replaceFile replaces file with at most one other, and deletes its local copy unless that has one. It reports false if file is not in the index.
func (x *Index) replaceFile(file *indexFile, replacement ...*indexFile) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index := slices.Index(x.files, file)
	if index < 0 {
		return false
	}
	x.files = slices.Concat(x.files[:index], replacement, x.files[index+1:])
	if len(replacement) == 0 || !replacement[0].isLocal {
		x.deleteLocalCopy(file)
	}
	return true
}

func (x *Index) deleteLocalCopy(file *indexFile) {
	x.footers.Remove(file)
	if !file.isLocal {
		return
	}
	if err := x.config.Files.Remove(x.getPath(file.formatName())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		x.config.Logger.Warn("cannot delete a file of the history index", "error", err)
	}
}

// discardFile returns errFileRemoved.
func (x *Index) discardFile(file *indexFile, cause error) error {
	if x.replaceFile(file) {
		x.config.Logger.Error("rebuilding a file of the history index", "error", cause)
	}
	return errFileRemoved
}
