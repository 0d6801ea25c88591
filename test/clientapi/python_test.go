package clientapi

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

func TestPythonExamplesAgainstScriptedNodes(t *testing.T) {
	skipWithoutPython(t)
	for _, name := range []string{"pay_test.py", "wallet_test.py"} {
		output, err := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/python/"+name).CombinedOutput()
		require.NoError(t, err, string(output))
	}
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

func TestPythonWalletRunsACheckout(t *testing.T) {
	skipWithoutPython(t)
	n := startNetwork(t, useAccountRules)
	key, err := n.keyring.ListOwnerKeys(1)[0].MarshalText()
	require.NoError(t, err)
	arguments := []string{
		"-B", "../../examples/python/wallet.py", "--network", n.Path, "--database", filepath.Join(t.TempDir(), "wallet.sqlite"),
		"--treasury", "1", "--treasury-key-file", writeFile(t, string(key)),
	}
	// The second run resumes the feed of the first.
	for _, user := range []int{500, 600} {
		var stderr strings.Builder
		command := exec.CommandContext(n.ctx, "python3", append(arguments, "--user", fmt.Sprint(user), "--merchant", fmt.Sprint(user+1))...)
		command.Stderr = &stderr
		output, err := command.Output()
		require.NoError(t, err, "%s%s", output, &stderr)
		for _, step := range []string{"deposit", "capture"} {
			first := regexp.MustCompile(`\n(` + step + ` [0-9a-f-]{36})`).FindSubmatch(output)[1]
			require.Contains(t, string(output), "repeated "+string(first))
		}
		require.Equal(t, fmt.Sprintf(`feed: chain %[1]d credit 5000 deposit-%[1]d-1
feed: chain %[1]d debit 1500 order-%[1]d-1
feed: chain %[1]d debit 45 order-%[1]d-1
feed: chain %[2]d credit 1500 order-%[1]d-1
feed: chain %[2]d debit 500 order-%[1]d-1
feed: chain %[1]d credit 500 order-%[1]d-1
`, user, user+1), string(regexp.MustCompile(`(?s)feed: .*`).Find(output)))
		n.requireReport(fmt.Sprint("chain show ", user), 0, `{"balance": "3955", "held": "0"}`)
	}
}
