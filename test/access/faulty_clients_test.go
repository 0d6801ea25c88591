package access

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

const maxRequestBytes = 16 << 20

// encodeEmptySubmissions returns a SubmitRequest of the largest size with eight million submissions.
var encodeEmptySubmissions = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0x0a, 0}, maxRequestBytes/2) })

// compressEmptySubmissions returns that request in 16 KB.
var compressEmptySubmissions = sync.OnceValue(func() []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(encodeEmptySubmissions()) // A bytes.Buffer does not fail.
	_ = writer.Close()
	return compressed.Bytes()
})

// limitOpenFiles makes every node start with that limit.
func limitOpenFiles(t testing.TB, options *localnet.Options, limit int) {
	executable, err := os.Executable()
	require.NoError(t, err)
	options.Launcher.Executable = filepath.Join(t.TempDir(), "cairn")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec '%s' \"$@\"\n", limit, executable)
	require.NoError(t, config.WriteFile(options.Launcher.Executable, []byte(script), 0o700))
}

func (n *testNetwork) newRequest(ctx context.Context, node localnet.Node, method, contentType string, body []byte) *http.Request {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node.Addresses.API+"/cairn.v1.CairnService/"+method, bytes.NewReader(body))
	require.NoError(n.t, err)
	request.Header.Set("Content-Type", contentType)
	return request
}

// submitConcurrently sends body eight times at once, and returns the status codes.
func (n *testNetwork) submitConcurrently(ctx context.Context, node localnet.Node, contentType, encoding string, body []byte) (codes [8]int) {
	var calls sync.WaitGroup
	for index := range codes {
		request := n.newRequest(ctx, node, "Submit", contentType, body)
		request.Header.Set("Content-Encoding", encoding)
		calls.Go(func() { codes[index], _ = sendRequest(http.DefaultClient, request) })
	}
	calls.Wait()
	return codes
}

// openUnreadStreams starts count watches of chain 1 and reads only their headers. They stay open until ctx ends.
func (n *testNetwork) openUnreadStreams(ctx context.Context, httpClient *http.Client, node localnet.Node, count int) {
	const message = `{"chain": 1, "follow": true, "encoding": "ENCODING_BOTH"}`
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	for range count {
		if response, err := httpClient.Do(n.newRequest(ctx, node, "WatchChain", "application/connect+json", body)); err == nil {
			context.AfterFunc(ctx, func() { _ = response.Body.Close() })
		}
	}
}

// openUnreadStreamsAtOnce does not let a node slow the client down by delaying its headers.
func (n *testNetwork) openUnreadStreamsAtOnce(ctx context.Context, httpClient *http.Client, node localnet.Node, count int) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() { n.openUnreadStreams(ctx, httpClient, node, 1) })
	}
	calls.Wait()
}

// newSmallWindowClient returns an HTTP/2 client that buffers 1 KiB of each response.
func newSmallWindowClient() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}}
}

// openIdleConnections opens count connections that send nothing. They stay open until ctx ends.
func openIdleConnections(ctx context.Context, address string, count int) {
	for range count {
		if socket, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			context.AfterFunc(ctx, func() { _ = socket.Close() })
		}
	}
}
