package cli

import (
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

func TestNoCommandOverwritesAKeyFile(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "node.key"), netdir.GenerateKey()
	require.NoError(t, netdir.WriteKeyFile(path, key))
	lines := []string{"snapshot export"}
	for line := range outputFlags {
		lines = append(lines, strings.Replace(line, "statement", "statement 1", 1))
	}
	for _, line := range lines {
		var stderr strings.Builder
		assert.Equal(t, 1, Run(t.Context(), append(strings.Fields(line), path), io.Discard, &stderr))
		assert.Contains(t, stderr.String(), path+" exists and is not", line)
	}
	actual, err := netdir.ReadKeyFile(path)
	require.NoError(t, err)
	require.Equal(t, key, actual)
}

func TestEveryOutputFlagHasAFileKind(t *testing.T) {
	// A flag for a "new `file`" never replaces one.
	outputUsage := regexp.MustCompile("write .*`file`|`file` .*(write|append|keep)")
	for pending := []*cobra.Command{newRootCommand("")}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		pending[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if outputUsage.MatchString(flag.Usage) && !strings.Contains(flag.Usage, "new `file`") {
				assert.Contains(t, outputFlags, strings.TrimPrefix(pending[0].CommandPath(), "cairn ")+" --"+flag.Name)
			}
		})
	}
}
