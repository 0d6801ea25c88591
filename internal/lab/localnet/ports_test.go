package localnet

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreDistinctAlthoughUnused(t *testing.T) {
	seen := map[string]bool{}
	for range 4 {
		addresses, err := reservePorts(t.TempDir(), "127.0.0.1", 500)
		require.NoError(t, err)
		for _, address := range addresses {
			require.False(t, seen[address], "address %s was reserved twice", address)
			seen[address] = true
		}
	}
}

func TestNetworksWithDifferentTemporaryDirectoriesReserveDistinctPorts(t *testing.T) {
	seen := map[string]bool{}
	for _, directory := range []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()} {
		t.Setenv("TMPDIR", directory)
		addresses, err := reservePorts(directory, "127.0.0.1", 800)
		require.NoError(t, err)
		for _, address := range addresses {
			require.False(t, seen[address], "address %s was reserved twice", address)
			seen[address] = true
		}
	}
}

func TestOutgoingConnectionCannotOccupyAnAddressInTheEphemeralRange(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the ephemeral range is read only on Linux")
	}
	rangePath := filepath.Join(t.TempDir(), "range")
	require.Equal(t, "127.0.0.1", selectHost(rangePath))
	require.NoError(t, os.WriteFile(rangePath, []byte("32768\t60999\n"), 0o600))
	require.Equal(t, "127.0.0.1", selectHost(rangePath))

	require.NoError(t, os.WriteFile(rangePath, []byte("1024\t65535\n"), 0o600))
	host := selectHost(rangePath)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, sourcePort, err := net.SplitHostPort(connection.LocalAddr().String())
	require.NoError(t, err)
	require.True(t, isAddressFree(net.JoinHostPort(host, sourcePort)))
}
