package protocol

import "github.com/corvane-pay/cairn/internal/protocol/codec"

// RedactedHeader is the part of a Header that a receipt reveals. From Version2 on,
// its hash is the header's hash, so the same votes certify both.
type RedactedHeader struct {
	Network      Hash
	Epoch        Epoch
	Partition    PartitionID
	Height       BatchHeight
	Timestamp    Timestamp
	PaymentsRoot Hash
	// ContentHash covers the whole Header, whose Nonce makes it unguessable.
	ContentHash Hash
}

func (h *Header) redact() RedactedHeader {
	return RedactedHeader{h.Network, h.Epoch, h.Partition, h.Height, h.Timestamp, h.PaymentsRoot, h.computeContentHash()}
}

// ComputeHash returns the identity of the batch.
func (h *RedactedHeader) ComputeHash() Hash {
	return computeHash(domainRedactedHeader, h.AppendTo(make([]byte, 0, 160)))
}

// AppendTo implements codec.Encoder.
func (h *RedactedHeader) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, h.Network[:]...), h.Epoch)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, h.Partition), h.Height)
	buffer = append(codec.AppendInt64(buffer, h.Timestamp), h.PaymentsRoot[:]...)
	return append(buffer, h.ContentHash[:]...)
}

// Decode reads a value written by AppendTo.
func (h *RedactedHeader) Decode(reader *codec.Reader) {
	reader.ReadFixed(h.Network[:])
	h.Epoch = Epoch(reader.ReadUvarint())
	h.Partition = codec.ReadUnsigned[PartitionID](reader)
	h.Height = BatchHeight(reader.ReadUvarint())
	h.Timestamp = Timestamp(reader.ReadInt64())
	reader.ReadFixed(h.PaymentsRoot[:])
	reader.ReadFixed(h.ContentHash[:])
}
