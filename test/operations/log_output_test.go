package operations

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestNodeRunsAndStopsWithAClosedOrFullStandardError(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	nodes, connection := network.ListValidatorNodes(0), network.NewClient()
	require.NoError(t, network.Kill(network.NewContext(), nodes))
	for _, isClosed := range []bool{true, false} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		if isClosed {
			require.NoError(t, reader.Close())
		} else {
			fillPipe(t, writer)
		}
		command := exec.CommandContext(network.NewContext(), os.Args[0], "node", "--config", nodes[0].GetPath(testnet.ConfigFile))
		command.Stderr = writer
		require.NoError(t, command.Start())
		waitUntil(t, func() bool {
			status, err := connection.GetNodeStatus(network.NewContext(), connection.ListNodes()[0])
			return err == nil && status.Ready
		})
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
		_, _ = reader.Close(), writer.Close()
	}
}

func fillPipe(t *testing.T, writer *os.File) {
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := writer.Write(make([]byte, 2<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
