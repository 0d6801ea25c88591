package harness

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// MountFileSystem mounts an empty file system of sizeBytes at path until the test ends. It skips the test if that is not permitted.
func MountFileSystem(t testing.TB, path string, sizeBytes int) {
	t.Helper()
	err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size="+strconv.Itoa(sizeBytes))
	if errors.Is(err, os.ErrPermission) {
		t.Skipf("mounting a small file system needs CAP_SYS_ADMIN: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
}
