package peer

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setAckTimeout makes the kernel close socket when sent data stays unacknowledged for timeout.
func setAckTimeout(socket net.Conn, timeout time.Duration) error {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
