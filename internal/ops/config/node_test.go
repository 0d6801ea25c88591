package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func loadText(t *testing.T, directory, text string) (Node, error) {
	t.Helper()
	path := filepath.Join(directory, "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), PublicFileMode))
	return LoadNode(path)
}

func TestEmptyFileGivesSafeDefaults(t *testing.T) {
	directory := t.TempDir()
	node, err := loadText(t, directory, "")
	require.NoError(t, err)
	for _, address := range []string{node.Peer.Listen, node.API.Listen, node.Admin.Listen} {
		require.True(t, strings.HasPrefix(address, "127.0.0.1:"), address)
	}
	require.False(t, node.Testing.FaultInjection)
	require.False(t, node.History.PruneWithoutArchive)
	require.Equal(t, filepath.Join(directory, "data"), node.DataDirectory)
	require.Empty(t, node.Testing.TraceFile)
}

func TestSavedFileLoadsInEveryWindowsEncoding(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "config.toml")
	original := DefaultNode()
	original.DataDirectory = "données"
	original.Partitions = []protocol.PartitionID{1, 3}
	original.Tuning.Set("replica.interval", "5ms")
	require.NoError(t, original.Save(path))
	expected, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, original.Partitions, expected.Partitions)
	require.Equal(t, original.Tuning, expected.Tuning)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(text), "# The partitions that this node hosts.")
	require.Contains(t, string(text), "partitions = [1, 3]")

	for _, textEncoding := range []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		encoded, err := textEncoding.NewEncoder().String(strings.ReplaceAll(string(text), "\n", "\r\n"))
		require.NoError(t, err)
		actual, err := loadText(t, directory, encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"\n[peer]\nlisen = 'x'":                                `line 3: unknown key "peer.lisen"`,
		`data_directory = "C:\cairn"`:                          "line 1",
		"key_file = 'data/node.key'":                           "inside data_directory",
		"memory_limit = 'much'":                                `invalid size "much"`,
		"memory_limit = '1MiB'":                                "expected at least 64 MiB",
		"partitions = [1, 1]":                                  "duplicate",
		"[admin]\nlisten = '7402'":                             "admin.listen",
		"[api]\ntls_key_file = 'key.pem'":                      "api.tls_certificate_file is empty",
		"[history]\narchive_quorum = 0":                        "history.archive_quorum is 0",
		"archive = true\nhistory.prune_without_archive = true": "an archive never prunes",
		"archive = true\ntrusted_epoch_file = 'epoch.json'":    "trusted_epoch_file is set, but an archive",
	} {
		_, err := loadText(t, t.TempDir(), text)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "config.toml")
	}
}

func TestByteSizeRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := ByteSize(rapid.Int64Range(0, 1<<50).Draw(t, "size"))
		var actual ByteSize
		require.NoError(t, actual.Set(expected.String()))
		require.Equal(t, expected, actual)
	})
}

func FuzzDecodeNode(f *testing.F) {
	f.Add("partitions = [0]\n[tuning]\nstore.cache_bytes = 1")
	f.Fuzz(func(_ *testing.T, text string) {
		node := DefaultNode()
		if decodeTOML([]byte(text), &node) == nil && node.Validate() == nil {
			_ = node.Tuning.ApplyToFields(&testOptions{})
		}
	})
}
