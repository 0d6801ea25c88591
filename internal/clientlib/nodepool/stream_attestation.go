package nodepool

import (
	"context"
	"crypto/rand"
	"encoding/hex"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// attester signs a unary answer in a header, and a server stream in a trailer.
type attester struct {
	connect.UnaryInterceptorFunc
	network protocol.Hash
	signer  protocol.Signer
}

// NewAttester returns the server's interceptor that attests each answer whose request has a nonce.
// It must be the outermost one, so that it sees what the caller receives.
func NewAttester(network protocol.Hash, signer protocol.Signer) connect.Interceptor {
	return attester{newUnaryAttester(network, signer), network, signer}
}

// WrapStreamingHandler implements connect.Interceptor.
func (a attester) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		if connection.Spec().StreamType != connect.StreamTypeServer || connection.RequestHeader().Get(nonceHeader) == "" {
			return next(ctx, connection)
		}
		recorder := &streamRecorder{StreamingHandlerConn: connection, network: a.network}
		err := next(ctx, recorder)
		if recorder.isRecording {
			signature := a.signer.Sign(recorder.transcript.computeDigest(nil, err))
			connection.ResponseTrailer().Set(attestationHeader, hex.EncodeToString(signature[:]))
		}
		return err
	}
}

// streamRecorder writes the transcript of a server stream whose method has attestations.
type streamRecorder struct {
	connect.StreamingHandlerConn
	network     protocol.Hash
	transcript  transcript
	isRecording bool
}

func (r *streamRecorder) Receive(request any) error {
	err := r.StreamingHandlerConn.Receive(request)
	if err == nil {
		r.transcript, r.isRecording = startTranscript(r.network, r.RequestHeader().Get(nonceHeader), request)
	}
	return err
}

func (r *streamRecorder) Send(response any) error {
	if r.isRecording {
		r.transcript.writeResponse(response)
	}
	return r.StreamingHandlerConn.Send(response)
}

// AttestedStream is the caller's transcript of a server stream.
type AttestedStream struct {
	transcript transcript
	call       connect.CallInfo
}

// StartAttestedStream returns the context with which to open the stream of request, whose method must have attestations.
func StartAttestedStream(ctx context.Context, network protocol.Hash, request any) (context.Context, *AttestedStream) {
	nonce := rand.Text()
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(nonceHeader, nonce)
	recorded, _ := startTranscript(network, nonce, request)
	return ctx, &AttestedStream{recorded, call}
}

// AddResponse must be called for each message of the stream, in order.
func (s *AttestedStream) AddResponse(response any) { s.transcript.writeResponse(response) }

// ReadAttestation returns the attestation of the stream, which has ended with err.
func (s *AttestedStream) ReadAttestation(err error) Attestation {
	signature, _ := hex.DecodeString(s.call.ResponseTrailer().Get(attestationHeader)) // A malformed one has the wrong length.
	return Attestation{s.transcript.computeDigest(nil, err), signature}
}
