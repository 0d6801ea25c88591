package peer

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setAckTimeout makes the kernel close socket when sent data stays unacknowledged for timeout.
func setAckTimeout(socket net.Conn, timeout time.Duration) error {
	return controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// readRoundTrip returns the lowest round trip time of socket in the last minutes. The
// kernel measures it, so it does not grow when either process is short of CPU time.
func readRoundTrip(socket net.Conn) (roundTrip time.Duration, err error) {
	err = controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
		return err
	})
	return roundTrip, err
}

// controlSocket calls control with the descriptor of socket, if that is a TCP socket.
func controlSocket(socket net.Conn, control func(descriptor int) error) error {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
