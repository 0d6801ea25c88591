package clientapi

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
)

func skipWithoutPython(t *testing.T) {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import cryptography").Run(); err != nil {
		t.Skipf("python3 with the cryptography package is not installed: %v", err)
	}
}

func TestPythonExampleReportsUnknownEffects(t *testing.T) {
	skipWithoutPython(t)
	output, err := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/python/pay_test.py").CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestPythonExamplePays(t *testing.T) {
	skipWithoutPython(t)
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	key, err := n.keyring.ListOwnerKeys(1)[0].MarshalText()
	require.NoError(t, err)
	arguments := []string{
		"../../examples/python/pay.py", "--key-file", writeFile(t, string(key)),
		"--sender", "1", "--recipient", "0", "--amount", "1250", "--reference", "café",
	}
	// The archive accepts no operation, and names validators.
	for _, node := range append(n.ListArchiveNodes(), n.ListValidatorNodes()[0]) {
		arguments = append(arguments, "--url", "http://"+node.Addresses.API)
		output, err := exec.CommandContext(n.ctx, "python3", arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		id := regexp.MustCompile(`(\S+) STATUS_CREDITED`).FindSubmatch(output)[1]
		arguments = append(arguments, "--id", string(id))
	}
	n.waitUntilDrained()
	n.requireReport("chain show 0 --min-height 1", 0, `{"balance": "101250"}`)
}
