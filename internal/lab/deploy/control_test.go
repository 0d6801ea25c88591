package deploy

import (
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

func TestControlServerValidatesRequests(t *testing.T) {
	controller := &Controller{settings: controlSettings{Token: "secret"}}
	handler := (&controlServer{controller: controller, processes: map[string]*nodeProcess{"known": {}}}).newHandler()
	for _, test := range []struct {
		path, token string
		expected    int
	}{
		{"known/copy-source?bytes=5", "secret", http.StatusOK},
		{"known/usage?bytes=0", "", http.StatusUnauthorized},
		{"known/usage?bytes=0", "other", http.StatusUnauthorized},
		{"unknown/erase?bytes=0", "secret", http.StatusNotFound},
		{"known/unknown?bytes=0", "secret", http.StatusUnprocessableEntity},
		{"known/copy-source?bytes=-1", "secret", http.StatusBadRequest},
		{"known/usage?bytes=1099511627777", "secret", http.StatusBadRequest},
	} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/nodes/"+test.path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		handler.ServeHTTP(response, request)
		require.Equal(t, test.expected, response.Code, "%s with token %q", test.path, test.token)
	}
}

func TestOnlyTestNetworksAcceptAController(t *testing.T) {
	testPath, productionPath := t.TempDir(), t.TempDir()
	options := Options{Hosts: []string{"127.0.0.1"}, FirstPort: 7000, Spec: testnet.DefaultSpec(), IsTestNetwork: true}
	_, err := Generate(testPath, options)
	require.NoError(t, err)
	controller, err := OpenController(testPath)
	require.NoError(t, err)
	require.Equal(t, 7012, controller.settings.Port)

	require.NoError(t, os.Rename(filepath.Join(testPath, netdir.GenesisFile), filepath.Join(productionPath, netdir.GenesisFile)))
	options.IsTestNetwork = false
	_, err = Generate(productionPath, options)
	require.NoError(t, err)
	_, err = OpenController(productionPath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, os.Rename(filepath.Join(testPath, ControlFile), filepath.Join(productionPath, ControlFile)))
	require.ErrorContains(t, Supervise(t.Context(), "", productionPath, "127.0.0.1", slog.New(slog.DiscardHandler)), "is for test networks")
}

func TestPlainCopyReportsAFailedStreamAndLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	_, err := MeasurePlainCopy(directory,
		func(output io.Writer) error { return WriteRandomBytes(output, copyBlockBytes+1) },
		func(io.Writer) error { return io.ErrUnexpectedEOF })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, os.Remove(directory), "expected an empty directory")
}
