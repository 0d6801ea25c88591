package catchup

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Server answers one request per peer at a time.
type Server struct {
	config *Config
	// waiting holds each peer's latest request that is not being read yet.
	waiting []waitingRequest
	reading []protocol.PublicKey
}

type waitingRequest struct {
	peer protocol.PublicKey
	Request
}

// NewServer returns a Server of config.Log.
func NewServer(config *Config) *Server { return &Server{config: config} }

// HandleRequest replaces any waiting request of requester.
func (s *Server) HandleRequest(requester protocol.PublicKey, received *Request) {
	s.waiting = slices.DeleteFunc(s.waiting, func(request waitingRequest) bool { return request.peer == requester })
	s.waiting = append(s.waiting, waitingRequest{requester, *received})
	s.ServeWaitingRequests()
}

// ServeWaitingRequests must follow each write to the log. A request waits only for a batch that is queued.
func (s *Server) ServeWaitingRequests() {
	s.waiting = slices.DeleteFunc(s.waiting, func(request waitingRequest) bool {
		if s.config.IsBatchQueued(request.From) || slices.Contains(s.reading, request.peer) {
			return false
		}
		s.ServePayload(request.peer, func() []byte { return s.encodeResponse(request.From, int(request.MaxBytes)) })
		return true
	})
}

// ServePayload sends requester the payload that readPayload builds outside the loop.
// It does nothing while another is being built for that peer.
func (s *Server) ServePayload(requester protocol.PublicKey, readPayload func() []byte) {
	if slices.Contains(s.reading, requester) {
		return
	}
	s.reading = append(s.reading, requester)
	var payload []byte
	s.config.Offload(func() { payload = readPayload() }, func() {
		s.reading = slices.DeleteFunc(s.reading, func(key protocol.PublicKey) bool { return key == requester })
		s.config.Send(requester, payload)
		s.ServeWaitingRequests()
	})
}

// encodeResponse reports an unreadable batch as pruned: the peer must look elsewhere.
func (s *Server) encodeResponse(from protocol.BatchHeight, maxBytes int) []byte {
	const framingBytes = 16
	maxBytes = min(max(maxBytes, framingBytes+1), distantFetchFactor*s.config.MaxBytes)
	response, size := &Response{From: from}, framingBytes
	_, last := s.config.Log.Bounds()
	for height := from; height <= last && size < maxBytes && len(response.Batches) < MaxBatches; {
		batches, err := s.config.ReadBatches(height, MaxBatches-len(response.Batches), maxBytes-size)
		if err != nil {
			batches, err = s.config.ReadBatches(height, 1, 0) // A bad sector in a later batch fails the whole read.
		}
		if err != nil {
			response.Pruned = height == from
			break
		}
		for _, batch := range batches {
			response.Batches = append(response.Batches, Batch{batch.Certificate, batch.Body})
			height, size = height+1, size+len(batch.Certificate)+len(batch.Body)+framingBytes
		}
	}
	return response.AppendTo(append(make([]byte, 0, size), s.config.ResponseKind))
}
