package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/ops/access"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// gate is the outermost http.Handler. It authenticates a call and charges it to its
// client before any of its body is read.
type gate struct {
	authenticate access.Authenticator
	limiter      *rateLimiter
	budgets      *budgets
	// slots holds the budget that counts the calls of each method of the service, by URL path.
	slots       map[string]*budget.Budget
	errorWriter *connect.ErrorWriter
	next        http.Handler
}

func newGate(authenticate access.Authenticator, limiter *rateLimiter, shared *budgets, next http.Handler) *gate {
	slots := map[string]*budget.Budget{}
	methods := cairnv1.File_cairn_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		switch path := fmt.Sprintf("/%s/%s", cairnv1.CairnServiceName, method.Name()); {
		case method.IsStreamingClient():
			slots[path] = shared.submitStreams
		case method.IsStreamingServer():
			slots[path] = shared.historyStreams
		default:
			slots[path] = shared.calls
		}
	}
	return &gate{authenticate, limiter, shared, slots, connect.NewErrorWriter(), next}
}

func (g *gate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	c := newCall(ctx, cancel, g.budgets, writer, request)
	defer c.finish()
	slots := cmp.Or(g.slots[request.URL.Path], g.budgets.historyStreams) // Reflection is the only other service.
	if err := g.admitCall(c, request, slots); err != nil {
		g.refuseCall(c, request, err)
		return
	}
	if slots == g.budgets.historyStreams {
		writer.Header().Set("X-Accel-Buffering", "no") // nginx otherwise holds messages until its buffer is full.
	}
	stopWatching := c.caller.WatchRevocation(c.abort)
	defer stopWatching()
	request = request.WithContext(context.WithValue(ctx, callKey{}, c))
	c.body = newRequestBody(c, request, slots == g.budgets.submitStreams)
	defer c.body.release()
	request.Body = c.body
	g.next.ServeHTTP(c.writer, request)
}

func (g *gate) admitCall(c *call, request *http.Request, slots *budget.Budget) (err error) {
	if failure := g.limiter.admitRequest(request.RemoteAddr, time.Now()); failure != nil {
		return failure
	}
	if c.caller, err = g.authenticate(request); err != nil {
		return err
	}
	c.client = cmp.Or(c.caller.Name, c.client)
	c.slot, c.response = slots.NewReservation(c.client), g.budgets.responseBytes.NewReservation(c.client)
	return c.slot.Resize(1)
}

// refuseCall sends cause or, to a client that leaves many refusals unread, resets the stream.
func (g *gate) refuseCall(c *call, request *http.Request, cause error) {
	c.slot = g.budgets.refusals.NewReservation(c.client)
	if c.slot.Resize(1) != nil {
		panic(http.ErrAbortHandler)
	}
	discardHTTP1Body(c, request.Body)
	_ = g.errorWriter.Write(c.writer, request, convertError(cause).BuildStatus()) // Fails only if the client has left.
}
