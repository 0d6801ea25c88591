package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogReaderDelaysOneLineAndLearnsOfTheDroppedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const droppedCount = 10
		reader, writer := io.Pipe()
		output := &logOutput{queue: make(chan logLine, maxQueuedLines)}
		defer close(output.queue)
		go output.writeLines(writer)

		start := time.Now()
		for index := range 1 + maxQueuedLines + droppedCount {
			fmt.Fprintln(output, index)
		}
		require.Equal(t, logWriteTimeout, time.Since(start))

		lines := bufio.NewScanner(reader)
		for index := range 1 + maxQueuedLines {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprint(index), lines.Text())
		}
		require.True(t, lines.Scan())
		require.True(t, strings.HasSuffix(lines.Text(), fmt.Sprint("count=", droppedCount)), lines.Text())
	})
}
