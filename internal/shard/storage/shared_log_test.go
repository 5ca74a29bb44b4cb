package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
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

// labelHookDirectory runs beforeLabel between the scan of the files and the read of the label.
type labelHookDirectory struct {
	vfs.Directory
	beforeLabel func()
}

func (d labelHookDirectory) GetLabel() ([]byte, error) {
	d.beforeLabel()
	return d.Directory.GetLabel()
}

func TestSharedLogIsReadBesideItsWriterWithoutABootRecord(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		disk := vfs.NewMemory(1)
		log, err := CreateSharedLog(SharedLogOptions{FS: disk, ParentDirectory: "service", ID: 1, FileSize: 64 * vfs.BlockSize})
		require.NoError(t, err)
		require.NoError(t, log.AddRecord(&grant.Terms{ID: 1, DirectoryID: "node", OpeningBatch: 1}, grant.Checkpoint{}, 1, []byte("record")))
		require.NoError(t, log.WriteBatch())
		reader := sharedReader{reference: log.GetReference(), directoryID: "node"}
		if isDamaged {
			disk.FlipBit(reader.reference.Path, sharedFileNames[1], 8*(firstBatchOffset+vfs.BlockSize+50))
		}
		require.NoError(t, reader.openLog(disk, reader.reference.Path))
		reader.bootRecord, reader.directory = nil, labelHookDirectory{reader.directory, func() {
			require.NoError(t, log.WriteBatch())
			log.RenewLabel()
		}}
		scan, err := reader.readItems()
		require.NoError(t, err)
		if isDamaged {
			require.ErrorContains(t, scan.damage, "checksum mismatch")
		} else {
			require.NoError(t, scan.damage)
			require.Len(t, scan.items, 1)
		}
	}
}

func TestDamagedBatchOfASharedLogHidesNoLaterOne(t *testing.T) {
	const batchCount = 5
	for _, isRebooted := range []bool{false, true} {
		// The first batch of the cycle is the empty one of CreateSharedLog.
		for damagedBatch := range batchCount + 1 {
			disk := vfs.NewMemory(1)
			log, err := CreateSharedLog(SharedLogOptions{FS: disk, ParentDirectory: "service", ID: 1, FileSize: 64 * vfs.BlockSize})
			require.NoError(t, err)
			var expected, actual []raft.Index
			for index := raft.Index(1); index <= batchCount; index++ {
				require.NoError(t, log.AddRecord(&grant.Terms{ID: 1, DirectoryID: "node", OpeningBatch: 1}, grant.Checkpoint{}, index, []byte("record")))
				require.NoError(t, log.WriteBatch())
				if int(index) != damagedBatch {
					expected = append(expected, index)
				}
			}
			if isRebooted {
				disk.Reboot()
			}
			reader := sharedReader{reference: log.GetReference(), directoryID: "node"}
			disk.FlipBit(reader.reference.Path, sharedFileNames[1], 8*(firstBatchOffset+damagedBatch*vfs.BlockSize+50))
			require.NoError(t, reader.openLog(disk, reader.reference.Path))
			scan, err := reader.readItems()
			require.NoError(t, err)
			require.ErrorIs(t, scan.damage, ErrCorrupt)
			for _, item := range scan.listItems() {
				actual = append(actual, item.lastIndex)
			}
			require.Equal(t, expected, actual, "damaged batch %d, rebooted: %v", damagedBatch, isRebooted)
		}
	}
}
