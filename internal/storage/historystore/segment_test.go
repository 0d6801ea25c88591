package historystore

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// drawBody returns a body in which the predictions of a columnCoder are right or wrong at random.
func drawBody(t *rapid.T) *protocol.Body {
	numbers := rapid.OneOf(rapid.Uint64Range(0, 3), rapid.Uint64())
	drawChain := func() protocol.ChainID { return protocol.ChainID(numbers.Draw(t, "chain")) }
	drawHash := func() protocol.Hash { return protocol.Hash{byte(numbers.Draw(t, "hash")), 31: 1} }
	drawID := func() protocol.OperationID {
		return protocol.ComposeOperationID(protocol.Timestamp(numbers.Draw(t, "time")), [16]byte{15: byte(numbers.Draw(t, "entropy"))})
	}
	texts := rapid.SliceOfN(rapid.Byte(), 0, 3)
	messages := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) protocol.Message {
		return protocol.Message{
			Sender: drawChain(), Recipient: drawChain(), Sequence: protocol.Sequence(drawChain()), OperationID: drawID(), Payer: drawChain(),
			Kind: protocol.MessageKind(rapid.IntRange(1, 5).Draw(t, "kind")), Amount: protocol.Amount(drawChain()), Leg: uint16(drawChain()),
			HasFinalRecipient: rapid.Bool().Draw(t, "relayed"), FinalRecipient: drawChain(), Data: texts.Draw(t, "data"),
		}
	}), 0, 3)
	legs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) protocol.Leg {
		return protocol.Leg{Recipient: drawChain(), Amount: protocol.Amount(drawChain()), HasVia: rapid.Bool().Draw(t, "via"), Via: drawChain(), Reference: texts.Draw(t, "reference")}
	}), 0, 3)
	operations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) protocol.ExecutedOperation {
		kind := rapid.SampledFrom([]protocol.OperationKind{protocol.OperationTransfer, protocol.OperationSetRecord, protocol.OperationOpenChain}).Draw(t, "kind")
		operation := protocol.Operation{Chain: drawChain(), ID: drawID(), Kind: kind, Legs: legs.Draw(t, "legs"), Key: texts.Draw(t, "key"), Signature: protocol.Signature{1}}
		return protocol.ExecutedOperation{Operation: operation, Result: protocol.Result(rapid.IntRange(1, 2).Draw(t, "result"))}
	}), 0, 3)
	blocks := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) protocol.Block {
		block := protocol.Block{
			Chain: drawChain(), Height: protocol.BlockHeight(drawChain()), Previous: drawHash(), PreviousBatch: protocol.BatchHeight(drawChain()), StateHash: drawHash(),
			Consumed: messages.Draw(t, "consumed"), Operations: operations.Draw(t, "operations"), Outgoing: messages.Draw(t, "outgoing"),
		}
		if rapid.Bool().Draw(t, "checkpoint") {
			block.Checkpoint = &protocol.Checkpoint{SnapshotBytes: uint64(drawChain())}
		}
		return block
	}), 0, 4)
	acks := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) protocol.Ack {
		return protocol.Ack{Sender: drawChain(), Recipient: drawChain(), Sequence: protocol.Sequence(numbers.Draw(t, "sequence"))}
	}), 0, 3)
	return &protocol.Body{IncomingAcks: acks.Draw(t, "incoming"), Blocks: blocks.Draw(t, "blocks"), Checkpoints: blocks.Draw(t, "checkpoints"), EmittedAcks: acks.Draw(t, "emitted")}
}

// One segment has bodies of both formats, as after an upgrade.
func TestColumnsRestoreEveryBody(t *testing.T) {
	network := &protocol.Network{Parameters: protocol.DefaultParameters()}
	rapid.Check(t, func(t *rapid.T) {
		encoder, decoder := newColumnCoder(false), newColumnCoder(true)
		encoder.sent.parameters.PartitionCount = 1
		var batches []storage.LoggedBatch
		addBatch := func(version uint32, body []byte) {
			header := protocol.Header{Height: protocol.BatchHeight(len(batches) + 1), ProtocolVersion: version}
			batch := storage.LoggedBatch{Certificate: codec.Encode(&protocol.Certificate{Header: header, Phase: protocol.PhaseCommit}), Body: body}
			require.NoError(t, encoder.encodeBatch(batch))
			batches = append(batches, batch)
		}
		for _, body := range rapid.SliceOfN(rapid.Custom(drawBody), 0, 4).Draw(t, "bodies") {
			addBatch(protocol.Version3, body.Summarize(network).Encoded)
		}
		for _, body := range rapid.SliceOfN(rapid.Custom(drawVersion4Body), 0, 4).Draw(t, "bodies of version 4") {
			addBatch(protocol.Version4, body)
		}
		for index, content := range encoder.columns {
			decoder.readers[index] = codec.NewReader(content)
		}
		for _, expected := range batches {
			decoded, _, err := decoder.decodeBatch()
			require.NoError(t, err)
			require.Equal(t, expected, decoded)
		}
	})
}

var storedHeights = protocol.BatchRange{First: 57, Last: 106}

// The object holds batches of protocol version 1 under load. Stored history must stay readable, so it is never regenerated.
func TestStoredFormatDoesNotChange(t *testing.T) {
	object, err := os.ReadFile("testdata/format-1.segment")
	require.NoError(t, err)
	segment, err := decodeSegment(object, 0, storedHeights)
	require.NoError(t, err)
	// Archives of different releases must write the same columns.
	expected, err := decompressColumns(object)
	require.NoError(t, err)
	encoded, err := decompressColumns(encodeBatches(t, segment.Batches))
	require.NoError(t, err)
	require.Equal(t, expected, encoded)
}

func FuzzDecodeSegment(f *testing.F) {
	object, err := os.ReadFile("testdata/format-1.segment")
	require.NoError(f, err)
	valid, err := decompressColumns(object)
	require.NoError(f, err)
	heights := storedHeights
	expected, err := decodeSegment(object, 0, heights)
	require.NoError(f, err)
	f.Add(uint(columnCounts), uint(0), []byte{0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, index, offset uint, replacement []byte) {
		columns := valid
		altered := &columns[index%uint(columnCount)]
		*altered = bytes.Clone(*altered)
		copy((*altered)[offset%uint(len(*altered)+1):], replacement)
		if segment, err := decodeSegment(compressColumns(&columns, true), 0, heights); err == nil {
			for index, batch := range segment.Batches {
				require.Equal(t, expected.Batches[index].Body, batch.Body)
			}
		}
	})
}

func TestDamagedCountDoesNotExpandABodyToTheSizeLimit(t *testing.T) {
	object, err := os.ReadFile("testdata/format-1.segment")
	require.NoError(t, err)
	valid, err := decompressColumns(object)
	require.NoError(t, err)
	for offset := range valid[columnCounts] {
		columns, coder := valid, newColumnCoder(true)
		columns[columnCounts] = slices.Concat(valid[columnCounts][:offset], []byte{0xff, 0xff, 0x7f}, valid[columnCounts][offset+1:])
		for index, content := range columns {
			coder.readers[index] = codec.NewReader(content)
		}
		for height := storedHeights.First; height <= storedHeights.Last; height++ {
			batch, _, err := coder.decodeBatch()
			require.NoError(t, err)
			require.Less(t, len(batch.Body), 1<<20, "batch %d after damage at offset %d", height, offset)
		}
	}
}

// Each byte is altered before the compression, so that the checksum of zstd does not detect it.
func TestEveryAlteredByteOfASegmentIsDetected(t *testing.T) {
	h := newTestHistory(t, 0, 3)
	store, heights := h.openStores("file:///unused")[0], protocol.BatchRange{First: 1, Last: 3}
	object := encodeBatches(t, h.batches)
	segment, err := store.verifySegment(object, 0, heights, true)
	require.NoError(t, err)
	require.Equal(t, h.batches, segment.Batches)
	columns, err := decompressColumns(object)
	require.NoError(t, err)
	for index, content := range columns {
		for offset := range content {
			content[offset] ^= 1
			_, err := store.verifySegment(compressColumns(&columns, true), 0, heights, true)
			require.Error(t, err, "offset %d of column %d", offset, index)
			content[offset] ^= 1
		}
	}
}

func TestSegmentMustMatchItsName(t *testing.T) {
	h, other := newTestHistory(t, 0, 4), newTestHistory(t, 1, 4)
	store := h.openStores("file:///unused")[0]
	for expected, batches := range map[string][]storage.LoggedBatch{
		"certificate 3":   h.batches[:2],
		"trailing bytes":  h.batches,
		"its position":    h.batches[1:],
		"does not extend": slices.Concat(h.batches[:2], other.batches[2:3]),
	} {
		_, err := store.verifySegment(encodeBatches(t, batches), 0, protocol.BatchRange{First: 1, Last: 3}, false)
		require.ErrorIs(t, err, ErrDamaged)
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidURLNamesItsCause(t *testing.T) {
	t.Setenv("AWS_REGION", "")
	const endpoint = "endpoint=http://127.0.0.1:1"
	for address, expected := range map[string]string{
		"/var/history":                          "expected file:///",
		"file://relative/path":                  "expected file:///",
		"s3://bucket?" + endpoint:               "region is missing",
		"s3://bucket?regoin=a&" + endpoint:      `"regoin" is unknown`,
		"s3://bucket?region=a&endpoint=minio":   "must start with http",
		"s3://user:hunter2@bucket?" + endpoint:  "holds credentials",
		"s3://user:hunter2@buc ket?" + endpoint: "invalid character",
	} {
		err := CheckURL(address)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
