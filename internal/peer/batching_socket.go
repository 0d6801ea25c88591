package peer

import (
	"bufio"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// maxUnsentBytes has room for one frame of SendDirectly, and for the key updates and alerts of an honest peer.
const maxUnsentBytes = 2 * tlsRecordBytes

// batchingSocket buffers the writes between beginBatch and endBatch. After stopBlocking, only those can block.
// It needs a lock because TLS also writes, to send alerts and key updates, while it reads.
type batchingSocket struct {
	net.Conn
	mutex  sync.Mutex
	buffer *bufio.Writer
	// unsent is what the kernel has not accepted outside a batch. It precedes the next batch, for which requestBatch asks.
	unsent       []byte
	requestBatch func()
}

func (s *batchingSocket) stopBlocking(requestBatch func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestBatch = requestBatch
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.buffer != nil:
		return s.buffer.Write(data)
	case s.requestBatch == nil:
		return s.Conn.Write(data)
	case len(s.unsent)+len(data) > maxUnsentBytes:
		return 0, fmt.Errorf("more than %d bytes wait for the socket", maxUnsentBytes)
	}
	sentBytes := 0
	if len(s.unsent) == 0 {
		sentBytes = writeWithoutBlocking(s.Conn, data)
	}
	if s.unsent = append(s.unsent, data[sentBytes:]...); len(s.unsent) > 0 {
		s.requestBatch()
	}
	return len(data), nil
}

// writeWithoutBlocking returns how much of data the kernel has accepted. The blocking write of the rest reports any error.
func writeWithoutBlocking(socket net.Conn, data []byte) (sentBytes int) {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			_ = raw.Write(func(descriptor uintptr) bool {
				sentBytes, _ = syscall.Write(int(descriptor), data)
				return true
			})
		}
	}
	return max(sentBytes, 0)
}

func (s *batchingSocket) hasUnsentData() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

func (s *batchingSocket) beginBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = socketBuffers.Get().(*bufio.Writer)
	s.buffer.Reset(s.Conn)
	_, _ = s.buffer.Write(s.unsent) // The buffer is larger than maxUnsentBytes.
	s.unsent = nil
}

func (s *batchingSocket) endBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.buffer.Flush()
	socketBuffers.Put(s.buffer)
	s.buffer = nil
	return err
}
