package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestReceiptOfAVersion1BatchRequiresDiscloseBlocks(t *testing.T) {
	n := launchReleasedNetwork(t, harness.Version1Commit)
	id := n.sendReleasedPayment("10", "credited")
	n.applyAction(n.Kill, n.ListNodes())
	n.requireStartFromOwnData(n.Network.Network, n.ListNodes())
	require.NoError(t, n.changeProtocolVersion(protocol.Version2))
	n.WaitUntilDrained(n.ListNodes())

	receiptFile := filepath.Join(n.Path, "receipt.json")
	arguments := []string{"receipt", "--from", "10", "--id", id, "--output", receiptFile}
	_, stderr, exitCode := harness.RunCommand(n.NewContext(), arguments...)
	require.Equal(t, 1, exitCode, stderr)
	require.Regexp(t, "protocol version 1.*--disclose-blocks", stderr)
	require.NoFileExists(t, receiptFile)

	runCurrent(t, append(arguments, "--disclose-blocks")...)
	require.Contains(t, runCurrent(t, "receipt", "verify", receiptFile, "--json"), `"credited"`)
}
