package access

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorLogRecordsOnlyPanicsByDefault(t *testing.T) {
	var output strings.Builder
	errorLog := NewErrorLog(slog.New(slog.NewJSONHandler(&output, nil)), "admin server error")
	errorLog.Print("http: TLS handshake error from 127.0.0.1:1: EOF")
	require.Empty(t, output.String())
	errorLog.Print("http: panic serving 127.0.0.1:1: failure\ngoroutine 1")
	require.Contains(t, output.String(), `"level":"ERROR","msg":"admin server error"`)
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
}
