package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRecordIsOverwrittenIfNoFileCanBeCreated(t *testing.T) {
	// The name of a temporary file would be too long.
	path := filepath.Join(t.TempDir(), strings.Repeat("n", unix.NAME_MAX))
	require.NoError(t, os.WriteFile(path, []byte("outdated record"), 0o600))
	n := &node{logger: slog.New(slog.DiscardHandler)}
	n.newRecordFile(path).storeContent([]byte("current"))
	require.NoError(t, n.closeFunctions[0]())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "current", string(actual))
}

func TestOverdueRecordCountsAsFailed(t *testing.T) {
	n := &node{logger: slog.New(slog.DiscardHandler)}
	file, barrier := n.newRecordFile("record"), make(chan struct{})
	earlierTime := time.Now()
	file.scheduleWrite(func() error {
		barrier <- struct{}{}
		<-barrier
		return nil
	})
	<-barrier
	require.NoError(t, file.checkWrites(earlierTime))
	require.ErrorContains(t, file.checkWrites(time.Now().Add(maxRecordWriteDuration)), "has not completed")
	close(barrier)
	require.NoError(t, n.closeFunctions[0]())
	require.NoError(t, file.checkWrites(time.Now().Add(maxRecordWriteDuration)))
}
