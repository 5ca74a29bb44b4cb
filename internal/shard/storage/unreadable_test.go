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
