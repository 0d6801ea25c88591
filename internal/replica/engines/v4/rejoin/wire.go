package rejoin

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The first byte of a payload. Package statesync has the lower values.
const (
	kindRequest = 16 + iota
	kindResponse
	kindAnnouncement
)

// maxAnnouncedUnits bounds an announcement, and what a joiner remembers of one peer's.
const maxAnnouncedUnits = 1 << 16

// request asks for items of the savepoint at height, and renews the lease on it.
type request struct {
	id     uint64
	height protocol.BatchHeight
	items  []item
}

func encodeRequest(id uint64, height protocol.BatchHeight, encodedItems []byte) []byte {
	return append(codec.AppendUvarint(codec.AppendUvarint([]byte{kindRequest}, id), height), encodedItems...)
}

func (m *request) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	m.height = protocol.BatchHeight(reader.ReadUvarint())
	m.items = codec.ReadList[item](reader, maxUnitItems)
}

// response answers a prefix of the requested items. An answer is empty if the source lacks its item.
type response struct {
	id uint64
	// holdsPivot tells an expired pivot from a withheld item.
	holdsPivot bool
	// downloadedBytes is the sender's result of Budget.CountDownloadedBytes.
	downloadedBytes uint64
	answers         [][]byte
}

func (m *response) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	m.holdsPivot = reader.ReadBool()
	m.downloadedBytes = reader.ReadUvarint()
	for reader.Remaining() > 0 && len(m.answers) < maxUnitItems {
		m.answers = append(m.answers, readFramed(reader))
	}
}

// frameHeaderBytes is the length prefix of an answer. Its size is fixed, so that a source can write it last.
const frameHeaderBytes = 4

// appendFramed appends, with its length, what appendContent appends. That is nothing if it fails.
func appendFramed(buffer []byte, appendContent func([]byte) ([]byte, error)) []byte {
	buffer = append(buffer, make([]byte, frameHeaderBytes)...)
	extended, err := appendContent(buffer)
	if err != nil {
		return buffer
	}
	binary.BigEndian.PutUint32(extended[len(buffer)-frameHeaderBytes:], uint32(len(extended)-len(buffer)))
	return extended
}

func readFramed(reader *codec.Reader) []byte {
	var header [frameHeaderBytes]byte
	reader.ReadFixed(header[:])
	return reader.ReadRaw(int(min(binary.BigEndian.Uint32(header[:]), peer.MaxMessageBytes)))
}

// announcement says that its sender restores the pivot with the given header hash, and now serves units.
type announcement struct {
	pivot protocol.Hash
	// downloadedBytes is as in response.
	downloadedBytes uint64
	units           []unitID
}

func (m *announcement) encodePayload() []byte {
	return codec.AppendUvarints(codec.AppendUvarint(append([]byte{kindAnnouncement}, m.pivot[:]...), m.downloadedBytes), m.units)
}

func (m *announcement) Decode(reader *codec.Reader) {
	reader.ReadFixed(m.pivot[:])
	m.downloadedBytes = reader.ReadUvarint()
	m.units = codec.ReadUvarints[unitID](reader, maxAnnouncedUnits)
}
