package access

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestScopeParsing(t *testing.T) {
	var scope Scope
	require.NoError(t, scope.UnmarshalText([]byte("read:18446744073709551615, Submit,read:010,read:10")))
	require.Equal(t, "submit,read:10,read:18446744073709551615", scope.String())
	for _, text := range []string{"", "read", "read:", "read:-1", "7", "submit,,operate", "admin"} {
		require.ErrorContains(t, scope.UnmarshalText([]byte(text)), "expected submit, read:CHAIN", text)
	}
}

func TestConcurrentChangesAreAllKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	require.NoError(t, AddCredential(path, "revoked", FullScope(), GenerateToken()))
	require.ErrorContains(t, AddCredential(path, "revoked", FullScope(), GenerateToken()), "already exists")
	require.ErrorContains(t, AddCredential(path, "two words", FullScope(), GenerateToken()), "credential name")
	_, err := RemoveCredential(path, "absent")
	require.ErrorContains(t, err, "no credential named")

	const addedCount = 16
	var changes errgroup.Group
	for index := range addedCount {
		changes.Go(func() error { return AddCredential(path, fmt.Sprint(index), Scope{Submit: true}, GenerateToken()) })
	}
	changes.Go(func() error {
		_, err := RemoveCredential(path, "revoked")
		return err
	})
	require.NoError(t, changes.Wait())
	credentials, err := ReadCredentials(path)
	require.NoError(t, err)
	require.Len(t, credentials, addedCount)
	for _, credential := range credentials {
		require.Equal(t, Scope{Submit: true}, credential.Scope)
	}
}

func TestAdminCredentialLeavesTheCredentialsFileUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	require.NoError(t, AddCredential(path, "shop", FullScope(), "shop"))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	guard, err := NewGuard(Files{Credentials: path}, nil)
	require.NoError(t, err)

	admin := Credential{Name: "admin", Scope: Scope{Admin: protocol.PublicKey{1}}, TokenHash: hashToken("admin")}
	require.ErrorContains(t, AddCredential(path, "shop", admin.Scope, "admin"), "already exists")
	require.NoError(t, AddCredential(path, admin.Name, admin.Scope, "admin"))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
	require.NoError(t, guard.ReloadCredentials())
	require.True(t, guard.isAccepted(admin))

	require.NoError(t, os.WriteFile(path, []byte("invalid"), 0o600))
	require.Error(t, guard.ReloadCredentials())
	require.True(t, guard.isAccepted(admin), "its entry is intact")
	require.NoError(t, os.WriteFile(path, expected, 0o600))

	changedFile, err := RemoveCredential(path, admin.Name)
	require.NoError(t, err)
	require.Equal(t, "credentials.admin.toml", filepath.Base(changedFile))
	require.NoError(t, guard.ReloadCredentials())
	require.False(t, guard.isAccepted(admin))
}

// A coordinator writes the credentials file, and does not know a validator's admin file.
func TestNameInBothFilesDoesNotStopAStart(t *testing.T) {
	path, sharedPath := filepath.Join(t.TempDir(), "credentials.toml"), filepath.Join(t.TempDir(), "credentials.toml")
	require.NoError(t, AddCredential(path, "ops", Scope{Admin: protocol.PublicKey{1}}, "admin"))
	require.NoError(t, AddCredential(sharedPath, "ops", FullScope(), "shared"))
	require.NoError(t, os.Rename(sharedPath, path))
	guard, err := NewGuard(Files{Credentials: path}, nil)
	require.NoError(t, err)
	require.Len(t, guard.tokenCallers, 2)

	_, err = RemoveCredential(path, "ops")
	require.ErrorContains(t, err, "repeat the command")
	_, err = RemoveCredential(path, "ops")
	require.NoError(t, err)
	require.NoError(t, guard.ReloadCredentials())
	require.Empty(t, guard.tokenCallers)
}
