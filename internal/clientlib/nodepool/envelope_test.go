package nodepool

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeBodyReturnsAPrefixTogetherWithItsContent(t *testing.T) {
	messages := [][]byte{{0, 0, 0, 0, 2, 7, 8}, {0, 0, 0, 0, 0}, {0, 0, 0, 0, 1, 9}}
	var writes []io.Reader
	for _, message := range messages {
		writes = append(writes, bytes.NewReader(message[:messagePrefixBytes]), bytes.NewReader(message[messagePrefixBytes:]))
	}
	body, buffer := &envelopeBody{ReadCloser: io.NopCloser(io.MultiReader(writes...))}, make([]byte, 64)
	for _, expected := range messages {
		count, err := body.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, buffer[:count])
	}
	_, err := body.Read(buffer)
	require.ErrorIs(t, err, io.EOF)

	stream := bytes.Join(messages, nil)
	received, err := io.ReadAll(&envelopeBody{ReadCloser: io.NopCloser(iotest.OneByteReader(bytes.NewReader(stream)))})
	require.NoError(t, err)
	require.Equal(t, stream, received)
}
