package codec_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

type element struct{ Value uint16 }

func (e *element) AppendTo(buffer []byte) []byte { return codec.AppendUvarint(buffer, e.Value) }

func (e *element) Decode(reader *codec.Reader) { e.Value = codec.ReadUnsigned[uint16](reader) }

// sample uses every helper of the package.
type sample struct {
	Flag     bool
	Signed   int64
	Name     string
	Numbers  []uint64
	Hashes   [][32]byte
	Elements []element
	Optional *element
}

const sampleLimit = 1 << 16

func (s *sample) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendString(codec.AppendInt64(codec.AppendBool(buffer, s.Flag), s.Signed), s.Name)
	buffer = codec.AppendArrays(codec.AppendUvarints(buffer, s.Numbers), s.Hashes)
	return codec.AppendOptional(codec.AppendList(buffer, s.Elements), s.Optional)
}

func (s *sample) Decode(reader *codec.Reader) {
	s.Flag = reader.ReadBool()
	s.Signed = reader.ReadInt64()
	s.Name = reader.ReadString(sampleLimit)
	s.Numbers = codec.ReadUvarints[uint64](reader, sampleLimit)
	s.Hashes = codec.ReadArrays[[32]byte](reader, sampleLimit)
	s.Elements = codec.ReadList[element](reader, sampleLimit)
	s.Optional = codec.ReadOptional[element](reader)
}

func TestOnlyTheCompleteEncodingDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Make[sample]().Draw(t, "value")
		encoded := codec.Encode(&value)
		decoded, err := codec.Decode[sample](encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, codec.Encode(decoded))
		require.Equal(t, value.Signed, decoded.Signed)
		_, err = codec.Decode[sample](encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		require.ErrorIs(t, err, codec.ErrMalformed)
		_, err = codec.Decode[sample](append(encoded, 0))
		require.ErrorContains(t, err, "1 trailing bytes")
	})
}

func TestReaderRejectsMalformedInput(t *testing.T) {
	readUvarint := func(reader *codec.Reader) { reader.ReadUvarint() }
	readBytes := func(reader *codec.Reader) { reader.ReadBytes(2) }
	for name, test := range map[string]struct {
		data []byte
		read func(*codec.Reader)
	}{
		"padded integer":   {[]byte{0x81, 0}, readUvarint},
		"65-bit integer":   {append(bytes.Repeat([]byte{0xff}, 9), 2), readUvarint},
		"integer too wide": {[]byte{0x80, 2}, func(reader *codec.Reader) { codec.ReadUnsigned[uint8](reader) }},
		"boolean 2":        {[]byte{2}, func(reader *codec.Reader) { reader.ReadBool() }},
		"above the limit":  {codec.AppendBytes(nil, []byte("abc")), readBytes},
		"beyond the input": {[]byte{2, 0}, readBytes},
	} {
		reader := codec.NewReader(test.data)
		test.read(reader)
		firstErr := reader.Err()
		require.ErrorIs(t, firstErr, codec.ErrMalformed, name)
		require.Zero(t, reader.ReadUint8(), name)
		require.Same(t, firstErr, reader.Finish(), name)
	}
}

func TestListGrowsBeyondItsPreallocation(t *testing.T) {
	value := &sample{Elements: make([]element, 20_000)}
	for index := range value.Elements {
		value.Elements[index].Value = uint16(index)
	}
	decoded, err := codec.Decode[sample](codec.Encode(value))
	require.NoError(t, err)
	require.Equal(t, value, decoded)
}

func FuzzEncodingIsCanonical(f *testing.F) {
	f.Add(codec.Encode(&sample{Signed: -1, Name: "a", Numbers: []uint64{300}, Hashes: make([][32]byte, 1), Optional: &element{7}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := codec.Decode[sample](data); err == nil {
			require.Equal(t, data, codec.Encode(value))
		}
	})
}

func TestUvarintAcceptsExactlyTheMinimalEncodings(t *testing.T) {
	edges := []byte{0, 1, 0x7f, 0x80, 0x81, 0xff}
	for index := range 6 * 6 * 6 * 6 {
		data := []byte{edges[index%6], edges[index/6%6], edges[index/36%6], edges[index/216]}
		expected, size := binary.Uvarint(data)
		reader := codec.NewReader(data)
		value := reader.ReadUvarint()
		if size != len(binary.AppendUvarint(nil, expected)) {
			require.ErrorIs(t, reader.Err(), codec.ErrMalformed, "%x", data)
			continue
		}
		require.NoError(t, reader.Err())
		require.Equal(t, expected, value)
		require.Equal(t, size, reader.Offset())
	}
}

func TestListsOfOneArenaDoNotOverlap(t *testing.T) {
	var arena codec.Arena[element]
	readList := func(values ...uint16) []element {
		reader := codec.NewReader(codec.AppendUvarints(nil, values))
		return arena.ReadList(reader, len(values), func(e *element) {
			require.Zero(t, *e)
			e.Decode(reader)
		})
	}
	for range 2 {
		lists := [][]element{readList(1, 2, 3), readList(4), readList(5, 6)}
		lists[1] = append(lists[1], element{7})
		require.Equal(t, [][]element{{{1}, {2}, {3}}, {{4}, {7}}, {{5}, {6}}}, lists)
		arena.Reset()
	}
}
