package netdir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddingAKeyKeepsTheOwnerOfTheFile(t *testing.T) {
	const userID = 54321
	path := filepath.Join(t.TempDir(), OwnerKeysFile)
	require.NoError(t, appendPrivateText(path, nil))
	if err := os.Chown(path, userID, userID); err != nil {
		t.Skipf("this test needs root: %v", err)
	}
	require.NoError(t, appendPrivateText(path, []byte("\n")))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.Equal(t, []uint32{userID, userID}, []uint32{status.Uid, status.Gid})
}
