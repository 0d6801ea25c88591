package offline

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A snapshot file is snapshotMagic and then length-prefixed frames: the
// snapshotHeader and, for each of its pivots, the manifest's pages in pre-order; in
// chain order, each chain's head and its pages in pre-order; and the certificate and
// body of each batch of the log tail. A frame has no label, since the verified data
// before it determines what it must be.
const (
	snapshotMagic = "cairn snapshot 2\n"
	maxFrameBytes = 4 * protocol.MaxBodyBytes
	// maxSnapshotBytes bounds what a compressed snapshot can expand to.
	maxSnapshotBytes = 1 << 40
	// fileBufferBytes is the size of each read and write of a snapshot file.
	fileBufferBytes = 1 << 20
)

type snapshotHeader struct {
	network      protocol.Hash
	epochChanges []protocol.EpochChange
	// pivots is in ascending order of partition.
	pivots []protocol.Certificate
	// links holds, for each pivot of a retired committee, its consecutive descendants up to one of a current committee. Only
	// the last of each has votes. An empty list is not encoded, so earlier releases read every file that they could write.
	links []protocol.Certificate
}

// listLinks returns the elements of links that belong to the partition of pivot.
func (h *snapshotHeader) listLinks(pivot *protocol.Certificate) []protocol.Certificate {
	return slices.DeleteFunc(slices.Clone(h.links), func(link protocol.Certificate) bool { return link.Header.Partition != pivot.Header.Partition })
}

func (h *snapshotHeader) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendList(append(buffer, h.network[:]...), h.epochChanges), h.pivots)
	if len(h.links) > 0 {
		buffer = codec.AppendList(buffer, h.links)
	}
	return buffer
}

func (h *snapshotHeader) Decode(reader *codec.Reader) {
	reader.ReadFixed(h.network[:])
	h.epochChanges = codec.ReadList[protocol.EpochChange](reader, math.MaxInt32)
	h.pivots = codec.ReadList[protocol.Certificate](reader, protocol.MaxPartitions)
	if reader.Remaining() > 0 {
		h.links = codec.ReadList[protocol.Certificate](reader, math.MaxInt32)
	}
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
