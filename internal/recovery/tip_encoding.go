package recovery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The nodes of one validator exchange these encodings. None is certified or stored.

// AppendTo implements codec.Encoder.
func (p *Prefix) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUvarint(buffer, p.Length), p.Accumulator[:]...)
}

// Decode reads a value written by AppendTo.
func (p *Prefix) Decode(reader *codec.Reader) {
	p.Length = reader.ReadUvarint()
	reader.ReadFixed(p.Accumulator[:])
}

// AppendTo implements codec.Encoder.
func (o *Outgoing) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(o.Sent.AppendTo(o.Acknowledged.AppendTo(buffer)), o.AckHeight)
	return codec.AppendBool(codec.AppendList(buffer, o.Proven), o.HasGap)
}

// Decode reads a value written by AppendTo, with at most one element of Proven.
func (o *Outgoing) Decode(reader *codec.Reader) {
	o.Acknowledged.Decode(reader)
	o.Sent.Decode(reader)
	o.AckHeight = codec.ReadUnsigned[protocol.BatchHeight](reader)
	o.Proven = codec.ReadList[Prefix](reader, 1)
	o.HasGap = reader.ReadBool()
}

// AppendTo implements codec.Encoder.
func (c *Committee) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUvarint(buffer, c.Epoch), c.Hash[:]...)
}

// Decode reads a value written by AppendTo.
func (c *Committee) Decode(reader *codec.Reader) {
	c.Epoch = codec.ReadUnsigned[protocol.Epoch](reader)
	reader.ReadFixed(c.Hash[:])
}

// AppendTo implements codec.Encoder.
func (c *CommitteeChange) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarints(c.Next.AppendTo(c.Previous.AppendTo(buffer)), c.ReadinessHeights)
}

// Decode reads a value written by AppendTo.
func (c *CommitteeChange) Decode(reader *codec.Reader) {
	c.Previous.Decode(reader)
	c.Next.Decode(reader)
	c.ReadinessHeights = codec.ReadUvarints[protocol.BatchHeight](reader, protocol.MaxPartitions)
}

// AppendTo implements codec.Encoder.
func (t *Tip) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendInt64(codec.AppendUvarint(buffer, t.Height), t.Timestamp), t.HeaderHash[:]...)
	buffer = t.Committee.AppendTo(codec.AppendBool(buffer, t.IsFinal))
	return codec.AppendList(codec.AppendList(codec.AppendOptional(buffer, t.Change), t.Outgoing), t.Consumed)
}

// Decode reads a value written by AppendTo.
func (t *Tip) Decode(reader *codec.Reader) {
	t.Height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	t.Timestamp = protocol.Timestamp(reader.ReadInt64())
	reader.ReadFixed(t.HeaderHash[:])
	t.IsFinal = reader.ReadBool()
	t.Committee.Decode(reader)
	t.Change = codec.ReadOptional[CommitteeChange](reader)
	t.Outgoing = codec.ReadList[Outgoing](reader, protocol.MaxPartitions)
	t.Consumed = codec.ReadList[Prefix](reader, protocol.MaxPartitions)
}
