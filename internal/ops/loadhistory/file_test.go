package loadhistory

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
		for countRecords() <= run*recordCount {
			time.Sleep(writeInterval)
		}
		require.NoError(t, writer.Close())
		require.Equal(t, (run+1)*recordCount, countRecords())
	}
}

func TestAppendDoesNotWaitForTheFile(t *testing.T) {
	const recordCount = 20_000
	source, file := io.Pipe()
	writer := newWriter(file)
	for index := range recordCount {
		writer.Append(Record{End: &End{Time: int64(index)}})
	}
	closeErrors := make(chan error)
	go func() { closeErrors <- writer.Close() }()
	var count int64
	require.NoError(t, Read(source, func(record Record) error {
		require.Equal(t, count, record.End.Time)
		count++
		return nil
	}))
	require.EqualValues(t, recordCount, count)
	require.NoError(t, <-closeErrors)
}

func TestCloseReportsAFailedWrite(t *testing.T) {
	source, file := io.Pipe()
	require.NoError(t, source.Close())
	writer := newWriter(file)
	writer.Append(Record{End: &End{}})
	require.ErrorIs(t, writer.Close(), io.ErrClosedPipe)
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
