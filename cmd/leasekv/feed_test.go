package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
)

func TestCheckpointNamesAPositionBeforeTheFirstRecordIsPrinted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	crashed := feedPrinter{checkpointPath: path, output: io.Discard, checkpoint: checkpointFile{client.FeedCheckpoint{0: client.FeedOldest}}, saveTime: time.Now()}
	require.NoError(t, crashed.printBatch(&client.FeedBatch{Entries: []client.FeedEntry{{ID: "7-40", Data: []byte("{}")}}, Cursor: "7-40"}))
	restarted := feedPrinter{checkpointPath: path}
	require.NoError(t, restarted.loadCheckpoint())
	require.Equal(t, client.FeedCheckpoint{0: "7-39"}, restarted.checkpoint.Cursors)
}

func TestFeedContinuesAFileOnANewLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{": "{}\n{\n"} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, (&feedPrinter{output: file}).endPartialLine())
		require.NoError(t, file.Close())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
