package offline

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// A snapshot file is snapshotMagic and then length-prefixed frames: the
// snapshotHeader and, for each of its pivots, the pages and heads in the order
// of a stateWalker and the certificate and body of each batch of the log tail. A
// frame has no label, since the verified data before it determines what it must be.
const (
	snapshotMagic = "cairn snapshot 1\n"
	maxFrameBytes = 4 * protocol.MaxBodyBytes
	// fileBufferBytes is the size of each read and write of a snapshot file.
	fileBufferBytes = 1 << 20
)

type snapshotHeader struct {
	network      protocol.Hash
	epochChanges []protocol.EpochChange
	// pivots is in ascending order of partition.
	pivots []protocol.Certificate
}

func (h *snapshotHeader) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendList(append(buffer, h.network[:]...), h.epochChanges), h.pivots)
}

func (h *snapshotHeader) Decode(reader *codec.Reader) {
	reader.ReadFixed(h.network[:])
	h.epochChanges = codec.ReadList[protocol.EpochChange](reader, math.MaxInt32)
	h.pivots = codec.ReadList[protocol.Certificate](reader, protocol.MaxPartitions)
	for index := 1; index < len(h.pivots); index++ {
		if partition := h.pivots[index].Header.Partition; partition <= h.pivots[index-1].Header.Partition {
			reader.Failf("partition %d is out of order", partition)
		}
	}
}

func writeFrame(output *bufio.Writer, data []byte) error {
	if _, err := output.Write(codec.AppendCount(output.AvailableBuffer(), len(data))); err != nil {
		return err
	}
	_, err := output.Write(data)
	return err
}

func readFrame(input *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(input)
	if size > maxFrameBytes {
		return nil, fmt.Errorf("a frame has %d bytes, expected at most %d", size, maxFrameBytes)
	}
	data := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(input, data)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot file is truncated or unreadable: %w", err)
	}
	return data, nil
}

// itemClass separates the items whose store keys are far apart.
type itemClass int

const (
	classManifestPage itemClass = iota
	classHead
	classPage
	classRecordPage
	classCount
)

// stateWalker reads and verifies the manifest in pre-order, and then, in chain
// order, each chain's head and its pages in pre-order.
type stateWalker struct {
	// store supplies only the keys.
	store    *storage.PartitionStore
	readItem func(itemClass, storage.Key) ([]byte, error)
}

type pagesByRef map[merkle.Ref][]byte

func (p pagesByRef) ReadPage(ref merkle.Ref) ([]byte, error) { return p[ref], nil }

// walkState returns the number of messages in the unfinished records.
func (w stateWalker) walkState(root merkle.Ref) (unfinishedMessages uint64, err error) {
	manifestPages := pagesByRef{}
	err = walkPages(protocol.ManifestLayout, root, func(ref merkle.Ref) (data []byte, err error) {
		manifestPages[ref], err = w.readItem(classManifestPage, w.store.LocateManifestPage(ref))
		return manifestPages[ref], err
	})
	if err != nil {
		return 0, fmt.Errorf("manifest: %w", err)
	}
	iterateErr := merkle.OpenMap(protocol.ManifestLayout, root, manifestPages).Iterate(nil, func(key, value []byte) bool {
		id := protocol.DecodeManifestKey(key)
		var entry *protocol.ManifestEntry
		if entry, err = codec.Decode[protocol.ManifestEntry](value); err == nil {
			unfinishedMessages, err = unfinishedMessages+entry.UnfinishedMessages, w.walkChain(id, *entry)
		}
		if err != nil {
			err = fmt.Errorf("chain %d: %w", id, err)
		}
		return err == nil
	})
	return unfinishedMessages, cmp.Or(iterateErr, err)
}

func (w stateWalker) walkChain(id protocol.ChainID, entry protocol.ManifestEntry) error {
	data, err := w.readItem(classHead, w.store.LocateHead(id, entry.BatchHeight))
	if err != nil {
		return err
	}
	head, err := chain.DecodeHead(id, entry, data)
	if err != nil {
		return err
	}
	for _, child := range head.Children {
		class := classPage
		if child.Kind == chain.MapRecords {
			class = classRecordPage
		}
		err := walkPages(child.Kind.Layout(), child.Ref, func(ref merkle.Ref) ([]byte, error) {
			return w.readItem(class, w.store.LocatePage(id, child.Kind, ref))
		})
		if err != nil {
			return fmt.Errorf("%s: %w", child.Kind, err)
		}
	}
	return nil
}

func walkPages(layout merkle.Layout, ref merkle.Ref, readPage func(merkle.Ref) ([]byte, error)) error {
	if ref.IsZero() {
		return nil
	}
	data, err := readPage(ref)
	if err != nil {
		return err
	}
	children, err := merkle.VerifyPage(layout, ref, data)
	for index := 0; err == nil && index < len(children); index++ {
		err = walkPages(layout, children[index], readPage)
	}
	return err
}
