package localnet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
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

func TestFirstPortFixesEveryAddress(t *testing.T) {
	reserved, err := ReserveAddresses(t.TempDir(), 1) // The rest of its block is reserved too.
	require.NoError(t, err)
	first := int(netip.MustParseAddrPort(reserved[0].Peer).Port())
	options := Options{Spec: testnet.DefaultSpec(), FirstPort: first}
	options.Spec.Validators = 2
	options.Spec.NodesPerValidator = 1
	options.Spec.Archives = 0
	network, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", first+offset) }
	require.Equal(t, formatAddress(0), network.ListNodes()[0].Addresses.Peer)
	require.Equal(t, testnet.Addresses{Peer: formatAddress(3), API: formatAddress(4), Admin: formatAddress(5)}, network.ListNodes()[1].Addresses)

	listener, err := net.Listen("tcp", formatAddress(4))
	require.NoError(t, err)
	defer listener.Close()
	_, err = Create(t.TempDir(), options)
	require.ErrorContains(t, err, "cannot listen on "+formatAddress(4))
	for _, options.FirstPort = range []int{-1, 65531} {
		_, err = Create(t.TempDir(), options)
		require.ErrorContains(t, err, "expected 1 to 65530")
	}
}
