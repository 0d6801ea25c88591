package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelativeDataRootIsRefused(t *testing.T) {
	directory := t.TempDir()
	hostsPath, networkPath := filepath.Join(directory, "hosts.txt"), filepath.Join(directory, "network")
	require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.0.1\n"), 0o600))
	var stderr strings.Builder
	arguments := []string{"deploy", "generate", "--test-network", "--network", networkPath, "--hosts", hostsPath, "--data-root", "mnt/disk"}
	require.Equal(t, 1, Run(t.Context(), arguments, io.Discard, &stderr))
	require.Contains(t, stderr.String(), "expected an absolute path")
	require.NoDirExists(t, networkPath)
}
