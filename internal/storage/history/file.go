package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// An index file is its pages in chain order, a footer, and a trailer. The footer has the hash of each page.
// The trailer is the writer's key, its signature of the footer, the footer's length and fileMagic.
const (
	fileMagic = "cairn index 4\n"
	// format3Magic ends the files of 0e0bb7a, which are still read.
	format3Magic = "cairn index 3\n"
	trailerBytes = len(protocol.PublicKey{}) + len(protocol.Signature{}) + 4 + len(fileMagic)
	// fileNameFormat holds the first and the last height, their timestamps, and the extension.
	fileNameFormat                 = "%012d-%012d-%013d-%013d.%s"
	windowExtension, partExtension = "window", "part"
	// pageRowCount bounds what a lookup decodes. A run counts as one more row.
	pageRowCount = 2048
)

// span is a run of consecutive batches.
type span struct {
	protocol.BatchRange
	firstTimestamp, lastTimestamp protocol.Timestamp
}

// indexFile is a window or a part. Its fields come from its name, which the footer confirms.
type indexFile struct {
	span
	isPart bool
	// isLocal and stores tell where copies are.
	isLocal bool
	stores  []PartStore
	// isVerified reports that a valid footer has been read.
	isVerified atomic.Bool
}

func (f *indexFile) formatName() string {
	extension := windowExtension
	if f.isPart {
		extension = partExtension
	}
	return fmt.Sprintf(fileNameFormat, f.First, f.Last, f.firstTimestamp, f.lastTimestamp, extension)
}

// parseFileName returns nil for any other name.
func parseFileName(name string) *indexFile {
	f, extension := &indexFile{}, ""
	_, err := fmt.Sscanf(name, fileNameFormat, &f.First, &f.Last, &f.firstTimestamp, &f.lastTimestamp, &extension)
	f.isPart = extension == partExtension
	if err != nil || f.formatName() != name || f.First == 0 || f.First > f.Last {
		return nil
	}
	return f
}

// getBaseEntry returns what the first row of each run is relative to.
func (s *span) getBaseEntry() Entry {
	return Entry{Timestamp: s.firstTimestamp, BatchHeight: s.First - 1}
}

// pageRef locates a page, and gives the chain of its first run and the timestamp of that run's first row.
type pageRef struct {
	chain          protocol.ChainID
	timestamp      protocol.Timestamp
	offset, length int64
	hash           protocol.Hash
}

func (p *pageRef) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt64(codec.AppendUvarint(buffer, p.chain), p.timestamp)
	return append(codec.AppendInt64(codec.AppendInt64(buffer, p.offset), p.length), p.hash[:]...)
}

func (p *pageRef) Decode(reader *codec.Reader) {
	p.chain, p.timestamp = protocol.ChainID(reader.ReadUvarint()), protocol.Timestamp(reader.ReadInt64())
	p.offset, p.length = reader.ReadInt64(), reader.ReadInt64()
	reader.ReadFixed(p.hash[:])
}

type footer struct {
	// origin is the first batch of the cumulative totals. A part lists every chain with an entry since then. A window has 0.
	origin protocol.BatchHeight
	pages  []pageRef
	// batchTimes is the result of encodeTimestamps. A footer of format 3 ends before it.
	batchTimes []byte
	// referenceTables ascends by chain.
	referenceTables []referenceTable
	chainCount      uint64
}

func (f *footer) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUvarint(buffer, f.origin), f.pages)
	buffer = codec.AppendList(codec.AppendBytes(buffer, f.batchTimes), f.referenceTables)
	return codec.AppendUvarint(buffer, f.chainCount)
}

func (f *footer) Decode(reader *codec.Reader) {
	f.origin, f.pages = protocol.BatchHeight(reader.ReadUvarint()), codec.ReadList[pageRef](reader, math.MaxInt32)
	if reader.Remaining() > 0 {
		f.batchTimes = bytes.Clone(reader.ReadBytes(maxFooterBytes))
		f.referenceTables = codec.ReadList[referenceTable](reader, math.MaxInt32)
		f.chainCount = reader.ReadUvarint()
	}
}

// encodeTimestamps returns the distance of each of timestamps from the previous one. A batch without a row has 0, and gets the distance 0.
func (s *span) encodeTimestamps(timestamps []protocol.Timestamp) (encoded []byte) {
	previous := s.firstTimestamp
	for _, timestamp := range timestamps {
		timestamp = cmp.Or(timestamp, previous)
		encoded, previous = codec.AppendUvarint(encoded, uint64(timestamp-previous)), timestamp
	}
	return encoded
}

// decodeTimestamps returns nil for an empty encoding.
func (s *span) decodeTimestamps(encoded []byte) (timestamps []protocol.Timestamp) {
	timestamps = slices.Grow(timestamps, len(encoded))
	for reader, timestamp := codec.NewReader(encoded), s.firstTimestamp; reader.Remaining() > 0 && reader.Err() == nil; {
		timestamp += protocol.Timestamp(reader.ReadUvarint())
		timestamps = append(timestamps, timestamp)
	}
	return timestamps
}

// findPage returns the first page that can hold a row of chain at or after from.
// With the highest timestamp it is the page of the chain's last run.
func (f *footer) findPage(chain protocol.ChainID, from protocol.Timestamp) int {
	return max(0, sort.Search(len(f.pages), func(index int) bool {
		return cmp.Or(cmp.Compare(f.pages[index].chain, chain), cmp.Compare(f.pages[index].timestamp, from)) >= 0
	})-1)
}

// computeFooterDigest binds a footer to its network, its partition and the name of its file.
func (x *Index) computeFooterDigest(magic string, file *indexFile, encodedFooter []byte) protocol.Hash {
	prefix := fmt.Appendf(nil, "%s%s %d %s\n", magic, x.config.Verifier.Network().ID, x.config.Partition, file.formatName())
	return sha256.Sum256(append(prefix, encodedFooter...))
}

// fileWriter writes chains in ascending order.
type fileWriter struct {
	file    *indexFile
	output  *bufio.Writer
	footer  footer
	encoder pageEncoder
	buffer  []byte
	// page is the open page, which has pageWeight rows and runs.
	page       pageRef
	pageWeight int
	change     protocol.Amount
	references referenceCollector
	// timestamps has an element for each batch of the file.
	timestamps []protocol.Timestamp
}

func newFileWriter(file *indexFile, output io.Writer, origin protocol.BatchHeight) *fileWriter {
	const bufferBytes = 256 << 10
	return &fileWriter{
		file: file, output: bufio.NewWriterSize(output, bufferBytes), footer: footer{origin: origin},
		encoder: pageEncoder{previous: file.getBaseEntry()}, timestamps: make([]protocol.Timestamp, file.Last+1-file.First),
	}
}

func (w *fileWriter) addWeight(chain protocol.ChainID, timestamp protocol.Timestamp) {
	if w.pageWeight++; w.pageWeight == 1 {
		w.page.chain, w.page.timestamp = chain, timestamp
	}
}

func (w *fileWriter) addRow(chain protocol.ChainID, entry *Entry) {
	if w.pageWeight >= pageRowCount {
		w.encoder.finishRun(chain, chainTotals{}, w.file.getBaseEntry())
		w.finishPage()
	}
	w.addWeight(chain, entry.Timestamp)
	w.encoder.addRow(entry)
	w.references.addRow(len(w.footer.pages), w.change, entry.Message.Data)
	w.timestamps[entry.BatchHeight-w.file.First] = entry.Timestamp
	w.change += entry.ComputeBalanceChange()
}

// finishChain follows the rows of chain. earlierTotal is its cumulative total before the file.
func (w *fileWriter) finishChain(chain protocol.ChainID, earlierTotal protocol.Amount) {
	w.finishReferences(chain)
	w.footer.chainCount++
	totals := chainTotals{change: w.change}
	if w.file.isPart {
		totals.cumulative = earlierTotal + w.change
	}
	w.addWeight(chain, 0)
	w.encoder.finishRun(chain, totals, w.file.getBaseEntry())
	w.change = 0
	if w.pageWeight >= pageRowCount {
		w.finishPage()
	}
}

func (w *fileWriter) finishPage() {
	w.buffer = w.encoder.finishPage(w.buffer[:0])
	_, _ = w.output.Write(w.buffer) // Flush returns the error.
	w.page.length, w.page.hash = int64(len(w.buffer)), sha256.Sum256(w.buffer)
	w.footer.pages = append(w.footer.pages, w.page)
	w.page, w.pageWeight = pageRef{offset: w.page.offset + w.page.length}, 0
}

func (w *fileWriter) finishFile(x *Index) error {
	if w.pageWeight > 0 {
		w.finishPage()
	}
	w.footer.batchTimes = w.file.encodeTimestamps(w.timestamps)
	encoded := codec.Encode(&w.footer)
	key, signature, footerBytes := x.config.Signer.PublicKey(), x.config.Signer.Sign(x.computeFooterDigest(fileMagic, w.file, encoded)), len(encoded)
	encoded = binary.BigEndian.AppendUint32(append(append(encoded, key[:]...), signature[:]...), uint32(footerBytes))
	_, _ = w.output.Write(append(encoded, fileMagic...))
	return w.output.Flush()
}
