package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, line := NewWriter(output), strings.Repeat("x", maxQueueSize/4-1)+"\n"
		for range 8 {
			_, _ = io.WriteString(writer, line)
			synctest.Wait()
		}
		writer.WaitUntilEmpty(time.Second)
		go func() {
			writer.WaitUntilEmpty(time.Second)
			output.Close()
		}()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		report, found := strings.CutPrefix(string(actual), strings.Repeat(line, 5))
		require.True(t, found)
		require.Regexp(t, "^level=WARN .* count=3\n$", report)
	})
}
