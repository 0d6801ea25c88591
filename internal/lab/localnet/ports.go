package localnet

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// Ports come from below the default ephemeral range, so that no outgoing connection
// can take the port of a node before it starts or while it is stopped.
const (
	firstPort     = 10240
	portLimit     = 32768
	portBlockSize = 16
)

// ephemeralRangePath holds, on Linux, the first and last source port of outgoing connections.
const ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"

// selectHost returns the loopback address for listeners. If the range in the file at
// rangePath overlaps their ports, it is not 127.0.0.1, the source address of outgoing
// loopback connections, so those cannot occupy a listener's address.
func selectHost(rangePath string) string {
	var firstEphemeralPort int
	text, _ := os.ReadFile(rangePath) // Only Linux has the file.
	if _, err := fmt.Sscan(string(text), &firstEphemeralPort); err == nil && firstEphemeralPort < portLimit {
		return "127.0.0.2"
	}
	return "127.0.0.1"
}

// reservationPattern names the file in a network directory whose existence keeps
// that network's ports reserved.
const reservationPattern = "ports-*.reserved"

// reservePorts returns count free addresses of host, whose ports no other local network
// of this user will choose until releasePorts is called or directory is deleted.
//
// A registry directory holds one symbolic link per reserved block of ports. Each
// link points to a file in the network's directory, so a dangling link marks a
// free block and a crashed test leaks nothing beyond its own directory.
func reservePorts(directory, host string, count int) ([]string, error) {
	registry, err := lockPortRegistry()
	if err != nil {
		return nil, fmt.Errorf("lock the port registry: %w", err)
	}
	defer registry.Close()
	reservation, err := os.CreateTemp(directory, reservationPattern)
	if err != nil {
		return nil, err
	}
	defer reservation.Close()

	var addresses []string
	for _, block := range rand.Perm((portLimit - firstPort) / portBlockSize) {
		blockStart := firstPort + block*portBlockSize
		link := filepath.Join(registry.Name(), strconv.Itoa(blockStart))
		if _, err := os.Stat(link); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := errors.Join(os.RemoveAll(link), os.Symlink(reservation.Name(), link)); err != nil {
			return nil, fmt.Errorf("reserve ports from %d: %w", blockStart, err)
		}
		for port := blockStart; port < blockStart+portBlockSize; port++ {
			if address := net.JoinHostPort(host, strconv.Itoa(port)); isAddressFree(address) {
				addresses = append(addresses, address)
			}
		}
		if len(addresses) >= count {
			return addresses[:count], nil
		}
	}
	return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d: stop other local networks",
		len(addresses), firstPort, portLimit-1, count)
}

// listConsecutivePorts returns count addresses of 127.0.0.1 from port first, if all are free. It reserves none.
func listConsecutivePorts(first, count int) ([]string, error) {
	if limit := math.MaxUint16 - count + 1; first < 1 || first > limit {
		return nil, fmt.Errorf("first port is %d, expected 1 to %d for %d ports", first, limit, count)
	}
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = net.JoinHostPort("127.0.0.1", strconv.Itoa(first+index))
		if !isAddressFree(addresses[index]) {
			return nil, fmt.Errorf("cannot listen on %s, and the network needs ports %d to %d", addresses[index], first, first+count-1)
		}
	}
	return addresses, nil
}

// releasePorts ends the reservations of the network in directory.
func releasePorts(directory string) error {
	names, err := fs.Glob(os.DirFS(directory), reservationPattern)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}

// registryParent holds the registry wherever it is writable. Processes with different values of TMPDIR share the machine's ports.
const registryParent = "/tmp"

// lockPortRegistry returns the registry directory, locked until it is closed.
func lockPortRegistry() (*os.File, error) {
	name := "cairn-ports-" + strconv.Itoa(os.Getuid())
	path := filepath.Join(registryParent, name)
	if os.MkdirAll(path, 0o700) != nil {
		path = filepath.Join(os.TempDir(), name)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return lockDirectory(path)
}

// lockDirectory waits for an exclusive lock on path, which lasts until the result is closed.
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func isAddressFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
