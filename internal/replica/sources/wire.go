// Package sources tells a voter which source headers of a proposal's evidence are certified, in every protocol version.
//
// A batch has a source in nearly every partition, and the votes of those sources would cost more to send and verify than
// its own payments. So evidence omits them. A voter learns that the headers are certified from its own validator, whose
// nodes hold the same key and have verified them already. If those are down or slow, the voter fetches the votes from
// the leader. See docs/internals/streams.md#evidence.
//
// The package may import eventloop and the formats.
package sources

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// messageKind is the first byte of a payload. Packages delivery and streaming use the other values of the delivery lane.
type messageKind uint8

const (
	kindCertifiedNotice messageKind = iota + 9
	kindCertifiedQuery
	kindCertifiedAnswer
	kindCertificateRequest
	kindCertificates
)

// IsMessage reports whether a payload of the delivery lane belongs to this package.
func IsMessage(payload []byte) bool {
	return len(payload) > 0 && kindCertifiedNotice <= messageKind(payload[0]) && messageKind(payload[0]) <= kindCertificates
}

// hashList holds header hashes, and the partition of the message's sender.
type hashList struct {
	partition protocol.PartitionID
	hashes    []protocol.Hash
}

func (m *hashList) AppendTo(buffer []byte) []byte {
	return codec.AppendArrays(codec.AppendUvarint(buffer, m.partition), m.hashes)
}

func (m *hashList) Decode(reader *codec.Reader) {
	m.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	m.hashes = codec.ReadArrays[protocol.Hash](reader, protocol.MaxEvidenceDeliveries)
}

type certificateList []protocol.Certificate

func (m *certificateList) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, *m) }

func (m *certificateList) Decode(reader *codec.Reader) {
	*m = codec.ReadList[protocol.Certificate](reader, protocol.MaxEvidenceDeliveries)
}
