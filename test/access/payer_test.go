package access

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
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
	assert.NotContains(t, stderr, "were not checked", "the payer's own partition knows the congested relays")
	_, stderr, exitCode = harness.RunCommand(n.ctx, "delivery", "explain", "--chain", "1", "--network", n.Path)
	assert.Equal(t, 1, exitCode)
	assert.Contains(t, stderr, "lacks the permission read-all")
}

func TestPayerLooksUpItsOwnPayroll(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	n.issueToken("api", "submit,read:1")
	path := filepath.Join(t.TempDir(), "payroll.csv")
	require.NoError(t, os.WriteFile(path, []byte("to,amount\n2,5\n3,6\n"), 0o600))
	flags := " --from 1 --id " + protocol.ComposeOperationID(protocol.NewTimestamp(time.Now()), [16]byte{15: 1}).String()
	n.requireCommand("payroll " + path + flags)

	t.Run("receipt", func(t *testing.T) {
		stdout, stderr, exitCode := harness.RunCommand(n.ctx, append(strings.Fields("receipt"+flags), "--network", n.Path)...)
		require.Zero(t, exitCode, stderr)
		require.Regexp(t, `(?s)status\s+credited.*leg 0.*to chain 2.*: credited.*received.*leg 1.*to chain 3.*: credited.*received`, stdout)
	})
	t.Run("dry run", func(t *testing.T) {
		arguments := append(strings.Fields("payroll --dry-run"+flags), path, "--network", n.Path)
		_, stderr, exitCode := harness.RunCommand(n.ctx, arguments...)
		require.Zero(t, exitCode, stderr)
		require.Contains(t, stderr, "has already been sent")
		require.NoError(t, os.WriteFile(path, []byte("to,amount\n2,5\n3,7\n"), 0o600))
		_, stderr, _ = harness.RunCommand(n.ctx, arguments...)
		require.Contains(t, stderr, "was used with other fields")
	})
}

func TestSubmitOnlyTokenPaysWithSeveralKeysInTheKeyring(t *testing.T) {
	n := startExposedNetwork(t, nil)
	n.issueToken("api", "submit")
	for range 2 { // The command adds its new key before it signs, so the newest key is not the owner.
		n.requireCommand("chain change-owner 1")
		require.Contains(t, n.requireCommand("pay --from 1 --to 2 --amount 5 --wait credited"), "credited")
	}
}

func TestMerchantCapturesAHoldWithoutReadingItsPayer(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	payer, merchant := n.newClient(n.issueToken("payer", "submit")), n.newClient(n.issueToken("merchant", "submit,read:2"))
	resolver, options := n.keyring.ListOwnerKeys(2)[0].NewSigner(), client.SubmitOptions{Wait: client.WaitCredited}
	var results []client.Result
	var holds []*client.Operation
	for range 2 {
		hold := client.NewHold(1, resolver.PublicKey(), time.Now().Add(time.Hour), client.Leg{Recipient: 2, Amount: 9, Reference: []byte("order-1")})
		hold.Idempotency = client.NewIdempotency("order-1")
		result, err := payer.Submit(n.ctx, n.signOperation(hold), options)
		require.NoError(t, err)
		results, holds = append(results, result), append(holds, hold)
	}
	require.True(t, results[1].IsRepeat())
	require.Equal(t, holds[0].ID, results[1].FirstID)

	capture := client.NewCapture(1, holds[0].ID, 7)
	merchant.SignOperation(capture, resolver)
	result, err := merchant.Submit(n.ctx, capture, options)
	require.NoError(t, err)
	require.Equal(t, client.StatusCredited, result.Status)
	require.Equal(t, []client.Leg{{Recipient: 2, Amount: 7, Reference: []byte("order-1")}}, result.Payout)

	for chain, isAllowed := range map[client.ChainID]bool{1: false, 2: true} {
		var found []*cairnv1.StatementRow
		_, err := merchant.StreamStatementRows(n.ctx, chain, client.StatementOptions{Reference: []byte("order-1")}, func(rows []*cairnv1.StatementRow) error {
			found = append(found, rows...)
			return nil
		})
		require.Equal(t, !isAllowed, errors.Is(err, client.ErrPermissionDenied), err)
		require.Equal(t, isAllowed, len(found) == 1)
	}
}
