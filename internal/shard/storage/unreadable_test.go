package storage

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// readFault fails the next count reads that overlap the bytes from start to end of one inode.
type readFault struct {
	inode      uint64
	start, end int64
	count      int
}

type faultyFile struct {
	vfs.File
	fault *readFault
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	attributes, _ := f.Stat()
	if attributes.Inode == f.fault.inode && offset < f.fault.end && f.fault.start < offset+int64(len(buffer)) && f.fault.count > 0 {
		f.fault.count--
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func newNodeWithReadFault(t *testing.T, fault *readFault) *testNode {
	node := newMemoryNode(t, 1)
	node.options.SegmentSize = DefaultSegmentSize
	require.NoError(t, node.restartIntact())
	for range 5 {
		require.NoError(t, node.appendEntries(10))
	}
	fault.inode = node.store.log.getActive().stamp.inode
	node.stopNode()
	node.options.FS = &wrappingFS{FS: node.memory, wrapFile: func(file vfs.File) vfs.File { return faultyFile{file, fault} }}
	return node
}

func TestUnreadableBlockStartsRecoveryWithTheEarlierEntries(t *testing.T) {
	// The header and the first batch, which has no entry, take two blocks.
	node := newNodeWithReadFault(t, &readFault{start: 5 * vfs.BlockSize, end: 6 * vfs.BlockSize, count: 1000})
	require.Len(t, node.restartRecovering("cannot be read").Entries, 3)
}

func TestTransientReadErrorCausesNoRecovery(t *testing.T) {
	require.NoError(t, newNodeWithReadFault(t, &readFault{start: 5 * vfs.BlockSize, end: 6 * vfs.BlockSize, count: 1}).restartIntact())
}

func TestFailureOfAllReadsDuringTheLoadCausesNoRecovery(t *testing.T) {
	fault := &readFault{end: math.MaxInt64}
	node := newNodeWithReadFault(t, fault)
	store, err := Open(node.options)
	require.NoError(t, err)
	fault.count = math.MaxInt
	_, err = store.LoadContents(nil)
	require.ErrorIs(t, err, syscall.EIO)
	fault.count = 0
	node.memory.Kill()
	require.NoError(t, node.restartIntact())
}

func TestReadOutageOfAnyLengthCausesNoRecovery(t *testing.T) {
	for count := 1; count <= 80; count++ {
		for _, beginsAfterOpen := range []bool{false, true} {
			fault := &readFault{end: math.MaxInt64}
			node := newNodeWithReadFault(t, fault)
			if !beginsAfterOpen {
				fault.count = count
			}
			store, err := Open(node.options)
			if beginsAfterOpen {
				fault.count = count
			}
			if err == nil {
				_, err = store.LoadContents(nil)
			}
			if err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			fault.count = 0
			node.memory.Kill()
			require.NoError(t, node.restartIntact(), "%d failed reads", count)
		}
	}
}

func TestUnreadableFirstBlocksStartRecovery(t *testing.T) {
	for _, blockCount := range []int64{1, 2, 3, 16} {
		newNodeWithReadFault(t, &readFault{end: blockCount * vfs.BlockSize, count: math.MaxInt}).restartRecovering(formatSegmentName(1))
	}
}

// detachedFile fails *failureCount reads after *skippedCount successful ones. A read beyond the end does not reach the device.
type detachedFile struct {
	vfs.File
	skippedCount, failureCount *int
}

func (f detachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if attributes, _ := f.Stat(); offset < attributes.Size {
		if *f.skippedCount--; *f.skippedCount < 0 && *f.failureCount > 0 {
			*f.failureCount--
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestDeviceOutageAtAnyReadCausesNoRecovery(t *testing.T) {
	for firstFailure, isReached := 0, true; isReached; firstFailure++ {
		for length := 1; length <= 24; length++ {
			node := newNodeWithReadFault(t, &readFault{})
			skippedCount, failureCount := firstFailure, length
			node.options.FS = &wrappingFS{FS: node.memory, wrapFile: func(file vfs.File) vfs.File { return detachedFile{file, &skippedCount, &failureCount} }}
			store, err := Open(node.options)
			if err == nil {
				_, err = store.LoadContents(nil)
			}
			if err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			isReached, failureCount = skippedCount < 0, 0
			node.memory.Kill()
			require.NoError(t, node.restartIntact(), "%d failed reads after %d successful ones", length, firstFailure)
		}
	}
}

func TestUnreadableFileOfOneBlockStartsRecovery(t *testing.T) {
	for _, name := range []string{manifestName, stampName} {
		fault := &readFault{end: vfs.BlockSize}
		node := newNodeWithReadFault(t, fault)
		store, err := Open(node.options)
		require.NoError(t, err)
		attributes, err := store.statFile(name)
		require.NoError(t, err)
		node.memory.Kill()
		fault.inode, fault.count = attributes.Inode, math.MaxInt
		require.Len(t, node.restartRecovering(name).Entries, 5)
	}
}
