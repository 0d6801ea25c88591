package operations

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	repositoryRoot = "../.."
	pollInterval   = 200 * time.Millisecond
)

// startServer runs a program until the test ends. It waits until the output matches
// addressPattern, and returns the first group.
func startServer(t *testing.T, addressPattern, program string, arguments ...string) (address string) {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
		_ = command.Wait() // Reports the signal.
		require.NoError(t, logFile.Close())
	})
	waitForAssertions(t, func(t *assert.CollectT) {
		output, err := os.ReadFile(logFile.Name())
		require.NoError(t, err)
		completeLines := output[:bytes.LastIndexByte(output, '\n')+1]
		match := regexp.MustCompile(addressPattern).FindSubmatch(completeLines)
		require.NotNil(t, match, "%s has printed no address:\n%s", program, output)
		address = string(match[1])
	})
	return address
}

func waitForAssertions(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, harness.Timeout, pollInterval)
}

func readRepositoryFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return content
}

func setDeliveryHeld(t *testing.T, network *harness.Network, isHeld bool) {
	t.Helper()
	require.NoError(t, network.UpdateFaults(network.NewContext(), network.ListNodes(), func(s *fault.Settings) { s.HoldDelivery = isHeld }))
}

func sendPayment(t *testing.T, network *harness.Network, sender client.ChainID, leg client.Leg) client.OperationID {
	t.Helper()
	operation := network.SignAsOwner(client.NewTransfer(sender, leg))
	_, err := network.NewClient().Submit(network.NewContext(), operation, client.SubmitOptions{SkipRecipientCheck: true})
	require.NoError(t, err)
	return operation.ID
}
