package access

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestPayerCommandsWithATokenForOneChain(t *testing.T) {
	n := startExposedNetwork(t, func(options *localnet.Options) {
		useOneValidator(options)
		options.Spec.RelayChains = []protocol.ChainID{50}
	})
	token := n.issueToken("shop", "submit,read:1")
	require.NoError(t, os.WriteFile(filepath.Join(n.Path, "api.token"), []byte(token), 0o600))
	path := filepath.Join(t.TempDir(), "payroll.csv")
	require.NoError(t, os.WriteFile(path, []byte("to,amount\n2,5\n3,6\n"), 0o600))
	_, stderr, exitCode := harness.RunCommand(n.ctx, "payroll", path, "--from", "1", "--network", n.Path)
	assert.Zero(t, exitCode, stderr)
	require.NoError(t, os.WriteFile(path, []byte("to,amount,via\n2,5,50\n"), 0o600))
	_, stderr, exitCode = harness.RunCommand(n.ctx, "payroll", path, "--from", "1", "--dry-run", "--network", n.Path)
	assert.Zero(t, exitCode, stderr)
	assert.Contains(t, stderr, "were not checked")
	_, stderr, exitCode = harness.RunCommand(n.ctx, "delivery", "explain", "--chain", "1", "--network", n.Path)
	assert.Equal(t, 1, exitCode)
	assert.Contains(t, stderr, "lacks the permission read-all")
}
