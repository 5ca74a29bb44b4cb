package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// FuzzDamagedSharedLog overwrites part of a shared log. The reader must return every record or report damage.
// Only without a boot record may the last batch look torn. With corrected checksums, the reader must not fail.
func FuzzDamagedSharedLog(f *testing.F) {
	const batchCount = 3
	for fileIndex := range uint8(len(sharedFileNames)) {
		for blockIndex := range uint16(batchCount + 2) {
			f.Add(fileIndex, blockIndex*vfs.BlockSize, make([]byte, vfs.SectorSize), false, false)
			f.Add(fileIndex, blockIndex*vfs.BlockSize+40, []byte{0xff}, true, blockIndex%2 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte, hasBootRecord, hasValidChecksums bool) {
		disk := vfs.NewMemory(1)
		log, err := CreateSharedLog(SharedLogOptions{FS: disk, ParentDirectory: "service", ID: 1, FileSize: 8 * vfs.BlockSize})
		require.NoError(t, err)
		var expected [][]byte
		for index := range batchCount {
			expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, 300*index+1))
			require.NoError(t, log.AddRecord(&grant.Terms{ID: 1, DirectoryID: "node", OpeningBatch: 1}, grant.Checkpoint{}, raft.Index(index+1), expected[index]))
			require.NoError(t, log.WriteBatch())
		}
		reader := sharedReader{reference: log.GetReference(), directoryID: "node"}
		contents := disk.GetContents(reader.reference.Path, sharedFileNames[int(fileIndex)%len(sharedFileNames)])
		copy(contents[int(offset)%len(contents):], data[:min(len(data), vfs.SectorSize)])
		if hasValidChecksums {
			rewriteSectorChecksums(contents)
		}
		require.NoError(t, reader.openLog(disk, reader.reference.Path))
		if !hasBootRecord {
			reader.bootRecord = nil
		}
		scan, err := reader.readItems()
		require.NoError(t, err)
		if hasValidChecksums || scan.damage != nil {
			return
		}
		var actual [][]byte
		for _, item := range scan.items {
			actual = append(actual, item.record)
		}
		if !hasBootRecord && len(actual) < batchCount {
			expected = expected[:batchCount-1]
		}
		require.Equal(t, expected, actual)
	})
}
