package nodepool

import (
	"net/http"
	"sync"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// server is an address and the key that is expected there.
type server struct {
	address string
	key     protocol.PublicKey
}

// transportSet keeps one HTTP client per server, so that a connection that was verified
// for one key never carries a call to another. It is safe for concurrent use.
type transportSet struct {
	credentials apitls.Credentials
	mutex       sync.Mutex
	clients     map[server]*http.Client
}

func (s *transportSet) getClient(node Node) *http.Client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := server{node.Address, node.Key}
	if s.clients[target] == nil {
		var protocols http.Protocols
		protocols.SetHTTP2(true)
		protocols.SetUnencryptedHTTP2(true)
		transport := &http.Transport{
			Protocols:          &protocols,
			DisableCompression: true,
			HTTP2:              &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, MaxReadFrameSize: progressBytes},
		}
		client := s.credentials.NewHTTPClient(transport, node.Address, node.Key)
		client.Transport = newDialLimiter(*client, transport)
		client.Transport = &progressTransport{*client}
		s.clients[target] = client
	}
	return s.clients[target]
}

// keepOnly forgets the clients of all servers but nodes, and closes their idle connections.
func (s *transportSet) keepOnly(nodes []Node) {
	isKept := map[server]bool{}
	for _, node := range nodes {
		isKept[server{node.Address, node.Key}] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for target, client := range s.clients {
		if !isKept[target] {
			client.CloseIdleConnections()
			delete(s.clients, target)
		}
	}
}

// allowsFailover reports whether another node may answer a call that failed with cause.
// Each node has its own credentials file, so one that refuses a token or a permission does not speak for the others.
func allowsFailover(cause *cairnv1.Error) bool {
	return cause.Retryable || cause.Reason == cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED || isPermissionDenied(cause)
}

func isPermissionDenied(cause *cairnv1.Error) bool {
	return cause.Reason == cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
}
