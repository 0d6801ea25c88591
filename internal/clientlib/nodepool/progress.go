package nodepool

import (
	"context"
	"io"
	"net/http"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// progressBytes is the amount of a response that counts as progress. It is also the
// limit on an HTTP/2 frame, of which no part can be read before all has arrived.
const progressBytes = 16 << 10

type progressKey struct{}

// WithProgress returns a context whose calls invoke report for each progressBytes of a response, in the
// goroutine that reads it. A timeout that report extends lets a large message pass a slow link. Any report of ctx is invoked too.
func WithProgress(ctx context.Context, report func()) context.Context {
	if reportOuter, ok := ctx.Value(progressKey{}).(func()); ok {
		return context.WithValue(ctx, progressKey{}, func() {
			reportOuter()
			report()
		})
	}
	return context.WithValue(ctx, progressKey{}, report)
}

// progressTransport implements WithProgress and WithSizeCheck, and applies envelopeBody.
type progressTransport struct{ client http.Client }

func (t *progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == cairnv1.CairnServiceSubmitStreamProcedure {
		request = request.WithContext(request.Context()) // A RoundTripper must not modify its argument.
		request.Body = &envelopeBody{ReadCloser: request.Body}
	}
	response, err := t.client.Transport.RoundTrip(request)
	if report, ok := request.Context().Value(progressKey{}).(func()); ok && err == nil {
		response.Body = &progressReader{ReadCloser: response.Body, report: report}
	}
	if check, _ := request.Context().Value(sizeCheckKey{}).(SizeCheck); check != nil && err == nil && response.StatusCode == http.StatusOK {
		response.Body = &sizeCheckReader{ReadCloser: response.Body, check: check}
	}
	return response, err
}

func (t *progressTransport) CloseIdleConnections() { t.client.CloseIdleConnections() }

type progressReader struct {
	io.ReadCloser
	report          func()
	unreportedBytes int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.unreportedBytes += count; r.unreportedBytes >= progressBytes {
		r.unreportedBytes = 0
		r.report()
	}
	return count, err
}
