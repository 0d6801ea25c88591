package catchup

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// MaxBatches bounds the batches of one response.
	MaxBatches   = 1024
	maxItemBytes = 64 << 20
)

// Request asks for consecutive certified batches, until they have MaxBytes.
type Request struct {
	From     protocol.BatchHeight
	MaxBytes uint32
}

// AppendTo implements codec.Encoder.
func (m *Request) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, m.From), m.MaxBytes)
}

// Decode reads a value written by AppendTo.
func (m *Request) Decode(reader *codec.Reader) {
	m.From = codec.ReadUnsigned[protocol.BatchHeight](reader)
	m.MaxBytes = codec.ReadUnsigned[uint32](reader)
}

// Response answers a Request. Without batches, the peer has either
// pruned the height or not reached it.
type Response struct {
	From    protocol.BatchHeight
	Pruned  bool
	Batches []Batch
}

// AppendTo implements codec.Encoder.
func (m *Response) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, m.From), m.Pruned)
	return codec.AppendList(buffer, m.Batches)
}

// Decode reads a value written by AppendTo.
func (m *Response) Decode(reader *codec.Reader) {
	m.From = codec.ReadUnsigned[protocol.BatchHeight](reader)
	m.Pruned = reader.ReadBool()
	m.Batches = codec.ReadList[Batch](reader, MaxBatches)
}

// Batch is a certified batch as the log stores it.
type Batch struct {
	Certificate, Body []byte
}

// AppendTo implements codec.Encoder.
func (b *Batch) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, b.Certificate), b.Body)
}

// Decode reads a value written by AppendTo.
func (b *Batch) Decode(reader *codec.Reader) {
	b.Certificate = reader.ReadBytes(maxItemBytes)
	b.Body = reader.ReadBytes(maxItemBytes)
}
