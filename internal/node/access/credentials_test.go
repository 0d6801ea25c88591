package access

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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
	require.ErrorContains(t, RemoveCredential(path, "absent"), "no credential named")

	const addedCount = 16
	var changes errgroup.Group
	for index := range addedCount {
		changes.Go(func() error { return AddCredential(path, fmt.Sprint(index), Scope{Submit: true}, GenerateToken()) })
	}
	changes.Go(func() error { return RemoveCredential(path, "revoked") })
	require.NoError(t, changes.Wait())
	credentials, err := ReadCredentials(path)
	require.NoError(t, err)
	require.Len(t, credentials, addedCount)
	for _, credential := range credentials {
		require.Equal(t, Scope{Submit: true}, credential.Scope)
	}
}
