package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// WireVersion numbers the sets of messages that nodes know. The two ends of a connection use the lower of their versions.
type WireVersion uint8

const (
	// WireVersion3 is the oldest version that a node accepts.
	WireVersion3 WireVersion = 3
	// WireVersion4 adds tip notices, the signature lists of package consensus, and the state answers of package replica.
	WireVersion4 WireVersion = 4
)

// The ALPN names of the versions. outdatedWireProtocol is negotiated only to name the peers that need an upgrade.
const (
	wireProtocol         = "cairn-peer/4"
	previousWireProtocol = "cairn-peer/3"
	outdatedWireProtocol = "cairn-peer/2"
)

// wireVersions has the accepted ALPN names.
var wireVersions = map[string]WireVersion{wireProtocol: WireVersion4, previousWireProtocol: WireVersion3}

// frameHeaderBytes is the size of a frame's payload length, partition and kind.
const frameHeaderBytes = 4 + 2 + 1

// frameKind is a Lane, or one of the transport's own kinds.
type frameKind uint8

const (
	// kindHello is the first frame in each direction.
	kindHello frameKind = 0x80 + iota
	// kindPing asks for a kindPong.
	kindPing
	kindPong
	// kindAddressRequest asks for a kindAddresses with the nodes that the peer knows.
	kindAddressRequest
	kindAddresses
	// kindAdmitted or kindDuplicateKey is the second frame in each direction.
	kindAdmitted
	kindDuplicateKey
	// kindEpochRequest replaces the hello to an unknown key, and asks for a kindEpochChange that ends the given epoch.
	kindEpochRequest
	kindEpochChange
)

type frame struct {
	kind      frameKind
	partition protocol.PartitionID
	payload   []byte
}

// writeFrames writes frames and flushes writer.
func writeFrames(writer *bufio.Writer, frames ...frame) error {
	for _, f := range frames {
		header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(f.payload)))
		header = append(binary.BigEndian.AppendUint16(header, uint16(f.partition)), byte(f.kind))
		// The writer retains its first error for Flush.
		_, _ = writer.Write(header)
		_, _ = writer.Write(f.payload)
	}
	return writer.Flush()
}

// readFrameHeader returns a frame without its payload, and the size of that payload.
func readFrameHeader(reader io.Reader, maxPayloadBytes uint32) (frame, uint32, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, 0, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxPayloadBytes {
		return frame{}, 0, fmt.Errorf("frame has %d bytes, expected at most %d", size, maxPayloadBytes)
	}
	return frame{kind: frameKind(header[6]), partition: protocol.PartitionID(binary.BigEndian.Uint16(header[4:]))}, size, nil
}

func readFrame(reader io.Reader, maxPayloadBytes uint32) (frame, error) {
	received, size, err := readFrameHeader(reader, maxPayloadBytes)
	if err != nil {
		return frame{}, err
	}
	received.payload = make([]byte, size)
	_, err = io.ReadFull(reader, received.payload)
	return received, err
}

// endpoint says where the process of key that hosts partitions listens.
type endpoint struct {
	key        protocol.PublicKey
	partitions []protocol.PartitionID
	address    string
}

func (e *endpoint) AppendTo(buffer []byte) []byte {
	return codec.AppendString(codec.AppendUvarints(append(buffer, e.key[:]...), e.partitions), e.address)
}

func (e *endpoint) Decode(reader *codec.Reader) {
	reader.ReadFixed(e.key[:])
	e.partitions = codec.ReadUvarints[protocol.PartitionID](reader, protocol.MaxPartitions)
	e.address = reader.ReadString(maxAddressBytes)
	if len(e.partitions) == 0 || slices.Max(e.partitions) >= protocol.MaxPartitions {
		reader.Failf("invalid partition list %v", e.partitions)
	}
}

func (e *endpoint) isEqual(other *endpoint) bool {
	return e.key == other.key && e.address == other.address && slices.Equal(e.partitions, other.partitions)
}

func (e *endpoint) hostsPartition(partition protocol.PartitionID) bool {
	return slices.Contains(e.partitions, partition)
}

func (e *endpoint) sharesPartition(other *endpoint) bool {
	return slices.ContainsFunc(e.partitions, other.hostsPartition)
}

// hello describes the sending process.
type hello struct {
	endpoint
	network protocol.Hash
	// incarnation is random for each process.
	incarnation uint64
	// bulk is the dialer's choice of the lanes that the connection carries.
	bulk bool
}

func (h *hello) AppendTo(buffer []byte) []byte {
	buffer = append(h.endpoint.AppendTo(buffer), h.network[:]...)
	return codec.AppendBool(codec.AppendUvarint(buffer, h.incarnation), h.bulk)
}

func (h *hello) Decode(reader *codec.Reader) {
	h.endpoint.Decode(reader)
	reader.ReadFixed(h.network[:])
	h.incarnation = reader.ReadUvarint()
	h.bulk = reader.ReadBool()
}

// addressList is the payload of kindAddresses.
type addressList []endpoint

func (l *addressList) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, *l) }

func (l *addressList) Decode(reader *codec.Reader) {
	*l = codec.ReadList[endpoint](reader, maxAddressHints)
}
