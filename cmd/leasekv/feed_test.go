package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/client"
)

func newTestPrinter(t *testing.T, writer io.Writer, cursor string) *feedPrinter {
	output, err := openFeedOutput(writer)
	require.NoError(t, err)
	p := &feedPrinter{
		checkpointPath: filepath.Join(t.TempDir(), "checkpoint.json"), output: output, printedCursors: map[int]string{},
		checkpoint: checkpointFile{client.FeedCheckpoint{0: cursor}}, isChanged: true, confirmTime: time.Now(),
	}
	require.NoError(t, p.saveCheckpoint())
	return p
}

func newTestBatch(id string) *client.FeedBatch {
	return &client.FeedBatch{Entries: []client.FeedEntry{{ID: id, Data: []byte("{}")}}, Cursor: id}
}

func requireSavedCursor(t *testing.T, p *feedPrinter, expected string) {
	t.Helper()
	restarted := feedPrinter{checkpointPath: p.checkpointPath}
	require.NoError(t, restarted.loadCheckpoint())
	require.Equal(t, client.FeedCheckpoint{0: expected}, restarted.checkpoint.Cursors)
}

func TestCheckpointNamesAPositionBeforeTheFirstRecordIsPrinted(t *testing.T) {
	p := newTestPrinter(t, io.Discard, client.FeedOldest)
	require.NoError(t, p.printBatch(newTestBatch("7-40")))
	requireSavedCursor(t, p, "7-39")
}

func TestCheckpointCoversOnlyTheRecordsThatWereRead(t *testing.T) {
	for name, createPair := range map[string]func() ([2]int, error){
		"pipe":        func() (pair [2]int, err error) { return pair, unix.Pipe2(pair[:], unix.O_CLOEXEC) },
		"Unix socket": func() ([2]int, error) { return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			pair, err := createPair()
			require.NoError(t, err)
			consumer, output := os.NewFile(uintptr(pair[0]), "consumer"), os.NewFile(uintptr(pair[1]), "output")
			defer output.Close()
			p := newTestPrinter(t, output, "7-39")
			require.NoError(t, p.printBatch(newTestBatch("7-40")))
			for _, step := range []struct {
				readSize int64
				expected string
			}{{0, "7-39"}, {p.output.writtenSize - 1, "7-39"}, {1, "7-40"}} {
				_, err = io.CopyN(io.Discard, consumer, step.readSize)
				require.NoError(t, errors.Join(err, p.advanceCheckpoint()))
				requireSavedCursor(t, p, step.expected)
			}
			require.NoError(t, errors.Join(p.printBatch(newTestBatch("7-41")), consumer.Close()))
			require.ErrorIs(t, p.waitForDelivery(t.Context()), errOutputClosed)
			requireSavedCursor(t, p, "7-40")
		})
	}
}

func TestCheckpointRefusesAnOutputThatCannotConfirmARead(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(descriptor), "socket")
	defer socket.Close()
	p := newTestPrinter(t, socket, "7-39")
	require.ErrorIs(t, p.printBatch(newTestBatch("7-40")), errOutputUnconfirmable)
	require.NoError(t, p.waitForDelivery(t.Context()))
	requireSavedCursor(t, p, "7-39")
}

func TestFeedContinuesAFileOnANewLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{": "{}\n{\n"} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		_, err = openFeedOutput(file)
		require.NoError(t, errors.Join(err, file.Close()))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
