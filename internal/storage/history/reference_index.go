package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// minIndexedPages is the number of pages from which a chain's references are indexed. A search reads fewer as fast as a bucket.
	minIndexedPages = 3
	// bucketPostingCount is the mean size of a bucket. One lookup in 16 then finds a wrong page.
	bucketPostingCount = 4096
)

var referenceHashTable = crc32.MakeTable(crc32.Castagnoli)

// referenceHash selects a bucket with its upper half, and a posting's fingerprint is its lower half. A collision only costs a read.
type referenceHash uint32

func hashReference(reference []byte) referenceHash {
	const oddMultiplier = 0x9e3779b1 // It spreads the similar checksums of consecutive order numbers.
	return referenceHash(crc32.Checksum(reference, referenceHashTable) * oddMultiplier)
}

func (h referenceHash) selectBucket(bucketCount int) int { return int(h>>16) * bucketCount >> 16 }

// referenceTable is the footer's entry of one large chain. Its buckets lie between the file's pages.
// A bucket is a list of postings: a fingerprint of 2 bytes, and the distance of a page with that reference from firstPage.
type referenceTable struct {
	chain     protocol.ChainID
	firstPage uint64
	// change is that of all rows of the chain in the file. pageChanges has, for each of its pages, that of the rows before it.
	change      protocol.Amount
	pageChanges []protocol.Amount
	// buckets, like pageChanges, is empty if no row has a reference.
	buckets []pageRef
}

func (t *referenceTable) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, t.chain), t.firstPage), t.change)
	return codec.AppendList(codec.AppendUvarints(buffer, t.pageChanges), t.buckets)
}

func (t *referenceTable) Decode(reader *codec.Reader) {
	t.chain = protocol.ChainID(reader.ReadUvarint())
	t.firstPage = reader.ReadUvarint()
	t.change = protocol.Amount(reader.ReadUvarint())
	t.pageChanges = codec.ReadUvarints[protocol.Amount](reader, math.MaxInt32)
	t.buckets = codec.ReadList[pageRef](reader, math.MaxInt32)
}

// findBucket returns nil if no row has a reference in the bucket of hash.
func (t *referenceTable) findBucket(hash referenceHash) *pageRef {
	if index := hash.selectBucket(len(t.buckets)); index < len(t.buckets) && t.buckets[index].length > 0 {
		return &t.buckets[index]
	}
	return nil
}

// findReferenceTable returns nil for a chain whose rows must be scanned.
func (f *footer) findReferenceTable(chain protocol.ChainID) *referenceTable {
	index, found := slices.BinarySearchFunc(f.referenceTables, chain, func(table referenceTable, chain protocol.ChainID) int {
		return cmp.Compare(table.chain, chain)
	})
	if !found {
		return nil
	}
	return &f.referenceTables[index]
}

// listPostedPages returns, in ascending order, the pages of bucket that may have the reference with hash.
func listPostedPages(bucket []byte, hash referenceHash) (pages []uint64) {
	for reader := codec.NewReader(bucket); reader.Remaining() > 0 && reader.Err() == nil; {
		var fingerprint [2]byte
		reader.ReadFixed(fingerprint[:])
		if page := reader.ReadUvarint(); binary.BigEndian.Uint16(fingerprint[:]) == uint16(hash) {
			pages = append(pages, page)
		}
	}
	return slices.Compact(pages)
}

// referenceCollector holds the references of the chain that a fileWriter is writing.
type referenceCollector struct {
	firstPage   int
	pageChanges []protocol.Amount
	// hashes has one element for each row with a reference, and pageStarts the index of each page's first.
	hashes     []referenceHash
	pageStarts []int
}

// addRow records a row in the file's page with index page. change is that of the chain's earlier rows.
func (c *referenceCollector) addRow(page int, change protocol.Amount, reference []byte) {
	if len(c.pageStarts) == 0 {
		c.firstPage = page
	}
	if page == c.firstPage+len(c.pageStarts) {
		c.pageChanges, c.pageStarts = append(c.pageChanges, change), append(c.pageStarts, len(c.hashes))
	}
	if len(reference) > 0 {
		c.hashes = append(c.hashes, hashReference(reference))
	}
}

func (c *referenceCollector) encodeBuckets() [][]byte {
	buckets := make([][]byte, (len(c.hashes)+bucketPostingCount-1)/bucketPostingCount)
	// A reference that most rows share gets one posting for each page, unless it alternates with another of its bucket.
	latestPostings := make([]uint64, len(buckets))
	for page, end := range slices.Concat(c.pageStarts[1:], []int{len(c.hashes)}) {
		for _, hash := range c.hashes[c.pageStarts[page]:end] {
			index, posting := hash.selectBucket(len(buckets)), uint64(page+1)<<32|uint64(hash)
			if latestPostings[index] != posting {
				latestPostings[index] = posting
				buckets[index] = binary.AppendUvarint(binary.BigEndian.AppendUint16(buckets[index], uint16(hash)), uint64(page))
			}
		}
	}
	return buckets
}

// finishReferences follows the last row of chain. It writes any buckets before the open page.
func (w *fileWriter) finishReferences(chain protocol.ChainID) {
	c := &w.references
	if len(c.pageStarts) >= minIndexedPages {
		table := referenceTable{chain: chain, firstPage: uint64(c.firstPage), change: w.change}
		for _, bucket := range c.encodeBuckets() {
			_, _ = w.output.Write(bucket) // Flush returns the error.
			table.buckets = append(table.buckets, pageRef{offset: w.page.offset, length: int64(len(bucket)), hash: sha256.Sum256(bucket)})
			w.page.offset += int64(len(bucket))
		}
		if len(table.buckets) > 0 {
			table.pageChanges = slices.Clone(c.pageChanges)
		}
		w.footer.referenceTables = append(w.footer.referenceTables, table)
	}
	c.pageChanges, c.hashes, c.pageStarts = c.pageChanges[:0], c.hashes[:0], c.pageStarts[:0]
}
