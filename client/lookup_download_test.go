package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
)

func TestHedgeOfALookupDoesNotCompeteWithItsDownload(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	// Each node sends a large answer at the same rate. The first download that the client abandons ends the lookup.
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/GetPayment") {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = writer.Write([]byte{0, 0, 0x40, 0, 0}) // The gRPC prefix of a message of 4 MiB.
		for async.Sleep(request.Context(), 100*time.Millisecond) == nil {
			_, _ = writer.Write(make([]byte, 16<<10))
			_ = http.NewResponseController(writer).Flush()
		}
		cancel()
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	config := newScriptedConfig(t, &confirmingNode{})
	for index := range config.Nodes {
		config.Nodes[index].Address = server.URL
	}
	start := time.Now()
	_, err := newTestClient(t, config).GetReceipt(ctx, 1, newTestTransfer().ID, ReceiptOptions{})
	require.ErrorIs(t, ctx.Err(), context.Canceled, "error: %v", err)
	require.Less(t, time.Since(start), 14*time.Second)
}
