package api

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

// envelopeBytes is the size of the flags and the length before each message of gRPC and of Connect streams.
const envelopeBytes = 5

// requestBody reserves the memory for each message before it yields the message's bytes,
// and fails if a message falls behind minUploadRate by messageTimeout.
type requestBody struct {
	io.ReadCloser
	call         *call
	hasEnvelopes bool
	// contentLength is the size of a message without an envelope, or negative if that is unknown.
	contentLength int64
	// waitTimeout is how long a message waits for room in the budget.
	waitTimeout time.Duration
	// watchdog fires at deadline while a message is arriving.
	watchdog *time.Timer
	deadline time.Time

	envelope [envelopeBytes]byte
	// unreadEnvelope and unreadBytes are what Read may yield before it reserves more.
	unreadEnvelope []byte
	unreadBytes    int64
	// reservation covers the wireBytes since the latest takeReservation.
	reservation *budget.Reservation
	wireBytes   int64
}

func newRequestBody(c *call, request *http.Request, isSubmitStream bool) *requestBody {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	b := &requestBody{
		ReadCloser: request.Body, call: c, contentLength: request.ContentLength, waitTimeout: streamBudgetTimeout,
		hasEnvelopes: strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect+"),
		watchdog:     newWatchdog(func() { c.setReadDeadline(time.Now()) }),
		reservation:  c.budgets.requestBytes.NewReservation(c.client),
	}
	if !isSubmitStream {
		b.waitTimeout = budgetTimeout
		b.resetTimeout(messageTimeout)
	}
	return b
}

func (b *requestBody) resetTimeout(timeout time.Duration) {
	b.deadline = time.Now().Add(timeout)
	b.watchdog.Reset(timeout)
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if len(b.unreadEnvelope) == 0 && b.unreadBytes == 0 {
		if err := b.reserveNextPart(); err != nil {
			return 0, err
		}
	}
	if len(b.unreadEnvelope) > 0 {
		count := copy(buffer, b.unreadEnvelope)
		b.unreadEnvelope = b.unreadEnvelope[count:]
		return count, nil
	}
	count, err := b.ReadCloser.Read(buffer[:min(int64(len(buffer)), b.unreadBytes)])
	b.unreadBytes -= int64(count)
	if count > 0 && b.unreadBytes > 0 {
		b.resetTimeout(min(time.Until(b.deadline)+time.Duration(count)*time.Second/minUploadRate, messageTimeout))
	}
	return count, err
}

// reserveNextPart reserves a whole message if its size is known, so that concurrent messages
// do not each hold a part and wait for the rest. Otherwise it doubles the reservation.
func (b *requestBody) reserveNextPart() error {
	limit := b.call.budgets.maxMessageBytes
	var size int64
	switch {
	case b.hasEnvelopes:
		if _, err := io.ReadFull(b.ReadCloser, b.envelope[:]); err != nil {
			return err
		}
		size = int64(binary.BigEndian.Uint32(b.envelope[1:]))
	case b.contentLength == b.wireBytes:
		return io.EOF
	case b.contentLength > 0:
		size = b.contentLength
	default:
		b.reservation.ExpectGrowth(1)
		limit++ // One more byte shows whether a message of the largest size ends there.
		size = max(min(max(b.wireBytes, maxHeaderBytes), limit-b.wireBytes), 1)
	}
	if err := b.reserveBytes(b.wireBytes+size, limit); err != nil {
		discardHTTP1Body(b.call, b.ReadCloser)
		return err
	}
	b.wireBytes += size
	b.unreadBytes = size
	if b.hasEnvelopes {
		b.unreadEnvelope = b.envelope[:]
		b.resetTimeout(messageTimeout)
	}
	return nil
}

func (b *requestBody) reserveBytes(wireBytes, limit int64) error {
	if wireBytes > limit {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%w: larger than the limit of %d bytes", errInvalidMessage, b.call.budgets.maxMessageBytes))
	}
	if err := b.reservation.ResizeOrWait(b.call.ctx, estimateDecodingBytes(wireBytes), b.waitTimeout); err != nil {
		return convertError(err).BuildStatus()
	}
	return nil
}

// acceptMessage replaces the estimate from the size of a message with one from its content.
func (b *requestBody) acceptMessage(message any) error {
	b.watchdog.Stop()
	amount, err := estimateRequestBytes(message, b.wireBytes)
	if err != nil {
		return err
	}
	return b.reservation.ResizeOrWait(b.call.ctx, amount, b.waitTimeout)
}

// takeReservation passes the reservation of the latest message of a stream to the caller, who must release it.
func (b *requestBody) takeReservation() *budget.Reservation {
	taken := b.reservation
	b.reservation, b.wireBytes = b.call.budgets.requestBytes.NewReservation(b.call.client), 0
	return taken
}

func (b *requestBody) release() {
	b.watchdog.Stop()
	b.reservation.Release()
}

// discardHTTP1Body reads the rest of a refused request, because many HTTP/1 clients
// see no response until they have sent it.
func discardHTTP1Body(c *call, body io.Reader) {
	if c.isHTTP1 {
		c.setReadDeadline(time.Now().Add(headerTimeout))
		_, _ = io.CopyN(io.Discard, body, 2*maxRequestBytes) // After an error, net/http closes the connection.
	}
}
