package netdir

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

func TestKeyIsAddedToALinkedUTF16File(t *testing.T) {
	directory, target, oldKey, newKey := t.TempDir(), filepath.Join(t.TempDir(), "keys"), GenerateKey(), GenerateKey()
	content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(fmt.Appendf(nil, "7,%x", oldKey[:]))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(target, content, config.PrivateFileMode))
	require.NoError(t, os.Symlink(target, filepath.Join(directory, OwnerKeysFile)))
	keyring, err := OpenKeyring(directory)
	require.NoError(t, err)
	require.NoError(t, keyring.AddOwnerKeys(OwnerKey{7, newKey}))
	keyring, err = OpenKeyring(directory)
	require.NoError(t, err)
	require.Equal(t, []PrivateKey{newKey, oldKey}, keyring.ListOwnerKeys(7))
	_, err = os.Readlink(filepath.Join(directory, OwnerKeysFile))
	require.NoError(t, err)
}

func TestShortWriteLeavesNoPartialKey(t *testing.T) {
	const childVariable = "CAIRN_TEST_SHORT_WRITE"
	if os.Getenv(childVariable) == "" { // The limit would also apply to the log file of "go test".
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	directory, key := t.TempDir(), GenerateKey()
	keyring, err := OpenKeyring(directory)
	require.NoError(t, err)
	require.NoError(t, keyring.AddOwnerKeys(OwnerKey{7, key}))
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	limitFileSize := func(size uint64) {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: size, Max: original.Max}))
	}
	defer limitFileSize(original.Cur)

	limitFileSize(100)
	require.Error(t, keyring.AddOwnerKeys(OwnerKey{7, GenerateKey()}))
	keyring, err = OpenKeyring(directory)
	require.NoError(t, err)
	require.Equal(t, []PrivateKey{key}, keyring.ListOwnerKeys(7))

	limitFileSize(30)
	require.Error(t, WriteKeyFile(filepath.Join(directory, "new.key"), key))
	require.NoFileExists(t, filepath.Join(directory, "new.key"))
}
