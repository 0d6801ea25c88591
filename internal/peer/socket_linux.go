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
func readRoundTrip(socket net.Conn) (time.Duration, error) {
	info, err := readTCPInfo(socket)
	return time.Duration(info.Min_rtt) * time.Microsecond, err
}

// countLostSegments returns the retransmissions on socket that the peer has not reported as duplicates, or 0 if that is unknown.
func countLostSegments(socket net.Conn) int {
	info, _ := readTCPInfo(socket) // It is zero after an error.
	return int(info.Total_retrans) - int(info.Dsack_dups)
}

func readTCPInfo(socket net.Conn) (result unix.TCPInfo, err error) {
	err = controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			result = *info
		}
		return err
	})
	return result, err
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
