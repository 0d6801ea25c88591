package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

type fakeBackend struct {
	status Status
	faults fault.Settings
	err    error
}

func (b *fakeBackend) CheckLiveness(context.Context) error                    { return b.err }
func (b *fakeBackend) GetStatus() Status                                      { return b.status }
func (b *fakeBackend) GetFaults() (fault.Settings, error)                     { return b.faults, b.err }
func (b *fakeBackend) AddResumeStatement(*protocol.ResumeStatement) error     { return b.err }
func (b *fakeBackend) AddLostDiskStatement(*protocol.LostDiskStatement) error { return b.err }
func (b *fakeBackend) ReloadNodes() error                                     { return b.err }

func (b *fakeBackend) SetFaults(settings fault.Settings) error {
	b.faults = settings
	return b.err
}

func TestClientSetsAndReadsFaults(t *testing.T) {
	server := httptest.NewServer(NewHandler(&fakeBackend{}, http.NotFoundHandler(), http.NotFoundHandler()))
	defer server.Close()
	client := Client{Address: server.Listener.Addr().String()}
	expected := fault.Settings{
		FailWrites: fault.Rule{Probability: 0.5, Chain: new(protocol.AdminChain)},
		CutPeers:   []protocol.PublicKey{{1}},
	}
	require.NoError(t, client.SetFaults(t.Context(), expected))
	actual, err := client.GetFaults(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestHandlerReportsTheCause(t *testing.T) {
	notReady := Status{Readiness: Readiness{Reasons: []string{"disk is full"}}}
	for name, test := range map[string]struct {
		backend                    fakeBackend
		method, path, body, origin string
		expectedCode               int
		expectedText               string
	}{
		"ready":         {fakeBackend{status: Status{Readiness: Readiness{Ready: true}}}, "GET", "/readyz", "", "", 200, "true"},
		"not ready":     {fakeBackend{status: notReady}, "GET", "/readyz", "", "", 503, "disk is full"},
		"live":          {fakeBackend{status: notReady}, "GET", "/livez", "", "", 200, "true"},
		"not live":      {fakeBackend{err: errors.New("loop is blocked")}, "GET", "/livez", "", "", 503, "loop is blocked"},
		"disabled":      {fakeBackend{err: ErrFaultInjectionDisabled}, "PUT", "/faults", "{}", "", 403, "disabled"},
		"unknown field": {fakeBackend{}, "PUT", "/faults", `{"disk_ful":true}`, "", 400, "disk_ful"},
		"null body":     {fakeBackend{}, "POST", "/lost-disk", "null", "", 400, "null"},
		"large body":    {fakeBackend{}, "PUT", "/faults", strings.Repeat(" ", maxRequestBytes+1), "", 400, "too large"},
		"cross origin":  {fakeBackend{}, "POST", "/reload", "", "https://other.example", 403, "cross-origin"},
	} {
		t.Run(name, func(t *testing.T) {
			request := httptest.NewRequest(test.method, test.path, strings.NewReader(test.body))
			request.Header.Set("Origin", test.origin)
			response := httptest.NewRecorder()
			NewHandler(&test.backend, http.NotFoundHandler(), http.NotFoundHandler()).ServeHTTP(response, request)
			require.Equal(t, test.expectedCode, response.Code)
			require.Contains(t, response.Body.String(), test.expectedText)
		})
	}
}
