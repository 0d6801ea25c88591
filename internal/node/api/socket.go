package api

import (
	"net"

	"golang.org/x/sys/unix"
)

// pacedListener limits the unsent bytes of each TCP socket to writeChunkBytes. The kernel would otherwise accept megabytes, and wake
// the writer only once a third of them has left, so a client that reads many times faster than writeTimeout demands would exceed it.
type pacedListener struct{ net.Listener }

// Accept implements net.Listener.
func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			// After a failure, the socket still serves every client that is not slow.
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes)
			})
		}
	}
	return socket, err
}
