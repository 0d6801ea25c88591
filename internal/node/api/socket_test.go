package api

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without the limit, the kernel accepts about 4 MB, and the next write needs the client to read over 1 MB.
func TestWriteContinuesOnceASlowClientHasReadALittle(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	client, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	server, err := pacedListener{socket}.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()

	chunk, writtenBytes := make([]byte, writeChunkBytes), 0
	for err == nil || writtenBytes == 0 {
		require.NoError(t, server.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		var count int
		count, err = server.Write(chunk)
		writtenBytes += count
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, writtenBytes, 1<<20)

	_, err = io.CopyN(io.Discard, client, int64(writtenBytes))
	require.NoError(t, err)
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(time.Minute)))
	_, err = server.Write(chunk)
	require.NoError(t, err)
}
