package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestSharedLogDistinguishesItsPausedWriteFromAForeignOne(t *testing.T) {
	disk := vfs.NewMemory(1)
	log, err := CreateSharedLog(SharedLogOptions{FS: disk, ParentDirectory: "service", ID: 1, FileSize: 8 * vfs.BlockSize})
	require.NoError(t, err)
	write, err := log.BeginBatch()
	require.NoError(t, err)
	verifyAfterLateWrite := func() error {
		disk.AdvanceClock(time.Second)
		require.NoError(t, write.File.WriteDurably(write.Data, write.Offset))
		return log.VerifyFiles()
	}
	require.NoError(t, verifyAfterLateWrite())
	require.NoError(t, log.FinishBatch(write, nil))
	require.NoError(t, log.VerifyFiles())
	require.ErrorContains(t, verifyAfterLateWrite(), "another program")
}
