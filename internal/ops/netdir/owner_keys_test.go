package netdir

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

func TestOwnerKeysSavedByASpreadsheetReadTheSame(t *testing.T) {
	directory, key := t.TempDir(), GenerateKey()
	for _, format := range []string{"7;%x\r\n;\r\n", "7\t%x", `"7","%x",`, "7 | cairn-private-key:%x"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, OwnerKeysFile), fmt.Appendf(nil, format, key[:]), config.PrivateFileMode))
		keyring, err := OpenKeyring(directory)
		require.NoError(t, err, format)
		require.Equal(t, []PrivateKey{key}, keyring.ListOwnerKeys(7))
	}
}
