package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		t.Run(fmt.Sprintf("closed=%t", isClosed), func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			require.NoError(t, err)
			_, err = writer.Write(make([]byte, capacity))
			require.NoError(t, err)
			if isClosed {
				require.NoError(t, reader.Close())
			}
			config := testcluster.RequireSuccess(t, "config", "--shards", "1", "--replicas", "1", "--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)), "127.0.0.1")
			configPath := filepath.Join(t.TempDir(), "cluster.toml")
			require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
			node := exec.CommandContext(testcluster.NewContext(t), testcluster.GetBinary(t), "node", "--config", configPath, "--id", "1", "--identity-dir", t.TempDir(), "--data-dir", t.TempDir())
			node.Stderr = writer
			require.NoError(t, node.Start())

			testcluster.RequireSuccess(t, "init", "--config", configPath)
			require.NoError(t, node.Process.Signal(syscall.SIGTERM))
			require.NoError(t, node.Wait())
		})
	}
}
