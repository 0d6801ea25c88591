package loadhistory

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestFileIsReadableBeforeAndAfterClose(t *testing.T) {
	const recordCount = 8000
	path := filepath.Join(t.TempDir(), "history.jsonl")
	expected := Record{Payment: &Payment{Sender: protocol.AdminChain - 1, Via: new(protocol.ChainID), Status: "sent"}}
	countRecords := func() (count int) {
		require.NoError(t, ReadFile(path, func(record Record) error {
			require.Equal(t, expected, record)
			count++
			return nil
		}))
		return count
	}
	for run := range 2 {
		writer, err := OpenWriter(path)
		require.NoError(t, err)
		for range recordCount {
			writer.Append(expected)
		}
		require.Greater(t, countRecords(), run*recordCount)
		require.NoError(t, writer.Close())
		require.Equal(t, (run+1)*recordCount, countRecords())
	}
}

func TestReadNamesInvalidLine(t *testing.T) {
	for _, line := range []string{`{"payment":`, `{"vote":{}}`, `{"start":{"version":2}}`} {
		require.ErrorContains(t, Read(strings.NewReader("\n"+line), func(Record) error { return nil }), "line 2")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(`{"start":{"version":1}}` + "\n" + `{"payment":{"sender":1,"via":2}}`)
	f.Fuzz(func(t *testing.T, text string) {
		_ = Read(strings.NewReader(text), func(record Record) error {
			require.NotZero(t, record)
			return nil
		})
	})
}
