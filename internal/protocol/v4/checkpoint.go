package v4

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// UnfinishedRef commits to an unfinished record: a chain's messages that have no ack, by
// destination partition and then sequence. The zero UnfinishedRef is the empty record.
type UnfinishedRef struct {
	Count uint64
	// Root is the hash of the only chunk, or the list root of the hashes of several.
	Root Hash
}

// AppendChunkPreimage appends the bytes whose SHA-256 hash is that of one chunk of an unfinished
// record. Every chunk but the last has UnfinishedChunkMessages messages.
func AppendChunkPreimage(buffer []byte, chunk []Message) []byte {
	buffer = append(buffer, tagUnfinishedChunk)
	for index := range chunk {
		buffer = chunk[index].AppendTo(buffer)
	}
	return buffer
}

// AppendEncodedChunkPreimage is AppendChunkPreimage for the concatenated encodings of the messages.
func AppendEncodedChunkPreimage(buffer, encodedChunk []byte) []byte {
	return append(append(buffer, tagUnfinishedChunk), encodedChunk...)
}

// ComputeUnfinishedRef returns the commitment to an unfinished record.
func ComputeUnfinishedRef(messages []Message) UnfinishedRef {
	if len(messages) == 0 {
		return UnfinishedRef{}
	}
	if len(messages) <= UnfinishedChunkMessages {
		return UnfinishedRef{uint64(len(messages)), merkle.ComputeHash(AppendChunkPreimage(make([]byte, 0, 512), messages))}
	}
	var chunks multihash.Queue[Hash]
	for chunk := range slices.Chunk(messages, UnfinishedChunkMessages) {
		chunks.AddMessage(AppendChunkPreimage(chunks.StartMessage(), chunk))
	}
	return UnfinishedRef{uint64(len(messages)), merkle.ComputeListRoot(chunks.Finish())}
}

// AppendTo implements codec.Encoder.
func (r *UnfinishedRef) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, r.Count)
	if r.Count == 0 {
		return buffer
	}
	return append(buffer, r.Root[:]...)
}

// Decode reads a value written by AppendTo.
func (r *UnfinishedRef) Decode(reader *codec.Reader) {
	if *r = (UnfinishedRef{Count: reader.ReadUvarint()}); r.Count > 0 {
		reader.ReadFixed(r.Root[:])
	}
}

// Checkpoint is what the manifest certifies about one chain. It follows from a batch without the chain's state.
type Checkpoint struct {
	Chain       protocol.ChainID
	Height      protocol.BlockHeight
	BatchHeight protocol.BatchHeight
	BlockHash   Hash
	StateHash   Hash
	Unfinished  UnfinishedRef
}

// AppendLeafPreimage appends the bytes whose SHA-256 hash is the chain's leaf in the manifest.
func (c *Checkpoint) AppendLeafPreimage(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, tagCheckpoint), c.Chain)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, c.Height), c.BatchHeight)
	return c.Unfinished.AppendTo(append(append(buffer, c.BlockHash[:]...), c.StateHash[:]...))
}

// ComputeLeaf returns the chain's leaf in the manifest.
func (c *Checkpoint) ComputeLeaf() Hash {
	return merkle.ComputeHash(c.AppendLeafPreimage(make([]byte, 0, 160)))
}

// Snapshot is a chain at a checkpoint, without the pages of its maps.
type Snapshot struct {
	Row
	// Extension is nil if ExtensionHash is zero.
	Extension  *Extension
	Unfinished []Message
}

// ComputeCheckpoint returns what the manifest must certify for s to be valid.
func (s *Snapshot) ComputeCheckpoint() Checkpoint {
	return s.NewCheckpoint(s.ComputeHash(s.Chain), ComputeUnfinishedRef(s.Unfinished))
}

// NewCheckpoint returns the checkpoint of r, given the hashes of its state and of its unfinished record.
func (r *Row) NewCheckpoint(stateHash Hash, unfinished UnfinishedRef) Checkpoint {
	return Checkpoint{r.Chain, r.Height, r.BatchHeight, r.BlockHash, stateHash, unfinished}
}

// AppendTo implements codec.Encoder. It omits ExtensionHash.
func (s *Snapshot) AppendTo(buffer []byte) []byte {
	buffer = s.appendSnapshotStart(buffer)
	if !s.ExtensionHash.IsZero() {
		buffer = s.Extension.AppendTo(buffer)
	}
	buffer = codec.AppendCount(buffer, len(s.Unfinished))
	for index := range s.Unfinished {
		buffer = s.Unfinished[index].AppendTo(buffer)
	}
	return buffer
}

// Decode reads a value written by AppendTo, and computes ExtensionHash. It reuses the
// memory of s.Unfinished, whose messages then alias the input.
func (s *Snapshot) Decode(reader *codec.Reader) {
	*s = Snapshot{Unfinished: s.Unfinished[:0]}
	var encoded EncodedRow
	size := encoded.Decode(reader.PeekRemaining(), &s.Row)
	if size == 0 {
		reader.Failf("the row of chain %d is truncated or not canonical", s.Chain)
		return
	}
	reader.ReadRaw(size)
	if encoded.HasExtension() {
		s.Extension = ReadExtension(reader, &s.Row)
	}
	s.Unfinished = ReadMessages(reader, reader.ReadCount(math.MaxInt32), s.Unfinished)
}

// ReadMessages appends to messages the next count results of Message.AppendTo, which alias the input.
func ReadMessages(reader *codec.Reader, count int, messages []Message) []Message {
	for ; count > 0 && reader.Err() == nil; count-- {
		messages = append(messages, Message{})
		messages[len(messages)-1].Decode(reader)
	}
	return messages
}
